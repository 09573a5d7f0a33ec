#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace flowstitch {

// Parses a finite number that is not negative, with optional digit grouping and a decimal point or
// comma. `separator` is the field separator of the number's table, which decides how "1,500" and
// "1.500" are read. Throws an InputError that names `field_name` if `text` is invalid or ambiguous.
double parse_number(std::string_view text, std::string_view field_name, char separator = ',');

// Refuses a table in which parse_number would read some numbers by a decimal point and others by a
// decimal comma, as with 10.000 beside 1.000.000.
class NumberConventionCheck {
 public:
  // `text` is valid for parse_number. Throws InputError.
  void add_number(std::string_view text);

 private:
  std::string ambiguous_text_;
  std::string decimal_comma_text_;
};

// Throws an InputError that names `field_name` unless `value` is an integer in [minimum, maximum].
uint32_t convert_to_integer(double value, std::string_view field_name, uint32_t minimum,
                            uint32_t maximum = UINT32_MAX);

}  // namespace flowstitch
