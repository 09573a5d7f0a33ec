#include "router/node/epoch_encoder.h"

#include "common/batch/batch_encoder.h"
#include "common/batch/shard.h"

namespace flowstitch::router {
namespace {

// Divides records evenly among the fewest batches, since a small batch costs more per record.
uint32_t get_next_batch_size(size_t record_count) {
  const size_t batch_count = (record_count + kMaxBatchRecordCount - 1) / kMaxBatchRecordCount;
  return static_cast<uint32_t>(record_count / batch_count);
}

}  // namespace

std::vector<UploadObject> encode_epoch(const ExportOptions& options, Epoch epoch, Sampler& sampler,
                                       pb::Manifest manifest) {
  std::vector<UploadObject> objects;
  BatchInfo info{epoch, options.incarnation, manifest.clock_error_us(), 0, options.router, 0};
  FlowTable& table = sampler.get_table();
  const uint16_t shard_count = options.shards.get_shard_count(epoch);
  for (; info.shard < shard_count; ++info.shard) {
    uint32_t remaining_count = table.move_to_last_slots([&](SlotIndex slot) {
      return info.shard + 1 == shard_count ||
             get_flow_shard(table.get_key(slot), options.shard_seed, options.shards, epoch) ==
                 info.shard;
    });
    for (; remaining_count > 0; ++info.sequence) {
      const uint32_t record_count = get_next_batch_size(remaining_count);
      const SlotIndex first_slot = table.get_used_slot_count() - record_count;
      const auto read_record = [&](uint32_t index, FlowRecord& record) {
        sampler.read_record(first_slot + index, record);
      };
      const ObjectId id{epoch, ObjectKind::kBatch, info.router, info.incarnation, info.sequence};
      const SharedBytes content(encode_batch(info, record_count, read_record));
      objects.push_back({{id, content}, info.shard, record_count});

      pb::BatchReference& reference = *manifest.add_batches();
      reference.set_sequence(info.sequence);
      reference.set_shard(info.shard);
      reference.set_record_count(record_count);
      table.release_last_slots(record_count);
      remaining_count -= record_count;
    }
  }
  const ObjectId manifest_id{epoch, ObjectKind::kManifest, info.router, info.incarnation, 0};
  objects.push_back({{manifest_id, SharedBytes(manifest.SerializeAsString())}});
  return objects;
}

// A parser merges concatenated messages.
void add_following_byte_count(uint64_t byte_count, UploadObject& manifest) {
  pb::Manifest addition;
  addition.mutable_measurement()->set_following_byte_count(byte_count);
  std::string content(manifest.object.content.view());
  addition.AppendToString(&content);
  manifest.object.content = SharedBytes(std::move(content));
}

}  // namespace flowstitch::router
