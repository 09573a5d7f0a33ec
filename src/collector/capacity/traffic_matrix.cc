#include "collector/capacity/traffic_matrix.h"

#include <algorithm>
#include <functional>

namespace flowstitch::collector {

void TrafficMatrix::add_epoch(Epoch epoch, std::span<const AuditFlow> flows,
                              std::span<const RouterCounters> routers) {
  // An epoch in which the whole deployment started or stopped counts in part.
  const int64_t counted_us =
      std::ranges::max_element(routers, {}, &RouterCounters::counted_us)->counted_us;
  if (counted_us == 0) return;
  counted_us_ += counted_us;
  last_epoch_ = epoch;
  for (const AuditFlow& flow : flows) {
    if (flow.is_from_router || std::max(flow.ingress, flow.egress) >= routers.size()) continue;
    flow_count_ += flow.weight;
    // Part of the path of any other flow may lie in the next epoch, so its egress is unknown.
    if (!flow.is_interior || flow.pair_weight == 0) continue;
    interior_flow_count_ += flow.pair_weight;
    PairSum& sum = sums_[{flow.ingress, flow.egress}];
    sum.flow_count += flow.pair_weight;
    ++sum.sample_count;
  }
}

std::vector<MatrixEntry> TrafficMatrix::list_entries() const {
  std::vector<MatrixEntry> entries;
  if (counted_us_ == 0) return entries;
  const double epoch_count =
      convert_to_seconds(counted_us_) / convert_to_seconds(deployment_.timing.epoch_us);
  std::vector<bool> is_listed(deployment_.routers.size());
  for (const auto& [pair, sum] : sums_) {
    const double share = sum.flow_count / interior_flow_count_;
    entries.push_back(
        {{pair.first, pair.second, share * flow_count_ / epoch_count}, sum.sample_count});
    is_listed[pair.first] = is_listed[pair.second] = true;
  }
  for (RouterId router = 0; router < is_listed.size(); ++router) {
    const RouterConfig& config = deployment_.routers[router];
    if (!is_listed[router] && config.is_edge && config.is_active(last_epoch_)) {
      entries.push_back({{router, router, 0}});
    }
  }
  std::ranges::stable_sort(entries, std::greater(),
                           [](const MatrixEntry& entry) { return entry.demand.flow_count; });
  return entries;
}

}  // namespace flowstitch::collector
