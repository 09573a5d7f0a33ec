// The delegation files of the regional registries, whose records are
// REGISTRY|COUNTRY|TYPE|START|VALUE|DATE|STATUS.
#include <absl/strings/str_split.h>

#include <vector>

#include "common/address_list/address_notation.h"
#include "common/address_list/list_rows.h"
#include "common/base/error.h"
#include "common/formats/row_splitter.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

using RecordFields = std::vector<std::string>;

constexpr size_t kTypeField = 2;
constexpr size_t kStartField = 3;
constexpr size_t kValueField = 4;
constexpr size_t kMinRecordFieldCount = 7;
// The version line and three summaries precede the records.
constexpr size_t kMaxLeadingLineCount = 4;

RecordFields split_record(std::string_view line) {
  return absl::StrSplit(std::string(trim_spaces(line.substr(0, kMaxRowBytes))), '|');
}

bool is_delegation_record(const RecordFields& fields) {
  return fields.size() >= kMinRecordFieldCount && fields[1].size() <= 2 &&
         (fields[kTypeField] == "ipv4" || fields[kTypeField] == "ipv6" ||
          fields[kTypeField] == "asn") &&
         try_parse_decimal(fields[kValueField]);
}

// VALUE is a number of addresses for IPv4, and a prefix length for IPv6.
AddressRange parse_delegated_block(const RecordFields& fields) {
  const std::string& start = fields[kStartField];
  if (fields[kTypeField] == "ipv6") return parse_range_notation(start + '/' + fields[kValueField]);
  const NumericAddress first = parse_range_notation(start).first;
  const uint32_t count = try_parse_decimal(fields[kValueField]).value_or(0);
  const __uint128_t last = convert_to_integer(first) + count - 1;
  if (first.ip_version != 4 || count == 0 || last > UINT32_MAX) {
    throw InputError("no block of {} IPv4 addresses starts at {}", count, start);
  }
  return {first, convert_to_address(4, last)};
}

}  // namespace

bool is_delegation_file(std::string_view text) {
  for (size_t line_count = 0; !text.empty() && line_count <= kMaxLeadingLineCount;) {
    const std::string_view line = take_line(text);
    if (is_list_comment(line)) continue;
    if (is_delegation_record(split_record(line))) return true;
    if (find_mentioned_address(line)) return false;
    ++line_count;
  }
  return false;
}

void visit_delegation_rows(std::string_view text, std::string_view source_name,
                           const ListRowHandler& handle_row) {
  visit_list_lines(text, source_name, [&](std::string_view line) {
    const RecordFields fields = split_record(line);
    if (!is_delegation_record(fields)) {
      if (!find_mentioned_address(line)) return true;
      throw InputError("expected REGISTRY|COUNTRY|TYPE|START|VALUE|DATE|STATUS, as in other rows");
    }
    if (fields[kTypeField] == "asn") return true;
    const ListCell cell(std::to_string(kStartField + 1),
                        format_address_range(parse_delegated_block(fields)));
    return handle_row({&cell, 1});
  });
}

}  // namespace flowstitch
