#pragma once

#include <map>
#include <optional>
#include <set>

#include "collector/billing/billing.pb.h"
#include "collector/billing/customer_table.h"

namespace flowstitch::collector {

inline constexpr uint32_t kBillingFormatVersion = 1;
inline constexpr int64_t kOpenEndUs = INT64_MAX;

// Which customer holds which prefix over time. For one prefix, a later assignment overrides earlier
// ones during its own period.
class Registry {
 public:
  // Throws InputError for an invalid prefix.
  explicit Registry(const pb::Registration& registration);

  // The result is valid until the next call. Calls within one period without changes are cheap.
  const CustomerTable& get_table(int64_t time_us);

  // The times at which get_table may change. The last one is kOpenEndUs.
  const std::set<int64_t>& get_change_times() const { return change_times_; }

  // The assignments that remain after overrides, by prefix and time.
  std::vector<pb::PrefixAssignment> list_assignments() const;

 private:
  struct PrefixHistory {
    std::string text;
    std::map<int64_t, std::string> customers{{INT64_MIN, ""}};  // By start time.
  };

  std::map<std::pair<NumericAddress, NumericAddress>, PrefixHistory> prefixes_;
  std::set<int64_t> change_times_{INT64_MIN, kOpenEndUs};
  std::optional<CustomerTable> table_;
  int64_t table_start_us_ = 0;
};

// Parses a table with the columns customer, prefix, and optionally from and to. For a withdrawal
// the customer column is ignored. Throws InputError.
pb::Registration parse_registration(std::string_view text, bool is_withdrawal, int64_t now_us);

}  // namespace flowstitch::collector
