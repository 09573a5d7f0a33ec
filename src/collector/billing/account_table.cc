#include "collector/billing/account_table.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "common/base/invariant.h"

namespace flowstitch::collector {
namespace {

uint64_t hash_account(const Account& account) {
  return XXH3_64bits_withSeed(account.customer.data(), account.customer.size(),
                              static_cast<uint64_t>(account.basis));
}

}  // namespace

uint64_t hash_account_key(uint64_t key) { return XXH3_64bits(&key, sizeof key); }

AccountTable::AccountTable(const Registry& registry)
    : registry_(registry), resources_(registry.get_resources().size()) {
  for (const Account& account : registry.get_accounts())
    accounts_.push_back({hash_account(account)});
}

std::span<const AccountId> AccountTable::set_time(int64_t time_us) {
  changed_accounts_.clear();
  const auto transfers = registry_.get_transfers_by_time();
  size_t& count = applied_transfer_count_;
  for (; count < transfers.size() && transfers[count].time_us <= time_us; ++count) {
    set_owner(transfers[count].resource, transfers[count].owner);
  }
  for (; count > 0 && transfers[count - 1].time_us > time_us; --count) {
    set_owner(transfers[count - 1].resource, transfers[count - 1].previous_owner);
  }
  return changed_accounts_;
}

std::span<const uint64_t> AccountTable::get_dense_keys() {
  update_dense_keys();
  return dense_keys_;
}

uint64_t AccountTable::get_dense_digest() {
  update_dense_keys();
  return dense_digest_;
}

std::vector<AccountId> AccountTable::list_accounts(const AddressRange& addresses) const {
  std::set<AccountId> accounts = {find_account(addresses.first)};
  const auto boundaries = registry_.get_boundaries();
  for (auto boundary = std::ranges::upper_bound(boundaries, addresses.first);
       boundary != boundaries.end() && *boundary <= addresses.last; ++boundary) {
    accounts.insert(find_account(*boundary));
  }
  accounts.erase(kNoAccount);
  return {accounts.begin(), accounts.end()};
}

AccountId AccountTable::find_owner(uint32_t prefix) const {
  for (; prefix != kNoResource; prefix = registry_.get_resources()[prefix].parent) {
    if (resources_[prefix].owner != kNoAccount) return resources_[prefix].owner;
  }
  return kNoAccount;
}

// Moves the addresses of `resource` that lie in no longer prefix in force. While the resource has
// no owner, they belong to the owner of the prefix around it.
void AccountTable::set_owner(uint32_t resource, AccountId owner) {
  const auto definitions = registry_.get_resources();
  const uint64_t weight = definitions[resource].weight - resources_[resource].nested_weight;
  const bool was_in_force = resources_[resource].owner != kNoAccount;
  const bool is_in_force = owner != kNoAccount;
  change_account(find_owner(resource), -weight, was_in_force ? -1 : 0);
  resources_[resource].owner = owner;
  change_account(find_owner(resource), weight, is_in_force ? 1 : 0);
  if (is_in_force == was_in_force) return;
  for (uint32_t parent = definitions[resource].parent; parent != kNoResource;
       parent = definitions[parent].parent) {
    resources_[parent].nested_weight += is_in_force ? weight : -weight;
    if (resources_[parent].owner != kNoAccount) break;
  }
}

void AccountTable::change_account(AccountId account, uint64_t added_weight,
                                  int added_resource_count) {
  if (account == kNoAccount) return;
  AccountState& state = accounts_[account];
  const auto hash_state = [&state]() -> uint64_t {
    return state.resource_count == 0 ? 0 : hash_account_key(state.key);
  };
  uint64_t& digest = digests_[static_cast<size_t>(registry_.get_accounts()[account].basis)];
  digest -= hash_state();
  state.key += added_weight;
  state.resource_count += added_resource_count;
  digest += hash_state();
  CHECK_INVARIANT(state.resource_count >= 0, "account {} lost a resource that it did not hold",
                  account);
  changed_accounts_.push_back(account);
}

// docs/formats/billing.md defines these keys.
void AccountTable::update_dense_keys() {
  if (dense_prefix_digest_ == get_digest(Basis::kPrefix)) return;
  dense_prefix_digest_ = get_digest(Basis::kPrefix);
  dense_keys_.clear();
  for (const Account& account : registry_.get_accounts()) {
    const bool has_prefix = account.basis == Basis::kPrefix &&
                            has_resources(static_cast<AccountId>(dense_keys_.size()));
    dense_keys_.push_back(has_prefix ? hash_account(account) : 0);
  }
  for (const uint64_t ip_version : {4, 6}) {
    std::vector<std::pair<__uint128_t, AccountId>> starts;  // Of the longest ranges with one owner.
    for (const NumericAddress& address : registry_.get_boundaries()) {
      if (address.ip_version != ip_version) continue;
      const AccountId owner = find_account(address);
      if (!starts.empty() && starts.back().second == owner) continue;
      starts.emplace_back(__uint128_t{address.high} << 64 | address.low, owner);
    }
    for (size_t index = 0; index < starts.size(); ++index) {
      const auto [start, owner] = starts[index];
      if (owner == kNoAccount) continue;
      const std::array<__uint128_t, 3> range{ip_version == 6, start,
                                             starts[(index + 1) % starts.size()].first};
      dense_keys_[owner] = XXH3_64bits_withSeed(&range, sizeof range, dense_keys_[owner]);
    }
  }
  dense_digest_ = std::accumulate(dense_keys_.begin(), dense_keys_.end(), uint64_t{0});
}

}  // namespace flowstitch::collector
