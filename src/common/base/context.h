// Router identifiers, local contexts and the hash ranges that contexts own.
#pragma once

#include <compare>
#include <cstdint>
#include <vector>

namespace flowstitch {

// Index into the deployment's append-only router list, or into Topology::router_names.
using RouterId = uint16_t;
inline constexpr RouterId kNoRouter = 0xFFFF;  // A hop outside the network.
// The next hop of a packet that its router discards or consumes.
inline constexpr RouterId kDiscardHop = 0xFFFE;

inline constexpr bool is_router(RouterId hop) { return hop < kDiscardHop; }

struct Context {
  RouterId previous = kNoRouter;
  RouterId router = kNoRouter;
  RouterId next = kNoRouter;

  auto operator<=>(const Context&) const = default;
  uint64_t pack() const { return uint64_t{router} << 32 | uint64_t{previous} << 16 | next; }
};

// The two hops of a context on a known router, as stored in messages.
inline uint32_t pack_hops(RouterId previous, RouterId next) {
  return uint32_t{previous} << 16 | next;
}
inline Context unpack_hops(RouterId router, uint32_t hops) {
  return {static_cast<RouterId>(hops >> 16), router, static_cast<RouterId>(hops)};
}

inline constexpr uint64_t kHashSpaceSize = uint64_t{1} << 32;

// The half-open interval [begin, end), with begin < end <= kHashSpaceSize.
struct HashRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  auto operator<=>(const HashRange&) const = default;
};

using HashRanges = std::vector<HashRange>;  // Sorted, disjoint and not adjacent.

struct ContextRanges {
  Context context;
  HashRanges ranges;

  bool operator==(const ContextRanges&) const = default;
};

}  // namespace flowstitch
