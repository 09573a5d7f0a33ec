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
class HashKeySchedule;
class RangeTable;
}  // namespace flowstitch::pb

namespace flowstitch::router {

using RangesByHops = std::map<uint32_t, HashRanges>;  // The keys are results of pack_hops.

// One router's part of a version.
struct RouterVersion {
  uint32_t number = 0;
  int64_t cutover_us = 0;
  RangesByHops ranges;
  uint32_t next_key_version = 0;  // The number of these ranges under the next hash key, if any.
  int64_t grant_from_us = 0;      // See VersionRanges in control.proto.
  RangesByHops ungranted_ranges;
  RangesByHops large_flow_ranges;
};

using RouterVersionPointer = std::shared_ptr<const RouterVersion>;

struct NumberedHashKey {
  uint32_t id = 0;
  HashKey bytes{};

  bool operator==(const NumberedHashKey&) const = default;
};

// A value other than 0 that identifies `key` without revealing it.
uint32_t compute_key_check(const HashKey& key);

struct RouterAssignment {
  std::vector<RouterVersionPointer> versions;  // The active ones, ascending.
  NumberedHashKey key;
  NumberedHashKey next_key;  // Applies from `next_key_epoch`, unless its id is 0.
  Epoch next_key_epoch = 0;
  int64_t deactivation_us =
      INT64_MAX;  // From this time on, the deactivated versions were redundant.

  const NumberedHashKey& get_key(Epoch epoch) const {
    return next_key.id != 0 && epoch >= next_key_epoch ? next_key : key;
  }
  uint32_t get_oldest_version() const { return versions.empty() ? 0 : versions.front()->number; }
  uint32_t get_newest_version() const { return versions.empty() ? 0 : versions.back()->number; }
};

// Returns `current` with the newer versions of `message` and without those that it deactivates.
// Throws InputError if the message is malformed or names a key that is neither in `current` nor in
// `hash_keys`.
RouterAssignment join_assignment(RouterAssignment current, const pb::Assignment& message,
                                 const std::map<uint32_t, HashKey>& hash_keys);

// Omits the newest versions whose cutover is `boundary_us`, except the oldest one and those up to
// `started_version`.
RouterAssignment omit_boundary_versions(RouterAssignment assignment, int64_t boundary_us,
                                        uint32_t started_version);

// The message from which join_assignment restores the versions and keys of `assignment`.
pb::Assignment encode_assignment(const RouterAssignment& assignment);
pb::HashKeySchedule encode_hash_keys(const RouterAssignment& assignment);
pb::RangeTable encode_ranges(const RangesByHops& ranges_by_hops);
RangesByHops decode_ranges(const pb::RangeTable& table);

// For each context, the ranges that it has in `left` and not in `right`. Omits empty results.
RangesByHops subtract_context_ranges(const RangesByHops& left, const RangesByHops& right);
RangesByHops intersect_context_ranges(const RangesByHops& left, const RangesByHops& right);
// Adds the ranges of each context of `addition` to `total`.
void add_context_ranges(const RangesByHops& addition, RangesByHops& total);

}  // namespace flowstitch::router
