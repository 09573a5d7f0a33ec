// The unit in which a router states what it recorded.
#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <vector>

#include "common/base/context.h"
#include "common/protocol/manifest.pb.h"

namespace flowstitch {

// One context recorded the flows of `range` for all packets with timestamps in [begin_us, end_us),
// apart from the manifest's drops.
struct Claim {
  uint32_t hops = 0;  // pack_hops(previous, next).
  HashRange range;
  int64_t begin_us = 0;
  int64_t end_us = 0;
  uint32_t version = 0;  // The first that granted the range. Later ones extend the same claim.
  // The share of shedding priorities that the table kept. 0 if it evicted the whole range.
  double retained_share = 1;

  auto operator<=>(const Claim&) const = default;
};

// Returns the normal form of `claims`, which is ascending and states the same:
// - The ranges of two claims of a context are equal or disjoint.
// - Claims with equal hops, range and retained_share neither overlap nor touch in time.
// - Adjacent ranges of a context differ in their claims.
std::vector<Claim> normalize_claims(std::vector<Claim> claims);

// `claims` must be in normal form.
pb::ClaimTable encode_claim_table(std::span<const Claim> claims);
// The result is ascending, and two ranges of a context are equal or disjoint. Throws InputError.
std::vector<Claim> decode_claim_table(const pb::ClaimTable& table);

}  // namespace flowstitch
