// What one context recorded in one epoch, as a function of the flow hash and the time.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/base/context.h"
#include "common/base/time.h"
#include "common/protocol/claim.h"

namespace flowstitch::collector {

// A context recorded some hashes without interruption from begin_us until a guard interval after
// end_us, or until the epoch's end. The timestamps of one packet on all routers lie in a window of
// one guard interval, so it saw every packet whose window starts in [begin_us, end_us).
struct Holding {
  int64_t begin_us = 0;
  int64_t end_us = 0;
  double retained_share = 1;

  auto operator<=>(const Holding&) const = default;
};

// Consecutive hashes that a context treated alike throughout the epoch.
struct HashSegment {
  uint64_t end = 0;  // Exclusive. The segment begins at the end of its predecessor.
  uint32_t first_holding_index = 0;
  uint32_t holding_count = 0;
  bool is_assigned = false;  // At any time, by any manifest, whether that counts or not.

  auto operator<=>(const HashSegment&) const = default;
};

struct ContextRecording {
  std::vector<HashSegment> segments;  // They partition the hash space.
  std::vector<Holding> holdings;

  auto operator<=>(const ContextRecording&) const = default;
  std::span<const Holding> get_holdings(const HashSegment& segment) const {
    return std::span(holdings).subspan(segment.first_holding_index, segment.holding_count);
  }
};

// The claims of one manifest for one context, in the order of decode_claims.
struct ContextClaims {
  std::span<const Claim> claims;
  const pb::Manifest* manifest = nullptr;  // Null if the manifest does not count.
};

ContextRecording build_context_recording(const Timing& timing, Epoch epoch,
                                         std::span<const ContextClaims> sources);

}  // namespace flowstitch::collector
