// The part of Uploader that removes the records which a partial fence refuses.
//
// A replica that missed the fence may have stored the whole batch, and its peers then copy it. The
// remainder would count its flows twice, so all three replicas must state that they lack the batch.
#include <algorithm>

#include "common/upload/batch_cutter.h"
#include "common/upload/counter_manifest.h"
#include "common/upload/uploader.h"

namespace flowstitch {

bool Uploader::can_cut_group(Spool::GroupId group_id) const {
  bool has_fenced_batch = false;
  for (const ObjectLocation& object : spool_.get_groups().at(group_id).objects) {
    const Upload& upload = uploads_.at(object.info.id);
    if (upload.has_result || object.info.id.kind != ObjectKind::kBatch) continue;
    const auto has_fence = [&](const auto& entry) {
      return entry.first / kReplicaCount == upload.info.shard && entry.second.has_partial_fence;
    };
    if (std::ranges::count_if(upload.replies, has_fence) < kReplicaCount) return false;
    has_fenced_batch = true;
  }
  return has_fenced_batch;
}

void Uploader::start_cut(int64_t now_us, Spool::GroupId group_id) {
  std::vector<UploadObject> objects;
  for (const ObjectLocation& object : spool_.get_groups().at(group_id).objects) {
    const Upload& upload = uploads_.at(object.info.id);
    if (upload.has_result && object.info.id.kind == ObjectKind::kBatch) continue;
    const std::optional<SharedBytes> content = spool_.read_content(group_id, upload.object_index);
    if (!content) return drop_group(now_us, group_id, "the spool is damaged");
    objects.push_back({{upload.info.id, *content}, upload.info.shard, 0, upload.info.shard_count});
  }
  const auto cut_objects = [objects = std::move(objects), group = groups_.at(group_id),
                            hash_keys = options_.load_hash_keys()] {
    std::vector<UploadObject> results = cut_batches(objects, group.partial_fences, hash_keys);
    if (!group.has_failure) return results;
    // The manifest names a batch that is not saved.
    results.pop_back();
    if (const auto manifest = make_counter_manifest(objects.back().object, false))
      results.push_back({*manifest});
    return results;
  };
  replace_group(group_id, cut_objects, [this, group_id](int64_t end_us) {
    groups_.at(group_id).has_refused_batch = true;
    for (const ObjectLocation& object : spool_.get_groups().at(group_id).objects) {
      if (object.info.id.kind == ObjectKind::kBatch)
        finish_upload(end_us, uploads_.at(object.info.id), "a fence refuses it");
    }
  });
}

}  // namespace flowstitch
