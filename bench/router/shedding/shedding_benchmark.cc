// One router carries a steady path at 70% of its budget, and a second path that surges in the last
// third of the epoch. Flow sizes are Pareto distributed on both.
#include <fmt/core.h>

#include "bench/router/metering/synthetic_trace.h"
#include "common/base/hash_ranges.h"
#include "router/sampling/sampler.h"

namespace flowstitch::router {
namespace {

constexpr uint32_t kRecordBudget = 20'000;
constexpr size_t kSteadyFlowCount = 14'000;
constexpr size_t kMeanPacketsPerFlow = 8;
constexpr int64_t kEpochUs = 60 * kSecondUs;
constexpr RouterId kSteadyPath = 0;
constexpr RouterId kSurgePath = 1;

struct Workload {
  std::vector<Frame> frames;
  std::vector<Packet> packets;
  std::array<double, 2> flow_counts{};  // By path.
  uint64_t byte_count = 0;
};

// 30% of the flows last from `begin_us` to the epoch's end, and the others up to 10 s.
void add_flows(RouterId path, size_t flow_count, int64_t begin_us, Workload& workload) {
  std::mt19937_64 random(path + flow_count);
  std::vector<uint32_t> packet_counts(flow_count);
  for (const uint32_t flow :
       generate_packet_flows(flow_count, flow_count * kMeanPacketsPerFlow, random)) {
    ++packet_counts[flow];
  }
  using UniformTime = std::uniform_int_distribution<int64_t>;
  for (const uint32_t packet_count : packet_counts) {
    const size_t ip_length = packet_count > kMeanPacketsPerFlow ? 1500 : generate_ip_length(random);
    const Frame& frame =
        workload.frames.emplace_back(build_ip_headers(generate_flow_key(random), ip_length));
    UniformTime draw_time(begin_us, kEpochUs);
    if (random() % 10 >= 3) {
      const int64_t start_us = draw_time(random);
      draw_time = UniformTime(start_us, std::min(start_us + 10 * kSecondUs, kEpochUs));
    }
    for (uint32_t index = 0; index < packet_count; ++index) {
      workload.packets.push_back({draw_time(random), frame.data(),
                                  static_cast<uint16_t>(frame.size()), kLinkTypeRawIp, 0, path});
    }
    workload.byte_count += ip_length * packet_count;
  }
  workload.flow_counts[path] = static_cast<double>(flow_count);
}

// Prints one row. Returns false if the recorded and the refused bytes do not sum to the true bytes.
bool measure_loss(double large_flow_share, const Workload& workload) {
  Sampler sampler({.record_budget = kRecordBudget, .large_flow_share = large_flow_share}, {1});
  const RangesByHops ranges = {{pack_hops(0, kSteadyPath), get_all_hashes()},
                               {pack_hops(0, kSurgePath), get_all_hashes()}};
  sampler.set_claims({{1, ranges}});
  sampler.process_packets(workload.packets);
  std::array<double, 2> missing = workload.flow_counts;
  uint64_t missing_bytes = workload.byte_count;
  sampler.visit_records([&](const FlowRecord& record) {
    --missing[record.context.next];
    missing_bytes -= record.sum_parts().bytes;
  });
  const std::array<double, 2>& flows = workload.flow_counts;
  fmt::print("  large_flow_share {:<7}{:8.1f}{:8.1f}{:8.1f}{:8.1f}{:10.1f}\n", large_flow_share,
             100 * (missing[0] + missing[1]) / (flows[0] + flows[1]),
             100 * static_cast<double>(missing_bytes) / static_cast<double>(workload.byte_count),
             100 * missing[0] / flows[0], 100 * missing[1] / flows[1],
             100 * (1 - sampler.get_retained_share()));
  return missing_bytes == sampler.get_refusals().byte_count;
}

int run_benchmark() {
  fmt::print("{:26}{:>8}{:>8}{:>8}{:>8}{:>10}\n", "Percent lost", "flows", "bytes", "steady",
             "surge", "reported");
  for (const size_t load_percent : {105, 150, 200, 700, 2800}) {
    Workload workload;
    add_flows(kSteadyPath, kSteadyFlowCount, 0, workload);
    add_flows(kSurgePath, kRecordBudget * load_percent / 100 - kSteadyFlowCount, kEpochUs * 2 / 3,
              workload);
    std::ranges::sort(workload.packets, {}, &Packet::time_us);
    fmt::print("{}% of the budget\n", load_percent);
    for (const double large_flow_share : {0.0, 0.02, 0.05, 0.1, 0.2}) {
      if (measure_loss(large_flow_share, workload)) continue;
      fmt::print(stderr, "the recorded and refused bytes do not sum to the true bytes\n");
      return 1;
    }
  }
  return 0;
}

}  // namespace
}  // namespace flowstitch::router

int main() { return flowstitch::router::run_benchmark(); }
