// The part of Uploader that replaces the batches which a router made before it knew of a shard.
//
// A replica that did not know of the shard either may have stored such a batch, and its peers then
// copy it. A replacement would count its flows twice. The uploader therefore only probes for the
// batch, until it is saved or all three replicas have stated that they lack and reject it.
#include <algorithm>

#include "common/base/log.h"
#include "common/protocol/fence.h"
#include "common/upload/batch_splitter.h"
#include "common/upload/uploader.h"

namespace flowstitch {

bool Uploader::needs_split(const ObjectInfo& info) const {
  return info.id.kind == ObjectKind::kBatch &&
         std::max(info.shard_count, options_.shards.get_shard_count(0)) <
             options_.shards.get_shard_count(info.id.epoch);
}

bool Uploader::can_split_group(Spool::GroupId group_id) const {
  bool has_rejected_batch = false;
  for (const ObjectLocation& object : spool_.get_groups().at(group_id).objects) {
    const Upload& upload = uploads_.at(object.info.id);
    if (upload.has_result || object.info.id.kind != ObjectKind::kBatch) continue;
    if (!needs_split(object.info)) return false;  // A split replaces every pending batch.
    for (const auto& [index, reply] : upload.replies) {
      if (!reply.expects_other_shard_count) return false;
    }
    has_rejected_batch = true;
  }
  return has_rejected_batch;
}

void Uploader::start_next_split(int64_t now_us) {
  if (is_splitting_ || executor_ == nullptr) return;
  for (auto entry = groups_.rbegin(); entry != groups_.rend(); ++entry) {
    try {
      if (can_split_group(entry->first)) return start_split(now_us, entry->first);
      if (can_cut_group(entry->first)) return start_cut(now_us, entry->first);
    } catch (const Error& error) {
      log_read_error(entry->first, error.what());  // The reply to a probe repeats the split.
    }
  }
  may_have_split_ = false;
}

void Uploader::start_split(int64_t now_us, Spool::GroupId group_id) {
  std::vector<StoredObject> objects;
  uint32_t first_sequence = 0;
  for (const ObjectLocation& object : spool_.get_groups().at(group_id).objects) {
    first_sequence =
        std::max(first_sequence, BatchSequence::decode(object.info.id.sequence).index + 1);
    const Upload& upload = uploads_.at(object.info.id);
    if (upload.has_result ||
        (upload.info.id.kind == ObjectKind::kManifest && groups_.at(group_id).has_failure)) {
      continue;
    }
    const std::optional<SharedBytes> content = spool_.read_content(group_id, upload.object_index);
    if (!content) return drop_group(now_us, group_id, "the spool is damaged");
    objects.push_back({upload.info.id, *content});
  }
  replace_group(
      group_id,
      [objects = std::move(objects), first_sequence, options = options_] {
        return split_batches(objects, first_sequence, options);
      },
      [this, group_id](int64_t end_us) { drop_group(end_us, group_id, "it is malformed"); });
}

void Uploader::replace_group(Spool::GroupId group_id,
                             std::function<std::vector<UploadObject>()> make_objects,
                             std::function<void(int64_t now_us)> handle_failure) {
  is_splitting_ = true;
  const auto results = std::make_shared<std::vector<UploadObject>>();
  executor_->submit_task(
      [results, make_objects = std::move(make_objects)] {
        try {
          *results = make_objects();
        } catch (const Error& error) {
          log_error("{}", error.what());
        }
      },
      [this, results, group_id, handle_failure = std::move(handle_failure)](int64_t end_us) {
        is_splitting_ = false;
        if (!groups_.contains(group_id)) return;
        if (results->empty()) return handle_failure(end_us);
        // The new file is written first. After a crash between both steps, it replaces the other.
        forget_group(group_id);
        add_group(end_us, std::move(*results));
        spool_.remove_replaced_group(group_id);
      });
}

}  // namespace flowstitch
