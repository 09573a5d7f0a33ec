#include "common/formats/text_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <cmath>

namespace flowstitch {
namespace {

constexpr double kStepCount = 100'000;       // Three decimal places of a percentage.
constexpr double kRoundingTolerance = 1e-7;  // In steps; less than one hash.

size_t count_code_points(std::string_view text) {
  return static_cast<size_t>(
      std::ranges::count_if(text, [](unsigned char byte) { return (byte & 0xC0) != 0x80; }));
}

std::string format_steps(double step_count) {
  if (step_count <= 0) return "0%";
  if (step_count >= kStepCount) return "100%";
  return fmt::format("{:.3f}%", step_count * 100 / kStepCount);
}

}  // namespace

std::string format_text_table(std::string_view alignments, const std::vector<TextRow>& rows) {
  std::vector<size_t> widths(alignments.size());
  for (const TextRow& row : rows) {
    for (size_t column = 0; column < widths.size(); ++column) {
      widths[column] = std::max(widths[column], count_code_points(row.at(column)));
    }
  }
  std::string text;
  for (const TextRow& row : rows) {
    std::string line;
    for (size_t column = 0; column < widths.size(); ++column) {
      const std::string padding(widths[column] - count_code_points(row[column]), ' ');
      line += alignments[column] == '<' ? row[column] + padding : padding + row[column];
      line += "  ";
    }
    std::ranges::replace_if(
        line, [](unsigned char byte) { return std::iscntrl(byte); }, '?');
    text += line.erase(line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

std::string format_coverage(double share) {
  return format_steps(std::floor(share * kStepCount + kRoundingTolerance));
}

std::string format_loss(double share) {
  return format_steps(std::ceil(share * kStepCount - kRoundingTolerance));
}

}  // namespace flowstitch
