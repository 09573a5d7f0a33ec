#include "collector/billing/registration_checks.h"

#include <algorithm>
#include <iterator>
#include <unordered_map>
#include <unordered_set>

#include "collector/billing/account_table.h"
#include "common/base/error.h"
#include "common/formats/text.h"

namespace flowstitch::collector {
namespace {

// The customers that hold a resource at some time.
std::unordered_set<std::string_view> list_customers(const Registry& registry) {
  std::unordered_set<std::string_view> customers;
  for (const Registry::Transfer& transfer : registry.get_transfers_by_time()) {
    if (transfer.owner == kNoAccount) continue;
    customers.insert(registry.get_accounts()[transfer.owner].customer);
  }
  return customers;
}

AccountId count_prefix_accounts(const Registry& registry) {
  return static_cast<AccountId>(
      std::ranges::count(registry.get_accounts(), Basis::kPrefix, &Account::basis));
}

// The time of the first transfer after `time_us`, or kOpenEndUs.
int64_t find_next_transfer_us(const Registry& registry, int64_t time_us) {
  const auto transfers = registry.get_transfers_by_time();
  const auto next = std::ranges::upper_bound(transfers, time_us, {}, &Registry::Transfer::time_us);
  return next == transfers.end() ? kOpenEndUs : next->time_us;
}

// Empty if `account` is unknown or has no resources.
std::optional<uint64_t> find_account_key(const AccountTable& table, AccountId account) {
  if (account >= table.get_registry().get_accounts().size() || !table.has_resources(account)) {
    return std::nullopt;
  }
  return table.get_key(account);
}

}  // namespace

void check_customer_names(const Registry& before, const Registry& after) {
  const auto known_customers = list_customers(before);
  std::unordered_map<std::u32string, std::string_view> spellings;
  for (const std::string_view customer : list_customers(after)) {
    const std::string_view other = spellings.emplace(fold_name(customer), customer).first->second;
    if (other != customer &&
        !(known_customers.contains(customer) && known_customers.contains(other))) {
      throw InputError(
          "customers {} and {} differ only by letter case, spacing or Unicode normalization; "
          "use one spelling",
          quote_text(std::min(customer, other)), quote_text(std::max(customer, other)));
    }
  }
}

std::optional<AccountChange> find_first_change(const Registry& before, const Registry& after,
                                               int64_t start_us, bool includes_new_accounts) {
  // New prefix accounts shift the ids of the port accounts.
  const AccountId prefix_count = count_prefix_accounts(before);
  const AccountId shift = count_prefix_accounts(after) - prefix_count;
  const auto get_old_id = [&](AccountId new_id) {
    if (new_id < prefix_count) return new_id;
    return new_id < prefix_count + shift ? kNoAccount : new_id - shift;
  };
  AccountTable old_table(before);
  AccountTable new_table(after);
  for (int64_t time_us = start_us; time_us != kOpenEndUs;
       time_us = std::min(find_next_transfer_us(before, time_us),
                          find_next_transfer_us(after, time_us))) {
    std::vector<AccountId> new_ids;
    for (const AccountId old_id : old_table.set_time(time_us)) {
      new_ids.push_back(old_id < prefix_count ? old_id : old_id + shift);
    }
    std::ranges::copy(new_table.set_time(time_us), std::back_inserter(new_ids));
    for (const AccountId new_id : new_ids) {
      const std::optional<uint64_t> old_key = find_account_key(old_table, get_old_id(new_id));
      if ((old_key || includes_new_accounts) && old_key != find_account_key(new_table, new_id)) {
        return AccountChange{after.get_accounts()[new_id].customer, time_us};
      }
    }
  }
  return std::nullopt;
}

}  // namespace flowstitch::collector
