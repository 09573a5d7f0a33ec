#include "collector/billing/epoch_totals.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <xxhash.h>

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>
#include <utility>
#include <vector>

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

// Returns nullptr if no manifest lists the port.
const PortCount* find_port_count(std::span<const RouterCounters> routers, const ResourceId& id) {
  if (id.router >= routers.size()) return nullptr;
  const auto entry = routers[id.router].ports.find(id.port);
  return entry == routers[id.router].ports.end() ? nullptr : &entry->second;
}

// XXH3 of a short text and a small seed equals that of a similar text and another seed, so the keys
// of two port accounts can be equal. The result is never 0.
uint32_t compute_customer_check(const AccountTable& table, AccountId account) {
  const std::string& name = table.get_registry().get_accounts()[account].customer;
  return static_cast<uint32_t>(XXH3_64bits(name.data(), name.size())) | 1;
}

using KeyedPortTotals =
    absl::flat_hash_map<uint64_t, absl::InlinedVector<const pb::PortTotals*, 1>>;

// For totals without a customer check. Their entries are in the order of the accounts, which
// decides among equal keys unless an entry is absent.
std::vector<std::pair<AccountId, const pb::PortTotals*>> match_unchecked_ports(
    const KeyedPortTotals& ports, const AccountTable& table) {
  if (ports.empty()) return {};
  absl::flat_hash_map<uint64_t, absl::InlinedVector<AccountId, 1>> accounts_by_key;
  const std::span<const Account> accounts = table.get_registry().get_accounts();
  for (auto id = static_cast<AccountId>(accounts.size());
       id > 0 && accounts[id - 1].basis == Basis::kPort; --id) {
    if (table.has_resources(id - 1)) accounts_by_key[table.get_key(id - 1)].push_back(id - 1);
  }
  std::vector<std::pair<AccountId, const pb::PortTotals*>> matches;
  for (const auto& [key, entries] : ports) {
    const auto& descending_ids = accounts_by_key[key];
    if (descending_ids.size() != entries.size()) continue;
    for (size_t index = 0; index < entries.size(); ++index)
      matches.emplace_back(descending_ids[entries.size() - 1 - index], entries[index]);
  }
  return matches;
}

// Empty if no manifest lists any of the ports.
std::optional<pb::PortTotals> sum_ports(std::span<const ResourceId* const> ports,
                                        std::span<const RouterCounters> routers,
                                        const Timing& timing) {
  pb::PortTotals totals;
  size_t listed_count = 0;
  int64_t counted_us = 0;
  bool is_complete = true;
  for (const ResourceId* port : ports) {
    const PortCount* count = find_port_count(routers, *port);
    if (count == nullptr) continue;
    ++listed_count;
    counted_us += count->counted_us;
    is_complete = is_complete && count->is_complete;
    // What leaves the network through a port is inbound for the customer behind it.
    totals.set_inbound_bytes(totals.inbound_bytes() + count->egress.bytes);
    totals.set_outbound_bytes(totals.outbound_bytes() + count->ingress.bytes);
  }
  if (listed_count == 0) return std::nullopt;
  totals.set_has_missing_port(listed_count < ports.size());
  totals.set_is_incomplete(!is_complete || totals.has_missing_port());
  totals.set_uncounted_share(1 - convert_to_seconds(counted_us) /
                                     convert_to_seconds(std::ssize(ports) * timing.epoch_us));
  return totals;
}

