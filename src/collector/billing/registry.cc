#include "collector/billing/registry.h"

#include <algorithm>

#include "common/api/time_range.h"
#include "common/base/error.h"
#include "common/formats/table_reader.h"
#include "common/formats/text.h"

namespace flowstitch::collector {
namespace {

constexpr int kMaxAssignmentCount = 200'000;
constexpr size_t kMaxCustomerNameBytes = 200;
constexpr size_t kUnixSecondsDigits = 10;

enum Column { kCustomerColumn, kPrefixColumn, kFromColumn, kToColumn };

std::string get_customer_name(const TableRow& row) {
  const std::string_view name = row.get_text(kCustomerColumn);
  const auto is_control = [](unsigned char byte) { return std::iscntrl(byte) != 0; };
  if (name.size() > kMaxCustomerNameBytes || !is_valid_utf8(name) ||
      std::ranges::any_of(name, is_control)) {
    throw InputError("customer {} must be at most {} bytes of UTF-8 without control characters",
                     quote_text(name), kMaxCustomerNameBytes);
  }
  return std::string(name);
}

std::optional<int64_t> get_time_us(const TableRow& row, Column column, int64_t now_us) {
  if (!row.has_value(column)) return std::nullopt;
  const std::string_view text = row.get_text(column);
  // 20270101 and a spreadsheet's day number would both be read as Unix seconds in 1970.
  if (text.size() < kUnixSecondsDigits && text.find_first_not_of("0123456789.") == text.npos) {
    throw InputError("date {} is ambiguous; write it as YYYY-MM-DD", quote_text(text));
  }
  return parse_time_us(text, now_us);
}

}  // namespace

Registry::Registry(const pb::Registration& registration) {
  for (const pb::PrefixAssignment& assignment : registration.assignments()) {
    const AddressRange range = parse_address_range(assignment.prefix());
    PrefixHistory& history = prefixes_[{range.first, range.last}];
    history.text = assignment.prefix();
    auto& customers = history.customers;
    const auto successor = std::prev(customers.upper_bound(assignment.to_us()));
    const auto end = customers.emplace(assignment.to_us(), successor->second).first;
    customers.erase(customers.lower_bound(assignment.from_us()), end);
    customers[assignment.from_us()] = assignment.customer();
    change_times_.insert({assignment.from_us(), assignment.to_us()});
  }
}

const CustomerTable& Registry::get_table(int64_t time_us) {
  const int64_t start_us = *std::prev(change_times_.upper_bound(time_us));
  if (table_ && table_start_us_ == start_us) return *table_;
  std::vector<CustomerPrefix> prefixes;
  for (const auto& [range, history] : prefixes_) {
    const std::string& customer = std::prev(history.customers.upper_bound(time_us))->second;
    if (!customer.empty()) prefixes.push_back({{range.first, range.second}, customer});
  }
  table_start_us_ = start_us;
  return table_.emplace(std::move(prefixes));
}

std::vector<pb::PrefixAssignment> Registry::list_assignments() const {
  std::vector<pb::PrefixAssignment> assignments;
  for (const auto& [range, history] : prefixes_) {
    std::string_view previous_customer;
    for (const auto& [start_us, customer] : history.customers) {
      if (customer == previous_customer) continue;
      if (!previous_customer.empty()) assignments.back().set_to_us(start_us);
      previous_customer = customer;
      if (customer.empty()) continue;
      pb::PrefixAssignment& assignment = assignments.emplace_back();
      assignment.set_customer(customer);
      assignment.set_prefix(history.text);
      assignment.set_from_us(start_us);
    }
  }
  return assignments;
}

pb::Registration parse_registration(std::string_view text, bool is_withdrawal, int64_t now_us) {
  const TableSchema schema{{{"customer", {"name", "customer_name"}, !is_withdrawal},
                            {"prefix", {"network", "cidr"}},
                            {"from", {"start", "effective_from"}, false},
                            {"to", {"end", "effective_to"}, false}}};
  pb::Registration registration;
  registration.set_format_version(kBillingFormatVersion);
  // For each prefix, the periods of earlier rows by start time. They do not overlap.
  std::map<std::pair<NumericAddress, NumericAddress>, std::map<int64_t, int64_t>> periods;
  parse_table(text, "registration", schema, [&](const TableRow& row) {
    const int64_t from_us = get_time_us(row, kFromColumn, now_us).value_or(now_us);
    const int64_t to_us = get_time_us(row, kToColumn, now_us).value_or(kOpenEndUs);
    if (from_us >= to_us) throw InputError("from ({}) must precede to", format_time(from_us));
    const std::string prefix(row.get_text(kPrefixColumn));
    const AddressRange range = parse_address_range(prefix);
    auto& earlier_periods = periods[{range.first, range.last}];
    const auto later_period = earlier_periods.lower_bound(to_us);
    if (later_period != earlier_periods.begin() && std::prev(later_period)->second > from_us) {
      throw InputError("an earlier row assigns {} for an overlapping period", prefix);
    }
    earlier_periods[from_us] = to_us;
    if (registration.assignments_size() == kMaxAssignmentCount) {
      throw InputError("a registration is limited to {} rows", kMaxAssignmentCount);
    }
    pb::PrefixAssignment& assignment = *registration.add_assignments();
    if (!is_withdrawal) assignment.set_customer(get_customer_name(row));
    assignment.set_prefix(prefix);
    assignment.set_from_us(from_us);
    assignment.set_to_us(to_us);
  });
  if (registration.assignments().empty()) throw InputError("the registration has no rows");
  return registration;
}

}  // namespace flowstitch::collector
