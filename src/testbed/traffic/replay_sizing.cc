#include "testbed/traffic/replay_sizing.h"

#include <numeric>

#include "common/base/parallel.h"

namespace flowstitch::testbed {
namespace {

constexpr double kPacketRatePerThread = 0.75e6;
constexpr double kRingSeconds = 1.2;
constexpr double kMeanEntryBytes = 68;
constexpr double kMinRingBytes = 256 << 10;
constexpr double kMaxTotalRingBytes = 0x1p32;
constexpr uint64_t kRateSampleCount = 200'000;

// Packets per second in the busiest epoch.
struct PacketRates {
  std::vector<double> by_router;
  double local = 0;  // Of the packets that pass any of the worker's routers.
};

PacketRates estimate_packet_rates(const GroundTruth& truth, std::span<const RouterId> routers) {
  const Scenario& scenario = truth.get_scenario();
  const uint64_t flow_count = truth.get_traffic().get_flow_count();
  const uint64_t stride = flow_count / kRateSampleCount + 1;
  const double rate_per_sample = static_cast<double>(stride) * scenario.mean_packets_per_flow /
                                 convert_to_seconds(scenario.epoch_us);
  PacketRates peak{std::vector<double>(scenario.topology.get_router_count())};
  std::vector<bool> local_flags(peak.by_router.size());
  for (const RouterId router : routers) local_flags[router] = true;
  for (size_t epoch_index = 0; epoch_index < scenario.epoch_count; ++epoch_index) {
    PacketRates rates{std::vector<double>(local_flags.size())};
    // Ids at a fixed stride could all have nearly the same pair.
    for (uint64_t first_id = 0; first_id + stride <= flow_count; first_id += stride) {
      const TrafficFlow flow =
          truth.get_traffic().get_flow(first_id + scale_fraction(mix_bits(first_id), stride));
      bool is_local = false;
      for (const RouterPath& path : truth.list_paths(flow, epoch_index, epoch_index)) {
        for (const RouterId router : path) {
          if (!is_router(router)) continue;
          is_local = is_local || local_flags[router];
          rates.by_router[router] += rate_per_sample;
          peak.by_router[router] = std::max(peak.by_router[router], rates.by_router[router]);
        }
      }
      if (is_local) rates.local += rate_per_sample;
    }
    peak.local = std::max(peak.local, rates.local);
  }
  return peak;
}

// Any router may receive a burst, so each ring also gets a share of the mean rate.
std::vector<size_t> compute_ring_sizes(std::span<const double> rates,
                                       std::span<const RouterId> routers) {
  const double burst_rate =
      std::accumulate(rates.begin(), rates.end(), 1.0) / 2 / static_cast<double>(rates.size());
  double total_rate = burst_rate;
  for (const RouterId router : routers) total_rate += rates[router] + burst_rate;
  const double bytes_per_rate =
      std::min(kRingSeconds * kMeanEntryBytes, kMaxTotalRingBytes / total_rate);
  std::vector<size_t> sizes;
  for (const double rate : rates) {
    sizes.push_back(
        static_cast<size_t>(std::max((rate + burst_rate) * bytes_per_rate, kMinRingBytes)));
  }
  return sizes;
}

}  // namespace

ReplaySizing compute_replay_sizing(const GroundTruth& truth, std::span<const RouterId> routers) {
  const PacketRates rates = estimate_packet_rates(truth, routers);
  return {1 + std::min<size_t>(static_cast<size_t>(rates.local / kPacketRatePerThread),
                               get_usable_core_count(SIZE_MAX) / 2),
          compute_ring_sizes(rates.by_router, routers)};
}

}  // namespace flowstitch::testbed
