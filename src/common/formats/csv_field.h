#pragma once

#include <string>
#include <string_view>

namespace flowstitch {

// Appends `text` to `output` as one CSV field, quoted if necessary. Text that a spreadsheet would
// evaluate as a formula gets a leading apostrophe. Not for numbers, which may start with a sign.
void append_csv_field(std::string& output, std::string_view text);
std::string format_csv_field(std::string_view text);

// Removes the apostrophe that append_csv_field adds from the unquoted `field`.
std::string_view remove_formula_escape(std::string_view field);

}  // namespace flowstitch
