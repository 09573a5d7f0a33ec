#include "collector/coverage/path_selection.h"

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>
#include <tuple>

#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

// The order of a listing with a limit.
struct PathRank {
  double coverage = 0;
  RouterId egress = 0;
  size_t sequence = 0;  // In the enumeration of the paths to `egress`.

  auto operator<=>(const PathRank&) const = default;
};

// Evaluates only the paths whose pair's coverage allows them to be selected. Not thread-safe.
class PathSearch {
 public:
  PathSearch(const ListedPaths& listed, const PathSelection& selection)
      : listed_(listed),
        selection_(selection),
        paths_(listed.get_routes()),
        evaluator_(listed.get_index()) {}

  // Calls `visit_path(path, rank)` for the paths that rank before `end`, which it may lower.
  void visit_paths(const PathRank& first, const PathRank& end, const auto& visit_path) {
    if (first >= end) return;
    paths_.select_egress(first.egress);
    size_t sequence = 0;
    paths_.visit_paths(
        [&](const RoutedPath& path) {
          PathRank rank{listed_.get_pair_coverage(path.routers.front(), first.egress).value_or(0),
                        first.egress, sequence++};
          if (rank < end && is_selected(path)) {
            rank.coverage = listed_.compute_path_coverage(path, evaluator_);
            if (rank < end) visit_path(path, rank);
          }
          return PathRank{first.coverage, first.egress, sequence} < end;
        },
        selection_.ingress.value_or(selection_.router.value_or(kNoRouter)));
  }

 private:
  // The enumeration has checked `router` unless there is an ingress.
  bool is_selected(const RoutedPath& path) const {
    return !selection_.ingress ||
           (path.routers.front() == selection_.ingress &&
            (!selection_.router || std::ranges::count(path.routers, *selection_.router) > 0));
  }

  const ListedPaths& listed_;
  const PathSelection& selection_;
  PathEnumerator paths_;
  PathEvaluator evaluator_;
};

// For each selected egress router, a rank that none of its selected paths precedes.
std::vector<PathRank> list_first_ranks(const ListedPaths& listed, const PathSelection& selection) {
  std::vector<PathRank> ranks;
  for (const RouterId egress : listed.get_routes().get_edge_routers()) {
    if (selection.egress && egress != selection.egress) continue;
    const std::optional<double> coverage =
        selection.ingress ? listed.get_pair_coverage(*selection.ingress, egress)
                          : listed.get_egress_coverage(egress);
    if (coverage) ranks.push_back({*coverage, egress});
  }
  return ranks;
}

PathRank get_end_rank(const PathSelection& selection) {
  return {selection.below.value_or(HUGE_VAL)};
}

void visit_worst_paths(const ListedPaths& listed, const PathSelection& selection, size_t limit,
                       const PathVisitor& visit_path) {
  std::vector<PathRank> first_ranks = list_first_ranks(listed, selection);
  std::ranges::sort(first_ranks);
  std::deque<PathSearch> searches;
  while (searches.size() < listed.get_thread_count()) searches.emplace_back(listed, selection);

  std::mutex mutex;
  std::map<PathRank, std::pair<std::vector<RouterId>, std::vector<TimeInterval>>> paths;
  PathRank shared_end = get_end_rank(selection);
  run_tasks(first_ranks.size(), {searches.size()}, [&](size_t index, size_t thread_index) {
    std::unique_lock lock(mutex);
    PathRank end = shared_end;
    lock.unlock();
    const auto add_path = [&](const RoutedPath& path, const PathRank& rank) {
      const std::lock_guard paths_lock(mutex);
      paths[rank] = {{path.routers.begin(), path.routers.end()},
                     {path.intervals.begin(), path.intervals.end()}};
      if (paths.size() > limit) paths.erase(std::prev(paths.end()));
      if (paths.size() == limit) shared_end = paths.rbegin()->first;
      end = shared_end;
    };
    searches[thread_index].visit_paths(first_ranks[index], end, add_path);
  });
  for (const auto& [rank, path] : paths) visit_path({path.first, path.second}, rank.coverage);
}

}  // namespace

void visit_selected_paths(const ListedPaths& listed, const PathSelection& selection,
                          const PathVisitor& visit_path) {
  if (selection.limit) return visit_worst_paths(listed, selection, *selection.limit, visit_path);
  PathSearch search(listed, selection);
  for (const PathRank& first : list_first_ranks(listed, selection)) {
    search.visit_paths(first, get_end_rank(selection), [&](const RoutedPath& path, PathRank rank) {
      visit_path(path, rank.coverage);
    });
  }
}

}  // namespace flowstitch::collector
