#include "router/sampling/claim_ledger.h"

#include <algorithm>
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

void append_stated_claims(const UnchangedRanges& run, const RangesByHops& evicted_ranges,
                          std::vector<Claim>& claims) {
  const auto append_ranges = [&](const HashRanges& ranges, double retained_share) {
    for (const HashRange& range : ranges) {
      Claim& claim = claims.emplace_back(run.claim);
      claim.range = range;
      claim.retained_share = retained_share;
    }
  };
  const auto evicted = evicted_ranges.find(run.claim.hops);
  if (evicted == evicted_ranges.end()) return append_ranges(*run.ranges, 1);
  append_ranges(subtract_ranges(*run.ranges, evicted->second), 1);
  append_ranges(intersect_ranges(*run.ranges, evicted->second), 0);
}

}  // namespace

void ClaimLedger::inherit_claims(std::vector<Claim> claims) {
  inherited_claims_ = std::move(claims);
  ++revision_;
}

void ClaimLedger::apply_assignment(const RouterAssignment& assignment, int64_t now_us) {
  if (assignment.versions.empty()) return;
  if (claims_.empty()) recording_since_us_ = now_us;
  for (const RouterVersionPointer& version : assignment.versions) {
    if (claims_.empty() || version->number > claims_.back().version->number)
      claims_.push_back({version, now_us});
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

bool ClaimLedger::revoke_optional_claims() {
  const uint64_t former_revision = revision_;
  for (RouterClaim& claim : claims_) {
    if (claim.state != ClaimState::kOptional) continue;
    claim.state = ClaimState::kRevoked;
    ++revision_;
  }
  return revision_ != former_revision;
}

void ClaimLedger::evict_ranges(const RangesByHops& ranges) {
  add_context_ranges(ranges, evicted_ranges_);
  ++revision_;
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
  evicted_ranges_.clear();
  ++revision_;
}

std::vector<ReceivedVersion> ClaimLedger::list_versions() const {
  std::vector<ReceivedVersion> versions;
  versions.reserve(claims_.size());
  for (const RouterClaim& claim : claims_) versions.push_back({claim.version, claim.begin_us});
  return versions;
}

std::vector<EffectiveClaim> ClaimLedger::list_effective_claims() const {
  std::vector<EffectiveClaim> results;
  RangesByHops newer_ranges;
  for (auto claim = claims_.rbegin(); claim != claims_.rend(); ++claim) {
    if (claim->state == ClaimState::kEnded) continue;
    const RangesByHops ranges = subtract_context_ranges(claim->version->ranges, newer_ranges);
    add_context_ranges(ranges, newer_ranges);
    const auto append_claim = [&](RangesByHops part, bool is_evicted) {
      results.push_back({claim->version->number, std::move(part), claim->version->next_key_version,
                         claim->deactivation_us, claim->state, is_evicted});
    };
    append_claim(subtract_context_ranges(ranges, evicted_ranges_), false);
    if (!evicted_ranges_.empty())
      append_claim(subtract_context_ranges(ranges, results.back().ranges), true);
  }
  return results;
}

void ClaimLedger::write_claims(int64_t epoch_start_us, int64_t epoch_end_us,
                               pb::Manifest& manifest) const {
  std::vector<Claim> results = inherited_claims_;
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
      if (run.ranges != nullptr) append_stated_claims(run, evicted_ranges_, results);
      run = {&ranges, {hops, {}, begin_us, end_us, claim.version->number}};
    }
  }
  for (const auto& [hops, run] : runs) append_stated_claims(run, evicted_ranges_, results);
  *manifest.mutable_claims() = encode_claim_table(normalize_claims(std::move(results)));
  manifest.set_recording_since_us(recording_since_us_);
}

}  // namespace flowstitch::router
