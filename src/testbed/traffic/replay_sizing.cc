#include "testbed/traffic/replay_sizing.h"

#include <numeric>

#include "common/base/parallel.h"

namespace flowstitch::testbed {
namespace {

constexpr double kPacketRatePerThread = 1e6;
constexpr double kHopsPerPacketCost = 15;  // So many hops cost as much as generating a packet.
// A worker with only some routers also scans the flows of the others, and its host may be shared.
constexpr double kFilteredPacketCost = 3;
constexpr double kRingSeconds = 1.2;
constexpr double kMeanEntryBytes = 68;
constexpr double kMinRingBytes = 256 << 10;
constexpr double kMaxTotalRingBytes = 0x1p32;
constexpr uint64_t kRateSampleCount = 200'000;
constexpr uint32_t kFloodSampleCount = 4096;

// Packets per second in the busiest epoch.
struct PacketRates {
  std::vector<double> by_router;
  double local =
      0;  // Of the packets that pass any of the worker's routers, weighted by their cost.
};

class RateEstimator {
 public:
  RateEstimator(const GroundTruth& truth, std::span<const RouterId> routers)
      : truth_(truth),
        scenario_(truth.get_scenario()),
        local_flags_(scenario_.topology.get_router_count()) {
    for (const RouterId router : routers) local_flags_[router] = true;
  }

  PacketRates estimate_peak_rates() {
    PacketRates peak{std::vector<double>(local_flags_.size())};
    for (size_t epoch_index = 0; epoch_index < scenario_.epoch_count; ++epoch_index) {
      rates_ = {std::vector<double>(local_flags_.size())};
      add_sampled_flows(epoch_index);
      for (const Scenario::Flood& flood : scenario_.floods) {
        const TimeSpan span = flood.span.intersect(scenario_.get_epoch_span(epoch_index));
        if (span.get_length_us() > 0) add_flood(flood, span.begin_us);
      }
      std::ranges::transform(peak.by_router, rates_.by_router, peak.by_router.begin(),
                             std::ranges::max);
      peak.local = std::max(peak.local, rates_.local);
    }
    return peak;
  }

 private:
  void add_sampled_flows(size_t epoch_index) {
    const uint64_t flow_count = truth_.get_traffic().get_flow_count();
    const uint64_t stride = flow_count / kRateSampleCount + 1;
    const double rate = static_cast<double>(stride) * scenario_.mean_packets_per_flow /
                        convert_to_seconds(scenario_.epoch_us);
    // Ids at a fixed stride could all have nearly the same pair.
    for (uint64_t first_id = 0; first_id + stride <= flow_count; first_id += stride) {
      const TrafficFlow flow =
          truth_.get_traffic().get_flow(first_id + scale_fraction(mix_bits(first_id), stride));
      if (flow.is_flood) continue;
      for (const RouterPath& path : truth_.list_paths(flow, epoch_index, epoch_index)) {
        add_path(path, rate);
      }
    }
  }

  // A flood counts with its full rate, however short it is.
  void add_flood(const Scenario::Flood& flood, int64_t time_us) {
    const std::vector<Demand> demands = scenario_.list_flood_demands(flood);
    std::vector<PacketHop> hops;
    for (uint32_t index = 0; index < kFloodSampleCount; ++index) {
      const Demand& demand = demands[index % demands.size()];
      truth_.get_forwarding().trace_packet({demand.source, demand.target, index}, time_us, hops);
      RouterPath path;
      for (const PacketHop& hop : hops) path.push_back(hop.context.router);
      add_path(path, flood.flows_per_second / kFloodSampleCount);
    }
  }

  void add_path(const RouterPath& path, double rate) {
    bool is_local = false;
    for (const RouterId router : path) {
      if (!is_router(router)) continue;
      is_local = is_local || local_flags_[router];
      rates_.by_router[router] += rate;
    }
    if (is_local)
      rates_.local += rate * (1 + static_cast<double>(path.size()) / kHopsPerPacketCost);
  }

  const GroundTruth& truth_;
  const Scenario& scenario_;
  std::vector<bool> local_flags_;
  PacketRates rates_;  // Of the current epoch.
};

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
  const PacketRates rates = RateEstimator(truth, routers).estimate_peak_rates();
  const double cost = routers.size() < rates.by_router.size() ? kFilteredPacketCost : 1;
  return {1 + std::min<size_t>(static_cast<size_t>(rates.local * cost / kPacketRatePerThread),
                               get_usable_core_count(SIZE_MAX) * 3 / 4),
          compute_ring_sizes(rates.by_router, routers)};
}

}  // namespace flowstitch::testbed
