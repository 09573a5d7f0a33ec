// Passes a scenario's packets to one sampler per router, without processes, ranges or link delays.
// Prints the prefixes that the routers take for floods, and the flows that they report.
#include <fmt/core.h>

#include <deque>
#include <map>

#include "router/sampling/sampler.h"
#include "testbed/traffic/ground_truth.h"

namespace flowstitch::testbed {
namespace {

class DetectionRun {
 public:
  explicit DetectionRun(const GroundTruth& truth) : truth_(truth), scenario_(truth.get_scenario()) {
    for (const uint32_t budget : scenario_.record_budgets) {
      samplers_.emplace_back(
          router::SamplerOptions{.record_budget = budget, .measurement = {scenario_.get_timing()}},
          HashKey{1});
    }
    packets_.resize(samplers_.size());
  }

  void run_epochs() {
    const auto schedule = truth_.get_traffic().make_schedule(0, 1);
    int64_t time_us = 0;
    for (size_t index = 0; index < scenario_.epoch_count; ++index) {
      for (router::Sampler& sampler : samplers_) sampler.start_epoch(time_us);
      for (; time_us < scenario_.get_epoch_span(index).end_us; time_us += PacketSchedule::kSliceUs)
        schedule->generate_slice(std::bind_front(&DetectionRun::forward_packets, this));
      print_epoch(index);
    }
  }

 private:
  void forward_packets(std::span<const router::Packet> packets,
                       std::span<const RouteSelector> selectors) {
    for (size_t index = 0; index < packets.size(); ++index) {
      truth_.get_forwarding().trace_packet(selectors[index], packets[index].time_us, hops_);
      for (const PacketHop& hop : hops_) {
        router::Packet& packet = packets_[hop.context.router].emplace_back(packets[index]);
        packet.previous = hop.context.previous;
        packet.next = hop.context.next;
        packet.input_port = packet.output_port = router::kNoPort;
      }
    }
    for (size_t router = 0; router < samplers_.size(); ++router) {
      samplers_[router].process_packets(packets_[router]);
      packets_[router].clear();
    }
  }

  void print_epoch(size_t epoch_index) {
    std::map<FloodPrefix, size_t> router_counts;
    double flow_count = 0;
    double flood_flow_count = 0;
    for (const router::Sampler& sampler : samplers_) {
      for (const router::FloodStatus& status : sampler.get_table().get_floods())
        ++router_counts[status.flood.prefix];
      flood_flow_count += sampler.get_flood_flow_count();
      sampler.visit_contexts([&](uint32_t /*hops*/, const router::ContextTraffic& traffic) {
        flow_count += traffic.flow_count;
      });
    }
    fmt::print(
        "epoch {}: routers report {:.0f} flows as load and {:.0f} as floods, in {} prefixes\n",
        epoch_index + 1, flow_count - std::exchange(flow_count_, flow_count),
        flood_flow_count - std::exchange(flood_flow_count_, flood_flow_count),
        router_counts.size());
    for (const auto& [prefix, count] : router_counts)
      fmt::print("  {} at {} routers\n", format_prefix_filter(prefix), count);
  }

  const GroundTruth& truth_;
  const Scenario& scenario_;
  std::deque<router::Sampler> samplers_;
  std::vector<std::vector<router::Packet>> packets_;  // By router.
  std::vector<PacketHop> hops_;
  double flow_count_ = 0;  // Both are the sums at the end of the previous epoch.
  double flood_flow_count_ = 0;
};

}  // namespace
}  // namespace flowstitch::testbed

int main(int argument_count, char** arguments) {
  using namespace flowstitch::testbed;
  if (argument_count != 2) {
    fmt::print(stderr, "usage: flood_detection_benchmark SCENARIO\n");
    return 2;
  }
  const GroundTruth truth(load_scenario(arguments[1]));
  DetectionRun(truth).run_epochs();
}
