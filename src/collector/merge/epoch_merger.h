// See docs/internals/merge.md#stages.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "collector/merge/group_resolver.h"
#include "collector/merge/merge_input.h"
#include "collector/merge/merge_options.h"

namespace flowstitch::collector {

// Of the epoch and its predecessor.
size_t count_batch_bytes(const MergeInput& input);

// Merges one epoch again and again while it gains objects, and repeats only the work that they
// affect. Not thread-safe. Its functions throw CorruptDataError if a batch is corrupt, and
// UnavailableError before the process would reach its memory limit.
class EpochMerger {
 public:
  EpochMerger(Epoch epoch, const Timing& timing, MergeOptions options);

  Epoch get_epoch() const { return epoch_; }
  // Of what it keeps between calls.
  size_t count_memory_bytes() const;

  // Takes those of the keys that `other` has decoded which this epoch needs.
  void share_keys(const EpochMerger& other);
  // Decodes the objects that it has not seen, ahead of merge_objects.
  void decode_objects(const MergeInput& input);
  // Whether the manifests of `input` are decoded, and it has each batch of its shard that they
  // name.
  bool has_named_batches(const MergeInput& input) const;
  // Returns the content of the epoch's overlay file, which depends on no earlier call.
  // `may_share_path` must be thread-safe, and is used only if input.is_legacy().
  std::string merge_objects(const MergeInput& input, const PathPredicate& may_share_path);

 private:
  // The last merge.
  struct Result {
    std::vector<ObjectId> input_ids;   // Ascending.
    std::pair<uint64_t, bool> bounds;  // The packed MergeBounds::timing, and has_changed.
    UpgradedEpochs upgraded;
    SecondKeys second_keys;
    std::map<ObjectId, BatchResult> batches;
  };

  // Both need the results of decode_objects, and an input with a batch.
  MergedManifests list_manifests(const MergeInput& input) const;
  uint16_t get_shard(const MergeInput& input) const;
  TaskRunner make_task_runner(const MergeInput& input) const;
  // The last result if `next` can continue it, and otherwise one without inputs.
  Result take_last_result(const Result& next);
  std::vector<JoinedBatch> list_batches(const MergeInput& input, const Result& last,
                                        const PartProver& prover) const;
  std::vector<RecordGroups> join_keys(std::span<const JoinedBatch> batches, size_t own_batch_count,
                                      const PartProver& prover, const TaskRunner& runner) const;
  void resolve_flows(std::span<const RecordGroups> partitions,
                     std::span<const ResolvedBatch> batches, const FlowResolver& resolver,
                     const TaskRunner& runner) const;
  std::string write_overlay(const MergeInput& input,
                            const std::map<ObjectId, BatchResult>& results) const;

  const Epoch epoch_;
  const Timing timing_;
  const MergeOptions options_;
  // Also of the previous epoch. Each group of arrivals looks up all batches.
  absl::btree_map<ObjectId, std::shared_ptr<const BatchKeys>> keys_;
  std::map<ObjectId, std::optional<pb::Manifest>> manifests_;  // Results of decode_merged_fields.
  std::optional<Result> result_;
};

// One call of EpochMerger::merge_objects.
std::string merge_epoch(const MergeInput& input, const Timing& timing,
                        const PathPredicate& may_share_path, const MergeOptions& options = {});

}  // namespace flowstitch::collector
