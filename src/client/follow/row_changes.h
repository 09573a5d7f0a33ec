// The differences between two text results of one query and epoch.
#pragma once

#include <array>
#include <string>
#include <string_view>

namespace flowstitch::client {

// Each row must start with these fields: those that identify it, and then its two counters.
inline constexpr std::array<std::string_view, 8> kLeadingFollowFields = {
    "epoch", "src_addr", "src_port", "dst_addr", "dst_port", "protocol", "packets", "bytes"};

// Returns `line` with the field `change` before its others. `format` is table, csv or jsonl.
std::string prepend_change(std::string_view format, std::string_view change, std::string_view line);

// Returns the rows that are `new`, `corrected` (with other counters) or `removed` in
// `current_rows`. Neither input has a header.
std::string format_row_changes(std::string_view format, std::string_view previous_rows,
                               std::string_view current_rows);

// Returns a row of the change `summary`, in place of `field_count` fields. `totals_json` is an
// object with `epoch`, `flows`, `packets` and `bytes`.
std::string format_summary_row(std::string_view format, size_t field_count,
                               std::string_view totals_json);

}  // namespace flowstitch::client
