#pragma once

#include <csv.h>

#include <string>
#include <string_view>
#include <vector>

namespace flowstitch {

inline constexpr std::string_view kFieldSeparators = ",;\t|";
inline constexpr size_t kMaxRowBytes = size_t{1} << 20;

// True for an empty line, a comment and a Markdown code fence.
bool is_ignored_line(std::string_view line);
// Such as #REF!, #¡REF!, #NAAM? or LibreOffice's Err:502.
bool is_spreadsheet_error(std::string_view cell);
// False for an ignored line, unless it is a row whose first formula failed.
bool is_data_line(std::string_view line, char separator);

// Splits the rows of a delimited table into fields, one line at a time.
class RowSplitter {
 public:
  enum class Result { kComplete, kInsideQuotes, kInvalidQuote };

  explicit RowSplitter(char separator);
  RowSplitter(const RowSplitter&) = delete;
  RowSplitter& operator=(const RowSplitter&) = delete;
  ~RowSplitter();

  Result add_line(std::string_view line);

  // Without surrounding spaces.
  const std::vector<std::string>& get_fields() const { return fields_; }

 private:
  static void add_field(void* data, size_t size, void* splitter);
  static void end_row(int terminator, void* splitter);

  csv_parser parser_{};
  std::vector<std::string> fields_;
  bool is_complete_ = false;
};

}  // namespace flowstitch
