#include "collector/billing/registry.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <tuple>
#include <unordered_map>

#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

// The address after `address`. Empty for the last one of its IP version.
std::optional<NumericAddress> get_next_address(const NumericAddress& address) {
  const NumericAddress next =
      convert_to_address(address.ip_version, convert_to_integer(address) + 1);
  return next > address ? std::optional(next) : std::nullopt;
}

uint64_t hash_boundary(const NumericAddress& address) {
  const std::array words{address.ip_version, address.high, address.low};
  return XXH3_64bits(words.data(), sizeof words);
}

uint64_t compute_weight(const ResourceId& id) {
  if (id.basis == Basis::kPort)
    return XXH3_64bits_withSeed(id.port.data(), id.port.size(), id.router);
  const NumericAddress end_of_version{id.range.last.ip_version + 1};
  return hash_boundary(get_next_address(id.range.last).value_or(end_of_version)) -
         hash_boundary(id.range.first);
}

}  // namespace

bool ResourceId::operator<(const ResourceId& other) const {
  if (basis != other.basis) return basis < other.basis;
  if (basis == Basis::kPort) return std::tie(router, port) < std::tie(other.router, other.port);
  return range.first == other.range.first ? other.range.last < range.last
                                          : range.first < other.range.first;
}

ResourceId make_resource_id(Basis basis, const pb::CustomerAssignment& assignment) {
  if (basis == Basis::kPrefix) return {.range = parse_address_range(assignment.resource())};
  return {basis, static_cast<RouterId>(assignment.router()), assignment.resource()};
}

google::protobuf::RepeatedPtrField<pb::CustomerAssignment>& get_assignments(
    pb::Registration& registration, Basis basis) {
  return basis == Basis::kPrefix ? *registration.mutable_prefix_assignments()
                                 : *registration.mutable_port_assignments();
}

struct Registry::Row {
  const ResourceId* id;
  const pb::CustomerAssignment* assignment;
  AccountId owner;
};

RegistryVersion get_registry_version(const pb::EpochTotals& totals) {
  return {{totals.registration_ids().begin(), totals.registration_ids().end()},
          totals.prefix_assignment_count()};
}

Registry::Registry(SharedBytes registrations) : registrations_(std::move(registrations)) {
  auto registration = parse_proto<pb::Registration>(registrations_.view());
  closed_periods_.assign(registration.closed_periods().begin(),
                         registration.closed_periods().end());
  requests_.assign(registration.requests().begin(), registration.requests().end());
  std::set<uint64_t> head_ids;
  for (const pb::RegistrationEntry& entry : registration.entries()) {
    registration_ids_.push_back(entry.id());
    head_ids.insert(entry.id());
    for (const uint64_t id : entry.predecessor_ids()) head_ids.erase(id);
  }
  std::ranges::sort(registration_ids_);
  version_ = {{head_ids.begin(), head_ids.end()},
              static_cast<size_t>(registration.prefix_assignments_size())};

  std::vector<ResourceId> ids;
  ids.reserve(version_.prefix_assignment_count + registration.port_assignments_size());
  std::vector<Row> rows;
  for (const Basis basis : kBases) {
    std::unordered_map<std::string_view, AccountId> account_ids{{"", kNoAccount}};
    for (const pb::CustomerAssignment& assignment : get_assignments(registration, basis)) {
      const auto [entry, is_new] = account_ids.emplace(assignment.customer(), accounts_.size());
      if (is_new) accounts_.push_back({assignment.customer(), basis});
      rows.push_back(
          {&ids.emplace_back(make_resource_id(basis, assignment)), &assignment, entry->second});
    }
  }
  std::ranges::stable_sort(rows,
                           [](const Row& left, const Row& right) { return *left.id < *right.id; });
  for (auto begin = rows.begin(), end = begin; begin != rows.end(); begin = end) {
    end = std::find_if(begin, rows.end(), [&](const Row& row) { return *row.id != *begin->id; });
    add_resource({begin, end});
  }
  transfers_by_time_ = transfers_by_resource_;
  std::ranges::stable_sort(transfers_by_time_, {}, &Transfer::time_us);
  index_prefixes(4);
  index_prefixes(6);
}

const pb::AppliedRequest* Registry::find_request(std::string_view request_id) const {
  const auto request = std::ranges::find(requests_, request_id, &pb::AppliedRequest::id);
  return request == requests_.end() ? nullptr : &*request;
}

