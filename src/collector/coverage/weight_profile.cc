#include "collector/coverage/weight_profile.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

void append_profile_segment(const ProfileSegment& segment, WeightProfile& profile) {
  if (!profile.empty() && profile.back().timeline == segment.timeline) profile.pop_back();
  profile.push_back(segment);
}

void append_step(int64_t end_us, double weight, auto& timeline) {
  if (!timeline.empty() && timeline.back().second == weight) timeline.pop_back();
  timeline.emplace_back(end_us, weight);
}

}  // namespace

ProfileCalculator::ProfileCalculator(const Timing& timing, Epoch epoch, HashRange hashes)
    : start_us_(timing.get_start_us(epoch)), end_us_(timing.get_end_us(epoch)), hashes_(hashes) {
  find_or_add_timeline({{end_us_, 0}});  // kAlwaysZero
  find_or_add_timeline({{end_us_, 1}});  // kAlwaysOne
}

template <ProfileCalculator::Operation operation>
TimelineId ProfileCalculator::combine_timelines(TimelineId left, TimelineId right) {
  constexpr TimelineId kIdentity = operation == Operation::kMin ? kAlwaysOne : kAlwaysZero;
  if (left > right) std::swap(left, right);
  if (left == right || right == kIdentity) return left;
  if (left == kIdentity) return right;
  if (left <= kAlwaysOne) return left;  // The other constant determines the result.
  auto& results = operation == Operation::kMin ? min_results_ : max_results_;
  const auto [result, is_new] = results.try_emplace({left, right});
  if (is_new) result->second = merge_steps(operation, *timelines_[left], *timelines_[right]);
  return result->second;
}

WeightProfile ProfileCalculator::convert_recording(const ContextRecording& recording) {
  WeightProfile profile;
  if (hashes_.begin > 0) profile.push_back({static_cast<uint32_t>(hashes_.begin - 1), kAlwaysOne});
  const auto first =
      std::ranges::upper_bound(recording.segments, hashes_.begin, {}, &HashSegment::end);
  for (const HashSegment& segment : std::span(first, recording.segments.end())) {
    TimelineId timeline = kAlwaysZero;
    for (const Holding& holding : recording.get_holdings(segment)) {
      timeline = combine_timelines<Operation::kMax>(timeline, convert_holding(holding));
    }
    const auto last_hash = static_cast<uint32_t>(std::min(segment.end, hashes_.end) - 1);
    append_profile_segment({last_hash, timeline}, profile);
    if (segment.end >= hashes_.end) break;
  }
  if (hashes_.end < kHashSpaceSize) append_profile_segment({UINT32_MAX, kAlwaysOne}, profile);
  return profile;
}

void ProfileCalculator::compute_min_max(const WeightProfile& limit, const WeightProfile& first,
                                        const WeightProfile& second, WeightProfile& result) {
  result.clear();
  const ProfileSegment* limit_segment = limit.data();
  const ProfileSegment* first_segment = first.data();
  const ProfileSegment* second_segment = second.data();
  for (uint32_t last_hash = 0; last_hash != UINT32_MAX;) {
    last_hash =
        std::min({limit_segment->last_hash, first_segment->last_hash, second_segment->last_hash});
    TimelineId timeline = limit_segment->timeline;
    if (timeline != kAlwaysZero) {
      timeline = combine_timelines<Operation::kMin>(
          timeline,
          combine_timelines<Operation::kMax>(first_segment->timeline, second_segment->timeline));
    }
    append_profile_segment({last_hash, timeline}, result);
    limit_segment += limit_segment->last_hash == last_hash;
    first_segment += first_segment->last_hash == last_hash;
    second_segment += second_segment->last_hash == last_hash;
  }
}

WeightProfile ProfileCalculator::remove_time(const WeightProfile& profile) {
  WeightProfile result;
  for (const auto& [last_hash, timeline] : profile) {
    append_profile_segment({last_hash, find_or_add_timeline({{end_us_, min_weights_[timeline]}})},
                           result);
  }
  return result;
}

double ProfileCalculator::compute_coverage(const WeightProfile& profile) const {
  double weight_sum = 0;
  uint64_t begin = 0;
  for (const auto& [last_hash, timeline] : profile) {
    const uint64_t end = uint64_t{last_hash} + 1;
    weight_sum += min_weights_[timeline] * static_cast<double>(end - begin);
    begin = end;
  }
  return weight_sum / static_cast<double>(kHashSpaceSize);
}

bool ProfileCalculator::has_unowned_hash(const WeightProfile& profile) const {
  return std::ranges::any_of(
      profile, [&](const ProfileSegment& segment) { return min_weights_[segment.timeline] == 0; });
}

TimelineId ProfileCalculator::find_or_add_timeline(const Timeline& timeline) {
  const auto [entry, is_new] = ids_.try_emplace(timeline, timelines_.size());
  if (is_new) {
    timelines_.push_back(&entry->first);
    min_weights_.push_back(std::ranges::min(timeline, {}, &Timeline::value_type::second).second);
  }
  return entry->second;
}

TimelineId ProfileCalculator::convert_holding(const Holding& holding) {
  const auto [entry, is_new] =
      holding_timelines_.try_emplace({holding.begin_us, holding.end_us, holding.retained_share});
  if (!is_new) return entry->second;
  Timeline timeline;
  if (holding.begin_us > start_us_) append_step(holding.begin_us, 0, timeline);
  append_step(holding.end_us, holding.retained_share, timeline);
  if (holding.end_us < end_us_) append_step(end_us_, 0, timeline);
  return entry->second = find_or_add_timeline(timeline);
}

TimelineId ProfileCalculator::merge_steps(Operation operation, const Timeline& left,
                                          const Timeline& right) {
  Timeline result;
  for (auto left_step = left.begin(), right_step = right.begin(); left_step != left.end();) {
    const int64_t end_us = std::min(left_step->first, right_step->first);
    const auto [min_weight, max_weight] = std::minmax(left_step->second, right_step->second);
    append_step(end_us, operation == Operation::kMin ? min_weight : max_weight, result);
    left_step += left_step->first == end_us;
    right_step += right_step->first == end_us;
  }
  return find_or_add_timeline(result);
}

}  // namespace flowstitch::collector
