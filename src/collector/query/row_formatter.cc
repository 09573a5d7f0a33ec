#include "collector/query/row_formatter.h"

#include <absl/strings/escaping.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>

#include "common/api/json_text.h"
#include "common/flow/address.h"
#include "common/formats/csv_field.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxIngressCacheBytes = size_t{32} << 20;
constexpr size_t kIngressCacheEntryBytes = 80;
constexpr size_t kMaxTableRouterCount = 4;
constexpr size_t kMaxCellSize = 128;  // With its prefix, and apart from router names.

bool is_router_field(Field field) {
  return field == Field::kPrevious || field == Field::kRouter || field == Field::kNext;
}

bool is_time_field(Field field) { return field == Field::kFirstUs || field == Field::kLastUs; }

char* write_text(std::string_view text, char* output) {
  return std::copy(text.begin(), text.end(), output);
}

// Pads the cell [begin, end) and returns its new end. Numbers are aligned to the right.
char* pad_cell(Field field, size_t width, char* begin, char* end) {
  char* padded_end = std::max(end, begin + width);
  std::fill(end, padded_end, ' ');
  const bool is_text = is_address_field(field) || is_router_field(field) || is_time_field(field) ||
                       field == Field::kStatus || field == Field::kIngressRouters;
  if (!is_text) std::rotate(begin, end, padded_end);
  return padded_end;
}

void end_table_line(std::string& output) {
  output.erase(output.find_last_not_of(' ') + 1);
  output += '\n';
}

}  // namespace

RowFormatter::RowFormatter(ResultFormat format, const std::vector<Field>& fields,
                           std::vector<std::string> router_names,
                           IngressFinder find_ingress_routers)
    : format_(format),
      router_names_(std::move(router_names)),
      find_ingress_routers_(std::move(find_ingress_routers)) {
  for (const std::string& name : router_names_) router_texts_.push_back(escape_text(name));
  const bool is_table = format == ResultFormat::kTable;
  router_texts_.emplace_back(is_table ? "-" : is_json() ? "null" : "");
  // Three router fields and a list of all routers, each with room for separators and escapes.
  size_t names_size = 0;
  for (const std::string& text : router_texts_) names_size += text.size() + 1;
  line_.resize(4 * names_size + (fields.size() + 1) * kMaxCellSize);
  for (const Field field : fields) {
    const std::string_view name = get_field_name(field);
    OutputColumn column{field, columns_.empty() ? "" : is_table ? "  " : ","};
    if (is_json()) {
      if (columns_.empty()) column.prefix = format == ResultFormat::kJson ? ",{" : "{";
      column.prefix += fmt::format("\"{}\":", name);
    } else {
      column.table_width = is_table ? std::max(name.size(), get_table_width(field)) : 0;
      char* end = pad_cell(field, column.table_width, line_.data(), write_text(name, line_.data()));
      header_.append(column.prefix).append(line_.data(), end);
    }
    columns_.push_back(std::move(column));
  }
  if (!is_json()) end_table_line(header_);
}

std::string RowFormatter::escape_text(const std::string& text) const {
  if (format_ == ResultFormat::kCsv) return format_csv_field(text);
  if (format_ == ResultFormat::kTable) return absl::Utf8SafeCEscape(text);
  return format_json_string(text);
}

// Rows are streamed, so the widths cannot depend on them. A longer value shifts its own line.
size_t RowFormatter::get_table_width(Field field) const {
  if (is_router_field(field)) return std::ranges::max(router_texts_, {}, &std::string::size).size();
  if (is_address_field(field)) return std::string_view("255.255.255.255").size();
  if (is_time_field(field)) return format_time(0).size();
  constexpr size_t kByteCountWidth = 14;
  constexpr size_t kCountWidth = 10;
  if (field == Field::kBytes || field == Field::kMergedBytes) return kByteCountWidth;
  return field == Field::kEpoch || field >= Field::kPackets ? kCountWidth : 0;
}

const std::string& RowFormatter::get_router_text(uint64_t router) const {
  return router_texts_[std::min(router, router_names_.size())];
}

std::string RowFormatter::format_router_list(const std::vector<RouterId>& routers) const {
  std::vector<std::string_view> names;
  for (const RouterId router : routers) {
    names.emplace_back(format_ == ResultFormat::kCsv ? router_names_.at(router)
                                                     : get_router_text(router));
  }
  if (is_json()) return fmt::format("[{}]", fmt::join(names, ","));
  if (format_ == ResultFormat::kCsv) return escape_text(fmt::to_string(fmt::join(names, "|")));
  if (names.empty()) return get_router_text(kNoRouter);
  names.resize(std::min(names.size(), kMaxTableRouterCount));
  const std::string list = fmt::to_string(fmt::join(names, ","));
  return names.size() == routers.size()
             ? list
             : fmt::format("{} and {} more", list, routers.size() - names.size());
}

const std::string& RowFormatter::get_ingress_text(const FlowRow& row) {
  if (ingress_text_bytes_ > kMaxIngressCacheBytes) {
    ingress_texts_.clear();
    ingress_text_bytes_ = 0;
  }
  const auto [position, is_new] = ingress_texts_[row.epoch].try_emplace(row.context.pack());
  if (is_new) {
    position->second = format_router_list(find_ingress_routers_(row.epoch, row.context));
    ingress_text_bytes_ += kIngressCacheEntryBytes + position->second.size();
  }
  return position->second;
}

char* RowFormatter::write_field(Field field, const FlowRow& row, uint64_t value, char* output) {
  const auto write_quote = [&](char* position) {
    *position = '"';
    return position + is_json();
  };
  if (is_address_field(field)) {
    const IpAddress& address = field == Field::kSrcAddr ? row.key.src_addr : row.key.dst_addr;
    return write_quote(write_ip_address(write_quote(output), address, row.key.ip_version));
  }
  if (is_router_field(field)) return write_text(get_router_text(value), output);
  if (field == Field::kIngressRouters) return write_text(get_ingress_text(row), output);
  if (field == Field::kStatus)
    return write_quote(write_text(kRecordStatusNames.at(value), write_quote(output)));
  return fmt::format_to(output, FMT_COMPILE("{}"), value);
}

char* RowFormatter::write_table_cell(const OutputColumn& column, const FlowRow& row, uint64_t value,
                                     char* output) {
  char* end = output;
  if (is_time_field(column.field)) {
    end = write_text(format_time(static_cast<int64_t>(value)), output);
  } else if (column.field == Field::kTcpFlags) {
    constexpr std::string_view kFlagLetters = "FSRPAUEC";
    for (size_t bit = kFlagLetters.size(); bit-- > 0;) {
      *end++ = (value >> bit & 1) != 0 ? kFlagLetters[bit] : '.';
    }
  } else {
    end = write_field(column.field, row, value, output);
  }
  return pad_cell(column.field, column.table_width, output, end);
}

void RowFormatter::append_row(const FlowRow& row, const GroupCounts& counts, std::string& output) {
  const bool is_table = format_ == ResultFormat::kTable;
  char* end = line_.data();
  for (const OutputColumn& column : columns_) {
    end = write_text(column.prefix, end);
    const uint64_t value = get_field_value(column.field, row, counts);
    end = is_table ? write_table_cell(column, row, value, end)
                   : write_field(column.field, row, value, end);
  }
  if (!is_table) end = write_text(is_json() ? "}\n" : "\n", end);
  output.append(line_.data(), end - line_.data());
  if (is_table) end_table_line(output);
}

}  // namespace flowstitch::collector
