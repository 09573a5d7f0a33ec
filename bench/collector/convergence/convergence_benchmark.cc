// Measures what non-atomic route convergence does to merged counters.
//
// After a link event, each router adopts the new routes at a uniform time within the convergence
// time. Packets of rerouted flows are forwarded hop by hop, so they can mix routes or loop.
#include <fmt/core.h>

#include <algorithm>
#include <bitset>
#include <map>
#include <numeric>
#include <random>

#include "collector/merge/part_selector.h"
#include "common/batch/numeric_key.h"
#include "common/topology/routing.h"
#include "router/sampling/flow_table.h"
#include "router/sampling/part_splitter.h"

namespace flowstitch::collector {
namespace {

constexpr RouterId kRouterCount = 60;
constexpr int kChordCount = 30;
constexpr uint32_t kMaxLinkWeight = 10;
constexpr int kEventCount = 100;
constexpr int kFlowsPerEvent = 400;
constexpr size_t kTimeToLive = 64;
constexpr int64_t kHopDelayUs = 2 * kMillisecondUs;
constexpr int64_t kPacketIntervalUs = 10 * kMillisecondUs;
constexpr int64_t kMarginUs = 10 * kSecondUs;  // Traffic before and after convergence.
constexpr int64_t kEventUs = 30 * kSecondUs;   // In epoch 0.

struct Flow {
  RouterId source = 0;
  RouterId target = 0;
  uint64_t ecmp_hash = 0;
};

// One pass of a packet through a context that owns its flow.
struct Observation {
  int64_t time_us = 0;
  uint8_t ttl = 0;
  int64_t send_us = 0;  // Identifies the packet.
};
using FlowObservations = std::map<Context, std::vector<Observation>>;

struct Totals {
  uint64_t looped_packet_count = 0;
  uint64_t excess_packet_count = 0;
  std::vector<uint64_t> lost_packet_counts;  // By flow: observed, but not counted.
};

FlowRecord record_flow(std::vector<Observation> observations) {
  std::ranges::sort(observations, {}, &Observation::time_us);
  router::FlowTable table(1, kMaxPartCount);
  router::PartSplitter splitter(Timing{});
  const std::array<uint8_t, 20> header = {0x45};  // Without an identity.
  const router::Packet frame{.data = header.data(), .size = header.size()};
  const router::SlotIndex slot = table.insert_record({}, 0, {}, 1);
  for (const Observation& observation : observations) {
    const router::ParsedPacket packet{.ip_length = 1000, .ttl = observation.ttl};
    const auto offset_us = static_cast<uint32_t>(observation.time_us);
    if (&observation != observations.data()) {
      splitter.count_packet(table, slot, {packet, frame, offset_us});
    } else {
      splitter.start_record(table, slot, {packet, frame, offset_us}, router::kFirstHeadStage);
    }
  }
  FlowRecord record;
  table.read_record(slot, 0, record);
  return record;
}

void merge_flow(const FlowObservations& flow, Totals& totals) {
  std::vector<MergePart> parts;
  for (const auto& [context, observations] : flow) {
    const FlowRecord record = record_flow(observations);
    for (const RecordPart& part : record.parts) parts.push_back({part, context});
  }
  PartSelector({}, 0).select_parts(parts, {});
  std::erase_if(parts, [](const MergePart& part) { return !part.is_counted; });

  std::map<int64_t, bool> is_counted;  // By packet.
  for (const auto& entry : flow) {
    for (const Observation& observation : entry.second) {
      is_counted[observation.send_us] |= std::ranges::any_of(parts, [&](const MergePart& part) {
        return part.context == entry.first && part.first_us <= observation.time_us &&
               observation.time_us <= part.last_us && part.ttl.min <= observation.ttl &&
               observation.ttl <= part.ttl.max;
      });
    }
  }
  uint64_t merged_count = 0;
  for (const MergePart& part : parts) merged_count += part.packets;
  const uint64_t distinct_count =
      std::ranges::count_if(is_counted, [](const auto& entry) { return entry.second; });
  totals.excess_packet_count += merged_count - std::min(merged_count, distinct_count);
  totals.lost_packet_counts.push_back(is_counted.size() - std::min(merged_count, distinct_count));
}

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
  }

  void simulate_flows(Totals& totals) {
    for (int index = 0; index < kFlowsPerEvent; ++index) {
      const Flow flow{static_cast<RouterId>(random_() % kRouterCount),
                      static_cast<RouterId>(random_() % kRouterCount), random_()};
      const auto old_path = forward_packet(flow, 0);
      const auto new_path = forward_packet(flow, 2 * kEventUs);
      if (old_path == new_path) continue;
      // As under a plan with full coverage, each of the two paths has one owner of the flow's hash.
      FlowObservations observations;
      for (const auto* path : {&old_path, &new_path})
        observations[(*path)[random_() % path->size()]] = {};
      send_packets(flow, observations, totals);
      merge_flow(observations, totals);
    }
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

  void send_packets(const Flow& flow, FlowObservations& observations, Totals& totals) const {
    for (int64_t send_us = kEventUs - kMarginUs; send_us < kEventUs + convergence_us_ + kMarginUs;
         send_us += kPacketIntervalUs) {
      std::bitset<kRouterCount> routers;
      const std::vector<Context> path = forward_packet(flow, send_us);
      for (Observation packet{send_us, kTimeToLive, send_us}; const Context& context : path) {
        routers.set(context.router);
        if (observations.contains(context)) observations[context].push_back(packet);
        packet.time_us += kHopDelayUs;
        --packet.ttl;
      }
      totals.looped_packet_count += routers.count() < path.size();
    }
  }

  std::mt19937_64 random_;
  int64_t convergence_us_;
  std::array<Topology, 2> topologies_;
  std::array<Routing, 2> routings_;
  std::array<int64_t, kRouterCount> switch_times_us_{};
};

void run_benchmark(uint64_t seed) {
  for (const int64_t convergence_ms : {0, 50, 200, 1000}) {
    Totals totals;
    for (int event = 0; event < kEventCount; ++event) {
      LinkEvent(mix_hash(seed << 32, event), convergence_ms * kMillisecondUs)
          .simulate_flows(totals);
    }
    const std::vector<uint64_t>& losses = totals.lost_packet_counts;
    const auto convert_to_ms = [](uint64_t packet_count) {
      return packet_count * kPacketIntervalUs / kMillisecondUs;
    };
    fmt::print(
        "convergence in {} ms: {} rerouted flows, {} looped packets, {} packets counted twice; a "
        "flow loses {} ms of its traffic on average and {} ms at most\n",
        convergence_ms, losses.size(), totals.looped_packet_count, totals.excess_packet_count,
        convert_to_ms(std::reduce(losses.begin(), losses.end())) / losses.size(),
        convert_to_ms(std::ranges::max(losses)));
  }
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  flowstitch::collector::run_benchmark(argument_count > 1 ? std::stoull(arguments[1]) : 1);
}
