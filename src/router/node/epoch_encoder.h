#pragma once

#include <cstdint>
#include <vector>

#include "common/upload/uploader.h"
#include "router/node/epoch_files.h"

namespace flowstitch::router {

struct ExportOptions {
  RouterId router = 0;
  Timing timing;
  uint64_t shard_seed = 0;
  ShardLayout shards;
};

// Turns the records of a closed epoch into batches, one per call, from the last slots to the first.
// It frees a range of slots once their batches and a checkpoint that lists them are saved.
class EpochEncoder {
 public:
  // Marks the checkpoint as closed. If it was closed already, continues where that encoding ended.
  EpochEncoder(const ExportOptions& options, EpochState state);

  Epoch get_epoch() const { return state_.checkpoint.epoch(); }
  uint32_t get_record_count() const { return state_.checkpoint.record_count(); }
  bool is_complete() const { return !state_.records; }
  // Of the remaining slots and the batches.
  size_t get_memory_bytes() const;

  // Must not be complete.
  void encode_next_batch();
  // Sets Measurement.following_byte_count. Must be complete.
  void set_following_byte_count(uint64_t byte_count);

  size_t get_batch_count() const { return state_.batches.size(); }
  // One of the first objects of list_objects, which is final before the encoding is complete.
  UploadObject get_batch(size_t index) const;
  // The batches, followed by the manifest. Must be complete. A later process that recovers the
  // epoch gets the same ids and contents.
  std::vector<UploadObject> list_objects() const;
  const EpochFiles& get_files() const { return state_.files; }

 private:
  struct PlannedBatch {
    uint16_t shard;
    bool is_exempt;  // From fences.
    std::vector<SlotIndex> slots;
  };

  UploadObject make_object(ObjectKind kind, uint32_t sequence, SharedBytes content) const;
  Context get_context(SlotIndex slot) const;
  void plan_next_slots();
  void encode_planned_batch(const PlannedBatch& batch);
  void release_encoded_slots();

  ExportOptions options_;
  EpochState state_;
  SlotIndex first_planned_slot_ = 0;
  std::vector<PlannedBatch> planned_batches_;  // Of the slots from first_planned_slot_ on.
};

}  // namespace flowstitch::router
