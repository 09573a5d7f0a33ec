#include "bench/controller/control/steady_coverage.h"

#include <algorithm>
#include <array>
#include <map>
#include <random>
#include <vector>

#include "common/topology/routing.h"

namespace flowstitch::controller {
namespace {

constexpr uint64_t kSampledHashCount = 512;
constexpr int kPathsPerPair = 3;

using RecordedTimes = std::array<uint64_t, kSampledHashCount>;
using Owner = std::pair<double, const RecordedTimes*>;  // With its retained share.

// A hash has the least, over time, of the greatest retained share among its owners.
double compute_path_coverage(std::vector<Owner> owners) {
  std::ranges::sort(owners, std::greater{});
  double sum = 0;
  for (size_t index = 0; index < kSampledHashCount; ++index) {
    uint64_t mask = 0;
    for (const auto& [retained_share, times] : owners) {
      mask |= (*times)[index];
      if (~mask != 0) continue;
      sum += retained_share;
      break;
    }
  }
  return sum / kSampledHashCount;
}

}  // namespace

double estimate_min_steady_coverage(const testbed::Scenario& scenario,
                                    const testbed::RouteTimeline& routes, size_t epoch_index,
                                    int64_t start_us, std::span<const ModelTable> tables) {
  std::map<Context, RecordedTimes> times_by_context;
  const auto find_owner = [&](Context context) {
    const ModelTable& table = tables[context.router];
    const auto [entry, is_new] = times_by_context.try_emplace(context);
    for (uint64_t index = 0; is_new && index < kSampledHashCount; ++index) {
      const uint64_t position = (2 * index + 1) * kHashSpaceSize / kSampledHashCount / 2;
      entry->second[index] =
          table.find_recorded_times(start_us, pack_hops(context.previous, context.next), position);
    }
    return Owner(table.get_retained_share(), &entry->second);
  };
  const testbed::TimeSpan span = scenario.get_epoch_span(epoch_index);
  const Routing routing(scenario.build_topology(routes.count_converged_changes(span.begin_us)));
  std::minstd_rand random;
  double minimum = 1;
  for (const Demand& demand : scenario.demands) {
    if (!routing.is_reachable(demand.source, demand.target)) continue;
    for (int sample = 0; sample < kPathsPerPair; ++sample) {
      std::vector<RouterId> path = {demand.source};
      while (path.back() != demand.target) {
        const std::span<const RouterId> hops = routing.get_next_hops(path.back(), demand.target);
        path.push_back(hops[random() % hops.size()]);
      }
      if (!routes.is_routed_throughout(span, path)) continue;
      std::vector<Owner> owners;
      for (size_t index = 0; index < path.size(); ++index) {
        owners.push_back(find_owner({index == 0 ? kNoRouter : path[index - 1], path[index],
                                     index + 1 == path.size() ? kNoRouter : path[index + 1]}));
      }
      minimum = std::min(minimum, compute_path_coverage(std::move(owners)));
    }
  }
  return minimum;
}

}  // namespace flowstitch::controller
