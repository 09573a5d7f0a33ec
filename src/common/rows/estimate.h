// The 99% intervals of sums of sampled packets.
#pragma once

#include <algorithm>
#include <cstdint>

namespace flowstitch {

// What an interval needs besides the sum.
struct EstimateSpread {
  double packet_variance = 0;
  double byte_variance = 0;
  double max_threshold = 0;  // The most bytes for which a packet that was not sampled could stand.

  // Adds `copy_count` packets of `length` that were sampled together, and stand for `packets` and
  // `bytes`.
  void add_packet(double length, double packets, double bytes, double threshold,
                  double copy_count) {
    add_spread({packets * (packets - copy_count), bytes * (bytes - copy_count * length),
                threshold > 1 ? copy_count * threshold : 0});
  }
  void add_spread(const EstimateSpread& other) {
    packet_variance += other.packet_variance;
    byte_variance += other.byte_variance;
    max_threshold = std::max(max_threshold, other.max_threshold);
  }
};

struct EstimateInterval {
  uint64_t low = 0;
  uint64_t high = 0;
};

EstimateInterval compute_packet_interval(uint64_t packets, const EstimateSpread& spread);
EstimateInterval compute_byte_interval(uint64_t bytes, const EstimateSpread& spread);

}  // namespace flowstitch
