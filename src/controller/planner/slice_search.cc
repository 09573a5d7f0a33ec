#include "controller/planner/slice_search.h"

#include <algorithm>

#include "controller/planner/cuts.h"
#include "controller/planner/overlap.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/slice_layout.h"
#include "controller/planner/slice_repair.h"

namespace flowstitch::controller {
namespace {

constexpr size_t kWorkerCount = 8;
constexpr size_t kMaxRunsPerSubgraph = 8;
constexpr double kRepairPathScale = 0.025;

// The controller's search.
constexpr SweepOptions kControlSweep{
    .max_run_length = 4, .path_scale = 0.025, .work_limit = 500'000};
constexpr double kMinSweepGain = 1e-3;
constexpr int kMaxSweepCount = 16;

SliceMasks round_usable_ranges(const PlanningProblem& problem, const RangesByContext& start) {
  const ContextGraph& graph = problem.graph;
  const auto round_ranges = [&](const RangesByContext& ranges) {
    return round_to_slices(std::span(ranges).first(graph.get_routed_count()), graph.get_threads());
  };
  if (std::ranges::count(problem.input.routers, RouterMode::kActive, &RouterCapacity::mode) ==
      std::ssize(problem.input.routers)) {
    return round_ranges(start);
  }
  RangesByContext ranges = start;
  clear_excluded_ranges(problem, ranges);
  restore_frozen_ranges(problem, ranges);
  return round_ranges(ranges);
}

// Divides the ids below `count` into one interval per thread, and calls `visit(part, begin, end)`.
template <typename Visitor>
void visit_id_intervals(const ThreadOptions& threads, size_t count, const Visitor& visit) {
  run_pooled_tasks(threads.thread_count, threads, [&](size_t part, size_t) {
    visit(part, count * part / threads.thread_count, count * (part + 1) / threads.thread_count);
  });
}

// For each slice of `selected`, its owners without the frozen routers, ascending.
std::vector<Pattern> list_slice_owners(const PlanningProblem& problem, const SliceMasks& masks,
                                       const SliceMask& selected) {
  const ThreadOptions& threads = problem.graph.get_threads();
  std::vector<std::vector<Pattern>> parts(threads.thread_count, std::vector<Pattern>(kSliceCount));
  visit_id_intervals(threads, masks.size(), [&](size_t part, ContextId begin, ContextId end) {
    for (ContextId id = begin; id < end; ++id) {
      if (problem.get_mode(id) == RouterMode::kFrozen) continue;
      (masks[id] & selected).visit_slices([&](int slice) { parts[part][slice].push_back(id); });
    }
  });
  run_pooled_tasks(kSliceCount, threads, [&](size_t slice, size_t) {
    Pattern& owners = parts[0][slice];
    for (std::vector<Pattern>& part : std::span(parts).subspan(1)) {
      const Pattern ids = std::move(part[slice]);
      owners.insert(owners.end(), ids.begin(), ids.end());
    }
  });
  return std::move(parts[0]);
}

RangesByContext add_spare_ranges(const PlanningProblem& problem, const RangesByContext& start,
                                 RangesByContext ranges) {
  const ContextGraph& graph = problem.graph;
  assign_spare_ranges(problem, ranges);
  if (problem.options.allow_overlap) return ranges;
  const auto is_down = [&](VertexId vertex) {
    return vertex < graph.get_link_count() && !graph.get_links()[vertex].is_up;
  };
  // A link that is down keeps the ranges that were planned for it, ready for its return.
  for (ContextId id = graph.get_routed_count(); id < ranges.size(); ++id) {
    if (problem.get_mode(id) == RouterMode::kExcluded) continue;
    if (is_down(graph.get_arc(id).tail) || is_down(graph.get_arc(id).head)) ranges[id] = start[id];
  }
  return ranges;
}

}  // namespace

SliceSearch::SliceSearch(const ControlObjective& objective, RouteCache& routes,
                         const RangesByContext& start, uint32_t seed, BudgetPrices* prices)
    : problem_(objective.get_problem()),
      routes_(routes),
      masks_(round_usable_ranges(problem_, start)),
      start_cut_mask_(problem_.options.allow_overlap ? find_cut_slices(problem_.graph, masks_).mask
                                                     : SliceMask()),
      loads_(objective, start, masks_, start_cut_mask_, prices),
      shared_{loads_},
      random_(seed) {
  loads_.update_path_weights(kRepairPathScale);
  remove_overlapping_slices(routes, start_cut_mask_, masks_, loads_);
}

void SliceSearch::fill_all_gaps() {
  fill_gaps(routes_, SliceMasks(masks_.size(), ~start_cut_mask_), masks_, loads_);
}

void SliceSearch::fill_new_gaps(const RangesByContext& start) {
  SliceMasks released = find_released_slices(
      routes_, round_to_slices(std::span(start).first(masks_.size()), problem_.graph.get_threads()),
      masks_);
  for (SliceMask& mask : released) mask &= ~start_cut_mask_;
  fill_gaps(routes_, std::move(released), masks_, loads_);
}

void SliceSearch::start_workers(const ConflictGraph& conflicts) {
  shared_.conflicts = &conflicts;
  shared_.order = compute_link_order(problem_.graph, OrderScope::kRouted);
  SliceMask run_starts = SliceMask::make_interval(0, 1);
  for (ContextId id = 0; id < masks_.size(); ++id) {
    run_starts |= masks_[id] ^ masks_[id].shift_up();
    if (problem_.get_mode(id) != RouterMode::kFrozen || masks_[id].is_empty()) continue;
    shared_.frozen_mask |= masks_[id];
    shared_.blocked_masks.resize(masks_.size());
    for (const ContextId other : conflicts[id]) shared_.blocked_masks[other] |= masks_[id];
  }
  std::vector<Pattern> owners = list_slice_owners(problem_, masks_, run_starts);
  for (int begin = 0; begin < kSliceCount; begin = shared_.runs.back().end) {
    shared_.runs.push_back({begin, run_starts.find_slice(begin + 1),
                            start_cut_mask_.has_slice(begin),
                            std::make_shared<const Pattern>(std::move(owners[begin]))});
  }
  while (workers_.size() < kWorkerCount) {
    workers_.push_back(std::make_unique<SliceWorker>(shared_, random_()));
  }
}

void SliceSearch::split_runs(int max_length) {
  std::vector<SliceRun> runs;
  for (const SliceRun& run : shared_.runs) {
    for (int begin = run.begin; begin < run.end; begin = runs.back().end) {
      runs.push_back({begin, std::min(run.end, (begin / max_length + 1) * max_length), run.is_cut,
                      run.owners});
    }
  }
  shared_.runs = std::move(runs);
}

bool SliceSearch::prepare_sweeps() {
  if (!workers_.empty()) return true;
  const ConflictGraph* conflicts = routes_.get_conflicts({});
  if (conflicts != nullptr) start_workers(*conflicts);
  return conflicts != nullptr;
}

double SliceSearch::run_sweep(const SweepOptions& options, const DeadlineCheck& is_expired) {
  if (is_expired && is_expired()) return 0;
  if (!prepare_sweeps()) return 0;
  split_runs(options.max_run_length);
  const size_t run_count = shared_.runs.size();
  const size_t batch_size = std::clamp<size_t>(run_count / kWorkerCount, 1, kMaxRunsPerSubgraph);
  std::vector<size_t> batch_starts;
  for (size_t start = 0; start < run_count; start += batch_size) batch_starts.push_back(start);
  std::ranges::shuffle(batch_starts, random_);
  for (const auto& worker : workers_) worker->assign_runs(0, 0);
  const ThreadOptions threads = is_expired ? problem_.graph.get_threads() : ThreadOptions();
  shared_.gain = 0;
  while (!is_expired || !is_expired()) {
    std::vector<SliceWorker*> busy_workers;
    for (const auto& worker : workers_) {
      if (!worker->has_runs() && !batch_starts.empty()) {
        worker->assign_runs(batch_starts.back(),
                            std::min(batch_starts.back() + batch_size, run_count));
        batch_starts.pop_back();
      }
      if (worker->has_runs()) busy_workers.push_back(worker.get());
    }
    if (busy_workers.empty()) break;
    loads_.update_multipliers(options.multiplier_step * static_cast<double>(busy_workers.size()) /
                              static_cast<double>(run_count));
    loads_.update_path_weights(options.path_scale);
    run_pooled_tasks(busy_workers.size(), threads, [&](size_t index, size_t) {
      if (!is_expired || !is_expired()) busy_workers[index]->visit_next_run(options.work_limit);
    });
  }
  return shared_.gain / std::max(loads_.get_objective().get_flow_count(), 1.0);
}

SliceMasks SliceSearch::compute_masks() const {
  SliceMasks masks = masks_;
  if (shared_.runs.empty()) return masks;
  constexpr size_t kChunkSize = 8192;  // Its masks fit into a core's cache.
  const size_t chunk_count = (masks.size() + kChunkSize - 1) / kChunkSize;
  run_pooled_tasks(chunk_count, problem_.graph.get_threads(), [&](size_t chunk, size_t) {
    const size_t begin = chunk * kChunkSize;
    const size_t end = std::min(masks.size(), begin + kChunkSize);
    for (ContextId id = begin; id < end; ++id) {
      if (problem_.get_mode(id) != RouterMode::kFrozen) masks[id] = SliceMask();
    }
    for (const SliceRun& run : shared_.runs) {
      const SliceMask mask = SliceMask::make_interval(run.begin, run.end);
      for (auto id = std::ranges::lower_bound(*run.owners, begin);
           id != run.owners->end() && *id < end; ++id) {
        masks[*id] |= mask;
      }
    }
  });
  return masks;
}

SliceMask SliceSearch::compute_cut_mask() const {
  SliceMask mask = start_cut_mask_;
  for (const SliceRun& run : shared_.runs) {
    if (run.is_cut) mask |= SliceMask::make_interval(run.begin, run.end);
  }
  return mask;
}

RangesByContext SliceSearch::convert_to_ranges(const SliceMasks& masks) const {
  const SliceGroup slices = SliceGroup::make_equal_slices();
  RangesByContext ranges(problem_.graph.get_context_count());
  visit_indexes(problem_.graph.get_threads(), masks.size(),
                [&](size_t id) { slices.append_ranges(masks[id], ranges[id]); });
  return ranges;
}

RangesByContext SliceSearch::build_ranges() const { return convert_to_ranges(compute_masks()); }

RangesByContext SliceSearch::build_ranges_within_budgets(double path_scale) const {
  SliceMasks masks = compute_masks();
  SliceLoads loads = loads_;
  const SliceMask cut_mask = compute_cut_mask();
  trim_to_budgets(cut_mask, path_scale, masks, loads);
  // Prices leave about as many tables below their budgets as above.
  fill_gaps(routes_, SliceMasks(masks.size(), ~cut_mask), masks, loads, FillRule::kBudget);
  return convert_to_ranges(masks);
}

RangesByContext search_slices(const ControlObjective& objective, RouteCache& routes,
                              const RangesByContext& start, uint32_t seed,
                              const StageTimer& start_stage, const DeadlineCheck& is_preempted) {
  const auto should_stop = [&] { return is_preempted && is_preempted(); };
  routes.get_conflicts(is_preempted);
  if (should_stop()) return {};
  SliceSearch search(objective, routes, start, seed);
  if (should_stop()) return {};
  search.fill_all_gaps();
  if (should_stop()) return {};
  search.prepare_sweeps();
  const DeadlineCheck is_expired = start_stage();
  for (int sweep = 0; sweep < kMaxSweepCount; ++sweep) {
    if (search.run_sweep(kControlSweep, is_expired) <= kMinSweepGain) break;
  }
  if (should_stop()) return {};
  return add_spare_ranges(objective.get_problem(), start, search.build_ranges());
}

RangesByContext repair_slices(const ControlObjective& objective, RouteCache& routes,
                              const RangesByContext& start) {
  SliceSearch search(objective, routes, start, /*seed=*/0);
  search.fill_new_gaps(start);
  return add_spare_ranges(objective.get_problem(), start, search.build_ranges());
}

}  // namespace flowstitch::controller
