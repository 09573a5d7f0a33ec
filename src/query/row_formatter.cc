#include "query/row_formatter.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "api/json_text.h"
#include "flow/address.h"
#include "formats/csv_field.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxIngressCacheBytes = size_t{32} << 20;
constexpr size_t kIngressCacheEntryBytes = 80;
constexpr size_t kMaxTableRouterCount = 4;

constexpr std::array<std::string_view, 3> kStatusNames = {"unique", "joined", "duplicate"};

bool is_router_field(Field field) {
  return field == Field::kPrevious || field == Field::kRouter || field == Field::kNext;
}

bool is_time_field(Field field) { return field == Field::kFirstUs || field == Field::kLastUs; }

// Pads the cell that starts at `begin` and ends `output`. Numbers are aligned to the right.
void pad_cell(Field field, size_t width, size_t begin, std::string& output) {
  const bool is_text = is_address_field(field) || is_router_field(field) || is_time_field(field) ||
                       field == Field::kStatus || field == Field::kIngressRouters;
  output.insert(is_text ? output.size() : begin, width - std::min(width, output.size() - begin),
                ' ');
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
  for (const Field field : fields) {
    const std::string_view name = get_field_name(field);
    OutputColumn column{field, columns_.empty() ? "" : is_table ? "  " : ","};
    if (is_json()) {
      if (columns_.empty()) column.prefix = format == ResultFormat::kJson ? ",{" : "{";
      column.prefix += fmt::format("\"{}\":", name);
    } else {
      column.table_width = is_table ? std::max(name.size(), get_table_width(field)) : 0;
      header_.append(column.prefix).append(name);
      pad_cell(field, column.table_width, header_.size() - name.size(), header_);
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

void RowFormatter::append_field(Field field, const FlowRow& row, uint64_t value,
                                std::string& output) {
  const auto append_plain_text = [&](std::string_view text) {
    if (is_json()) output += '"';
    output += text;
    if (is_json()) output += '"';
  };
  if (is_address_field(field)) {
    std::array<char, kIpAddressTextCapacity> text;
    const IpAddress& address = field == Field::kSrcAddr ? row.key.src_addr : row.key.dst_addr;
    append_plain_text({text.data(), write_ip_address(text.data(), address, row.key.ip_version)});
  } else if (is_router_field(field)) {
    output += get_router_text(value);
  } else if (field == Field::kIngressRouters) {
    output += get_ingress_text(row);
  } else if (field == Field::kStatus) {
    append_plain_text(kStatusNames.at(value));
  } else {
    const fmt::format_int digits(value);
    output.append(digits.data(), digits.size());
  }
}

void RowFormatter::append_table_cell(const OutputColumn& column, const FlowRow& row, uint64_t value,
                                     std::string& output) {
  const size_t begin = output.size();
  if (is_time_field(column.field)) {
    output += format_time(static_cast<int64_t>(value));
  } else if (column.field == Field::kTcpFlags) {
    constexpr std::string_view kFlagLetters = "FSRPAUEC";
    for (size_t bit = kFlagLetters.size(); bit-- > 0;) {
      output += (value >> bit & 1) != 0 ? kFlagLetters[bit] : '.';
    }
  } else {
    append_field(column.field, row, value, output);
  }
  pad_cell(column.field, column.table_width, begin, output);
}

void RowFormatter::append_row(const FlowRow& row, const GroupCounts& counts, std::string& output) {
  for (const OutputColumn& column : columns_) {
    output += column.prefix;
    const uint64_t value = get_field_value(column.field, row, counts);
    if (format_ == ResultFormat::kTable) {
      append_table_cell(column, row, value, output);
    } else {
      append_field(column.field, row, value, output);
    }
  }
  if (format_ == ResultFormat::kTable) return end_table_line(output);
  output += is_json() ? "}\n" : "\n";
}

}  // namespace flowstitch
