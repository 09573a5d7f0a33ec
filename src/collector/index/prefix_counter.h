// Finds the /24 and /48 prefixes with the most bytes, in bounded memory.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "collector/index/flow_rollup.h"
#include "collector/rows/row_chunk.h"

namespace flowstitch::collector {

inline constexpr unsigned kCountedIpv4PrefixLength = 24;
inline constexpr unsigned kCountedIpv6PrefixLength = 48;

// The IP version and the first 48 bits of the prefix. It is never 0.
inline uint64_t make_prefix_code(const NumericAddress& address) {
  const unsigned length =
      address.ip_version == 4 ? kCountedIpv4PrefixLength : kCountedIpv6PrefixLength;
  return address.ip_version << 48 | (address.high & ~(UINT64_MAX >> length)) >> 16;
}
inline NumericAddress get_prefix_address(uint64_t code) { return {code >> 48, code << 16}; }

struct PrefixTotals {
  uint64_t code = 0;
  bool is_exact = false;  // Otherwise `totals` is a lower bound.
  GroupTotals totals{};
};

// A set-associative table. Each set runs the Space-Saving algorithm, so it keeps any prefix that
// has more than a quarter of its bytes.
class PrefixCounter {
 public:
  // Each argument has one element per flow.
  void add_flows(std::span<const NumericAddress> addresses, const ValueBlock& packets,
                 const ValueBlock& bytes);

  struct Result {
    std::vector<PrefixTotals> prefixes;  // Ascending by code.
    bool is_truncated = false;           // Other prefixes had flows too.
  };
  // Adds up counters of disjoint flows, and keeps `max_count` prefixes.
  static Result list_largest(std::span<const PrefixCounter* const> counters, size_t max_count);

 private:
  static constexpr size_t kSetSize = 4;
  static constexpr size_t kPrefetchDistance = 8;
  static constexpr unsigned kSetIndexBits = 11;

  // One cache line. An unused way has code 0.
  struct alignas(64) Set {
    std::array<uint64_t, kSetSize> codes{};
    std::array<uint64_t, kSetSize> weights{};  // Its bytes, and the weight of what it replaced.
  };

  struct alignas(32) Entry {
    GroupTotals totals{};
    uint64_t replaced_code = 0;  // If it is 0, `totals` are exact.
  };

  std::vector<Set> sets_{size_t{1} << kSetIndexBits};
  std::vector<Entry> entries_{sets_.size() * kSetSize};  // By set and way.
};

}  // namespace flowstitch::collector