bool Registry::includes_version(const RegistryVersion& version) const {
  return version.prefix_assignment_count <= version_.prefix_assignment_count &&
         std::ranges::includes(registration_ids_, version.head_ids);
}

Registry Registry::restore_version(const RegistryVersion& version) const {
  auto all = parse_proto<pb::Registration>(registrations_.view());
  auto& rows = *all.mutable_prefix_assignments();
  // A registration follows its predecessors, so one backward pass finds all of them.
  std::set<uint64_t> ids(version.head_ids.begin(), version.head_ids.end());
  int end = rows.size();
  for (int index = all.entries_size(); index-- > 0 && !ids.empty();) {
    const pb::RegistrationEntry& entry = all.entries(index);
    const int row_count = static_cast<int>(std::min<int64_t>(entry.prefix_assignment_count(), end));
    end -= row_count;
    if (ids.contains(entry.id())) {
      ids.insert(entry.predecessor_ids().begin(), entry.predecessor_ids().end());
    } else {
      rows.DeleteSubrange(end, row_count);
    }
  }
  while (static_cast<size_t>(rows.size()) > version.prefix_assignment_count) rows.RemoveLast();
  pb::Registration selection;
  selection.mutable_prefix_assignments()->Swap(&rows);
  return Registry(SharedBytes(selection.SerializeAsString()));
}

std::span<const Registry::Transfer> Registry::get_transfers(const ResourceId& id) const {
  const auto resource = std::ranges::lower_bound(resources_, id, std::less(), &Resource::id);
  if (resource == resources_.end() || resource->id != id) return {};
  const auto index = static_cast<uint32_t>(resource - resources_.begin());
  const auto get_first_transfer = [&](uint32_t resource_index) {
    return std::ranges::lower_bound(transfers_by_resource_, resource_index, {},
                                    &Transfer::resource);
  };
  return {get_first_transfer(index), get_first_transfer(index + 1)};
}

uint32_t Registry::find_prefix(const NumericAddress& address) const {
  return boundary_prefixes_[std::ranges::upper_bound(boundaries_, address) - boundaries_.begin() -
                            1];
}

// `rows` are all assignments of one resource, in the order of registration.
void Registry::add_resource(std::span<const Row> rows) {
  std::map<int64_t, AccountId> owners{{INT64_MIN, kNoAccount}};  // By start time.
  for (const auto& [id, assignment, owner] : rows) {
    const AccountId successor = std::prev(owners.upper_bound(assignment->to_us()))->second;
    const auto end = owners.emplace(assignment->to_us(), successor).first;
    owners.erase(owners.lower_bound(assignment->from_us()), end);
    owners[assignment->from_us()] = owner;
  }
  AccountId previous_owner = kNoAccount;
  for (const auto& [time_us, owner] : owners) {
    if (owner == previous_owner) continue;
    transfers_by_resource_.push_back(
        {time_us, static_cast<uint32_t>(resources_.size()), previous_owner, owner});
    previous_owner = owner;
  }
  const Row& last = rows.back();
  resources_.push_back(
      {*last.id, last.assignment->resource(), kNoResource, compute_weight(*last.id)});
}

// Sets the parents and boundaries of the prefixes of one IP version.
void Registry::index_prefixes(uint64_t ip_version) {
  add_boundary({ip_version}, kNoResource);
  uint32_t open_prefix = kNoResource;
  const auto close_prefixes_before = [&](const NumericAddress& address) {
    while (open_prefix != kNoResource && resources_[open_prefix].id.range.last < address) {
      const auto end = get_next_address(resources_[open_prefix].id.range.last);
      open_prefix = resources_[open_prefix].parent;
      if (end) add_boundary(*end, open_prefix);
    }
  };
  for (uint32_t index = 0; index < resources_.size(); ++index) {
    const ResourceId& id = resources_[index].id;
    if (id.basis != Basis::kPrefix || id.range.first.ip_version != ip_version) continue;
    close_prefixes_before(id.range.first);
    resources_[index].parent = std::exchange(open_prefix, index);
    add_boundary(id.range.first, index);
  }
  close_prefixes_before({ip_version + 1});
}

void Registry::add_boundary(const NumericAddress& address, uint32_t prefix) {
  if (boundaries_.empty() || boundaries_.back() != address) {
    boundaries_.push_back(address);
    boundary_prefixes_.emplace_back();
  }
  boundary_prefixes_.back() = prefix;
}

}  // namespace flowstitch::collector
