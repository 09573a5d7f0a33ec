#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "collector/billing/registry.h"
#include "common/batch/address_range.h"

namespace flowstitch::collector {

// The term of an account in AccountTable::get_digest, which is their sum.
uint64_t hash_account_key(uint64_t key);

// The resources that each account of a Registry holds at one time. Not thread-safe.
class AccountTable {
 public:
  // Starts before the first assignment. `registry` must outlive the table.
  explicit AccountTable(const Registry& registry);

  const Registry& get_registry() const { return registry_; }

  // Takes time in proportion to the number of transfers since the previous time, in either
  // direction. Returns the accounts whose keys it may have changed, valid until the next call.
  std::span<const AccountId> set_time(int64_t time_us);

  // The owner of the longest prefix in force that contains `address`, or kNoAccount.
  AccountId find_account(const NumericAddress& address) const {
    return find_owner(registry_.find_prefix(address));
  }
  // The owners of any of `addresses`, ascending.
  std::vector<AccountId> list_accounts(const AddressRange& addresses) const;
  AccountId get_owner(uint32_t resource) const { return resources_[resource].owner; }
  bool has_resources(AccountId account) const { return accounts_[account].resource_count > 0; }
  bool has_accounts(Basis basis) const { return get_digest(basis) != 0; }

  // A hash of the customer's name and of the ports or addresses that are its own. Totals are stored
  // under it, so they stay valid exactly as long as no registration changes those.
  uint64_t get_key(AccountId account) const { return accounts_[account].key; }
  // A hash of the keys of all accounts with resources. 0 if there are none.
  uint64_t get_digest(Basis basis) const { return digests_[static_cast<size_t>(basis)]; }

  // By account: its key in dense totals, or 0 if it has no prefix. Takes linear time after a
  // change.
  std::span<const uint64_t> get_dense_keys();
  uint64_t get_dense_digest();  // The sum of those keys.

 private:
  struct ResourceState {
    AccountId owner = kNoAccount;
    uint64_t nested_weight = 0;  // Of its addresses that lie in longer prefixes in force.
  };
  struct AccountState {
    uint64_t key = 0;
    int64_t resource_count = 0;
  };

  AccountId find_owner(uint32_t prefix) const;
  void set_owner(uint32_t resource, AccountId owner);
  void change_account(AccountId account, uint64_t added_weight, int added_resource_count);
  void update_dense_keys();

  const Registry& registry_;
  size_t applied_transfer_count_ = 0;
  std::vector<ResourceState> resources_;
  std::vector<AccountState> accounts_;
  std::vector<AccountId> changed_accounts_;
  std::array<uint64_t, std::size(kBases)> digests_{};
  std::vector<uint64_t> dense_keys_;
  uint64_t dense_digest_ = 0;
  std::optional<uint64_t> dense_prefix_digest_;  // The table that dense_keys_ describes.
};

}  // namespace flowstitch::collector
