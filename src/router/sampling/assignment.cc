#include "router/sampling/assignment.h"

#include "common/base/error.h"
#include "common/base/hash_ranges.h"
#include "common/protocol/control.pb.h"
#include "common/protocol/range_table.h"

namespace flowstitch::router {
namespace {

RouterVersionPointer decode_version(const pb::VersionRanges& message) {
  return std::make_shared<const RouterVersion>(RouterVersion{
      message.version(), message.cutover_us(), decode_ranges(message.ranges()),
      message.next_key_version(), message.grant_from_us(),
      decode_ranges(message.ungranted_ranges()), decode_ranges(message.large_flow_ranges())});
}

// The keys in use come first, because the file may since have got another key with the same id.
NumberedHashKey find_hash_key(const RouterAssignment& current,
                              const std::map<uint32_t, HashKey>& hash_keys, uint32_t id,
                              uint32_t check) {
  const auto is_match = [&](const NumberedHashKey& key) {
    return key.id != 0 && key.id == id && (check == 0 || compute_key_check(key.bytes) == check);
  };
  if (is_match(current.key)) return current.key;
  if (is_match(current.next_key)) return current.next_key;
  const auto entry = hash_keys.find(id);
  if (entry == hash_keys.end()) {
    throw InputError("the assignment needs hash key {}, which is not in this router's hash.keys",
                     id);
  }
  if (!is_match({id, entry->second})) {
    throw InputError(
        "hash key {} in this router's hash.keys differs from the one in force; give all routers "
        "the same file",
        id);
  }
  return {id, entry->second};
}

void validate_version_order(const pb::Assignment& message) {
  if (message.versions().empty()) throw InputError("the assignment has no version");
  uint32_t previous_number = 0;
  for (const pb::VersionRanges& version : message.versions()) {
    if (version.version() <= previous_number) {
      throw InputError("the assignment has version {} after version {}", version.version(),
                       previous_number);
    }
    previous_number = version.version();
  }
}

}  // namespace

// No flow has the IP version 0.
uint32_t compute_key_check(const HashKey& key) {
  return FlowHasher(key).hash_key(FlowKey{.ip_version = 0}).position | 1;
}

RouterAssignment join_assignment(RouterAssignment current, const pb::Assignment& message,
                                 const std::map<uint32_t, HashKey>& hash_keys) {
  validate_version_order(message);
  const uint32_t previous_newest = current.get_newest_version();
  for (const pb::VersionRanges& version : message.versions()) {
    if (version.version() > previous_newest) current.versions.push_back(decode_version(version));
  }
  const auto is_deactivated = [&](const RouterVersionPointer& version) {
    return version->number < message.versions(0).version();
  };
  if (std::erase_if(current.versions, is_deactivated) > 0) {
    current.deactivation_us =
        message.deactivation_us() == 0 ? INT64_MAX : message.deactivation_us();
  }
  if (current.get_newest_version() > previous_newest) {
    const pb::HashKeySchedule& schedule = message.hash_keys();
    const NumberedHashKey key =
        find_hash_key(current, hash_keys, schedule.key_id(), schedule.key_check());
    current.next_key =
        schedule.next_key_id() == 0
            ? NumberedHashKey{}
            : find_hash_key(current, hash_keys, schedule.next_key_id(), schedule.next_key_check());
    current.key = key;
    current.next_key_epoch = schedule.next_key_epoch();
  }
  return current;
}

RouterAssignment omit_boundary_versions(RouterAssignment assignment, int64_t boundary_us,
                                        uint32_t started_version) {
  while (assignment.versions.size() > 1 && assignment.get_newest_version() > started_version &&
         assignment.versions.back()->cutover_us == boundary_us) {
    assignment.versions.pop_back();
  }
  return assignment;
}

pb::Assignment encode_assignment(const RouterAssignment& assignment) {
  pb::Assignment message;
  for (const RouterVersionPointer& version : assignment.versions) {
    pb::VersionRanges& ranges = *message.add_versions();
    ranges.set_version(version->number);
    ranges.set_cutover_us(version->cutover_us);
    ranges.set_next_key_version(version->next_key_version);
    ranges.set_grant_from_us(version->grant_from_us);
    *ranges.mutable_ranges() = encode_ranges(version->ranges);
    if (!version->ungranted_ranges.empty())
      *ranges.mutable_ungranted_ranges() = encode_ranges(version->ungranted_ranges);
    if (!version->large_flow_ranges.empty())
      *ranges.mutable_large_flow_ranges() = encode_ranges(version->large_flow_ranges);
  }
  *message.mutable_hash_keys() = encode_hash_keys(assignment);
  return message;
}

pb::HashKeySchedule encode_hash_keys(const RouterAssignment& assignment) {
  const auto compute_check = [](const NumberedHashKey& key) {
    return key.id == 0 ? 0 : compute_key_check(key.bytes);
  };
  pb::HashKeySchedule schedule;
  schedule.set_key_id(assignment.key.id);
  schedule.set_key_check(compute_check(assignment.key));
  schedule.set_next_key_id(assignment.next_key.id);
  schedule.set_next_key_check(compute_check(assignment.next_key));
  schedule.set_next_key_epoch(assignment.next_key_epoch);
  return schedule;
}

pb::RangeTable encode_ranges(const RangesByHops& ranges_by_hops) {
  std::vector<ContextRanges> contexts;
  for (const auto& [hops, ranges] : ranges_by_hops) {
    contexts.push_back({unpack_hops(kNoRouter, hops), ranges});
  }
  return encode_range_table(contexts);
}

RangesByHops decode_ranges(const pb::RangeTable& table) {
  RangesByHops result;
  for (auto& [context, ranges] : decode_range_table(kNoRouter, table))
    result[pack_hops(context.previous, context.next)] = normalize_ranges(std::move(ranges));
  return result;
}

RangesByHops subtract_context_ranges(const RangesByHops& left, const RangesByHops& right) {
  RangesByHops difference;
  for (const auto& [hops, ranges] : left) {
    const auto other = right.find(hops);
    HashRanges remainder = other == right.end() ? ranges : subtract_ranges(ranges, other->second);
    if (!remainder.empty()) difference.emplace_hint(difference.end(), hops, std::move(remainder));
  }
  return difference;
}

RangesByHops intersect_context_ranges(const RangesByHops& left, const RangesByHops& right) {
  if (right.size() < left.size()) return intersect_context_ranges(right, left);
  RangesByHops common;
  for (const auto& [hops, ranges] : left) {
    const auto other = right.find(hops);
    if (other == right.end()) continue;
    HashRanges overlap = intersect_ranges(ranges, other->second);
    if (!overlap.empty()) common.emplace_hint(common.end(), hops, std::move(overlap));
  }
  return common;
}

void add_context_ranges(const RangesByHops& addition, RangesByHops& total) {
  for (const auto& [hops, ranges] : addition) {
    HashRanges& united = total[hops];
    if (united != ranges) united = unite_ranges(united, ranges);
  }
}

}  // namespace flowstitch::router