// Scales each record of a router that counted for longer than the epoch to the epoch's length, and
// adds the rest to the repeated bytes. The last entry of `bytes` is for kNoAccount.
void add_repeated_bytes(const MergedEpoch& flows, std::span<const RouterCounters> routers,
                        const AccountTable& table, const Timing& timing,
                        std::span<AccountBytes> bytes) {
  const auto find_entry = [&](const NumericAddress& address) -> AccountBytes& {
    return bytes[std::min<size_t>(table.find_account(address), bytes.size() - 1)];
  };
  flows.scan_rows(RowKind::kRecords, [&](std::span<const FlowRow> rows) {
    for (const FlowRow& row : rows) {
      if (row.context.router >= routers.size()) continue;
      const auto repeated_us = static_cast<uint64_t>(routers[row.context.router].repeated_us);
      const uint64_t byte_count =
          row.merged_bytes - static_cast<uint64_t>(__uint128_t{row.merged_bytes} * timing.epoch_us /
                                                   (timing.epoch_us + repeated_us));
      const NumericKey key = make_numeric_key(row.key);
      find_entry(key.destination).repeated_inbound += byte_count;
      find_entry(key.source).repeated_outbound += byte_count;
    }
  });
}

void check_column_sizes(const pb::EpochTotals& totals) {
  if (totals.inbound_bytes_size() != totals.account_keys_size() ||
      totals.outbound_bytes_size() != totals.account_keys_size() ||
      totals.dense_inbound_bytes_size() != totals.dense_keys_size() ||
      totals.dense_outbound_bytes_size() != totals.dense_keys_size()) {
    throw Error("the billing totals of epoch {} have columns of different lengths", totals.epoch());
  }
}

}  // namespace

void FlowTotals::add_flow(const FlowRow& row, const AccountTable& table) {
  const NumericKey key = make_numeric_key(row.key);
  AccountBytes& receiver =
      bytes[std::min<size_t>(table.find_account(key.destination), bytes.size() - 1)];
  AccountBytes& sender = bytes[std::min<size_t>(table.find_account(key.source), bytes.size() - 1)];
  receiver.inbound += row.counters.bytes;
  sender.outbound += row.counters.bytes;
  receiver.unproven += row.unproven_bytes;
  sender.unproven += row.unproven_bytes;
  ++flow_count;
  byte_count += row.counters.bytes;
}

void FlowTotals::add_totals(const FlowTotals& other) {
  for (size_t index = 0; index < bytes.size(); ++index) {
    bytes[index].inbound += other.bytes[index].inbound;
    bytes[index].outbound += other.bytes[index].outbound;
    bytes[index].unproven += other.bytes[index].unproven;
  }
  flow_count += other.flow_count;
  byte_count += other.byte_count;
}

FlowTotals sum_merged_flows(const MergedEpoch& flows, std::span<const RouterCounters> routers,
                            const AccountTable& table, const Timing& timing) {
  FlowTotals sums(table);
  flows.scan_rows(RowKind::kFlows, [&](std::span<const FlowRow> rows) {
    for (const FlowRow& row : rows) sums.add_flow(row, table);
  });
  sums.is_repeated = std::ranges::any_of(routers, &RouterCounters::repeated_us);
  if (sums.is_repeated) add_repeated_bytes(flows, routers, table, timing, sums.bytes);
  return sums;
}

void add_prefix_totals(const FlowTotals& flows, const AccountTable& table,
                       pb::EpochTotals& totals) {
  const auto& [bytes, flow_count, byte_count, is_repeated] = flows;
  for (AccountId account = 0; account + 1 < bytes.size(); ++account) {
    if (bytes[account].inbound == 0 && bytes[account].outbound == 0 &&
        bytes[account].unproven == 0) {
      continue;
    }
    if (bytes[account].unproven > 0) {
      totals.mutable_unproven_bytes()->Resize(totals.account_keys_size(), 0);
      totals.add_unproven_bytes(bytes[account].unproven);
    }
    totals.add_account_keys(table.get_key(account));
    totals.add_inbound_bytes(bytes[account].inbound);
    totals.add_outbound_bytes(bytes[account].outbound);
    if (!is_repeated) continue;
    totals.add_repeated_inbound_bytes(
        std::min(bytes[account].repeated_inbound, bytes[account].inbound));
    totals.add_repeated_outbound_bytes(
        std::min(bytes[account].repeated_outbound, bytes[account].outbound));
  }
  totals.set_flow_count(flow_count);
  totals.set_byte_count(byte_count);
  totals.set_prefix_digest(table.get_digest(Basis::kPrefix));
  const RegistryVersion& version = table.get_registry().get_version();
  totals.set_prefix_assignment_count(version.prefix_assignment_count);
  totals.mutable_registration_ids()->Assign(version.head_ids.begin(), version.head_ids.end());
}

