// The definition of coverage, evaluated hash by hash and instant by instant.
#pragma once

#include <set>

#include "common/protocol/manifest.h"
#include "tests/collector/history/reference_paths.h"
#include "tests/support/epoch_inputs.h"

namespace flowstitch::collector {

class ReferenceCoverage {
 public:
  ReferenceCoverage(const EpochInputs& inputs, const std::vector<Context>& contexts)
      : inputs_(inputs) {
    for (const Context& context : contexts) {
      for (auto [entry, end] = inputs.manifests.equal_range(context.router); entry != end;
           ++entry) {
        add_owner(entry->second, context);
      }
    }
  }

  // For a packet whose timestamps lie within one guard interval after `first_us`.
  double compute_weight(uint64_t hash, int64_t first_us) const {
    const int64_t last_us = std::min(first_us + inputs_.timing.get_guard_us(),
                                     inputs_.timing.get_end_us(inputs_.epoch) - 1);
    double weight = 0;
    for (const Owner& owner : owners_) {
      if (records_throughout(owner, hash, first_us, last_us)) {
        weight = std::max(weight, owner.retained_share);
      }
    }
    return weight;
  }

  double compute_least_weight(uint64_t hash, const std::set<int64_t>& window_starts_us) const {
    double least = 1;
    for (const int64_t first_us : window_starts_us) {
      least = std::min(least, compute_weight(hash, first_us));
    }
    return least;
  }

  // The first of each range of hashes that all contexts treat alike.
  std::set<uint64_t> list_first_hashes() const {
    return {bounds_.begin(), std::prev(bounds_.end())};
  }

  // The mean weight of all hashes in the worst of the windows.
  double compute_coverage(const std::set<int64_t>& window_starts_us) const {
    double least = 1;
    for (const int64_t first_us : window_starts_us) {
      least = std::min(least, compute_constant_coverage({first_us}));
    }
    return least;
  }

  // The mean over all hashes of the least weight in any window, which is never greater.
  double compute_constant_coverage(const std::set<int64_t>& window_starts_us) const {
    double coverage = 0;
    for (auto hash = bounds_.begin(); *hash < kHashSpaceSize; ++hash) {
      coverage += compute_least_weight(*hash, window_starts_us) *
                  static_cast<double>(*std::next(hash) - *hash) / kHashSpaceSize;
    }
    return coverage;
  }

  // The times at which a context may stop recording a hash.
  std::set<int64_t> list_end_times_us() const {
    std::set<int64_t> times_us;
    for (const Owner& owner : owners_) {
      for (const Grant& grant : owner.grants) times_us.insert(grant.end_us);
      for (const auto& drop : owner.manifest->drops()) times_us.insert(drop.begin_us());
    }
    return times_us;
  }

 private:
  struct Grant {
    HashRange range;
    int64_t begin_us;
    int64_t end_us;
  };

  struct Owner {
    const pb::Manifest* manifest;
    double retained_share;
    std::vector<Grant> grants;
  };

  // Reads format 1 without the product's conversion.
  void add_owner(const pb::Manifest& manifest, const Context& context) {
    std::map<double, std::vector<Grant>> grants_by_share;
    for (const pb::RecordingPeriod& period : manifest.periods()) {
      for (const ContextRanges& entry : decode_range_table(context.router, period.ranges())) {
        if (entry.context != context) continue;
        for (const HashRange& range : entry.ranges) {
          grants_by_share[manifest.retained_share()].push_back(
              {range, period.begin_us(), period.end_us()});
        }
      }
    }
    for (const Claim& claim : decode_claims(manifest)) {
      if (claim.hops != pack_hops(context.previous, context.next)) continue;
      grants_by_share[claim.retained_share].push_back({claim.range, claim.begin_us, claim.end_us});
    }
    for (const auto& [share, grants] : grants_by_share) {
      owners_.push_back({&manifest, share, grants});
      for (const Grant& grant : grants) bounds_.insert({grant.range.begin, grant.range.end});
    }
  }

  static bool records_throughout(const Owner& owner, uint64_t hash, int64_t first_us,
                                 int64_t last_us) {
    for (const pb::DropPeriod& drop : owner.manifest->drops()) {
      if (std::max(drop.begin_us(), first_us) < std::min(drop.end_us(), last_us + 1)) return false;
    }
    for (int64_t time_us = first_us; time_us <= last_us;) {
      const auto grant = std::ranges::find_if(owner.grants, [&](const Grant& candidate) {
        return candidate.range.begin <= hash && hash < candidate.range.end &&
               candidate.begin_us <= time_us && time_us < candidate.end_us;
      });
      if (grant == owner.grants.end()) return false;
      time_us = grant->end_us;
    }
    return true;
  }

  const EpochInputs& inputs_;
  std::vector<Owner> owners_;
  std::set<uint64_t> bounds_ = {0, kHashSpaceSize};
};

}  // namespace flowstitch::collector
