#include "router/sampling/claim_ledger.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <span>
#include <utility>

#include "common/base/hash_ranges.h"
#include "common/base/invariant.h"

namespace flowstitch::router {
namespace {

// Successive versions that give a context the same ranges.
struct UnchangedRanges {
  const HashRanges* ranges = nullptr;
  Claim claim;  // Without a range.
};

void append_claims(const HashRanges& ranges, Claim claim, std::vector<Claim>& claims) {
  if (claim.begin_us >= claim.end_us) return;
  for (const HashRange& range : ranges) {
    claim.range = range;
    claims.push_back(claim);
  }
}

// Sets the retained share of `ranges` to 0 for the time before `end_us`.
void withdraw_claims(const RangesByHops& ranges, int64_t end_us, std::vector<Claim>& claims) {
  if (ranges.empty()) return;
  HashRanges whole(1);
  for (const Claim& claim : std::exchange(claims, {})) {
    const auto entry = ranges.find(claim.hops);
    whole.front() = claim.range;
    const HashRanges evicted = entry == ranges.end() || claim.begin_us >= end_us
                                   ? HashRanges()
                                   : intersect_ranges(whole, entry->second);
    if (evicted.empty()) {
      claims.push_back(claim);
      continue;
    }
    append_claims(subtract_ranges(whole, evicted), claim, claims);
    Claim earlier = claim;
    Claim later = claim;
    earlier.end_us = later.begin_us = std::min(claim.end_us, end_us);
    earlier.retained_share = 0;
    append_claims(evicted, earlier, claims);
    append_claims(evicted, later, claims);
  }
}

}  // namespace

void ClaimLedger::inherit_claims(std::vector<Claim> claims) {
  inherited_claims_ = std::move(claims);
  ++revision_;
}

std::vector<StandbyGrant> ClaimLedger::apply_assignment(const RouterAssignment& assignment,
                                                        int64_t now_us) {
  if (assignment.versions.empty()) return {};
  const auto former_grant_count = std::ssize(grants_);
  if (claims_.empty()) recording_since_us_ = now_us;
  for (const RouterVersionPointer& version : assignment.versions) {
    if (claims_.empty() || version->number > claims_.back().version->number)
      add_claim(version, now_us);
  }
  const auto oldest =
      std::ranges::find(claims_, assignment.get_oldest_version(),
                        [](const RouterClaim& claim) { return claim.version->number; });
  CHECK_INVARIANT(oldest != claims_.end() && oldest->state == ClaimState::kActive,
                  "version {} is the oldest of an assignment, but has no active claim",
                  assignment.get_oldest_version());
  for (RouterClaim& claim : std::span(claims_.begin(), oldest)) {
    if (claim.state == ClaimState::kActive)
      deactivate_claim(claim, *oldest, std::min(assignment.deactivation_us, now_us));
  }
  ++revision_;
  return {grants_.begin() + former_grant_count, grants_.end()};
}

void ClaimLedger::add_claim(const RouterVersionPointer& version, int64_t now_us) {
  const int64_t since_us = held_since_us_.value_or(now_us);
  const auto grant_ranges = [&](const RangesByHops& ranges, int64_t begin_us) {
    RangesByHops granted = intersect_context_ranges(standby_ranges_, ranges);
    if (granted.empty()) return;
    standby_ranges_ = subtract_context_ranges(standby_ranges_, granted);
    if (begin_us > since_us) held_ranges_ = subtract_context_ranges(held_ranges_, granted);
    grants_.push_back({version->number, std::move(granted), begin_us, now_us});
  };
  grant_ranges(intersect_context_ranges(version->ungranted_ranges, version->ranges), now_us);
  grant_ranges(version->ranges, version->grant_from_us == 0
                                    ? now_us
                                    : std::min(std::max(version->grant_from_us, since_us), now_us));
  if (version->grant_from_us != 0 && !evicted_ranges_.empty()) {
    RangesByHops regained = intersect_context_ranges(
        evicted_ranges_, subtract_context_ranges(version->ranges, claims_.back().version->ranges));
    evicted_ranges_ = subtract_context_ranges(evicted_ranges_, regained);
    if (!regained.empty()) ended_evictions_.push_back({std::move(regained), now_us});
  }
  if (!claims_.empty()) {
    claims_.back().lost_ranges =
        subtract_context_ranges(claims_.back().version->ranges, version->ranges);
  }
  claims_.push_back({version, now_us});
}

// No revoked claim follows an admitting one, and an ended one has only ranges of a later claim.
RangesByHops ClaimLedger::unite_admitting_ranges() const {
  RangesByHops ranges;
  for (const RouterClaim& claim : claims_) {
    if (claim.state <= ClaimState::kOptional)
      add_context_ranges(get_last_held_ranges(claim), ranges);
  }
  return ranges;
}

void ClaimLedger::start_holding(const RangesByHops& ranges, int64_t now_us) {
  held_since_us_ = now_us;
  held_ranges_ = unite_admitting_ranges();
  standby_ranges_ =
      subtract_context_ranges(subtract_context_ranges(ranges, held_ranges_), evicted_ranges_);
  held_ranges_ = subtract_context_ranges(held_ranges_, evicted_ranges_);
  add_context_ranges(standby_ranges_, held_ranges_);
}

void ClaimLedger::hold_new_context(uint32_t hops) {
  held_ranges_[hops] = standby_ranges_[hops] = get_all_hashes();
}

void ClaimLedger::release_standby_ranges(const RangesByHops& ranges) {
  const RangesByHops released = intersect_context_ranges(standby_ranges_, ranges);
  standby_ranges_ = subtract_context_ranges(standby_ranges_, released);
  held_ranges_ = subtract_context_ranges(held_ranges_, released);
}

std::map<uint32_t, double> ClaimLedger::compute_unheld_time_shares(int64_t now_us) const {
  std::map<uint32_t, double> shares;
  const int64_t since_us = held_since_us_.value_or(now_us);
  if (since_us >= now_us) return shares;
  for (const auto& [hops, unheld] :
       subtract_context_ranges(claims_.back().version->ranges, held_ranges_)) {
    const auto evicted = evicted_ranges_.find(hops);
    HashRanges ranges =
        evicted == evicted_ranges_.end() ? unheld : subtract_ranges(unheld, evicted->second);
    double claimed_share = 0;  // Of the hash space, weighted by time.
    int64_t end_us = now_us;
    for (auto claim = claims_.rbegin(); claim != claims_.rend() && !ranges.empty(); ++claim) {
      const auto entry = claim->version->ranges.find(hops);
      if (entry == claim->version->ranges.end()) break;
      ranges = intersect_ranges(ranges, entry->second);
      const int64_t begin_us = std::max(claim->begin_us, since_us);
      claimed_share += compute_hash_share(ranges) *
                       static_cast<double>(std::exchange(end_us, begin_us) - begin_us) /
                       static_cast<double>(now_us - since_us);
    }
    shares[hops] = 1 - claimed_share / compute_hash_share(unheld);
  }
  return shares;
}

// Deactivation times never decrease, so no claim that has ended covers a record that is erased
// later. A router whose ranges do not change may receive the successor only together with the
// deactivation.
void ClaimLedger::deactivate_claim(RouterClaim& claim, const RouterClaim& successor,
                                   int64_t time_us) {
  last_deactivation_us_ = std::max({last_deactivation_us_, successor.begin_us, time_us});
  claim.deactivation_us = last_deactivation_us_;
  claim.state = subtract_context_ranges(claim.version->ranges, successor.version->ranges).empty()
                    ? ClaimState::kEnded
                    : ClaimState::kOptional;
}

bool ClaimLedger::revoke_optional_claims(bool keeps_as_standby) {
  const uint64_t former_revision = revision_;
  for (RouterClaim& claim : claims_) {
    if (claim.state != ClaimState::kOptional) continue;
    claim.state = ClaimState::kRevoked;
    ++revision_;
  }
  if (revision_ == former_revision) return false;
  const RangesByHops unclaimed = subtract_context_ranges(held_ranges_, unite_admitting_ranges());
  if (keeps_as_standby) standby_ranges_ = unclaimed;
  held_ranges_ =
      subtract_context_ranges(held_ranges_, subtract_context_ranges(unclaimed, standby_ranges_));
  return true;
}

void ClaimLedger::evict_ranges(const RangesByHops& ranges) {
  add_context_ranges(ranges, evicted_ranges_);
  held_ranges_ = subtract_context_ranges(held_ranges_, ranges);
  ++eviction_count_;
}

void ClaimLedger::end_all_claims(int64_t time_us) {
  for (RouterClaim& claim : claims_) {
    claim.deactivation_us = std::min(claim.get_end_us(), time_us);
    claim.state = ClaimState::kEnded;
  }
  ++revision_;
}

void ClaimLedger::start_next_epoch() {
  std::erase_if(claims_,
                [](const RouterClaim& claim) { return claim.state != ClaimState::kActive; });
  inherited_claims_.clear();
  grants_.clear();
  evicted_ranges_.clear();
  ended_evictions_.clear();
  held_since_us_.reset();
  held_ranges_.clear();
  standby_ranges_.clear();
  ++revision_;
}

std::vector<ReceivedVersion> ClaimLedger::list_versions() const {
  std::vector<ReceivedVersion> versions;
  versions.reserve(claims_.size());
  for (const RouterClaim& claim : claims_)
    versions.push_back({claim.version, claim.begin_us, &claim.lost_ranges});
  return versions;
}

bool ClaimLedger::has_large_flow_ranges() const {
  return std::ranges::any_of(
      claims_, [](const RouterClaim& claim) { return !claim.version->large_flow_ranges.empty(); });
}

uint32_t ClaimLedger::find_large_flow_version(EntryPosition position, int64_t time_us) const {
  const auto later = std::ranges::upper_bound(claims_, time_us, {}, &RouterClaim::begin_us);
  if (later == claims_.begin()) return 0;
  const RouterVersion& version = *later[-1].version;
  const auto entry = version.large_flow_ranges.find(position.hops);
  return entry != version.large_flow_ranges.end() && contains_hash(entry->second, position.position)
             ? version.number
             : 0;
}

// Each is disjoint from the admitting claims and from `taken_ranges`, to which it is added.
std::vector<EffectiveClaim> ClaimLedger::list_large_flow_claims(RangesByHops& taken_ranges) const {
  std::vector<EffectiveClaim> results;
  if (!has_large_flow_ranges()) return results;
  const RangesByHops admitting_ranges = unite_admitting_ranges();
  for (auto claim = claims_.rbegin(); claim != claims_.rend(); ++claim) {
    if (claim->state != ClaimState::kActive) break;
    RangesByHops ranges = subtract_context_ranges(
        subtract_context_ranges(claim->version->large_flow_ranges, taken_ranges), admitting_ranges);
    add_context_ranges(ranges, taken_ranges);
    results.push_back({.version = claim->version->number,
                       .ranges = std::move(ranges),
                       .state = ClaimState::kLargeFlows});
  }
  return results;
}

std::vector<EffectiveClaim> ClaimLedger::list_effective_claims() const {
  std::vector<EffectiveClaim> results;
  RangesByHops newer_ranges = standby_ranges_;  // Of all claims, only revoked ones overlap these.
  std::vector<EffectiveClaim> large_flow_claims = list_large_flow_claims(newer_ranges);
  for (auto claim = claims_.rbegin(); claim != claims_.rend(); ++claim) {
    if (claim->state == ClaimState::kEnded) continue;
    const RangesByHops ranges = subtract_context_ranges(get_last_held_ranges(*claim), newer_ranges);
    add_context_ranges(ranges, newer_ranges);
    const auto append_claim = [&](RangesByHops part, bool is_evicted) {
      results.push_back({claim->version->number, std::move(part), claim->version->next_key_version,
                         claim->deactivation_us, claim->state, is_evicted});
    };
    append_claim(subtract_context_ranges(ranges, evicted_ranges_), false);
    if (!evicted_ranges_.empty())
      append_claim(subtract_context_ranges(ranges, results.back().ranges), true);
  }
  std::ranges::move(large_flow_claims, std::back_inserter(results));
  if (!standby_ranges_.empty())
    results.push_back({.ranges = standby_ranges_, .state = ClaimState::kStandby});
  return results;
}

void ClaimLedger::write_claims(int64_t epoch_start_us, int64_t epoch_end_us,
                               pb::Manifest& manifest) const {
  std::vector<Claim> results;
  std::map<uint32_t, UnchangedRanges> runs;  // By hops.
  for (const RouterClaim& claim : claims_) {
    const int64_t begin_us = std::max(claim.begin_us, epoch_start_us);
    const int64_t end_us = std::min(claim.get_end_us(), epoch_end_us);
    if (begin_us >= end_us) continue;
    pb::VersionPeriod& period = *manifest.add_versions();
    period.set_version(claim.version->number);
    period.set_begin_us(begin_us);
    period.set_end_us(end_us);
    for (const auto& [hops, ranges] : claim.version->ranges) {
      if (!ranges.empty()) period.set_has_ranges(true);
      UnchangedRanges& run = runs[hops];
      if (run.ranges != nullptr && begin_us <= run.claim.end_us && *run.ranges == ranges) {
        run.claim.end_us = std::max(run.claim.end_us, end_us);
        continue;
      }
      if (run.ranges != nullptr) append_claims(*run.ranges, run.claim, results);
      run = {&ranges, {hops, {}, begin_us, end_us, claim.version->number}};
    }
  }
  for (const auto& [hops, run] : runs) append_claims(*run.ranges, run.claim, results);
  for (const StandbyGrant& grant : grants_) {
    for (const auto& [hops, ranges] : grant.ranges)
      append_claims(ranges, {hops, {}, grant.begin_us, grant.receipt_us, grant.version}, results);
  }
  for (const auto& [ranges, end_us] : ended_evictions_) withdraw_claims(ranges, end_us, results);
  withdraw_claims(evicted_ranges_, INT64_MAX, results);
  results.insert(results.end(), inherited_claims_.begin(), inherited_claims_.end());
  *manifest.mutable_claims() = encode_claim_table(normalize_claims(std::move(results)));
  manifest.set_recording_since_us(recording_since_us_);
}

void withdraw_evicted_ranges(const RangesByHops& ranges, pb::Manifest& manifest) {
  std::vector<Claim> own_claims;
  std::vector<Claim> claims;  // Inherited ones first, whose records were not evicted.
  for (const Claim& claim : decode_claim_table(manifest.claims()))
    (claim.end_us > manifest.recording_since_us() ? own_claims : claims).push_back(claim);
  withdraw_claims(ranges, INT64_MAX, own_claims);
  claims.insert(claims.end(), own_claims.begin(), own_claims.end());
  *manifest.mutable_claims() = encode_claim_table(normalize_claims(std::move(claims)));
}

}  // namespace flowstitch::router
