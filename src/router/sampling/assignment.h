// The versions that a router holds, and the rules by which messages change them.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "common/base/context.h"
#include "common/base/time.h"
#include "common/flow/flow_hash.h"

namespace flowstitch::pb {
class Assignment;
class RangeTable;
}  // namespace flowstitch::pb

namespace flowstitch::router {

using RangesByHops = std::map<uint32_t, HashRanges>;  // The keys are results of pack_hops.

// One router's part of a version.
struct RouterVersion {
  uint32_t number = 0;
  int64_t cutover_us = 0;
  RangesByHops ranges;
};

using RouterVersionPointer = std::shared_ptr<const RouterVersion>;

// By number, the released versions that are still recorded, and when each became redundant.
using ReleaseTimes = std::map<uint32_t, int64_t>;

struct NumberedHashKey {
  uint32_t id = 0;
  HashKey bytes{};
};

// As pb::ClassTableSchedule.
struct ClassSchedule {
  uint64_t id = 0;
  uint64_t next_id = 0;
  Epoch next_epoch = 0;
  uint32_t first_version = 0;
};

struct RouterAssignment {
  std::vector<RouterVersionPointer> versions;  // The unreleased ones, ascending.
  NumberedHashKey key;
  NumberedHashKey next_key;  // Applies from `next_key_epoch`, unless its id is 0.
  Epoch next_key_epoch = 0;
  int64_t release_us = INT64_MAX;  // From this time on, the released versions were redundant.
  ClassSchedule class_tables;

  uint64_t get_class_table_id(Epoch epoch) const {
    return is_next_class_table_due(epoch) ? class_tables.next_id : class_tables.id;
  }
  bool is_next_class_table_due(Epoch epoch) const {
    return epoch >= class_tables.next_epoch && get_newest_version() >= class_tables.first_version;
  }
  // Removes the versions that other routers may record under another class table in `epoch`.
  void remove_superseded_versions(Epoch epoch);
  const NumberedHashKey& get_key(Epoch epoch) const {
    return next_key.id != 0 && epoch >= next_key_epoch ? next_key : key;
  }
  uint32_t get_oldest_version() const { return versions.empty() ? 0 : versions.front()->number; }
  uint32_t get_newest_version() const { return versions.empty() ? 0 : versions.back()->number; }
};

// Returns `current` with the newer versions of `message` and without those that it releases.
// Throws InputError if the message is malformed or names a key that is not in `hash_keys`.
RouterAssignment join_assignment(RouterAssignment current, const pb::Assignment& message,
                                 const std::map<uint32_t, HashKey>& hash_keys);

// Omits the newest versions whose cutover is `boundary_us`, except the oldest one and those up to
// `started_version`.
RouterAssignment omit_boundary_versions(RouterAssignment assignment, int64_t boundary_us,
                                        uint32_t started_version);

// The message from which join_assignment restores the versions and keys of `assignment`.
pb::Assignment encode_assignment(const RouterAssignment& assignment);
pb::RangeTable encode_ranges(const RangesByHops& ranges_by_hops);

// For each context, the ranges that it has in `left` and not in `right`. Omits empty results.
RangesByHops subtract_context_ranges(const RangesByHops& left, const RangesByHops& right);
// Adds the ranges of each context of `addition` to `total`.
void add_context_ranges(const RangesByHops& addition, RangesByHops& total);

}  // namespace flowstitch::router
