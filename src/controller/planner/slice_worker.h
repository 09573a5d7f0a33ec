// Improves a few adjacent groups of slices, one at a time. Adjacent patterns are similar, so they
// share one subgraph of the conflict graph, which has only the contexts that could plausibly join
// them: about a fifth of the contexts and a fiftieth of the conflicts.
#pragma once

#include <memory>
#include <mutex>
#include <random>
#include <vector>

#include "controller/planner/pricing.h"
#include "controller/planner/slice_loads.h"

namespace flowstitch::controller {

// Adjacent slices with the same owners.
struct SliceRun {
  int begin = 0;
  int end = 0;
  bool is_cut = false;
  std::shared_ptr<const Pattern> owners;  // Ascending, and without frozen routers.
};

// What all workers of a search share.
struct SharedSearchState {
  SliceLoads& loads;
  const ConflictGraph* conflicts = nullptr;
  LinkOrder order;
  SliceMask frozen_mask;     // The slices in which a frozen router owns anything.
  SliceMasks blocked_masks;  // By context, where such an owner is on its paths. Empty without any.
  std::vector<SliceRun> runs;
  double gain = 0;
  std::mutex mutex;  // Guards `loads`, `gain` and each run's owners.
};

class SliceWorker {
 public:
  SliceWorker(SharedSearchState& shared, uint32_t seed) : shared_(shared), random_(seed) {}

  // Assigns the runs in [begin, end) to this worker alone.
  void assign_runs(size_t begin, size_t end);
  bool has_runs() const { return !pending_runs_.empty(); }
  // Improves one of them, with a local search that visits about `work_limit` conflicts.
  void visit_next_run(size_t work_limit);

 private:
  const PlanningProblem& get_problem() const { return shared_.loads.get_objective().get_problem(); }
  void start_visit(SliceRun& run);
  void copy_state();
  float compute_weight(ContextId id) const;
  std::vector<float> compute_all_weights() const;
  double apply_toggles(std::span<const ContextId> ids);
  bool try_toggles(std::span<const ContextId> ids);
  Pattern list_toggles(const Pattern& pattern) const;
  void store_owners(std::span<const ContextId> candidates);

  Pattern find_replacement(std::vector<float> weights);
  void build_subgraph();
  void try_replacement(Pattern pattern);
  void visit_pattern(size_t work_limit);
  void visit_cut();
  Pattern find_best_cut();
  void try_conversion_to_cut();

  SharedSearchState& shared_;
  std::minstd_rand random_;
  std::vector<size_t> pending_runs_;
  Pattern subgraph_ids_;  // Ascending. Empty until the first pattern of the runs is visited.
  ConflictGraph subgraph_;
  // Patterns that may be better than the visited one. All their contexts are in the subgraph.
  std::vector<std::shared_ptr<const Pattern>> replacements_;

  // The visit.
  SliceRun* run_ = nullptr;
  SliceSet slices_{SliceMask()};
  SliceLoads::State state_;  // A copy, so that weights are computed without the mutex.
  std::vector<uint8_t> is_owner_;
};

}  // namespace flowstitch::controller
