#include "common/rows/row_formatter.h"

#include <absl/strings/escaping.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/api/json_text.h"
#include "common/api/time_range.h"
#include "common/base/error.h"
#include "common/flow/address.h"
#include "common/flow/translation.h"
#include "common/formats/csv_field.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxIngressCacheBytes = size_t{32} << 20;
constexpr size_t kIngressCacheEntryBytes = 80;
constexpr size_t kMaxTableRouterCount = 4;
constexpr size_t kMaxCellSize = 128;  // With its prefix, and apart from router names.

char* write_text(std::string_view text, char* output) {
  return std::copy(text.begin(), text.end(), output);
}

// Pads the cell [begin, end) and returns its new end. Numbers are aligned to the right.
char* pad_cell(Field field, size_t width, char* begin, char* end) {
  char* padded_end = std::max(end, begin + width);
  std::fill(end, padded_end, ' ');
  const FieldType type = get_definition(field).type;
  if (type == FieldType::kNumber || type == FieldType::kAsNumber)
    std::rotate(begin, end, padded_end);
  return padded_end;
}

// Replaces the spaces at the end of the line [begin, end) by a line feed.
char* end_table_line(const char* begin, char* end) {
  while (end != begin && end[-1] == ' ') --end;
  return write_text("\n", end);
}

}  // namespace

RowFormatter::RowFormatter(RowFormatOptions options) : options_(std::move(options)) {
  const bool is_table = options_.format == ResultFormat::kTable;
  for (const std::string& name : options_.router_names) router_texts_.push_back(escape_text(name));
  no_router_text_ = is_table ? "-" : is_json() ? "null" : "";
  discard_text_ = escape_text(std::string(kDiscardHopName));
  translation_text_ = escape_text("(translated)");
  // Three router fields and a list of all routers, each with room for separators and escapes.
  for (const std::string& text : router_texts_) max_row_size_ += 4 * (text.size() + 1);
  for (const auto& [port, name] : std::exchange(options_.port_names, {})) {
    max_port_text_size_ =
        std::max(max_port_text_size_, (port_texts_[port] = escape_text(name)).size());
  }
  max_row_size_ += 2 * max_port_text_size_;
  max_row_size_ += (options_.fields.size() + 1) * kMaxCellSize;
  for (const Field field : options_.fields) add_column(field);
  if (!header_.empty()) header_.erase(header_.find_last_not_of(' ') + 1).push_back('\n');
}

void RowFormatter::add_column(Field field) {
  const bool is_table = options_.format == ResultFormat::kTable;
  const std::string_view name = get_field_name(field);
  std::string prefix = columns_.empty() ? "" : is_table ? "  " : ",";
  OutputColumn column{field};
  if (is_json()) {
    if (columns_.empty()) prefix = options_.format == ResultFormat::kJson ? ",{" : "{";
    prefix += fmt::format("\"{}\":", name);
  } else {
    column.table_width = std::max(name.size(), is_table ? get_table_width(field) : 0);
    std::string cell(column.table_width, ' ');
    pad_cell(field, cell.size(), cell.data(), write_text(name, cell.data()));
    header_ += prefix + cell;
  }
  column.prefix_size = prefix.copy(column.prefix.data(), column.prefix.size());
  columns_.push_back(column);
  if (get_definition(field).type == FieldType::kRouteText) max_row_size_ += kMaxRouteTextBytes;
}

std::string RowFormatter::escape_text(const std::string& text) const {
  if (options_.format == ResultFormat::kCsv) return format_csv_field(text);
  if (options_.format == ResultFormat::kTable) return absl::Utf8SafeCEscape(text);
  return format_json_string(text);
}

// Rows are streamed, so the widths cannot depend on them. A longer value shifts its own line.
size_t RowFormatter::get_table_width(Field field) const {
  if (is_router_field(field)) return std::ranges::max(router_texts_, {}, &std::string::size).size();
  if (is_address_field(field)) {
    const bool has_length = get_prefix_lengths(field).ipv4 < kIpv4BitCount;
    return std::string_view(has_length ? "255.255.255.254/31" : "255.255.255.255").size();
  }
  if (get_definition(field).type == FieldType::kPort) return max_port_text_size_;
  if (is_time_field(field)) return format_time(0).size();
  return get_definition(field).table_width;
}

