#include "common/upload/batch_splitter.h"

#include <algorithm>

#include "common/batch/batch_reader.h"
#include "common/batch/shard.h"
#include "common/protocol/fence.h"

namespace flowstitch {
namespace {

void split_batch(const StoredObject& batch, uint32_t first_sequence, const UploaderOptions& options,
                 std::vector<UploadObject>& results) {
  const BatchReader reader(batch.content.view());
  const uint16_t shard_count = options.shards.get_shard_count(batch.id.epoch);
  std::vector<std::vector<uint32_t>> shard_rows(shard_count);
  for (uint32_t row = 0; row < reader.get_record_count(); ++row) {
    const FlowKey key = reader.read_record(row).key;
    shard_rows[get_flow_shard(key, options.shard_seed, options.shards, batch.id.epoch)].push_back(
        row);
  }
  BatchInfo info = reader.get_info();
  for (info.shard = 0; info.shard < shard_count; ++info.shard) {
    const std::vector<uint32_t>& rows = shard_rows[info.shard];
    if (rows.empty()) continue;
    ObjectId id = batch.id;
    BatchSequence sequence = BatchSequence::decode(batch.id.sequence);
    sequence.index = first_sequence + sequence.index * shard_count + info.shard;
    id.sequence = info.sequence = sequence.encode();
    const auto record_count = static_cast<uint32_t>(rows.size());
    const auto read_record = [&](uint32_t index, FlowRecord& record) {
      record = reader.read_record(rows[index]);
    };
    results.push_back({{id, SharedBytes(encode_batch(info, record_count, read_record))},
                       info.shard,
                       record_count});
  }
}

}  // namespace

void replace_batch_references(const std::set<uint32_t>& replaced_sequences,
                              const std::vector<UploadObject>& batches, pb::Manifest& manifest) {
  auto& references = *manifest.mutable_batches();
  const auto is_replaced = [&](const pb::BatchReference& reference) {
    return replaced_sequences.contains(reference.sequence());
  };
  references.erase(std::remove_if(references.begin(), references.end(), is_replaced),
                   references.end());
  for (const UploadObject& batch : batches) {
    pb::BatchReference& reference = *references.Add();
    reference.set_sequence(batch.object.id.sequence);
    reference.set_shard(batch.shard);
    reference.set_record_count(batch.record_count);
  }
}

std::vector<UploadObject> split_batches(const std::vector<StoredObject>& objects,
                                        uint32_t first_sequence, const UploaderOptions& options) {
  std::vector<UploadObject> results;
  std::set<uint32_t> replaced_sequences;
  for (const StoredObject& object : objects) {
    if (object.id.kind == ObjectKind::kBatch) {
      split_batch(object, first_sequence, options, results);
      replaced_sequences.insert(object.id.sequence);
    } else {
      auto manifest = parse_proto<pb::Manifest>(object.content.view());
      replace_batch_references(replaced_sequences, results, manifest);
      results.push_back({{object.id, SharedBytes(manifest.SerializeAsString())}});
    }
  }
  for (UploadObject& result : results) result.known_shard_count = options.shards.get_shard_count();
  return results;
}

}  // namespace flowstitch
