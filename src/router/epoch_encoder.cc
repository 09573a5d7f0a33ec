#include "router/epoch_encoder.h"

#include "batch/batch_encoder.h"
#include "batch/shard.h"

namespace flowstitch {
namespace {

std::vector<std::vector<SlotIndex>> group_slots_by_shard(const ExportOptions& options,
                                                         const Sampler& sampler) {
  std::vector<std::vector<SlotIndex>> shard_slots(options.shard_count);
  sampler.get_table().visit_slots([&](SlotIndex slot) {
    const FlowKey key = sampler.get_table().get_key(slot);
    shard_slots[get_flow_shard(key, options.shard_seed, options.shard_count)].push_back(slot);
  });
  return shard_slots;
}

// Divides records evenly among the fewest batches, since a small batch costs more per record.
uint32_t get_next_batch_size(size_t record_count) {
  const size_t batch_count = (record_count + kMaxBatchRecordCount - 1) / kMaxBatchRecordCount;
  return static_cast<uint32_t>(record_count / batch_count);
}

}  // namespace

std::vector<UploadObject> encode_epoch(const ExportOptions& options, Epoch epoch,
                                       const Sampler& sampler, pb::Manifest manifest) {
  std::vector<UploadObject> objects;
  BatchInfo info{epoch, options.incarnation, manifest.clock_error_us(), 0, options.router, 0};
  for (std::span<const SlotIndex> slots : group_slots_by_shard(options, sampler)) {
    for (; !slots.empty(); ++info.sequence) {
      const uint32_t record_count = get_next_batch_size(slots.size());
      const auto get_record = [&](uint32_t index) { return sampler.get_record(slots[index]); };
      const ObjectId id{epoch, ObjectKind::kBatch, info.router, info.incarnation, info.sequence};
      const SharedBytes content(encode_batch(info, record_count, get_record));
      objects.push_back({{id, content}, info.shard, record_count});

      pb::BatchReference& reference = *manifest.add_batches();
      reference.set_sequence(info.sequence);
      reference.set_shard(info.shard);
      reference.set_record_count(record_count);
      slots = slots.subspan(record_count);
    }
    ++info.shard;
  }
  const ObjectId manifest_id{epoch, ObjectKind::kManifest, info.router, info.incarnation, 0};
  objects.push_back({{manifest_id, SharedBytes(manifest.SerializeAsString())}});
  return objects;
}

}  // namespace flowstitch
