// Measures what non-atomic route convergence does to merged counters.
//
// After a link event, each router adopts the new routes at a uniform time within the convergence
// time. Packets of rerouted flows are forwarded hop by hop, so they can mix routes or loop.
#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "collector/history/epoch_history.h"
#include "collector/merge/part_selector.h"
#include "common/batch/numeric_key.h"
#include "common/topology/routing.h"

namespace flowstitch::collector {
namespace {

constexpr RouterId kRouterCount = 60;
constexpr int kChordCount = 30;
constexpr uint32_t kMaxLinkWeight = 10;
constexpr int kEventCount = 200;
constexpr int kFlowsPerEvent = 400;
constexpr size_t kTimeToLive = 64;
constexpr int64_t kHopDelayUs = 2 * kMillisecondUs;
constexpr int64_t kPacketIntervalUs = 10 * kMillisecondUs;
constexpr int64_t kMarginUs = 200 * kMillisecondUs;  // Traffic before and after convergence.
constexpr int64_t kEventUs = 30 * kSecondUs;         // In epoch 0.

struct Flow {
  RouterId source = 0;
  RouterId target = 0;
  uint64_t ecmp_hash = 0;
};

struct Recording {
  Counters counters;
  std::set<int64_t> send_times_us;  // Identify the packets.
};
using FlowRecordings = std::map<Context, Recording>;

struct Totals {
  uint64_t incomplete_history_count = 0;
  uint64_t rerouted_flow_count = 0;
  uint64_t looped_packet_count = 0;
  uint64_t undercounted_flow_count = 0;
  uint64_t overcounted_flow_count = 0;
  uint64_t excess_packet_count = 0;
  uint64_t max_excess_packet_count = 0;
};

// A ring with chords, before and after one of its links fails or returns.
std::array<Topology, 2> generate_topologies(std::mt19937_64& random) {
  Topology complete{.router_names = std::vector<std::string>(kRouterCount)};
  for (int index = 0; index < kRouterCount + kChordCount; ++index) {
    const bool is_chord = index >= kRouterCount;
    const RouterId source = is_chord ? random() % kRouterCount : index;
    const RouterId target =
        (source + 1 + (is_chord ? random() % (kRouterCount - 1) : 0)) % kRouterCount;
    const uint32_t weight = 1 + random() % kMaxLinkWeight;
    complete.set_link({source, target, weight});
    complete.set_link({target, source, weight});
  }
  Topology reduced = complete;
  const Link failed = complete.links[random() % complete.links.size()];
  std::erase_if(reduced.links, [&](const Link& link) {
    return std::minmax(link.source, link.target) == std::minmax(failed.source, failed.target);
  });
  return random() % 2 == 0 ? std::array{complete, reduced} : std::array{reduced, complete};
}

class LinkEvent {
 public:
  LinkEvent(uint64_t seed, int64_t convergence_us)
      : random_(seed),
        convergence_us_(convergence_us),
        topologies_(generate_topologies(random_)),
        routings_{Routing(topologies_[0]), Routing(topologies_[1])} {
    for (int64_t& time_us : switch_times_us_) time_us = kEventUs + random_() % (convergence_us + 1);
    for (const Topology& topology : topologies_) {
      history_.states.push_back(
          std::make_shared<RoutingState>(topology.links, std::vector(kRouterCount, true), nullptr));
    }
    history_.mixed_routes.emplace(history_.states);
  }

  void simulate_flows(Totals& totals) {
    std::vector<FlowRecordings> flows;
    for (int index = 0; index < kFlowsPerEvent; ++index) {
      const Flow flow{static_cast<RouterId>(random_() % kRouterCount),
                      static_cast<RouterId>(random_() % kRouterCount), random_()};
      const auto old_path = forward_packet(flow, 0);
      const auto new_path = forward_packet(flow, 2 * kEventUs);
      if (old_path == new_path) continue;
      // As under a plan with full coverage, each of the two paths has one owner of the flow's hash.
      FlowRecordings& recordings = flows.emplace_back();
      for (const auto* path : {&old_path, &new_path})
        recordings[(*path)[random_() % path->size()]] = {};
      send_packets(flow, recordings, totals);
    }
    totals.incomplete_history_count += !history_.is_complete();
    totals.rerouted_flow_count += flows.size();
    for (const FlowRecordings& recordings : flows) merge_flow(recordings, totals);
  }

