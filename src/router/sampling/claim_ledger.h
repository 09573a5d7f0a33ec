// What a router process claims to have recorded in the open epoch. See docs/internals/router.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "common/protocol/claim.h"
#include "router/sampling/assignment.h"
#include "router/sampling/range_eviction.h"
#include "router/sampling/standby_eviction.h"

namespace flowstitch::router {

enum class ClaimState : uint8_t {
  kActive,
  // Deactivated, but recorded for the rest of the epoch while the table has room. A moved range
  // then still has one owner for the whole epoch, whatever happens to its new owner.
  kOptional,
  // Ended at its deactivation. It admits no further flow, but its earlier records go on counting.
  kRevoked,
  // Ended at its deactivation, and no longer decides about any flow.
  kEnded,
  // No claim yet. Its flows are standby entries until a version grants them.
  kStandby,
  // No claim. An active version has the range among its large_flow_ranges.
  kLargeFlows,
};

// The claim that a version gives a router on its ranges.
struct RouterClaim {
  RouterVersionPointer version;
  int64_t begin_us = 0;
  int64_t deactivation_us = INT64_MAX;  // From this time on, the claim is redundant.
  ClaimState state = ClaimState::kActive;
  // The version's ranges that the next claim lacks. Most versions change few of a core router's
  // thousands of contexts, so work on all claims reads only these and the newest version.
  RangesByHops lost_ranges;

  int64_t get_end_us() const {
    return state <= ClaimState::kOptional ? INT64_MAX : deactivation_us;
  }
};

// The part of a RouterClaim that decides about new flows, because no newer claim has its ranges.
struct EffectiveClaim {
  uint32_t version = 0;
  RangesByHops ranges;
  uint32_t next_key_version = 0;
  int64_t deactivation_us = INT64_MAX;
  ClaimState state = ClaimState::kActive;
  bool is_evicted = false;  // Only large flows are admitted.

  bool owns_new_flows() const { return state <= ClaimState::kOptional; }
};

// Standby ranges that have become a claim of `version`, for the packets from `begin_us` on.
struct StandbyGrant {
  uint32_t version = 0;
  RangesByHops ranges;
  int64_t begin_us = 0;
  int64_t receipt_us = 0;  // The claim of the version itself continues from this time.
};

// The only state of ownership in a router. A caller that withdraws a claim must save the checkpoint
// before the sampler erases the records, so that no crash leaves a claim without them.
class ClaimLedger {
 public:
  // Adds the claims of a crashed process whose table this one continues. They never change.
  void inherit_claims(std::vector<Claim> claims);
  // From `now_us`, claims the new versions of `assignment`, and deactivates those that it omits.
  // The sampler must apply the result before the next checkpoint.
  std::vector<StandbyGrant> apply_assignment(const RouterAssignment& assignment, int64_t now_us);

  // From `now_us`, holds the claimed ranges, and the rest of `ranges` as standby. Call it at most
  // once per epoch.
  void start_holding(const RangesByHops& ranges, int64_t now_us);
  // For a context that has had neither a claim nor a packet, and so lacks no flow since
  // start_holding.
  void hold_new_context(uint32_t hops);
  void release_standby_ranges(const RangesByHops& ranges);
  // Returns false if there was no optional claim. With `keeps_as_standby`, their ranges become
  // standby ranges as far as they are held.
  bool revoke_optional_claims(bool keeps_as_standby = false);
  // Sets the retained share of `ranges` to 0 in all of this process's claims of the open epoch.
  void evict_ranges(const RangesByHops& ranges);
  void end_all_claims(int64_t time_us);
  // Keeps only the active claims, without evictions and standby ranges.
  void start_next_epoch();

  // Rises with every change of what write_claims writes, except for evictions.
  uint64_t get_revision() const { return revision_; }
  uint64_t get_eviction_count() const { return eviction_count_; }
  const RangesByHops& get_evicted_ranges() const { return evicted_ranges_; }
  // For the choice of ranges to evict. Ascending, without the inherited claims.
  std::vector<ReceivedVersion> list_versions() const;

  bool has_started_holding() const { return held_since_us_.has_value(); }
  // All flows of these ranges since start_holding are in the table, apart from shedding.
  const RangesByHops& get_held_ranges() const { return held_ranges_; }
  // The held ranges that have no claim.
  const RangesByHops& get_standby_ranges() const { return standby_ranges_; }
  // By hops, for the newest version's ranges that are not held: the mean share of the time from
  // start_holding to `now_us` in which they had no claim.
  std::map<uint32_t, double> compute_unheld_time_shares(int64_t now_us) const;

  bool has_large_flow_ranges() const;
  // The newest version at `time_us` if its large_flow_ranges have `position`, else 0.
  uint32_t find_large_flow_version(EntryPosition position, int64_t time_us) const;

  // For the sampler. Their ranges are disjoint, and the first belongs to the newest version.
  std::vector<EffectiveClaim> list_effective_claims() const;
  // For the checkpoint and the manifest. Sets `claims` and `recording_since_us`, and adds this
  // process's `versions`. Shedding does not lower these shares.
  void write_claims(int64_t epoch_start_us, int64_t epoch_end_us, pb::Manifest& manifest) const;

 private:
  // Evicted ranges that a later version has granted again at `end_us`.
  struct EndedEviction {
    RangesByHops ranges;
    int64_t end_us = 0;
  };

  void add_claim(const RouterVersionPointer& version, int64_t now_us);
  // Omits ranges that the next claim has too.
  const RangesByHops& get_last_held_ranges(const RouterClaim& claim) const {
    return &claim == &claims_.back() ? claim.version->ranges : claim.lost_ranges;
  }
  // The ranges of the active and the optional claims.
  RangesByHops unite_admitting_ranges() const;
  std::vector<EffectiveClaim> list_large_flow_claims(RangesByHops& taken_ranges) const;
  void deactivate_claim(RouterClaim& claim, const RouterClaim& successor, int64_t time_us);

  std::vector<RouterClaim> claims_;
  std::vector<Claim> inherited_claims_;
  std::vector<StandbyGrant> grants_;
  RangesByHops evicted_ranges_;
  std::vector<EndedEviction> ended_evictions_;
  std::optional<int64_t> held_since_us_;
  RangesByHops held_ranges_;
  RangesByHops standby_ranges_;
  int64_t last_deactivation_us_ = 0;
  int64_t recording_since_us_ = 0;
  uint64_t revision_ = 0;
  uint64_t eviction_count_ = 0;
};

// Adds evictions that followed write_claims to its `manifest`.
void withdraw_evicted_ranges(const RangesByHops& ranges, pb::Manifest& manifest);

}  // namespace flowstitch::router
