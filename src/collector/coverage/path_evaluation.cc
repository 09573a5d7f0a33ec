#include "collector/coverage/path_evaluation.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

// Whether the router may have owned ranges that no manifest shows.
bool hides_ranges(pb::Gap::Reason reason) {
  return reason == pb::Gap::NO_MANIFEST || reason == pb::Gap::FENCED ||
         reason == pb::Gap::INVALID_MANIFEST || reason == pb::Gap::NOT_RECORDING;
}

}  // namespace

const PathEvaluation& PathEvaluator::evaluate_path(const RoutedPath& path) {
  find_owners(path);
  evaluation_.coverage = 0;
  evaluation_.losses.clear();
  HashRanges& uncovered = evaluation_.uncovered_ranges;
  uncovered.clear();
  double unexplained_share = 0;
  for (uint64_t begin = 0, end = 0; begin < kHashSpaceSize; begin = end) {
    end = kHashSpaceSize;
    for (Hop* owner : owners_) {
      if (owner->segment->end == begin) ++owner->segment;
      end = std::min(end, owner->segment->end);
    }
    const Weight weight = find_least_weight(path.intervals);
    const double share = static_cast<double>(end - begin) / static_cast<double>(kHashSpaceSize);
    evaluation_.coverage += weight.retained_share * share;
    if (weight.retained_share == 1) continue;
    if (const size_t gap_index = find_responsible_gap(weight); gap_index != kUnassignedGapIndex) {
      add_loss(gap_index, (1 - weight.retained_share) * share);
    } else {
      unexplained_share += share;
    }
    if (weight.router != kNoRouter) continue;
    if (uncovered.empty() || uncovered.back().end != begin) uncovered.push_back({begin});
    uncovered.back().end = end;
  }
  if (unexplained_share > 0) divide_unexplained_loss(path, unexplained_share);
  return evaluation_;
}

void PathEvaluator::find_owners(const RoutedPath& path) {
  const size_t hop_count = path.routers.size();
  if (hops_.size() < hop_count) hops_.resize(hop_count);
  owners_.clear();
  for (size_t hop_index = 0; hop_index < hop_count; ++hop_index) {
    Hop& hop = hops_[hop_count - 1 - hop_index];
    const Context context = path.get_context(hop_index);
    if (hop.context != context) hop = {context, recordings_.find_context(context)};
    if (hop.recording == nullptr) continue;
    hop.segment = hop.recording->segments.data();
    owners_.push_back(&hop);
  }
}

PathEvaluator::Weight PathEvaluator::find_weight_at(int64_t time_us) const {
  Weight weight;
  for (const Hop* owner : owners_) {
    for (const Holding& holding : owner->recording->get_holdings(*owner->segment)) {
      if (holding.begin_us <= time_us && time_us < holding.end_us &&
          holding.retained_share >= weight.retained_share) {
        weight = {holding.retained_share, owner->context.router, holding.end_us};
      }
    }
  }
  return weight;
}

// Within an interval, the weight can fall only where the holding that supplies it ends.
PathEvaluator::Weight PathEvaluator::find_least_weight(
    std::span<const TimeInterval> intervals) const {
  Weight least{.retained_share = 1};
  for (const TimeInterval& interval : intervals) {
    for (int64_t time_us = interval.first_us; time_us <= interval.last_us;) {
      const Weight weight = find_weight_at(time_us);
      if (weight.retained_share == 0) return weight;
      if (weight.retained_share < least.retained_share) least = weight;
      time_us = weight.end_us;
    }
  }
  return least;
}

// The overflow of the weight's router or, for a hash without an owner, another gap of a router to
// which the hash was assigned.
size_t PathEvaluator::find_responsible_gap(const Weight& weight) const {
  const bool is_overflow = weight.router != kNoRouter;
  for (const Hop* owner : owners_) {
    const RouterId router = owner->context.router;
    if (is_overflow ? router != weight.router : !owner->segment->is_assigned) continue;
    for (const size_t index : recordings_.routers[router].gap_indexes) {
      if ((recordings_.gaps[index].reason() == pb::Gap::OVERFLOW) == is_overflow) return index;
    }
  }
  return kUnassignedGapIndex;
}

void PathEvaluator::divide_unexplained_loss(const RoutedPath& path, double share) {
  hiding_gap_indexes_.clear();
  for (const RouterId router : path.routers) {
    for (const size_t index : recordings_.routers[router].gap_indexes) {
      if (hides_ranges(recordings_.gaps[index].reason())) hiding_gap_indexes_.push_back(index);
    }
  }
  if (hiding_gap_indexes_.empty()) add_loss(kUnassignedGapIndex, share);
  for (const size_t index : hiding_gap_indexes_) {
    add_loss(index, share / static_cast<double>(hiding_gap_indexes_.size()));
  }
}

void PathEvaluator::add_loss(size_t gap_index, double share) {
  const auto loss = std::ranges::find(evaluation_.losses, gap_index, &PathLoss::gap_index);
  if (loss == evaluation_.losses.end()) {
    evaluation_.losses.push_back({gap_index, share});
  } else {
    loss->share += share;
  }
}

}  // namespace flowstitch::collector
