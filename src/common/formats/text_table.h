// Text for a terminal.
#pragma once

#include <string>
#include <vector>

namespace flowstitch {

using TextRow = std::vector<std::string>;

// `alignments` has one character per column: '<' for left and '>' for right. The first row is the
// header. Control characters become '?'.
std::string format_text_table(std::string_view alignments, const std::vector<TextRow>& rows);

// A percentage, rounded down so that only 1 is shown as 100%.
std::string format_coverage(double share);
// A percentage, rounded up so that only 0 is shown as 0%.
std::string format_loss(double share);

}  // namespace flowstitch