void add_port_totals(std::span<const RouterCounters> routers, const AccountTable& table,
                     const Timing& timing, pb::EpochTotals& totals) {
  std::map<AccountId, std::vector<const ResourceId*>> ports;
  const auto resources = table.get_registry().get_resources();
  for (uint32_t index = 0; index < resources.size(); ++index) {
    if (resources[index].id.basis != Basis::kPort || table.get_owner(index) == kNoAccount) continue;
    ports[table.get_owner(index)].push_back(&resources[index].id);
  }
  for (const auto& [account, account_ports] : ports) {
    if (auto port_totals = sum_ports(account_ports, routers, timing)) {
      port_totals->set_account_key(table.get_key(account));
      port_totals->set_customer_check(compute_customer_check(table, account));
      *totals.add_ports() = std::move(*port_totals);
    }
  }
  totals.set_port_digest(table.get_digest(Basis::kPort));
}

// The position of each key in the totals.
struct TotalsReader::Index {
  absl::flat_hash_map<uint64_t, int> prefix_positions;
  // By key and customer check.
  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, const pb::PortTotals*> ports;
};

struct TotalsReader::EarlierTable {
  EarlierTable(const Registry& current, RegistryVersion earlier_version)
      : version(std::move(earlier_version)), registry(current.restore_version(version)) {
    std::unordered_map<std::string_view, AccountId> ids;
    for (const Account& account : registry.get_accounts())
      ids.emplace(account.customer, ids.size());
    for (const Account& account : current.get_accounts()) {
      const auto entry = ids.find(account.customer);
      account_ids.push_back(entry == ids.end() ? kNoAccount : entry->second);
    }
  }

  // Whether `current` gives an address of the account `earlier_id` to another account, or to none.
  bool has_lost_address(const AccountTable& current, AccountId earlier_id) {
    const std::pair digests(table.get_digest(Basis::kPrefix), current.get_digest(Basis::kPrefix));
    if (std::exchange(compared_digests, digests) != digests) {
      reduced_ids.clear();
      for (const auto boundaries :
           {registry.get_boundaries(), current.get_registry().get_boundaries()}) {
        for (const NumericAddress& address : boundaries) {
          const AccountId owner = current.find_account(address);
          const AccountId earlier_owner = table.find_account(address);
          if (owner == kNoAccount || account_ids[owner] != earlier_owner)
            reduced_ids.insert(earlier_owner);
        }
      }
    }
    return reduced_ids.contains(earlier_id);
  }

  RegistryVersion version;
  Registry registry;
  AccountTable table{registry};
  std::vector<AccountId> account_ids;  // In `registry`, by those of the current registry.
  std::pair<uint64_t, uint64_t> compared_digests;  // Of the tables that reduced_ids describes.
  std::set<AccountId> reduced_ids;
};

TotalsReader::TotalsReader(AccountTable& table)
    : table_(table), index_(std::make_unique<Index>()) {}

TotalsReader::~TotalsReader() = default;

