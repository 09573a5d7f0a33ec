// Compares the bounds with a search for each hash slice, microsecond and weight.
#include "collector/coverage/walk_bounds.h"

#include <gtest/gtest.h>

#include "common/base/hash_ranges.h"
#include "tests/collector/coverage/reference_coverage.h"

namespace flowstitch::collector {
namespace {

constexpr Timing kWalkTiming{.epoch_us = 10, .clock_error_us = 0, .path_delay_us = 1};
constexpr std::array<RouterId, 5> kWalkRouters = {0, 1, 2, 3, 4};
constexpr uint64_t kWalkSliceWidth = kHashSpaceSize / 4;
constexpr std::array kRetainedShares = {0.25, 0.5, 1.0};

// A few random walks, which may loop, and random ranges on their contexts.
class RandomWalks {
 public:
  explicit RandomWalks(uint32_t seed) : random_(seed) {
    for (uint32_t count = 1 + seed % 5; count > 0; --count) add_walk();
    for (const RouterId router : kWalkRouters) add_manifest(router);
  }

  // Returns the network's bound.
  double check_bounds() const {
    const EpochSnapshot snapshot = inputs_.make_snapshot();
    const EpochRecordings recordings =
        read_recordings({kWalkTiming, kWalkRouters.size()}, snapshot,
                        decode_manifests(snapshot, kWalkRouters.size()));
    const WalkInputs walk_inputs{kWalkTiming, inputs_.epoch, recordings, link_losses_};
    const double coverage = compute_network_bound(walk_inputs).coverage;
    EXPECT_EQ(coverage, compute_reference_bound());
    const auto pair_bounds = compute_pair_bounds(walk_inputs, kWalkRouters);
    const auto group_bounds = compute_pair_bounds(walk_inputs, kWalkRouters, 2);
    for (const std::vector<Context>& walk : walks_) {
      const double walk_coverage =
          ReferenceCoverage(inputs_, walk).compute_constant_coverage(list_times());
      for (const RouterId egress : kWalkRouters) {
        if (walk.back().next == kNoRouter && egress != walk.back().router) continue;
        EXPECT_LE(pair_bounds[walk[0].router][egress], walk_coverage);
        EXPECT_GE(pair_bounds[walk[0].router][egress], coverage);
        EXPECT_LE(group_bounds[walk[0].router / 2][egress / 2], walk_coverage);
        EXPECT_GE(group_bounds[walk[0].router / 2][egress / 2], coverage);
      }
    }
    return coverage;
  }

 private:
  RouterId draw_router_after(RouterId previous) {
    return (previous + 1 + random_() % (kWalkRouters.size() - 1)) % kWalkRouters.size();
  }

  void add_walk() {
    RouterPath path = {kWalkRouters[random_() % kWalkRouters.size()]};
    while (random_() % 4 > 0) path.push_back(draw_router_after(path.back()));
    std::vector<Context>& walk = walks_.emplace_back(list_path_contexts(path));
    if (random_() % 4 == 0) {
      walk.back().next = kDiscardHop;
    } else if (random_() % 4 == 0) {
      walk.back().next = draw_router_after(path.back());
      link_losses_.push_back({path.back(), walk.back().next});
    }
    contexts_.insert(walk.begin(), walk.end());
  }

  std::vector<ContextRanges> draw_ranges(RouterId router) {
    std::vector<ContextRanges> assignment;
    for (const Context& context : contexts_) {
      if (context.router != router) continue;
      HashRanges ranges;
      for (uint64_t hash = 0; hash < kHashSpaceSize; hash += kWalkSliceWidth) {
        if (random_() % 4 > 0) ranges.push_back({hash, hash + kWalkSliceWidth});
      }
      assignment.push_back({context, normalize_ranges(ranges)});
    }
    return assignment;
  }

  void add_manifest(RouterId router) {
    pb::Manifest& manifest = inputs_.add_manifest(router);
    if (random_() % 2 == 0) manifest.set_retained_share(kRetainedShares[random_() % 3]);
    const auto receipt_us = static_cast<int64_t>(1 + random_() % 6);
    const auto overlap_us = static_cast<int64_t>(random_() % 4);
    inputs_.add_period(manifest, 1, 0, receipt_us + overlap_us, draw_ranges(router));
    inputs_.add_period(manifest, 2, receipt_us, kWalkTiming.epoch_us, draw_ranges(router));
    for (const auto& [previous, context_router, next] : contexts_) {
      if (context_router == router) manifest.add_observed_hops(pack_hops(previous, next));
    }
  }

  std::set<int64_t> list_times() const {
    std::set<int64_t> times_us;
    while (std::ssize(times_us) < kWalkTiming.epoch_us) {
      times_us.insert(inputs_.start_us + std::ssize(times_us));
    }
    return times_us;
  }

  bool is_exit(const Context& context) const {
    return !is_router(context.next) ||
           std::ranges::count(link_losses_, LinkLoss{context.router, context.next}) > 0;
  }

  // Whether `contexts` contain a walk from an ingress to an exit.
  bool has_walk(std::vector<Context> contexts) const {
    std::vector<Context> reached;
    const auto reach_contexts = [&](const auto& is_next) {
      std::ranges::copy_if(contexts, std::back_inserter(reached), is_next);
      std::erase_if(contexts, is_next);
    };
    reach_contexts([](const Context& context) { return context.previous == kNoRouter; });
    for (size_t index = 0; index < reached.size(); ++index) {
      if (is_exit(reached[index])) return true;
      reach_contexts([last = reached[index]](const Context& context) {
        return context.previous == last.router && context.router == last.next;
      });
    }
    return false;
  }

  double find_least_weight(const std::map<Context, ReferenceCoverage>& owners, uint64_t hash,
                           int64_t time_us) const {
    for (const double weight : {0.0, kRetainedShares[0], kRetainedShares[1]}) {
      std::vector<Context> contexts;
      for (const auto& [context, owner] : owners) {
        if (owner.compute_weight(hash, time_us) <= weight) contexts.push_back(context);
      }
      if (has_walk(contexts)) return weight;
    }
    return 1;
  }

  double compute_reference_bound() const {
    std::map<Context, ReferenceCoverage> owners;
    for (const Context& context : contexts_)
      owners.try_emplace(context, inputs_, std::vector{context});
    double coverage = 0;
    for (uint64_t hash = 0; hash < kHashSpaceSize; hash += kWalkSliceWidth) {
      double weight = 1;
      for (const int64_t time_us : list_times()) {
        weight = std::min(weight, find_least_weight(owners, hash, time_us));
      }
      coverage += weight * kWalkSliceWidth / kHashSpaceSize;
    }
    return coverage;
  }

  std::mt19937 random_;
  EpochInputs inputs_{kWalkTiming, kFirstTimedEpoch, {}};
  std::vector<std::vector<Context>> walks_;
  std::set<Context> contexts_;
  std::vector<LinkLoss> link_losses_;
};

TEST(WalkBounds, MatchTheReferenceAndHoldForEveryWalk) {
  std::set<double> coverages;
  for (uint32_t seed = 0; seed < 500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    coverages.insert(RandomWalks(seed).check_bounds());
  }
  EXPECT_TRUE(coverages.contains(0) && coverages.contains(1) && coverages.size() > 12);
}

}  // namespace
}  // namespace flowstitch::collector