 private:
  // A failed link still carries packets here, which can only add to the double counts.
  std::vector<Context> forward_packet(const Flow& flow, int64_t time_us) const {
    std::vector<Context> path;
    for (Context context{kNoRouter, flow.source};
         context.router != kNoRouter && path.size() < kTimeToLive; time_us += kHopDelayUs) {
      const Routing& routing = routings_[time_us >= switch_times_us_[context.router]];
      const auto hops = routing.get_next_hops(context.router, flow.target);
      if (!hops.empty())
        context.next = hops[mix_hash(flow.ecmp_hash, context.router) % hops.size()];
      path.push_back(context);
      context = {context.router, context.next};
    }
    return path;
  }

  void send_packets(const Flow& flow, FlowRecordings& recordings, Totals& totals) {
    for (int64_t send_us = kEventUs - kMarginUs; send_us < kEventUs + convergence_us_ + kMarginUs;
         send_us += kPacketIntervalUs) {
      std::set<RouterId> routers;
      const std::vector<Context> path = forward_packet(flow, send_us);
      for (int64_t time_us = send_us; const Context& context : path) {
        routers.insert(context.router);
        if (!history_.has_path_with(context)) {
          history_.incomplete_reason = "a context that lies on no path carried traffic";
        }
        if (const auto owner = recordings.find(context); owner != recordings.end()) {
          add_counters({1, 1, time_us, time_us}, owner->second.counters);
          owner->second.send_times_us.insert(send_us);
        }
        time_us += kHopDelayUs;
      }
      totals.looped_packet_count += routers.size() < path.size();
    }
  }

  void merge_flow(const FlowRecordings& recordings, Totals& totals) const {
    std::vector<RecordPart> parts;
    for (const auto& [context, recording] : recordings)
      parts.push_back({recording.counters, context});
    PartSelector({}, 0, std::bind_front(&EpochHistory::may_share_path, &history_))
        .select_parts(parts, {});
    uint64_t merged_count = 0;
    std::set<int64_t> packets;
    for (const RecordPart& part : parts) {
      if (!part.is_counted) continue;
      merged_count += part.counters.packets;
      packets.merge(std::set(recordings.at(part.context).send_times_us));
    }
    const uint64_t excess_count = merged_count - packets.size();
    totals.undercounted_flow_count += !std::ranges::all_of(parts, &RecordPart::is_counted);
    totals.overcounted_flow_count += excess_count > 0;
    totals.excess_packet_count += excess_count;
    totals.max_excess_packet_count = std::max(totals.max_excess_packet_count, excess_count);
  }

  std::mt19937_64 random_;
  int64_t convergence_us_;
  std::array<Topology, 2> topologies_;
  std::array<Routing, 2> routings_;
  std::array<int64_t, kRouterCount> switch_times_us_{};
  EpochHistory history_;
};

void run_benchmark(uint64_t seed) {
  for (const int64_t convergence_ms : {0, 50, 200, 1000}) {
    Totals totals;
    for (int event = 0; event < kEventCount; ++event) {
      LinkEvent(mix_hash(seed << 32, event), convergence_ms * kMillisecondUs)
          .simulate_flows(totals);
    }
    fmt::print(
        "convergence in {} ms: {} of {} histories incomplete, {} looped packets, {} of {} "
        "rerouted flows overcounted by {} packets in all and at most {} each, {} undercounted\n",
        convergence_ms, totals.incomplete_history_count, kEventCount, totals.looped_packet_count,
        totals.overcounted_flow_count, totals.rerouted_flow_count, totals.excess_packet_count,
        totals.max_excess_packet_count, totals.undercounted_flow_count);
  }
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  flowstitch::collector::run_benchmark(argument_count > 1 ? std::stoull(arguments[1]) : 1);
}
