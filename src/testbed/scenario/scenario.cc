#include "testbed/scenario/scenario.h"

#include <fmt/core.h>

#include <array>
#include <span>

#include "testbed/scenario/random.h"

namespace flowstitch::testbed {

const char* get_role_name(ProcessRole role) {
  constexpr std::array kNames = {"etcd", "collector", "controller", "feed", "router"};
  return kNames[static_cast<size_t>(role)];
}

const char* get_kind_name(LinkChangeKind kind) {
  constexpr std::array kNames = {"link_down", "link_up", "link_weight"};
  return kNames[static_cast<size_t>(kind)];
}

const char* get_kind_name(FaultKind kind) {
  constexpr std::array kNames = {"kill", "wipe", "pause", "partition"};
  return kNames[static_cast<size_t>(kind)];
}

int64_t DelayRange::select_delay_us(uint64_t fraction) const {
  return min_us + static_cast<int64_t>(scale_fraction(fraction, max_us - min_us + 1));
}

Timing Scenario::get_timing() const {
  return {epoch_us, clock_skew_us, path_delay_us > 0 ? path_delay_us : Timing().path_delay_us};
}

int64_t Scenario::get_detection_time_us(size_t change_index) const {
  constexpr int64_t kFeedPollIntervalUs = 500 * kMillisecondUs;
  const DelayRange delay = {
      0, std::min(feed_time_error_us, convergence_delay.max_us + kFeedPollIntervalUs)};
  return link_changes[change_index].time_us +
         delay.select_delay_us(derive_random(derive_seed(RandomStream::kFeed), change_index));
}

uint64_t Scenario::derive_seed(RandomStream stream) const {
  return derive_random(seed, static_cast<uint64_t>(stream));
}

std::set<RouterId> Scenario::list_down_routers(size_t epoch_index) const {
  std::set<RouterId> routers;
  for (const Fault& fault : faults) {
    if (fault.process.role == ProcessRole::kRouter && fault.kind != FaultKind::kPartition &&
        fault.span.intersect(get_epoch_span(epoch_index)).get_length_us() >= 0) {
      routers.insert(fault.process.index);
    }
  }
  return routers;
}

std::vector<RouterId> Scenario::list_edge_routers() const {
  std::vector<bool> edge_flags(topology.get_router_count());
  for (const Demand& demand : demands) edge_flags[demand.source] = edge_flags[demand.target] = true;
  std::vector<RouterId> routers;
  for (RouterId router = 0; router < edge_flags.size(); ++router) {
    if (edge_flags[router]) routers.push_back(router);
  }
  return routers;
}

std::vector<Demand> Scenario::list_flood_demands(const Flood& flood) const {
  const std::vector<RouterId> sources =
      flood.source == kNoRouter ? list_edge_routers() : std::vector{flood.source};
  std::vector<Demand> result;
  result.reserve(sources.size());
  for (const RouterId source : sources) {
    result.push_back(
        {source, flood.target, flood.flows_per_second / static_cast<double>(sources.size())});
  }
  return result;
}

int64_t Scenario::get_clock_offset_us(ProcessId process) const {
  if (const auto entry = clock_offsets_us.find(process); entry != clock_offsets_us.end()) {
    return entry->second;
  }
  const uint64_t role_seed = derive_random(~seed, static_cast<uint64_t>(process.role));
  const uint64_t fraction = derive_random(role_seed, process.index);
  return static_cast<int64_t>(scale_fraction(fraction, 2 * clock_skew_us + 1)) - clock_skew_us;
}

void Scenario::LinkChange::apply_to(Topology& topology) const {
  for (Link link : {*topology.find_link(source, target), *topology.find_link(target, source)}) {
    if (kind == LinkChangeKind::kWeight) {
      link.weight = weight;
    } else {
      link.is_up = kind == LinkChangeKind::kUp;
    }
    topology.set_link(link);
  }
}

Topology Scenario::build_topology(size_t change_count) const {
  Topology result = topology;
  for (const LinkChange& change : std::span(link_changes).first(change_count)) {
    change.apply_to(result);
  }
  return result;
}

std::string Scenario::format_process(ProcessId process) const {
  if (process == kFeedProcess) return "feed";
  if (process == kLeaderProcess) return "controller:leader";
  if (process.role == ProcessRole::kRouter) return "router:" + topology.router_names[process.index];
  return fmt::format("{}:{}", get_role_name(process.role), process.index);
}

}  // namespace flowstitch::testbed
