// Which customer holds which resource (a prefix or a port) over time.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "collector/billing/billing.pb.h"
#include "common/base/context.h"
#include "common/base/shared_bytes.h"
#include "common/batch/address_range.h"

namespace flowstitch::collector {

inline constexpr uint32_t kBillingFormatVersion = 1;
inline constexpr uint16_t kRegistryShard = 0;  // Stores all registrations and port totals.
inline constexpr int64_t kOpenEndUs = INT64_MAX;

// What a bill is computed from: merged flows, or the counters of ports.
enum class Basis : uint8_t { kPrefix, kPort };
inline constexpr Basis kBases[] = {Basis::kPrefix, Basis::kPort};

// One bill. A customer with prefixes and ports has two accounts.
struct Account {
  std::string customer;
  Basis basis = Basis::kPrefix;

  auto operator<=>(const Account&) const = default;
};

using AccountId = uint32_t;  // An index into Registry::get_accounts().
inline constexpr AccountId kNoAccount = UINT32_MAX;
inline constexpr uint32_t kNoResource = UINT32_MAX;

struct ResourceId {
  Basis basis = Basis::kPrefix;
  RouterId router = 0;
  std::string port;
  AddressRange range;

  bool operator==(const ResourceId&) const = default;
  // Prefixes precede ports, and a prefix precedes those inside it.
  bool operator<(const ResourceId& other) const;
};

// Throws InputError for an invalid prefix.
ResourceId make_resource_id(Basis basis, const pb::CustomerAssignment& assignment);

google::protobuf::RepeatedPtrField<pb::CustomerAssignment>& get_assignments(
    pb::Registration& registration, Basis basis);

// Identifies a set of registrations. A count alone cannot, because a concurrent registration may
// later appear before one that was already read.
struct RegistryVersion {
  // The registrations that are no other one's predecessor, sorted. There is usually one.
  std::vector<uint64_t> head_ids;
  size_t prefix_assignment_count = 0;

  bool operator==(const RegistryVersion&) const = default;
};

// That of the registry with which the sparse `totals` were computed.
RegistryVersion get_registry_version(const pb::EpochTotals& totals);

// Immutable and thread-safe. For one resource, a later assignment overrides earlier ones during its
// own period.
class Registry {
 public:
  struct Resource {
    ResourceId id;
    std::string text;               // As it was registered.
    uint32_t parent = kNoResource;  // The longest other prefix that contains this one.
    // A hash. For prefixes it is additive: that of a prefix is the sum of those of its halves.
    uint64_t weight = 0;
  };

  // From `time_us` on, `resource` belongs to `owner`.
  struct Transfer {
    int64_t time_us = 0;
    uint32_t resource = 0;
    AccountId previous_owner = kNoAccount;
    AccountId owner = kNoAccount;
  };

  // `registrations` is a concatenation of serialized Registration messages. Throws InputError.
  explicit Registry(SharedBytes registrations);

  const SharedBytes& get_registrations() const { return registrations_; }
  std::span<const pb::ClosedPeriod> get_closed_periods() const { return closed_periods_; }
  const RegistryVersion& get_version() const { return version_; }
  // The number of saved registrations and closings.
  size_t get_entry_count() const { return registration_ids_.size(); }
  // Null unless a registration was saved for `request_id`.
  const pb::AppliedRequest* find_request(std::string_view request_id) const;
  // Whether this registry has every prefix assignment of `version`.
  bool includes_version(const RegistryVersion& version) const;
  // A registry of only those prefix assignments.
  Registry restore_version(const RegistryVersion& version) const;

  // Prefix accounts come first, in the order of registration. They therefore have the same ids in
  // every registry with further registrations at the end.
  std::span<const Account> get_accounts() const { return accounts_; }
  std::span<const Resource> get_resources() const { return resources_; }  // Sorted by id.
  std::span<const Transfer> get_transfers_by_time() const { return transfers_by_time_; }
  // Ascending by time. Empty if no account ever holds the resource.
  std::span<const Transfer> get_transfers(const ResourceId& id) const;

  // The longest prefix that contains `address`, whether in force or not, or kNoResource.
  uint32_t find_prefix(const NumericAddress& address) const;
  // The addresses at which the result of find_prefix may change, ascending. They include the first
  // address of each IP version.
  std::span<const NumericAddress> get_boundaries() const { return boundaries_; }

 private:
  struct Row;

  void add_resource(std::span<const Row> rows);
  void index_prefixes(uint64_t ip_version);
  void add_boundary(const NumericAddress& address, uint32_t prefix);

  SharedBytes registrations_;
  RegistryVersion version_;
  std::vector<pb::ClosedPeriod> closed_periods_;
  std::vector<pb::AppliedRequest> requests_;
  std::vector<uint64_t> registration_ids_;  // Sorted.
  std::vector<Account> accounts_;
  std::vector<Resource> resources_;
  std::vector<Transfer> transfers_by_resource_;
  std::vector<Transfer> transfers_by_time_;
  std::vector<NumericAddress> boundaries_;
  std::vector<uint32_t> boundary_prefixes_;  // The result of find_prefix from each boundary on.
};

}  // namespace flowstitch::collector
