#include "collector/capacity/traffic_loads.h"

#include <algorithm>

namespace flowstitch::collector {

void TrafficLoad::add_traffic(Epoch epoch, const TrafficCount& count, bool is_complete) {
  traffic += count;
  if (is_complete) complete_bytes += count.bytes;
  if (count.bytes <= peak_bytes) return;
  peak_bytes = count.bytes;
  peak_epoch = epoch;
}

void LinkLoads::add_epoch(Epoch epoch, std::span<const RouterCounters> routers) {
  const auto is_counted_by_target = [&](RouterId source, RouterId target) {
    return std::pair(routers[target].is_complete, routers[target].counted_us) >
           std::pair(routers[source].is_complete, routers[source].counted_us);
  };
  std::map<std::pair<RouterId, RouterId>, TrafficCount> counts;
  std::vector<bool>& is_complete = is_complete_.emplace_back();
  for (const RouterCounters& counters : routers) {
    is_complete.push_back(counters.is_complete);
    for (const auto& [context, count] : counters.contexts) {
      if (context.next < routers.size() && !is_counted_by_target(context.router, context.next)) {
        counts[{context.router, context.next}] += count.traffic;
      }
      if (context.previous < routers.size() &&
          is_counted_by_target(context.previous, context.router)) {
        counts[{context.previous, context.router}] += count.traffic;
      }
    }
  }
  for (const auto& [link, count] : counts) {
    if (count.packets == 0) continue;
    loads_[link].add_traffic(epoch, count, is_complete[link.first] || is_complete[link.second]);
  }
}

// Manifests do not list a link in the epochs in which it was idle, so those are counted here.
LinkLoads::LoadsByLink LinkLoads::list_loads() const {
  LoadsByLink loads = loads_;
  for (auto& [link, load] : loads) {
    for (const std::vector<bool>& is_complete : is_complete_) {
      if (is_complete[link.first] || is_complete[link.second]) ++load.complete_epoch_count;
    }
  }
  return loads;
}

void add_port_loads(Epoch epoch, std::span<const RouterCounters> routers, PortLoads& loads) {
  for (RouterId router = 0; router < routers.size(); ++router) {
    const bool is_complete = routers[router].is_complete;
    for (const auto& [name, count] : routers[router].ports) {
      PortLoad& load = loads[{router, name}];
      load.ingress.add_traffic(epoch, count.ingress, is_complete);
      load.egress.add_traffic(epoch, count.egress, is_complete);
      if (is_complete) load.egress.complete_epoch_count = ++load.ingress.complete_epoch_count;
    }
  }
}

}  // namespace flowstitch::collector
