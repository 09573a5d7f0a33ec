// Decides which parts of one flow's records count. The rules are in docs/internals/merge.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "collector/merge/independent_set.h"
#include "collector/merge/manifest_evidence.h"
#include "collector/merge/part_prover.h"

namespace flowstitch::collector {

// Whether a router of release 0.4 or later has a batch in each epoch.
struct UpgradedEpochs {
  bool current = true;
  bool previous = true;

  bool is_legacy() const { return !current && !previous; }
  bool operator==(const UpgradedEpochs&) const = default;
};

// Not thread-safe.
class PartSelector {
 public:
  // `legacy_paths` is as for PartProver. With `has_changed_bounds`, the previous epoch is merged
  // with another `timing`.
  PartSelector(const Timing& timing, Epoch epoch, PathPredicate legacy_paths = {},
               UpgradedEpochs upgraded = {}, bool has_changed_bounds = false);

  const PartProver& get_prover() const { return prover_; }

  // Marks the set of `parts` with the most bytes that are proven to share no packet with each other
  // or with a part that the previous epoch may count. `previous_parts` must be all parts of the
  // flow in that epoch, in the order that its own merge uses; their marks become meaningless.
  // `evidence` is that of this epoch, and `key` that of the flow.
  void select_parts(std::span<MergePart> parts, std::span<MergePart> previous_parts,
                    const ManifestEvidence& evidence = {}, const FlowKey& key = {});

 private:
  using PartPointers = std::vector<MergePart*>;

  void mark_translated_parts(std::span<MergePart> parts,
                             std::span<const MergePart> possible_translations) const;
  void mark_delayed_parts(std::span<MergePart> parts) const;
  // Whether `removed` has more packets than the translation records among the other arguments
  // explain. Sets is_counted in each of `removed`.
  bool has_untranslated_packets(PartPointers& removed, std::span<const MergePart> parts,
                                std::span<const MergePart> previous_parts);
  // The parts that `epoch` may count, whatever the epoch before it holds.
  void find_eligible_parts(std::span<MergePart> parts, Epoch epoch, PartPointers& eligible);
  void prefer_first_pass(Epoch epoch, PartPointers& eligible);
  void prefer_last_owner(Epoch epoch, PartPointers& eligible) const;
  // Sets is_counted in each of `candidates`, reorders them and returns the sum of the counted ones.
  Counters mark_best_set(PartPointers& candidates);
  void mark_exact_best_set(std::span<MergePart* const> candidates);

  Timing timing_;
  Epoch epoch_;
  UpgradedEpochs upgraded_;
  bool has_changed_bounds_;
  PartProver prover_;
  IndependentSetSolver solver_;
  std::vector<IndependentSetSolver::Vertex> vertices_;
  PartPointers candidates_;
  PartPointers previous_eligible_;
  PartPointers first_pass_;
  PartPointers translated_;
};

}  // namespace flowstitch::collector