const std::string& RowFormatter::get_router_text(uint64_t router) const {
  if (router < router_texts_.size()) return router_texts_[router];
  return router == kDiscardHop ? discard_text_ : no_router_text_;
}

// A sample that arrived during the query may have a port that the names lack.
const std::string& RowFormatter::get_port_text(uint64_t port) const {
  const auto text = port_texts_.find(port);
  if (text != port_texts_.end()) return text->second;
  if (port == 0) return no_router_text_;
  throw UnavailableError("a sample with a new port has arrived during the query; retry");
}

std::string RowFormatter::format_router_list(const std::vector<RouterId>& routers) const {
  std::vector<std::string_view> names;
  for (const RouterId router : routers) {
    names.emplace_back(options_.format == ResultFormat::kCsv ? options_.router_names.at(router)
                                                             : get_router_text(router));
  }
  if (is_json()) return fmt::format("[{}]", fmt::join(names, ","));
  if (options_.format == ResultFormat::kCsv)
    return escape_text(fmt::to_string(fmt::join(names, "|")));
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
    position->second = format_router_list(options_.find_ingress_routers(row.epoch, row.context));
    ingress_text_bytes_ += kIngressCacheEntryBytes + position->second.size();
  }
  return position->second;
}

char* RowFormatter::write_quote(char* output) const {
  *output = '"';
  return output + is_json();
}

char* RowFormatter::write_address(Field field, const FlowKey& key, char* output) const {
  const IpAddress& address = field == Field::kSrcAddr ? key.src_addr : key.dst_addr;
  output = write_ip_address(write_quote(output), address, key.ip_version);
  const uint32_t length = get_prefix_lengths(field).get_length(key.ip_version);
  if (length < get_address_bit_count(key.ip_version)) {
    output = fmt::format_to(output, FMT_COMPILE("/{}"), length);
  }
  return write_quote(output);
}

// A text has only digits, letters and punctuation that needs no escape.
char* RowFormatter::write_route_field(Field field, uint64_t value, char* output) {
  if (value == get_unknown_value(field) && options_.find_route_text)
    return write_text(no_router_text_, output);
  if (is_as_field(field)) return fmt::format_to(output, FMT_COMPILE("{}"), value);
  const std::string_view text = options_.find_route_text(field, value, route_text_buffer_);
  const bool needs_quotes = is_json() || (options_.format == ResultFormat::kCsv &&
                                          text.find(',') != std::string_view::npos);
  const std::string_view quote = needs_quotes ? "\"" : "";
  return write_text(quote, write_text(text, write_text(quote, output)));
}

inline char* RowFormatter::write_field(Field field, const FlowRow& row, uint64_t value,
                                       char* output) {
  switch (field) {
    case Field::kSrcAddr:
    case Field::kDstAddr:
      return write_address(field, row.key, output);
    case Field::kPrevious:
      return write_text(value == kTranslationHop ? translation_text_ : get_router_text(value),
                        output);
    case Field::kRouter:
    case Field::kNext:
    case Field::kIngressRouter:
    case Field::kEgressRouter:
      return write_text(get_router_text(value), output);
    case Field::kIngressPort:
    case Field::kEgressPort:
      return write_text(get_port_text(value), output);
    case Field::kIngressRouters:
      return write_text(get_ingress_text(row), output);
    case Field::kStatus:
      return write_quote(write_text(kRecordStatusNames.at(value), write_quote(output)));
    default:
      if (is_route_field(field)) return write_route_field(field, value, output);
      return fmt::format_to(output, FMT_COMPILE("{}"), value);
  }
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

char* RowFormatter::write_row(const FlowRow& row, const DerivedValues& derived, char* output) {
  const bool is_table = options_.format == ResultFormat::kTable;
  char* end = output;
  for (const OutputColumn& column : columns_) {
    std::memcpy(end, column.prefix.data(), column.prefix.size());  // A fixed size needs no call.
    end += column.prefix_size;
    const uint64_t value = get_field_value(column.field, row, derived);
    end = is_table ? write_table_cell(column, row, value, end)
                   : write_field(column.field, row, value, end);
  }
  if (is_table) return end_table_line(output, end);
  if (is_json()) *end++ = '}';
  *end = '\n';
  return end + 1;
}

}  // namespace flowstitch
