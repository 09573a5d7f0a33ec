#include "collector/billing/registration_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <optional>

#include "collector/billing/registry.h"
#include "common/api/calendar_time.h"
#include "common/api/time_range.h"
#include "common/base/error.h"
#include "common/flow/address.h"
#include "common/formats/router_index.h"
#include "common/formats/row_splitter.h"
#include "common/formats/table_reader.h"
#include "common/formats/text.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxRegistrationRowCount = 200'000;
constexpr size_t kMaxNameBytes = 200;

enum Column : size_t { kCustomerColumn, kResourceColumn, kFromColumn, kToColumn, kRouterColumn };

TableSchema make_schema(Basis basis, bool is_withdrawal) {
  TableSchema schema{{{"customer", {"name", "customer_name"}, !is_withdrawal},
                      {"prefix", {"network", "cidr", "subnet", "ip_prefix"}},
                      {"from",
                       {"start", "start_date", "start_time", "from_date", "date_from",
                        "effective_from", "valid_from", "since"},
                       false},
                      {"to",
                       {"end", "end_date", "end_time", "to_date", "date_to", "effective_to",
                        "valid_to", "valid_until", "until"},
                       false}}};
  if (basis == Basis::kPort) {
    schema.columns[kResourceColumn] = {"port", {"port_name"}};
    schema.columns.push_back({"router", {"router_name"}});
  }
  return schema;
}

bool has_word(std::string_view column_name, std::initializer_list<std::string_view> words) {
  const std::vector<std::string> name_words = absl::StrSplit(normalize_name(column_name), '_');
  return std::ranges::find_first_of(name_words, words) != name_words.end();
}

// Whether `value` is a date of this century in one of the absl::ParseTime `formats`.
bool has_date_format(std::string_view value, std::initializer_list<const char*> formats) {
  return std::ranges::any_of(formats, [text = std::string(value)](const char* format) {
    absl::Time time;
    return absl::ParseTime(format, text, &time, nullptr) &&
           absl::ToCivilYear(time, absl::UTCTimeZone()).year() / 100 == 20;
  });
}

