// Replays one worker's part of a scenario without pacing into rings that one thread drains, and
// reports the CPU time of the startup and of the generator.
#include "testbed/traffic/replay.h"

#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <utility>

#include "testbed/traffic/ring_source.h"
#include "testbed/traffic/synthetic_packet.h"

namespace flowstitch::testbed {
namespace {

constexpr double kSampledFlowCount = 400'000;

// The packets that arrive at each router, estimated from a sample of the true flows. A flow counts
// with the run's mean size, and its paths in an epoch with equal shares.
std::vector<double> estimate_arrival_counts(const GroundTruth& truth) {
  const Scenario& scenario = truth.get_scenario();
  const Traffic& traffic = truth.get_traffic();
  const FlowSample sample = select_flow_sample(
      1 + static_cast<uint32_t>(static_cast<double>(traffic.get_flow_count()) / kSampledFlowCount));
  const double weight = kFirstClientPort / (sample.last_port - sample.first_port + 1.0);
  std::vector<double> counts(scenario.topology.get_router_count());
  for (size_t index = 0; index < scenario.epoch_count; ++index) {
    traffic.visit_flows(index, sample, [&](uint64_t flow_id) {
      const TrafficFlow flow = traffic.get_flow(flow_id);
      const double packet_count = flow.is_flood ? 1 : scenario.mean_packets_per_flow;
      const std::vector<RouterPath> paths = truth.list_paths(flow, index, index);
      for (const RouterPath& path : paths) {
        for (const RouterId router : path) {
          if (is_router(router)) counts[router] += weight * packet_count / paths.size();
        }
      }
    });
  }
  return counts;
}

// `worker` is "busiest", "median" or INDEX/COUNT.
std::vector<RouterId> select_routers(const std::vector<double>& counts, const std::string& worker) {
  std::vector<RouterId> routers;
  const size_t slash = worker.find('/');
  const bool has_one_router = slash == std::string::npos;
  for (size_t router = has_one_router ? 0 : std::stoul(worker); router < counts.size();
       router += has_one_router ? 1 : std::stoul(worker.substr(slash + 1))) {
    routers.push_back(static_cast<RouterId>(router));
  }
  if (!has_one_router) return routers;
  std::ranges::sort(routers, std::greater(), [&](RouterId router) { return counts[router]; });
  return {routers[worker == "busiest" ? 0 : routers.size() / 2]};
}

// Returns the number of packets that arrived.
uint64_t drain_rings(Replay& replay, std::span<const RouterId> routers, int64_t duration_us) {
  std::vector<std::unique_ptr<RingSource>> sources;
  for (const RouterId router : routers) {
    const std::string path = fmt::format("/proc/self/fd/{}", replay.get_ring_descriptor(router));
    sources.push_back(std::make_unique<RingSource>(path, 0));
    replay.set_router_running(router, true);
  }
  replay.start_traffic(kSecondUs);
  uint64_t arrival_count = 0;
  std::array<router::Packet, 256> packets;
  for (bool has_ended = false; !has_ended; usleep(kMillisecondUs)) {
    has_ended = replay.get_progress_us() >= duration_us;
    for (const auto& source : sources) {
      while (const size_t count = source->read_packets(packets, INT64_MAX)) arrival_count += count;
    }
  }
  return arrival_count;
}

// Of the CPU time since the previous call, which `last_us` holds.
double take_cpu_seconds(int64_t& last_us) {
  const int64_t begin_us = std::exchange(last_us, read_clock_us(CLOCK_PROCESS_CPUTIME_ID));
  return convert_to_seconds(last_us - begin_us);
}

int run_benchmark(const char* scenario_path, const std::string& worker) {
  int64_t last_us = 0;
  const GroundTruth truth(load_scenario(scenario_path));
  fmt::print("ground truth: {:.1f} CPU seconds\n", take_cpu_seconds(last_us));
  const std::vector<double> counts = estimate_arrival_counts(truth);
  fmt::print("sample of the true flows: {:.1f} CPU seconds\n", take_cpu_seconds(last_us));
  const std::vector<RouterId> routers = select_routers(counts, worker);
  Replay replay(truth, routers, /*thread_count=*/1);
  fmt::print("replay startup: {:.1f} CPU seconds\n", take_cpu_seconds(last_us));

  const int64_t duration_us = truth.get_scenario().get_duration_us();
  const int64_t reader_begin_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  const auto arrival_count = static_cast<double>(drain_rings(replay, routers, duration_us));
  last_us += read_clock_us(CLOCK_THREAD_CPUTIME_ID) - reader_begin_us;
  const double cpu_seconds = take_cpu_seconds(last_us);
  const double seconds = convert_to_seconds(duration_us);
  double expected_count = 0;
  for (const RouterId router : routers) expected_count += counts[router];
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(
      "{} routers: {:.3f} million packets/s generated, {:.3f} million arrivals/s ({:.3f} by the "
      "sample)\npeak memory {} MiB, {:.2f} million packets per CPU second, {:.3f} cores\n",
      routers.size(), replay.get_packet_count() / seconds / 1e6, arrival_count / seconds / 1e6,
      expected_count / seconds / 1e6, usage.ru_maxrss >> 10,
      replay.get_packet_count() / cpu_seconds / 1e6, cpu_seconds / seconds);
  return 0;
}

}  // namespace
}  // namespace flowstitch::testbed

int main(int argument_count, char** arguments) {
  if (argument_count == 2 || argument_count == 3) {
    return flowstitch::testbed::run_benchmark(arguments[1],
                                              argument_count == 3 ? arguments[2] : "0/1");
  }
  fmt::print(stderr, "usage: replay_bench SCENARIO [INDEX/COUNT | busiest | median]\n");
  return 2;
}
