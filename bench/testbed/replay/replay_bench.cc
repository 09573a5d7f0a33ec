// Replays a scenario without pacing into rings that one thread drains, and reports the CPU time of
// the generator. With --busiest, it replays only the router that most flows pass.
#include "testbed/traffic/replay.h"

#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <numeric>

#include "testbed/traffic/ring_source.h"

namespace flowstitch::testbed {
namespace {

// A packet that re-enters counts twice. The scenario must have no link change.
uint64_t count_true_packets(const GroundTruth& truth) {
  uint64_t packet_count = 0;
  for (size_t index = 0; index < truth.get_scenario().epoch_count; ++index) {
    truth.get_traffic().visit_flows(index, [&](uint64_t flow_id) {
      const TrafficFlow flow = truth.get_traffic().get_flow(flow_id);
      const auto reentry_count =
          std::ranges::count(truth.list_paths(flow, index, index)[0], kNoRouter);
      packet_count += truth.count_packets(flow, index).packets * (1 + reentry_count);
    });
  }
  return packet_count;
}

RouterId find_busiest_router(const GroundTruth& truth) {
  constexpr uint64_t kSampleStride = 997;
  std::vector<uint64_t> counts(truth.get_scenario().topology.get_router_count());
  for (uint64_t id = 0; id < truth.get_traffic().get_flow_count(); id += kSampleStride) {
    for (const RouterPath& path : truth.list_paths(truth.get_traffic().get_flow(id), 0, 0)) {
      for (const RouterId router : path) {
        if (is_router(router)) ++counts[router];
      }
    }
  }
  return static_cast<RouterId>(std::ranges::max_element(counts) - counts.begin());
}

int run_benchmark(const char* scenario_path, bool has_one_router) {
  const GroundTruth truth(load_scenario(scenario_path));
  std::vector<RouterId> routers(truth.get_scenario().topology.get_router_count());
  std::iota(routers.begin(), routers.end(), 0);
  if (has_one_router) routers = {find_busiest_router(truth)};
  Replay replay(truth, routers, /*thread_count=*/1);
  std::vector<std::unique_ptr<RingSource>> sources;
  for (const RouterId router : routers) {
    const std::string path = fmt::format("/proc/self/fd/{}", replay.get_ring_descriptor(router));
    sources.push_back(std::make_unique<RingSource>(path, 0));
    replay.set_router_running(router, true);
  }

  const auto read_generator_us = [] {
    return read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  };
  const int64_t begin_us = read_generator_us();
  replay.start_traffic(kSecondUs);
  uint64_t ingress_count = 0;
  uint64_t hop_count = 0;
  std::array<router::Packet, 256> packets;
  for (bool has_ended = false; !has_ended; usleep(10 * kMillisecondUs)) {
    has_ended = replay.get_progress_us() >= truth.get_scenario().get_duration_us();
    for (const auto& source : sources) {
      while (const size_t count = source->read_packets(packets, INT64_MAX)) {
        hop_count += count;
        ingress_count += std::ranges::count(std::span(packets).first(count), kNoRouter,
                                            &router::Packet::previous);
      }
    }
  }
  const double seconds = convert_to_seconds(read_generator_us() - begin_us);
  if (has_one_router) {
    const double scenario_seconds = convert_to_seconds(truth.get_scenario().get_duration_us());
    fmt::print("router {} receives {:.2f} million packets/s; the generator takes {:.2f} cores\n",
               routers[0], hop_count / scenario_seconds / 1e6, seconds / scenario_seconds);
    return 0;
  }
  const uint64_t expected_count = count_true_packets(truth);
  fmt::print("{} of {} packets arrived, over {} hops\n{:.2f} million packets per CPU second\n",
             ingress_count, expected_count, hop_count, ingress_count / seconds / 1e6);
  return ingress_count == expected_count ? 0 : 1;
}

}  // namespace
}  // namespace flowstitch::testbed

int main(int argument_count, char** arguments) {
  const bool has_one_router = argument_count == 3 && std::string_view(arguments[2]) == "--busiest";
  if (argument_count == 2 || has_one_router) {
    return flowstitch::testbed::run_benchmark(arguments[1], has_one_router);
  }
  fmt::print(stderr, "usage: replay_bench SCENARIO [--busiest]\n");
  return 2;
}
