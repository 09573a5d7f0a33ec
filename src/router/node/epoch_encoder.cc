#include "router/node/epoch_encoder.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/base/invariant.h"
#include "common/batch/batch_encoder.h"
#include "common/batch/shard.h"
#include "common/protocol/fence.h"

namespace flowstitch::router {
namespace {

// Divides `count` evenly among the fewest groups, since a small batch costs more per record.
size_t compute_group_size(size_t count, size_t max_group_size) {
  return count / ((count + max_group_size - 1) / max_group_size);
}

// The limit on pooled parts bounds the time and the memory that one batch takes.
SlotIndex choose_first_slot(const RecordStore& records, SlotIndex end_slot, size_t batch_count) {
  constexpr size_t kMaxPooledPartsPerBatch = 16'384;
  const size_t min_slot =
      end_slot - compute_group_size(end_slot, kMaxBatchRecordCount * batch_count);
  SlotIndex slot = end_slot;
  for (size_t pooled_count = 0;
       slot > min_slot && pooled_count < kMaxPooledPartsPerBatch * batch_count;) {
    --slot;
    if (records.has_record(slot)) pooled_count += records.get_part_count(slot) - 1;
  }
  return slot;
}

// A batch may be uploaded before a checkpoint lists it. A later process must encode the same one,
// even if it knows other shards.
void pin_shard_layout(ShardLayout& shards, pb::EpochCheckpoint& checkpoint) {
  std::vector<Epoch>& first_epochs = shards.first_epochs;
  auto& saved_epochs = *checkpoint.mutable_shard_first_epochs();
  if (!saved_epochs.empty()) return first_epochs.assign(saved_epochs.begin(), saved_epochs.end());
  if (const size_t shard_count = checkpoint.shard_count(); shard_count != 0) {
    first_epochs.resize(std::min(first_epochs.size(), shard_count));
  }
  saved_epochs.Assign(first_epochs.begin(), first_epochs.end());
}

}  // namespace

EpochEncoder::EpochEncoder(const ExportOptions& options, EpochState state)
    : options_(options), state_(std::move(state)) {
  pin_shard_layout(options_.shards, state_.checkpoint);
  if (is_complete()) return;
  if (!state_.checkpoint.is_closed()) {
    state_.checkpoint.set_is_closed(true);
    state_.checkpoint.set_record_count(state_.records->get_record_count());
  }
  first_planned_slot_ = state_.records->get_used_slot_count();
  release_encoded_slots();
}

size_t EpochEncoder::get_memory_bytes() const {
  size_t byte_count = state_.checkpoint.unencoded_slot_count() * RecordStore::kBytesPerSlot;
  for (const SharedBytes& batch : state_.batches) byte_count += batch.size();
  return byte_count;
}

void EpochEncoder::encode_next_batch() {
  if (planned_batches_.empty()) plan_next_slots();
  if (!planned_batches_.empty()) {
    encode_planned_batch(planned_batches_.back());
    planned_batches_.pop_back();
  }
  if (planned_batches_.empty()) release_encoded_slots();
}

Context EpochEncoder::get_context(SlotIndex slot) const {
  return unpack_hops(options_.router,
                     state_.checkpoint.context_hops(state_.records->get_context(slot)));
}

void EpochEncoder::plan_next_slots() {
  const RecordStore& records = *state_.records;
  const uint16_t shard_count = options_.shards.get_shard_count(get_epoch());
  const SlotIndex end_slot = first_planned_slot_;
  first_planned_slot_ = choose_first_slot(records, end_slot, shard_count);
  std::vector<std::array<std::vector<SlotIndex>, 2>> shard_slots(shard_count);
  for (SlotIndex slot = first_planned_slot_; slot < end_slot; ++slot) {
    if (!records.has_record(slot)) continue;
    const uint16_t shard = shard_count == 1
                               ? 0
                               : get_flow_shard(records.get_key(slot), options_.shard_seed,
                                                options_.shards, get_epoch());
    shard_slots[shard][is_exempt_from_fences(get_context(slot)) ? 1 : 0].push_back(slot);
  }
  for (uint16_t shard = 0; shard < shard_count; ++shard) {
    for (const bool is_exempt : {false, true}) {
      for (std::span<const SlotIndex> slots = shard_slots[shard][is_exempt ? 1 : 0];
           !slots.empty();) {
        const auto group = slots.first(compute_group_size(slots.size(), kMaxBatchRecordCount));
        planned_batches_.push_back({shard, is_exempt, {group.begin(), group.end()}});
        slots = slots.subspan(group.size());
      }
    }
  }
}

void EpochEncoder::encode_planned_batch(const PlannedBatch& batch) {
  pb::EpochCheckpoint& checkpoint = state_.checkpoint;
  const uint32_t sequence =
      BatchSequence{static_cast<uint32_t>(state_.batches.size()), batch.is_exempt}.encode();
  const auto record_count = static_cast<uint32_t>(batch.slots.size());
  const BatchInfo info{
      get_epoch(), checkpoint.incarnation(), checkpoint.manifest().clock_error_us(),
      sequence,    options_.router,          batch.shard};
  const int64_t start_us = options_.timing.get_start_us(get_epoch());
  const auto read_record = [&](uint32_t index, FlowRecord& record) {
    // With several shards, the gaps between a batch's slots defeat the hardware's prefetcher.
    constexpr uint32_t kPrefetchDistance = 16;
    const SlotIndex later_slot = batch.slots[std::min(index + kPrefetchDistance, record_count - 1)];
    state_.records->prefetch_slot(later_slot);
    state_.records->prefetch_details(later_slot);
    const SlotIndex slot = batch.slots[index];
    state_.records->read_record(slot, start_us, record);
    record.context = get_context(slot);
  };
  state_.batches.push_back(
      state_.files.save_batch(sequence, encode_batch(info, record_count, read_record)));

  pb::BatchReference& reference = *checkpoint.mutable_manifest()->add_batches();
  reference.set_sequence(sequence);
  reference.set_shard(batch.shard);
  reference.set_record_count(record_count);
}

void EpochEncoder::release_encoded_slots() {
  state_.checkpoint.set_unencoded_slot_count(first_planned_slot_);
  state_.files.save_checkpoint(state_.checkpoint);
  if (first_planned_slot_ > 0) return state_.records->release_slots_from(first_planned_slot_);
  state_.records.reset();
  state_.files.remove_working_files();
}

void EpochEncoder::set_following_byte_count(uint64_t byte_count) {
  state_.checkpoint.mutable_manifest()->mutable_measurement()->set_following_byte_count(byte_count);
  state_.files.save_checkpoint(state_.checkpoint);
}

UploadObject EpochEncoder::make_object(ObjectKind kind, uint32_t sequence,
                                       SharedBytes content) const {
  const ObjectId id{get_epoch(), kind, options_.router, state_.checkpoint.incarnation(), sequence};
  return {.object = {id, std::move(content)},
          .known_shard_count = options_.shards.get_shard_count()};
}

UploadObject EpochEncoder::get_batch(size_t index) const {
  const pb::BatchReference& reference =
      state_.checkpoint.manifest().batches(static_cast<int>(index));
  UploadObject batch = make_object(ObjectKind::kBatch, reference.sequence(), state_.batches[index]);
  batch.shard = static_cast<uint16_t>(reference.shard());
  batch.record_count = reference.record_count();
  return batch;
}

std::vector<UploadObject> EpochEncoder::list_objects() const {
  const pb::Manifest& manifest = state_.checkpoint.manifest();
  std::vector<UploadObject> objects;
  uint64_t record_count = 0;
  while (objects.size() < get_batch_count()) {
    record_count += objects.emplace_back(get_batch(objects.size())).record_count;
  }
  CHECK_INVARIANT(record_count <= manifest.record_budget(),
                  "epoch {} has {} records, but a budget of {}", get_epoch(), record_count,
                  manifest.record_budget());
  objects.push_back(
      make_object(ObjectKind::kManifest, 0, SharedBytes(manifest.SerializeAsString())));
  return objects;
}

}  // namespace flowstitch::router