void TotalsReader::set_totals(const pb::EpochTotals* totals, int64_t start_us) {
  totals_ = totals;
  index_->prefix_positions.clear();
  index_->ports.clear();
  if (totals == nullptr) return;
  check_column_sizes(*totals);
  const bool is_dense = !totals->dense_keys().empty();
  const auto& keys = is_dense ? totals->dense_keys() : totals->account_keys();
  index_->prefix_positions.reserve(keys.size());
  for (int position = 0; position < keys.size(); ++position) {
    index_->prefix_positions[keys[position]] = position;
  }
  KeyedPortTotals unchecked_ports;
  for (const pb::PortTotals& port : totals->ports()) {
    if (port.customer_check() == 0) {
      unchecked_ports[port.account_key()].push_back(&port);
    } else {
      index_->ports[{port.account_key(), port.customer_check()}] = &port;
    }
  }
  for (const auto& [account, port] : match_unchecked_ports(unchecked_ports, table_))
    index_->ports[{port->account_key(), compute_customer_check(table_, account)}] = port;

  if (is_dense || totals->prefix_digest() == table_.get_digest(Basis::kPrefix)) return;
  if (RegistryVersion version = get_registry_version(*totals);
      !earlier_ || earlier_->version != version) {
    earlier_ = std::make_unique<EarlierTable>(table_.get_registry(), std::move(version));
  }
  earlier_->table.set_time(start_us);
}

std::optional<AccountBytes> TotalsReader::find_prefix_bytes(AccountId account) const {
  if (totals_ == nullptr) return std::nullopt;
  const auto& positions = index_->prefix_positions;
  if (!totals_->dense_keys().empty()) {
    const auto entry = positions.find(table_.get_dense_keys()[account]);
    if (entry == positions.end()) return std::nullopt;
    return AccountBytes{totals_->dense_inbound_bytes(entry->second),
                        totals_->dense_outbound_bytes(entry->second)};
  }
  if (const auto bytes = find_sparse_bytes(table_.get_key(account))) return bytes;
  return was_account_known(account) ? std::optional(AccountBytes{}) : std::nullopt;
}

std::optional<AccountBytes> TotalsReader::find_partial_prefix_bytes(AccountId account) const {
  if (totals_ == nullptr || !totals_->dense_keys().empty() ||
      totals_->prefix_digest() == table_.get_digest(Basis::kPrefix) ||
      earlier_->table.get_digest(Basis::kPrefix) != totals_->prefix_digest()) {
    return std::nullopt;
  }
  const AccountId earlier_id = earlier_->account_ids[account];
  if (earlier_id == kNoAccount) return std::nullopt;
  const auto bytes = find_sparse_bytes(earlier_->table.get_key(earlier_id));
  if (!bytes || !earlier_->has_lost_address(table_, earlier_id)) return bytes;
  return AccountBytes{.unproven = bytes->inbound + bytes->outbound + bytes->unproven};
}

std::optional<AccountBytes> TotalsReader::find_sparse_bytes(uint64_t key) const {
  const auto entry = index_->prefix_positions.find(key);
  if (entry == index_->prefix_positions.end()) return std::nullopt;
  const auto get_value = [position = entry->second](const auto& column) -> uint64_t {
    return position < column.size() ? column[position] : 0;
  };
  return AccountBytes{get_value(totals_->inbound_bytes()), get_value(totals_->outbound_bytes()),
                      get_value(totals_->unproven_bytes()),
                      get_value(totals_->repeated_inbound_bytes()),
                      get_value(totals_->repeated_outbound_bytes())};
}

const pb::PortTotals* TotalsReader::find_port_totals(AccountId account) const {
  const auto entry =
      index_->ports.find({table_.get_key(account), compute_customer_check(table_, account)});
  return entry == index_->ports.end() ? nullptr : entry->second;
}

// True if the writer of the sparse totals knew the account with its present key.
bool TotalsReader::was_account_known(AccountId account) const {
  if (totals_->prefix_digest() == table_.get_digest(Basis::kPrefix)) return true;
  const AccountId earlier_id = earlier_->account_ids[account];
  return earlier_->table.get_digest(Basis::kPrefix) == totals_->prefix_digest() &&
         earlier_id != kNoAccount && earlier_->table.has_resources(earlier_id) &&
         earlier_->table.get_key(earlier_id) == table_.get_key(account);
}

}  // namespace flowstitch::collector
