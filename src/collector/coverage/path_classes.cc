#include "collector/coverage/path_classes.h"

#include <absl/hash/hash.h>
#include <xxhash.h>

#include <utility>

namespace flowstitch::collector {
namespace {

// Beyond this many classes per router, paths with equal weights are joined whatever their gaps are.
constexpr size_t kMaxAttributedClassesPerRouter = 32;

}  // namespace

PathClassifier::PathClassifier(const Timing& timing, Epoch epoch, const EpochRecordings& recordings,
                               size_t max_exact_class_count)
    : start_us_(timing.get_start_us(epoch)),
      end_us_(timing.get_end_us(epoch)),
      recordings_(recordings),
      max_exact_class_count_(max_exact_class_count),
      calculator_(timing, epoch),
      evaluator_(recordings) {}

void PathClassifier::visit_classes(EgressRoutes& routes, const Visitor& visit_class) {
  profiles_.clear();
  unrouted_profiles_.clear();
  const StateGroup& all_states = routes.get_all_states();
  const WeightProfile& unrouted = get_unrouted_profile(all_states);
  suffixes_ = {{routes.get_egress(), kNoRouter, &all_states,
                intern_profile(compute_min_max(covered_, unrouted, unrouted))}};
  for (uint32_t index = 0, hop_count_end = 0; index < suffixes_.size(); ++index) {
    if (index == hop_count_end) {
      hop_count_end = suffixes_.size();
      longest_indexes_.clear();
    }
    const RouterId router = suffixes_[index].router;
    const StateGroup& states = *suffixes_[index].states;
    if (routes.is_edge(router)) {
      visit_class(evaluate_suffix(extend_suffix(index, kNoRouter, states)));
    }
    routes.visit_previous_hops(router, states, [&](RouterId previous, const StateGroup& remaining) {
      add_or_join_suffix(extend_suffix(index, previous, remaining));
    });
  }
}

PathClassifier::Suffix PathClassifier::extend_suffix(uint32_t index, RouterId previous,
                                                     const StateGroup& states) {
  const Suffix& shorter = suffixes_[index];
  Suffix suffix{previous, shorter.router, &states,          shorter.profile,
                0,        index,          shorter.is_exact, shorter.path_count};
  if (suffix.profile == &covered_) return suffix;
  const ContextRecording* recording =
      recordings_.find_context({previous, shorter.router, shorter.next});
  if (recording != nullptr) {
    suffix.profile = compute_min_max(covered_, *suffix.profile, convert_recording(recording));
  }
  if (&states != shorter.states) {
    suffix.profile = compute_min_max(covered_, *suffix.profile, get_unrouted_profile(states));
  }
  if (suffix.profile == &covered_) return suffix;
  suffix.gap_digest = recordings_.routers[shorter.router].gap_indexes.empty()
                          ? shorter.gap_digest
                          : absl::HashOf(shorter.gap_digest, shorter.router, recording);
  return suffix;
}

void PathClassifier::add_or_join_suffix(Suffix suffix) {
  suffix.profile = intern_profile(suffix.profile);
  const bool needs_equal_profile =
      suffixes_.size() < max_exact_class_count_ || suffix.profile == &covered_;
  const bool needs_equal_gaps =
      needs_equal_profile &&
      suffixes_.size() < kMaxAttributedClassesPerRouter * recordings_.routers.size();
  const auto [entry, is_new] = longest_indexes_.try_emplace(
      {suffix.router, suffix.next, suffix.states, needs_equal_profile ? suffix.profile : nullptr,
       needs_equal_gaps ? suffix.gap_digest : 0},
      suffixes_.size());
  if (is_new) return suffixes_.push_back(suffix);
  Suffix& joined = suffixes_[entry->second];
  joined.path_count += suffix.path_count;
  joined.is_exact = joined.is_exact && suffix.is_exact && joined.profile == suffix.profile;
  if (joined.profile == suffix.profile) return;
  joined.profile =
      intern_profile(compute_min_max(*joined.profile, *suffix.profile, *suffix.profile));
}

PathClass PathClassifier::evaluate_suffix(const Suffix& whole_path) {
  PathClass result{.ingress = whole_path.next, .path_count = whole_path.path_count, .coverage = 1};
  if (whole_path.profile == &covered_) return result;
  router_buffer_.clear();
  for (uint32_t index = whole_path.next_index; index != kNoSuffix;
       index = suffixes_[index].next_index) {
    router_buffer_.push_back(suffixes_[index].router);
  }
  const PathEvaluation& example =
      evaluator_.evaluate_path({router_buffer_, whole_path.states->intervals});
  result.coverage = example.coverage;
  result.losses = example.losses;
  if (whole_path.is_exact) return result;
  result.coverage = calculator_.compute_coverage(*whole_path.profile);
  loss_buffer_ = example.losses;
  for (PathLoss& loss : loss_buffer_) loss.share *= (1 - result.coverage) / (1 - example.coverage);
  if (example.coverage == 1) loss_buffer_ = {{kUnassignedGapIndex, 1 - result.coverage}};
  result.losses = loss_buffer_;
  return result;
}

const WeightProfile& PathClassifier::convert_recording(const ContextRecording* recording) {
  const auto [entry, is_new] = recording_profiles_.try_emplace(recording);
  if (is_new) entry->second = calculator_.convert_recording(*recording);
  return entry->second;
}

// Has the weight 0 within the intervals of `states`, and 1 at all other times.
const WeightProfile& PathClassifier::get_unrouted_profile(const StateGroup& states) {
  WeightProfile& profile = unrouted_profiles_[&states];
  if (!profile.empty()) return profile;
  std::vector<Holding> holdings;
  int64_t begin_us = start_us_;
  for (const auto& [first_us, last_us] : states.intervals) {
    if (begin_us < first_us) holdings.push_back({begin_us, first_us});
    begin_us = last_us + 1;
  }
  if (begin_us < end_us_) holdings.push_back({begin_us, end_us_});
  const HashSegment segment{kHashSpaceSize, 0, static_cast<uint32_t>(holdings.size())};
  profile = calculator_.convert_recording({{segment}, std::move(holdings)});
  return profile;
}

size_t PathClassifier::ProfileHash::operator()(const WeightProfile& profile) const {
  return XXH3_64bits(profile.data(), std::span(profile).size_bytes());
}

// Equal results have equal addresses.
const WeightProfile* PathClassifier::intern_profile(const WeightProfile* profile) {
  const bool is_buffer =
      profile == &profile_buffers_.front() || profile == &profile_buffers_.back();
  return is_buffer ? &*profiles_.insert(*profile).first : profile;
}

// Returns covered_ or one of profile_buffers_. Of the arguments, only `first` may be such a buffer.
const WeightProfile* PathClassifier::compute_min_max(const WeightProfile& limit,
                                                     const WeightProfile& first,
                                                     const WeightProfile& second) {
  WeightProfile& result =
      &first == &profile_buffers_.front() ? profile_buffers_.back() : profile_buffers_.front();
  calculator_.compute_min_max(limit, first, second, result);
  return result == covered_ ? &covered_ : &result;
}

}  // namespace flowstitch::collector
