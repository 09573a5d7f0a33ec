#include "coverage/path_evaluation.h"

#include <algorithm>
#include <functional>
#include <map>

#include "base/hash_ranges.h"

namespace flowstitch {
namespace {

using Holdings = std::vector<const Holding*>;

// A hash can become uncovered only at the start of an interval or where a holding of it ends.
HashRanges find_uncovered_ranges(const Holdings& holdings,
                                 std::span<const TimeInterval> intervals) {
  HashRanges uncovered;
  const auto check_ranges = [&](HashRanges ranges, int64_t time_us) {
    for (const Holding* holding : holdings) {
      if (holding->begin_us > time_us || time_us >= holding->end_us) continue;
      ranges = subtract_ranges(ranges, holding->ranges);
      if (ranges.empty()) return;
    }
    uncovered = unite_ranges(uncovered, ranges);
  };
  for (const TimeInterval& interval : intervals) {
    check_ranges(get_all_hashes(), interval.first_us);
    for (const Holding* holding : holdings) {
      if (interval.first_us < holding->end_us && holding->end_us <= interval.last_us) {
        check_ranges(holding->ranges, holding->end_us);
      }
    }
  }
  return uncovered;
}

void add_loss(std::vector<PathLoss>& losses, size_t gap_index, double share) {
  if (share <= 0) return;
  const auto loss = std::ranges::find(losses, gap_index, &PathLoss::gap_index);
  if (loss == losses.end()) {
    losses.push_back({gap_index, share});
  } else {
    loss->share += share;
  }
}

bool hides_ranges(pb::Gap::Reason reason) {
  return reason == pb::Gap::NO_MANIFEST || reason == pb::Gap::FENCED ||
         reason == pb::Gap::INVALID_MANIFEST || reason == pb::Gap::NOT_RECORDING;
}

// Charges uncovered hashes first to the routers that owned them and have a gap, then equally to
// the routers whose ranges are unknown, and otherwise to the assignment.
void attribute_uncovered_ranges(const EpochRecordings& recordings, const RoutedPath& path,
                                PathEvaluation& evaluation) {
  HashRanges remaining = evaluation.uncovered_ranges;
  std::vector<size_t> hiding_gaps;
  for (size_t hop_index = 0; hop_index < path.routers.size(); ++hop_index) {
    for (const size_t gap_index : recordings.routers[path.routers[hop_index]].gap_indexes) {
      const pb::Gap::Reason reason = recordings.gaps[gap_index].reason();
      if (hides_ranges(reason)) hiding_gaps.push_back(gap_index);
      const ContextRecording* context = recordings.find_context(path.get_context(hop_index));
      if (reason == pb::Gap::OVERFLOW || context == nullptr) continue;
      const double previous_share = compute_hash_share(remaining);
      remaining = subtract_ranges(remaining, context->assigned_ranges);
      add_loss(evaluation.losses, gap_index, previous_share - compute_hash_share(remaining));
    }
  }
  if (hiding_gaps.empty()) hiding_gaps.push_back(kUnassignedGapIndex);
  for (const size_t gap_index : hiding_gaps) {
    add_loss(evaluation.losses, gap_index,
             compute_hash_share(remaining) / static_cast<double>(hiding_gaps.size()));
  }
}

}  // namespace

PathEvaluation evaluate_path(const EpochRecordings& recordings, const RoutedPath& path) {
  std::map<std::pair<double, RouterId>, Holdings, std::greater<>> holdings_by_share;
  for (size_t hop_index = 0; hop_index < path.routers.size(); ++hop_index) {
    const ContextRecording* context = recordings.find_context(path.get_context(hop_index));
    if (context == nullptr) continue;
    for (const Holding& holding : context->holdings) {
      const RouterId router = holding.retained_share < 1 ? path.routers[hop_index] : kNoRouter;
      holdings_by_share[{holding.retained_share, router}].push_back(&holding);
    }
  }
  // A hash has the weight of the first share, in descending order, at which it is always covered.
  PathEvaluation evaluation{.uncovered_ranges = get_all_hashes()};
  Holdings holdings;
  for (const auto& [level, added_holdings] : holdings_by_share) {
    const auto [retained_share, router] = level;
    holdings.insert(holdings.end(), added_holdings.begin(), added_holdings.end());
    const double previous_share = compute_hash_share(evaluation.uncovered_ranges);
    evaluation.uncovered_ranges = find_uncovered_ranges(holdings, path.intervals);
    const double gained_share = previous_share - compute_hash_share(evaluation.uncovered_ranges);
    evaluation.coverage += retained_share * gained_share;
    if (router == kNoRouter) continue;
    for (const size_t gap_index : recordings.routers[router].gap_indexes) {
      if (recordings.gaps[gap_index].reason() == pb::Gap::OVERFLOW) {
        add_loss(evaluation.losses, gap_index, (1 - retained_share) * gained_share);
      }
    }
  }
  attribute_uncovered_ranges(recordings, path, evaluation);
  return evaluation;
}

}  // namespace flowstitch