// Also true for an ambiguous date, such as 01/02/28. False for a plain number.
bool resembles_date(std::string_view value) {
  if (has_date_format(value, {"%d-%b-%y", "%d %b %y", "%d/%b/%y"})) return true;
  constexpr size_t kMinDateLength = sizeof("3 May 2028") - 1;
  int length = 0;
  const int status = std::sscanf(std::string(value).c_str(),
                                 "%*4[0-9]%*1[-/.]%*2[0-9]%*1[-/.]%*4[0-9]%n", &length);
  if (status == 0 && static_cast<size_t>(length) == value.substr(0, value.find(' ')).size()) {
    return true;
  }
  if (value.size() < kMinDateLength || value.find("20") == value.npos ||
      value.find_first_not_of("0123456789.") == value.npos) {
    return false;
  }
  try {
    parse_time_us(value, 0);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

// True for a cell that is a date if its row ends an assignment, but could also be an identifier.
bool may_be_termination_date(std::string_view column_name, std::string_view value) {
  return has_date_format(value, {"%E4Y%m%d", "%E4Y-%m", "%m/%E4Y", "%b %E4Y"}) ||
         (has_word(column_name,
                   {"terminated", "termination", "effective", "cancelled", "canceled"}) &&
          value.find_first_of("0123456789") != value.npos);
}

bool resembles_prefix(std::string_view value) {
  const size_t slash = value.find('/');
  return slash != value.npos && parse_ip_address(value.substr(0, slash));
}

std::string get_name(const TableRow& row, Column column) {
  const std::string_view name = row.get_text(column);
  if (!is_valid_name(name, kMaxNameBytes)) {
    throw InputError("name {} must be at most {} bytes of UTF-8 without control characters",
                     quote_text(name), kMaxNameBytes);
  }
  return std::string(name);
}

std::string get_prefix(const TableRow& row) {
  const std::string_view prefix = row.get_text(kResourceColumn);
  const AddressRange range = parse_address_range(prefix);
  if (range.first != parse_address_range(prefix.substr(0, prefix.find('/'))).first) {
    throw InputError("prefix {} has host bits set; correct its address or its length", prefix);
  }
  return std::string(prefix);
}

// Such as 255.255.255.0 or /24.
bool resembles_prefix_length(std::string_view value) {
  return (value.starts_with("255.") && parse_ip_address(value)) ||
         (value.size() > 1 && value[0] == '/' &&
          value.find_first_not_of("0123456789", 1) == value.npos);
}

// The table reader ignores comments, which the row of a customer such as #10234 resembles, and the
// lines above the header, where sorting a file can move rows.
void check_ignored_lines(std::string_view text, Basis basis, const TableSchema& schema,
                         const RegistrationOptions& options) {
  const auto min_cell_count = std::ranges::count(schema.columns, true, &TableColumn::is_required);
  const auto names_resource = [&](const std::string& cell) {
    return basis == Basis::kPrefix
               ? resembles_prefix(trim_spaces(cell))
               : std::ranges::count(options.router_names, trim_spaces(cell)) > 0;
  };
  text = remove_byte_order_mark(text);
  bool is_above_header = true;
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string line(take_line(text));
    is_above_header = is_above_header && !has_table_header(line, schema);
    const bool is_comment = line.starts_with('#');
    if (!is_comment && (!is_above_header || is_ignored_line(line))) continue;
    const std::vector<std::string> cells = absl::StrSplit(
        line, absl::ByAnyChar(std::string(kFieldSeparators) + '"'), absl::SkipWhitespace());
    if (std::ssize(cells) < min_cell_count || std::ranges::none_of(cells, names_resource)) continue;
    if (is_comment) {
      const bool has_number = absl::ascii_isdigit(line[1]);
      if (!has_number && !options.is_customer(trim_spaces(cells[0]))) continue;
      throw InputError("{}:{}: {} may be a customer or a comment; quote it, or add a space after #",
                       options.file_name, line_number, cells[0]);
    }
    throw InputError("{}:{}: this row is above the header; move it, or start it with # and a space",
                     options.file_name, line_number);
  }
}

class RegistrationParser {
 public:
  RegistrationParser(const RegistrationOptions& options, Basis basis)
      : options_(options), basis_(basis), routers_(options.router_names) {}

  // Refuses a cell of an unknown column if the row would mean something else without it.
  void check_ignored_cell(std::string_view column_name, std::string_view value) {
    const bool is_length = has_word(column_name, {"mask", "netmask", "prefixlen"}) ||
                           std::ranges::count(kLengthNames, normalize_name(column_name)) > 0;
    if (basis_ == Basis::kPrefix &&
        (is_length || resembles_prefix(value) || resembles_prefix_length(value))) {
      throw InputError(
          "column {} is unknown; write each prefix as ADDRESS/LENGTH in the column prefix, and "
          "remove this one",
          quote_text(column_name));
    }
    if (has_word(column_name, {"date", "start", "end", "expiry", "expires", "expiration"}) ||
        resembles_date(value)) {
      ignored_date_column_ = possible_date_column_ = column_name;
    } else if (options_.is_withdrawal && may_be_termination_date(column_name, value)) {
      possible_date_column_ = column_name;
    }
  }

  void add_row(const TableRow& row) {
    const bool ends_now = options_.is_withdrawal && !row.has_value(kFromColumn);
    const auto& date_column = ends_now ? possible_date_column_ : ignored_date_column_;
    if (date_column && (ends_now || !row.has_column(kFromColumn) || !row.has_column(kToColumn))) {
      throw InputError(
          "column {} is unknown but seems to hold dates; name it from or to, or remove it",
          quote_text(*date_column));
    }
    if (++row_count_ > kMaxRegistrationRowCount) {
      throw InputError("a registration is limited to {} rows", kMaxRegistrationRowCount);
    }
    pb::CustomerAssignment& assignment = *get_assignments(registration_, basis_).Add();
    if (!options_.is_withdrawal) {
      assignment.set_customer(get_name(row, kCustomerColumn));
    } else if (row.has_value(kCustomerColumn)) {
      assignment.set_withdrawn_customer(get_name(row, kCustomerColumn));
    }
    if (basis_ == Basis::kPrefix) {
      assignment.set_resource(get_prefix(row));
    } else {
      assignment.set_resource(get_name(row, kResourceColumn));
      assignment.set_router(routers_.get_router_id(row.get_text(kRouterColumn)));
    }
    assignment.set_from_us(get_time_us(row, kFromColumn).value_or(options_.now_us));
    assignment.set_is_undated(!row.has_value(kFromColumn));
    assignment.set_to_us(get_time_us(row, kToColumn).value_or(kOpenEndUs));
    if (assignment.to_us() <= 0) {
      throw InputError("to ({}) is not after 1970-01-01; leave it empty for no end",
                       row.get_text(kToColumn));
    }
    if (options_.is_withdrawal && assignment.is_undated() && row.has_value(kToColumn)) {
      throw InputError(
          "a withdrawal with to but no from would suspend the assignment until to; name that "
          "column "
          "from to end it at that date, or add a from of now");
    }
    if (!options_.is_withdrawal && !row.has_value(kFromColumn) &&
        assignment.to_us() <= options_.now_us) {
      assignment.set_from_us(assignment.to_us());  // The row only ends an earlier assignment.
    } else {
      add_period(assignment);
    }
  }

  pb::Registration take_registration() {
    if (row_count_ == 0) throw InputError("{} has no rows", options_.file_name);
    registration_.set_format_version(kBillingFormatVersion);
    return std::move(registration_);
  }

 private:
  static constexpr std::string_view kLengthNames[] = {"length",     "len",  "prefix_length",
                                                      "prefix_len", "bits", "cidr"};

  std::optional<int64_t> get_time_us(const TableRow& row, Column column) {
    if (!row.has_value(column)) return std::nullopt;
    const std::string_view text = row.get_text(column);
    if (column == kToColumn && try_parse_duration_us(text)) {
      throw InputError("to ({0}) is a duration; write a date, or -{0} for a time in the past",
                       text);
    }
    const int64_t time_us = parse_time_us(text, options_.now_us);
    // Databases write a date such as 9999-12-31 for a contract without an end.
    if (column == kToColumn && time_us == kMaxUnixSeconds * kSecondUs) return std::nullopt;
    return time_us;
  }

  void add_period(const pb::CustomerAssignment& assignment) {
    if (assignment.from_us() >= assignment.to_us()) {
      throw InputError("from ({}) must precede to ({})", format_time(assignment.from_us()),
                       format_time(assignment.to_us()));
    }
    auto& periods = periods_[make_resource_id(basis_, assignment)];
    const auto later_period = periods.lower_bound(assignment.to_us());
    if (later_period != periods.begin() && std::prev(later_period)->second > assignment.from_us()) {
      throw InputError("an earlier row assigns {} for an overlapping period",
                       assignment.resource());
    }
    periods[assignment.from_us()] = assignment.to_us();
  }

  const RegistrationOptions& options_;
  const Basis basis_;
  const RouterIndex routers_;
  pb::Registration registration_;
  size_t row_count_ = 0;
  std::optional<std::string> ignored_date_column_;
  std::optional<std::string> possible_date_column_;  // Set whenever ignored_date_column_ is.
  std::map<ResourceId, std::map<int64_t, int64_t>> periods_;  // Ends by start; they do not overlap.
};

}  // namespace

RegistrationTable parse_registration_table(std::string_view text,
                                           const RegistrationOptions& options) {
  const auto has_header = [&](Basis basis) {
    return has_table_header(text, make_schema(basis, options.is_withdrawal));
  };
  const Basis basis = has_header(Basis::kPort) ? Basis::kPort : Basis::kPrefix;
  if (basis == Basis::kPort && has_header(Basis::kPrefix)) {
    throw InputError(
        "{} has columns of both prefixes and ports; remove or rename those that are not to be "
        "billed",
        options.file_name);
  }
  RegistrationParser parser(options, basis);
  TableSchema schema = make_schema(basis, options.is_withdrawal);
  schema.check_ignored_cell = std::bind_front(&RegistrationParser::check_ignored_cell, &parser);
  std::vector<std::string> ignored_columns = parse_table(
      text, options.file_name, schema, std::bind_front(&RegistrationParser::add_row, &parser));
  check_ignored_lines(text, basis, schema, options);
  return {parser.take_registration(), std::move(ignored_columns)};
}

}  // namespace flowstitch::collector
