// When a Recorder starts and stops holding standby ranges. See docs/internals/router.md.
#include "common/base/hash_ranges.h"
#include "common/base/tune.h"
#include <cmath>
#include "router/node/recorder.h"

namespace flowstitch::router {

// Standby begins with all hashes of every known context, once per epoch, and then only shrinks.
void Recorder::start_standby() {
  if (claims_.has_started_holding() || assignment_.versions.empty() ||
      assignment_.versions.back()->grant_from_us == 0) {
    return;
  }
  RangesByHops ranges;
  if (holds_standby_ && !sampler_.is_shedding() && assignment_.get_key(epoch_ + 1) == hash_key_) {
    sampler_.visit_contexts(
        [&](uint32_t hops, const ContextTraffic& /*traffic*/) { ranges[hops] = get_all_hashes(); });
  }
  // Packets up to the limit may have been read without these ranges.
  claims_.start_holding(ranges, limit_us_);
  sampler_.set_claims(claims_.list_effective_claims());
}

void Recorder::evict_standby_entries() {
  const size_t standby_count = sampler_.get_standby_count();
  const size_t evicted_count =
      compute_standby_eviction_count(standby_count, sampler_.get_table().get_capacity());
  if (TUNE("DBG", 0) && evicted_count >= standby_count) fprintf(stderr, "EV %p t=%.1f v0 nostandby 0\n", (void*)this, limit_us_ % timing_.epoch_us / 1e6);
  if (evicted_count >= standby_count) return stop_standby();
  std::map<uint32_t, double> weights;
  double open_count = 1, previous_count = 1;
  sampler_.visit_contexts([&](uint32_t, const ContextTraffic& traffic) { open_count += traffic.flow_count - traffic.closed_flow_count; previous_count += traffic.previous_flow_count; });
  sampler_.visit_contexts([&](uint32_t hops, const ContextTraffic& traffic) {
    const double ratio = (traffic.flow_count - traffic.closed_flow_count + 200) / (traffic.previous_flow_count * open_count / previous_count + 200);
    weights[hops] = previous_count > 1 ? std::pow(std::clamp(ratio, 0.7, 2.0), TUNE("SW", 0)) : 1;
  });
  release_standby_ranges(
      find_farthest_ranges(sampler_.sample_standby_entries(),
                           static_cast<double>(evicted_count) / static_cast<double>(standby_count),
                           assignment_.versions.back()->ranges, &weights));
}

// The checkpoint states nothing about standby ranges, so it needs no update.
void Recorder::release_standby_ranges(const RangesByHops& ranges) {
  if (ranges.empty()) return;
  sampler_.erase_standby_entries(ranges);
  claims_.release_standby_ranges(ranges);
  sampler_.set_claims(claims_.list_effective_claims());
}

}  // namespace flowstitch::router
