#include "bench/controller/control/steady_coverage.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <random>
#include <unordered_map>
#include <vector>

#include "common/topology/routing.h"

namespace flowstitch::controller {
namespace {

constexpr uint64_t kSampledHashCount = 256;
constexpr int64_t kSampledTimeCount = 12;
constexpr int kPathsPerPair = 2;

struct Owner {
  double retained_share = 0;
  std::array<std::bitset<kSampledHashCount>, kSampledTimeCount> hashes;  // By time.
};

Owner sample_claims(std::span<const Claim> claims, int64_t start_us, int64_t epoch_us) {
  constexpr uint64_t kWidth = kHashSpaceSize / kSampledHashCount;
  Owner owner;
  for (const Claim& claim : claims) {
    if (claim.retained_share == 0) continue;
    owner.retained_share = claim.retained_share;
    for (int64_t index = 0; index < kSampledTimeCount; ++index) {
      const int64_t time_us = start_us + index * (epoch_us - 1) / (kSampledTimeCount - 1);
      if (time_us < claim.begin_us || time_us >= claim.end_us) continue;
      for (uint64_t slice = (claim.range.begin + kWidth - 1) / kWidth;
           slice * kWidth < claim.range.end; ++slice)
        owner.hashes[index].set(slice);
    }
  }
  return owner;
}

// The least, over time, of the mean over hashes of the greatest retained share among their owners.
double compute_path_coverage(std::vector<const Owner*>& owners) {
  std::ranges::sort(owners, std::greater{}, &Owner::retained_share);
  double minimum = kSampledHashCount;
  for (int64_t index = 0; index < kSampledTimeCount; ++index) {
    std::bitset<kSampledHashCount> covered;
    double sum = 0;
    for (const Owner* owner : owners) {
      sum += owner->retained_share * static_cast<double>((owner->hashes[index] & ~covered).count());
      covered |= owner->hashes[index];
    }
    minimum = std::min(minimum, sum);
  }
  return minimum / kSampledHashCount;
}

}  // namespace

double estimate_min_steady_coverage(const testbed::Scenario& scenario,
                                    const testbed::RouteTimeline& routes, size_t epoch_index,
                                    int64_t start_us, const std::deque<ModelTable>& tables) {
  std::unordered_map<uint64_t, Owner> owners_by_context;
  const auto find_owner = [&](Context context) {
    const auto [entry, is_new] = owners_by_context.try_emplace(context.pack());
    if (is_new) {
      entry->second = sample_claims(
          std::ranges::equal_range(tables[context.router].get_closed_table().claims,
                                   pack_hops(context.previous, context.next), {}, &Claim::hops),
          start_us, scenario.epoch_us);
    }
    return &entry->second;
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
      std::vector<const Owner*> owners;
      for (size_t index = 0; index < path.size(); ++index) {
        owners.push_back(find_owner({index == 0 ? kNoRouter : path[index - 1], path[index],
                                     index + 1 == path.size() ? kNoRouter : path[index + 1]}));
      }
      minimum = std::min(minimum, compute_path_coverage(owners));
    }
  }
  return minimum;
}

}  // namespace flowstitch::controller
