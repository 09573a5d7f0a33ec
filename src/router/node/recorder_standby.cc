// When a Recorder starts and stops holding standby ranges. See docs/internals/router.md.
#include "common/base/hash_ranges.h"
#include "router/node/recorder.h"

namespace flowstitch::router {

// Standby begins with all hashes of every context, once per epoch, and then only shrinks.
void Recorder::start_standby() {
  if (claims_.has_started_holding() || assignment_.versions.empty() ||
      assignment_.versions.back()->grant_from_us == 0) {
    return;
  }
  RangesByHops ranges;
  is_standby_running_ =
      holds_standby_ && !sampler_.is_shedding() && assignment_.get_key(epoch_ + 1) == hash_key_;
  if (is_standby_running_) {
    sampler_.visit_contexts(
        [&](uint32_t hops, const ContextTraffic& /*traffic*/) { ranges[hops] = get_all_hashes(); });
  }
  // Packets up to the limit may have been read without these ranges.
  claims_.start_holding(ranges, limit_us_);
  sampler_.set_claims(claims_.list_effective_claims());
}

void Recorder::hold_new_context(uint32_t hops) {
  if (!is_standby_running_) return;
  claims_.hold_new_context(hops);
  sampler_.set_claims(claims_.list_effective_claims());
}

void Recorder::stop_standby() {
  is_standby_running_ = false;
  release_standby_ranges(claims_.get_standby_ranges());
}

void Recorder::evict_standby_entries() {
  const size_t standby_count = sampler_.get_standby_count();
  const size_t evicted_count =
      compute_standby_eviction_count(standby_count, sampler_.get_table().get_capacity());
  if (evicted_count >= standby_count) return stop_standby();
  release_standby_ranges(
      find_farthest_ranges(sampler_.sample_standby_entries(),
                           static_cast<double>(evicted_count) / static_cast<double>(standby_count),
                           assignment_.versions.back()->ranges));
}

// The checkpoint states nothing about standby ranges, so it needs no update.
void Recorder::release_standby_ranges(const RangesByHops& ranges) {
  if (ranges.empty()) return;
  sampler_.erase_standby_entries(ranges, claims_);
  claims_.release_standby_ranges(ranges);
  sampler_.set_claims(claims_.list_effective_claims());
}

}  // namespace flowstitch::router
