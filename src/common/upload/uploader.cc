#include "common/upload/uploader.h"

#include <algorithm>

#include "common/base/elapsed.h"
#include "common/base/invariant.h"
#include "common/base/log.h"
#include "common/protocol/fence.h"
#include "common/protocol/object_ids.h"
#include "common/protocol/upload.pb.h"
#include "common/upload/counter_manifest.h"

namespace flowstitch {
namespace {

using Stage = TransferQueue::Stage;

// Bounds a router's memory. The socket's buffer holds what is in flight.
constexpr uint64_t kMaxQueuedBytesPerCollector = uint64_t{768} << 10;

int64_t get_probe_interval_us(const Timing& timing) {
  return std::min(timing.epoch_us / 20, kSecondUs);
}

// How long saved objects are still offered to the third replica. Anti-entropy takes over after it.
int64_t get_third_copy_timeout_us(const Timing& timing) { return timing.epoch_us / 4; }

int64_t get_spool_load_interval_us(const Timing& timing) { return timing.epoch_us / 4; }

bool is_destination(const ShardLayout& layout, const ObjectInfo& info, uint16_t shard) {
  const Epoch first_epoch = layout.first_epochs[shard];
  if (info.id.epoch < first_epoch) return info.id.epoch + 1 == first_epoch;
  return info.shard == kAllShards || info.shard == shard;
}

// An added shard needs the batches of the epoch before its first one, to find the packets that both
// epochs have. If only the older shard held such a batch, those packets would be counted on both.
bool must_follow_added_shard(const ShardLayout& layout, const ObjectId& id, uint16_t shard) {
  return id.kind == ObjectKind::kBatch && layout.first_epochs[shard] <= id.epoch &&
         layout.get_shard_count(id.epoch + 1) > layout.get_shard_count(id.epoch);
}

}  // namespace

Uploader::Uploader(const UploaderOptions& options, Transport& transport,
                   ResultHandler handle_result, Disk* disk, TaskExecutor* executor)
    : options_(options),
      transport_(transport),
      handle_result_(std::move(handle_result)),
      executor_(executor),
      spool_(disk, executor, options.source) {
  add_collectors();
  for (const auto& [group_id, group] : spool_.get_groups()) start_loaded_group(0, group_id);
}

// An earlier process may have ended before it removed a group that it had split. The later of two
// groups with a common object replaces the other.
void Uploader::start_loaded_group(int64_t now_us, Spool::GroupId group_id) {
  for (const ObjectLocation& object : spool_.get_groups().at(group_id).objects) {
    last_delayed_epoch_ = std::max(last_delayed_epoch_, object.info.id.epoch);
    const auto other = uploads_.find(object.info.id);
    if (other == uploads_.end() || other->second.early_content) continue;
    const Spool::GroupId other_id = other->second.group_id;
    if (other_id > group_id) return spool_.remove_group(group_id);
    remove_group(other_id);
  }
  start_group(now_us, group_id);
}

void Uploader::add_collectors() {
  collectors_.resize(size_t{options_.shards.get_shard_count()} * kReplicaCount,
                     {TransferQueue(get_probe_interval_us(options_.timing))});
}

ObjectInfo Uploader::make_object_info(const UploadObject& upload) const {
  const auto& [id, content] = upload.object;
  const auto known = uploads_.find(id);
  const bool has_known_checksum = known != uploads_.end() && known->second.early_content &&
                                  known->second.early_content->data() == content.data() &&
                                  known->second.info.size == content.size();
  return {id,
          has_known_checksum ? known->second.info.checksum : compute_checksum(content.view()),
          static_cast<uint32_t>(content.size()),
          upload.record_count,
          upload.shard,
          std::min(upload.known_shard_count, options_.shards.get_shard_count(id.epoch + 1))};
}

void Uploader::add_group(int64_t now_us, std::vector<UploadObject> objects) {
  std::vector<ObjectRecord> records;
  for (UploadObject& upload : objects) {
    const ObjectInfo info = make_object_info(upload);
    records.push_back({info, std::move(upload.object.content)});
  }
  // A router recovers an epoch that its predecessor had spooled just before it crashed.
  const auto is_repeated = [&](const ObjectLocation& object) {
    return std::ranges::any_of(records, [&](const ObjectRecord& record) {
      return record.info.id == object.info.id && record.info.checksum == object.info.checksum;
    });
  };
  for (const ObjectRecord& record : records) {
    const auto other = uploads_.find(record.info.id);
    if (other == uploads_.end() || other->second.early_content) continue;
    const Spool::GroupId other_id = other->second.group_id;
    if (std::ranges::all_of(spool_.get_groups().at(other_id).objects, is_repeated)) {
      remove_group(other_id);
    } else {
      drop_group(now_us, other_id, "a newer object has the same id");
    }
  }
  start_group(now_us, spool_.add_group(std::move(records)));
}

void Uploader::update_delayed_epoch(Epoch added_epoch) {
  if (std::any_of(uploads_.begin(), uploads_.lower_bound({added_epoch}),
                  [](const auto& entry) { return !entry.second.has_result; })) {
    last_delayed_epoch_ = std::max(last_delayed_epoch_, added_epoch);
  }
}

bool Uploader::is_spool_full() const {
  if (groups_.size() <= 1 || spool_.get_total_bytes() <= options_.max_spool_bytes) return false;
  const std::vector<ObjectLocation>& oldest = spool_.get_groups().begin()->second.objects;
  if (oldest.empty()) return true;
  const Epoch age = uploads_.rbegin()->first.epoch - oldest.front().info.id.epoch;
  return age >= static_cast<Epoch>(options_.min_spool_period_us / options_.timing.epoch_us);
}

void Uploader::add_early_batch(int64_t now_us, UploadObject batch) {
  const ObjectInfo info = make_object_info(batch);
  if (uploads_.contains(info.id)) return;  // An earlier process has spooled it.
  update_delayed_epoch(info.id.epoch);
  Upload& upload = uploads_[info.id];
  upload.info = info;
  upload.early_content = std::move(batch.object.content);
  add_destinations(upload);
  enqueue_upload(upload);
  send_queued(now_us);
}

void Uploader::add_objects(int64_t now_us, std::vector<UploadObject> objects) {
  for (const UploadObject& upload : objects) {
    const ObjectId& id = upload.object.id;
    update_delayed_epoch(id.epoch);
    if (id.kind == ObjectKind::kManifest)
      first_manifest_epochs_.try_emplace(id.incarnation, id.epoch);
  }
  add_group(now_us, std::move(objects));
  while (is_spool_full()) drop_group(now_us, groups_.begin()->first, "the spool is full");
  while (const auto group_id = spool_.find_group_over_memory_limit(options_.max_memory_bytes)) {
    drop_group(now_us, *group_id, "the spool cannot be written");
  }
  send_queued(now_us);
}

void Uploader::set_shards(const ShardLayout& shards) {
  const ShardLayout former = std::exchange(options_.shards, shards);
  add_collectors();
  for (auto& [id, upload] : uploads_) {
    if (former.get_shard_count(id.epoch + 1) == shards.get_shard_count(id.epoch + 1)) continue;
    add_destinations(upload);
    if (id.kind == ObjectKind::kManifest) {
      const GroupProgress& group = groups_.at(upload.group_id);
      if (group.has_failure || std::ranges::count(group.waiting_manifests, id) > 0) continue;
    }
    enqueue_upload(upload);
  }
}

size_t Uploader::get_pending_count() const {
  size_t pending_count = results_.size();
  for (const auto& [group_id, group] : groups_) pending_count += group.pending_count;
  return pending_count;
}

// A group with a failure may still add a manifest in place of its own.
Epoch Uploader::get_first_pending_epoch() const {
  if (spool_.has_unread_objects()) return 0;
  const auto first = std::ranges::find_if(uploads_, [this](const auto& entry) {
    if (entry.first.kind == ObjectKind::kEdgeSample) return false;
    return !entry.second.has_result || groups_.at(entry.second.group_id).has_failure;
  });
  return first == uploads_.end() ? UINT64_MAX : first->first.epoch;
}

bool Uploader::is_saved_on_any_shard(const ObjectId& id) const {
  const auto upload = uploads_.find(id);
  if (upload == uploads_.end()) return false;
  std::map<uint16_t, int> acknowledgement_counts;  // By shard.
  return std::ranges::any_of(upload->second.replies, [&](const auto& entry) {
    return entry.second.acknowledged_incarnation != 0 &&
           ++acknowledgement_counts[entry.first / kReplicaCount] >= kQuorumSize;
  });
}

bool Uploader::has_unspooled_objects() const {
  return std::ranges::any_of(groups_, [this](const auto& entry) {
    return entry.second.pending_count > 0 && spool_.has_write_error(entry.first);
  });
}

void Uploader::handle_message(int64_t now_us, NodeId source, const Message& message) {
  if (message.channel != Channel::kUpload || source.role != Role::kCollector) return;
  const auto reply = parse_proto<pb::UploadReply>(message.header.view());
  if (source.index >= collectors_.size() || reply.incarnations_size() != kReplicaCount) {
    throw InputError("an upload reply of collector {} has {} incarnations", source.index,
                     reply.incarnations_size());
  }
  const int replica = source.index % kReplicaCount;
  for (int index = 0; index < kReplicaCount; ++index) {
    uint64_t& incarnation = collectors_[source.index - replica + index].incarnation;
    incarnation = std::max(incarnation, reply.incarnations(index));
  }
  collectors_[source.index].transfers.add_reply();
  const auto entry = uploads_.find(decode_object_id(reply.id()));
  if (entry == uploads_.end() || !entry->second.replies.contains(source.index)) {
    if (reply.status() == pb::UploadReply::MISSING) send_withdrawal(source, reply.id());
    return;
  }
  Upload& upload = entry->second;
  upload.replies[source.index] = {
      reply.status() == pb::UploadReply::DURABLE ? reply.incarnations(replica) : 0,
      reply.status() == pb::UploadReply::REFUSED,
      reply.expected_shard_count() != 0 && reply.expected_shard_count() != upload.info.shard_count};
  may_have_split_ |= needs_split(upload.info);
  if (!reply.partial_fences().empty() && !upload.early_content) {
    groups_.at(upload.group_id)
        .partial_fences.insert(reply.partial_fences().begin(), reply.partial_fences().end());
    upload.replies[source.index].has_partial_fence = may_have_split_ = true;
    last_delayed_epoch_ = std::max(last_delayed_epoch_, upload.info.id.epoch);
  }
  update_transfer(now_us, source.index, upload, reply);
  evaluate_replies(now_us, upload);
  send_queued(now_us);
  deliver_results(now_us);
}

void Uploader::handle_tick(int64_t now_us) {
  if (may_have_split_) start_next_split(now_us);
  if (has_elapsed(now_us, last_spool_load_us_, get_spool_load_interval_us(options_.timing))) {
    last_spool_load_us_ = now_us;
    for (const Spool::GroupId id : spool_.load_unread_groups(options_.timing.get_epoch(now_us)))
      start_loaded_group(now_us, id);
  }
  std::vector<Spool::GroupId> finished_ids;
  for (auto& [group_id, group] : groups_) {
    if (group.pending_count <= group.waiting_manifests.size()) enqueue_manifests(now_us, group);
    if (group.pending_count == 0 &&
        has_elapsed(now_us, group.finished_us, get_third_copy_timeout_us(options_.timing))) {
      finished_ids.push_back(group_id);
    }
  }
  for (const Spool::GroupId group_id : finished_ids) {
    if (groups_.contains(group_id)) finish_group(now_us, group_id);
  }
  send_queued(now_us);
  for (uint16_t index = 0; index < collectors_.size(); ++index) send_probes(now_us, index);
  deliver_results(now_us);
}

void Uploader::collect_metrics(Metrics& metrics) const {
  metrics.insert(
      metrics.end(),
      {{"spool_bytes", "Bytes held for upload", static_cast<double>(spool_.get_total_bytes())},
       {"pending_uploads", "Objects not yet saved", static_cast<double>(get_pending_count())},
       {"saved_uploads_total", "Objects saved on a quorum", static_cast<double>(saved_count_)},
       {"failed_uploads_total", "Objects refused by collectors or dropped from the spool",
        static_cast<double>(failed_count_)}});
}

void Uploader::start_group(int64_t now_us, Spool::GroupId group_id) {
  const std::vector<ObjectLocation>& objects = spool_.get_groups().at(group_id).objects;
  GroupProgress& group = groups_[group_id] = {objects.size()};
  std::vector<Upload*> early_uploads;
  for (size_t index = 0; index < objects.size(); ++index) {
    const ObjectInfo& info = objects[index].info;
    if (const auto early = uploads_.find(info.id); early != uploads_.end()) {
      if (early->second.info.checksum == info.checksum) {
        early->second.group_id = group_id;
        early->second.object_index = index;
        early->second.early_content.reset();
        early_uploads.push_back(&early->second);
        continue;
      }
      remove_upload(info.id);
    }
    Upload& upload = uploads_[info.id] = {group_id, index, info};
    add_destinations(upload);
    if (info.id.kind == ObjectKind::kManifest) {
      group.waiting_manifests.push_back(info.id);
    } else {
      enqueue_upload(upload);
    }
  }
  for (Upload* upload : early_uploads) evaluate_replies(now_us, *upload);
  enqueue_manifests(now_us, group);
}

void Uploader::add_destinations(Upload& upload) {
  ObjectInfo& info = upload.info;
  const uint16_t expected_count = options_.shards.get_shard_count(info.id.epoch + 1);
  const bool is_only_probed = needs_split(info);
  // A count beyond the known shards stays, because this process then has an outdated revision.
  if (!is_only_probed && info.shard_count <= options_.shards.get_shard_count()) {
    info.shard_count = expected_count;
  }
  for (uint16_t index = 0; index < collectors_.size(); ++index) {
    const uint16_t shard = index / kReplicaCount;
    if (!is_destination(options_.shards, info, shard) ||
        (is_only_probed && options_.shards.first_epochs[shard] > info.id.epoch)) {
      continue;
    }
    upload.replies.try_emplace(index);
    if (!is_only_probed && must_follow_added_shard(options_.shards, info.id, shard)) {
      upload.postponed_collectors.insert(index);
      collectors_[index].transfers.remove_object(info.id);
    }
  }
}

void Uploader::drop_group(int64_t now_us, Spool::GroupId group_id, std::string_view reason) {
  for (const ObjectLocation& object : spool_.get_groups().at(group_id).objects) {
    finish_upload(now_us, uploads_.at(object.info.id), reason);
  }
  remove_group(group_id);
}

void Uploader::finish_group(int64_t now_us, Spool::GroupId group_id) {
  const Spool::Group& group = spool_.get_groups().at(group_id);
  if (group.is_partial) {
    forget_group(group_id);
    return spool_.unload_group(group_id);
  }
  GroupProgress& progress = groups_.at(group_id);
  for (size_t index = 0; progress.has_failure && index < group.objects.size(); ++index) {
    const ObjectId& id = group.objects[index].info.id;
    if (id.kind != ObjectKind::kManifest) continue;
    try {
      const SharedBytes content = spool_.read_content(group_id, index).value_or(SharedBytes());
      if (const auto manifest = make_counter_manifest({id, content}, !progress.has_refused_batch)) {
        add_group(now_us, {UploadObject{*manifest}});
        forget_group(group_id);
        return spool_.remove_replaced_group(group_id);
      }
    } catch (const Error& error) {
      progress.finished_us = now_us;
      return log_read_error(group_id, error.what());
    }
  }
  remove_group(group_id);
}

void Uploader::log_read_error(Spool::GroupId group_id, std::string_view reason) {
  if (!std::exchange(groups_.at(group_id).has_logged_read_error, true)) {
    log_error("{}; the objects stay in the spool and are read again", reason);
  }
}

void Uploader::remove_group(Spool::GroupId group_id) {
  forget_group(group_id);
  spool_.remove_group(group_id);
}

void Uploader::forget_group(Spool::GroupId group_id) {
  for (const ObjectLocation& object : spool_.get_groups().at(group_id).objects) {
    remove_upload(object.info.id);
  }
  groups_.erase(group_id);
}

void Uploader::remove_upload(const ObjectId& id) {
  for (Collector& collector : collectors_) collector.transfers.remove_object(id);
  uploads_.erase(id);
}

void Uploader::enqueue_upload(const Upload& upload) {
  for (const auto& [index, reply] : upload.replies) {
    if (!upload.postponed_collectors.contains(index))
      collectors_[index].transfers.add_object(upload.info.id);
  }
}

// A replica that missed a fence would store the batch, and its peers would copy it. Any quorum
// includes a replica that holds the fence. A router whose uploads are on time has no fence.
bool Uploader::needs_probe(const Upload& upload, uint16_t collector_index) const {
  constexpr Epoch kReturnEpochCount = 2;  // How long a fence can outlast the delay.
  const ObjectId& id = upload.info.id;
  const auto is_in_shard = [&](uint16_t index) {
    return index / kReplicaCount == collector_index / kReplicaCount;
  };
  return is_fenceable_batch(id) && id.epoch <= last_delayed_epoch_ + kReturnEpochCount &&
         std::ranges::count_if(upload.accepting_collectors, is_in_shard) < kQuorumSize;
}

void Uploader::update_transfer(int64_t now_us, uint16_t collector_index, Upload& upload,
                               const pb::UploadReply& reply) {
  TransferQueue& transfers = collectors_[collector_index].transfers;
  const ObjectId& id = upload.info.id;
  const bool is_missing = reply.status() == pb::UploadReply::MISSING;
  if (is_missing || reply.awaits_credit() || reply.status() == pb::UploadReply::DURABLE) {
    upload.accepting_collectors.insert(collector_index);
  }
  if (reply.status() == pb::UploadReply::DEFERRED) {
    transfers.set_stage(now_us, id, reply.awaits_credit() ? Stage::kOffered : Stage::kDeferred);
  } else if (!is_missing || upload.postponed_collectors.contains(collector_index)) {
    transfers.remove_object(id);
  } else if (!transfers.has_stage(id, Stage::kSent)) {
    // In that stage, the reply is to a probe that preceded the content.
    transfers.set_stage(now_us, id, Stage::kGranted);
  }
}

void Uploader::evaluate_replies(int64_t now_us, Upload& upload) {
  if (upload.replies.empty()) return;  // A recovered batch, whose shard this process lacks.
  std::map<uint16_t, int> acknowledgement_counts;  // By shard.
  std::map<uint16_t, int> refusal_counts;
  for (auto& [index, reply] : upload.replies) {
    Collector& collector = collectors_[index];
    if (reply.acknowledged_incarnation != 0 &&
        reply.acknowledged_incarnation < collector.incarnation) {
      reply = {};
      collector.transfers.add_object(upload.info.id);
    }
    acknowledgement_counts[index / kReplicaCount] += reply.acknowledged_incarnation != 0;
    refusal_counts[index / kReplicaCount] += reply.is_refusal;
  }
  const auto is_quorum = [](const auto& entry) { return entry.second >= kQuorumSize; };
  const auto is_quorum_or_postponed = [&](const auto& entry) {
    return is_quorum(entry) || upload.postponed_collectors.contains(entry.first * kReplicaCount);
  };
  if (std::ranges::all_of(acknowledgement_counts, is_quorum_or_postponed)) {
    for (const uint16_t index : std::exchange(upload.postponed_collectors, {})) {
      collectors_[index].transfers.add_object(upload.info.id);
    }
  }
  if (upload.early_content) return;
  if (std::ranges::all_of(acknowledgement_counts, is_quorum)) {
    finish_upload(now_us, upload, "");
  } else if (std::ranges::any_of(refusal_counts, is_quorum)) {
    if (upload.info.id.kind == ObjectKind::kBatch) {
      groups_.at(upload.group_id).has_refused_batch = true;
      last_delayed_epoch_ = std::max(last_delayed_epoch_, upload.info.id.epoch);
    }
    finish_upload(now_us, upload,
                  "the collectors refuse it (a fence, retention or malformed content)");
  }
}

void Uploader::finish_upload(int64_t now_us, Upload& upload, std::string_view failure_reason) {
  if (std::exchange(upload.has_result, true)) return;
  const bool is_saved = failure_reason.empty();
  const auto acknowledgement_count = std::ranges::count_if(
      upload.replies, [](const auto& entry) { return entry.second.acknowledged_incarnation != 0; });
  CHECK_INVARIANT(!is_saved || acknowledgement_count >= kQuorumSize,
                  "{} counts as saved after {} acknowledgements", format_object_id(upload.info.id),
                  acknowledgement_count);
  results_.push_back({upload.info.id, upload.info.record_count, is_saved});
  ++(is_saved ? saved_count_ : failed_count_);
  GroupProgress& group = groups_.at(upload.group_id);
  if (!is_saved && !std::exchange(group.has_failure, true)) {
    log_warning("{} is not saved: {}", format_object_id(upload.info.id), failure_reason);
  }
  --group.pending_count;
  group.finished_us = now_us;
  enqueue_manifests(now_us, group);
}

// Collectors infer from a process's manifest that those of its predecessors have arrived.
bool Uploader::has_pending_predecessor(const ObjectId& manifest_id) const {
  // A predecessor's last epoch is at most the first one of its successor.
  const auto first_epoch = first_manifest_epochs_.find(manifest_id.incarnation);
  if (first_epoch != first_manifest_epochs_.end() && manifest_id.epoch <= first_epoch->second + 1 &&
      spool_.has_unread_objects(manifest_id.epoch - 1)) {
    return true;
  }
  const auto is_pending = [](const auto& entry) { return !entry.second.has_result; };
  return std::ranges::any_of(std::array{manifest_id.epoch - 1, manifest_id.epoch}, [&](Epoch
                                                                                           epoch) {
    const auto find_first = [&](uint64_t incarnation) {
      return uploads_.lower_bound({epoch, ObjectKind::kManifest, manifest_id.source, incarnation});
    };
    return std::any_of(find_first(0), find_first(manifest_id.incarnation), is_pending);
  });
}

void Uploader::enqueue_manifests(int64_t now_us, GroupProgress& group) {
  const auto is_pending = [&](const ObjectId& id) { return !uploads_.at(id).has_result; };
  if (std::cmp_greater(group.pending_count,
                       std::ranges::count_if(group.waiting_manifests, is_pending))) {
    return;
  }
  for (const ObjectId& id : std::exchange(group.waiting_manifests, {})) {
    if (group.has_failure) {
      finish_upload(now_us, uploads_.at(id), "one of its batches is not saved");
    } else if (has_pending_predecessor(id)) {
      group.waiting_manifests.push_back(id);
    } else {
      enqueue_upload(uploads_.at(id));
    }
  }
}

bool Uploader::is_congested(uint16_t collector_index) const {
  return transport_.get_queued_bytes({Role::kCollector, collector_index}) >=
         kMaxQueuedBytesPerCollector;
}

void Uploader::send_probes(int64_t now_us, uint16_t collector_index) {
  if (is_congested(collector_index)) return;
  for (const ObjectId& id : collectors_[collector_index].transfers.take_due_probes(now_us)) {
    send_upload(collector_index, uploads_.at(id).info, std::nullopt);
  }
}

void Uploader::send_queued(int64_t now_us) {
  for (uint16_t index = 0; index < collectors_.size(); ++index) {
    const TransferQueue& transfers = collectors_[index].transfers;
    for (auto id = transfers.find_next_object(); id && !is_congested(index);
         id = transfers.find_next_object()) {
      send_next_message(now_us, index, uploads_.at(*id));
    }
    for (const ObjectId& id : transfers.list_granted_objects()) {
      if (!is_congested(index)) send_next_message(now_us, index, uploads_.at(id));
    }
  }
}

// `upload` is waiting or granted.
void Uploader::send_next_message(int64_t now_us, uint16_t collector_index, Upload& upload) {
  TransferQueue& transfers = collectors_[collector_index].transfers;
  const ObjectId& id = upload.info.id;
  if (needs_split(upload.info)) {
    transfers.set_stage(now_us, id, Stage::kDeferred);
  } else if (id.kind == ObjectKind::kBatch && !transfers.has_stage(id, Stage::kGranted)) {
    transfers.set_stage(now_us, id, Stage::kOffered);
    send_upload(collector_index, upload.info, std::nullopt);
  } else if (!needs_probe(upload, collector_index)) {
    send_content(now_us, collector_index, upload);
  }
}

void Uploader::send_content(int64_t now_us, uint16_t collector_index, Upload& upload) {
  TransferQueue& transfers = collectors_[collector_index].transfers;
  std::optional<SharedBytes> content = upload.early_content;
  try {
    if (!content) content = spool_.read_content(upload.group_id, upload.object_index);
  } catch (const Error& error) {
    // The reply to a probe repeats the read.
    transfers.set_stage(now_us, upload.info.id, Stage::kDeferred);
    return log_read_error(upload.group_id, error.what());
  }
  if (!content) {
    transfers.remove_object(upload.info.id);
    return finish_upload(now_us, upload, "the spool is damaged");
  }
  transfers.set_stage(now_us, upload.info.id, Stage::kSent);
  send_upload(collector_index, upload.info, std::move(content));
}

void Uploader::send_upload(uint16_t collector_index, const ObjectInfo& info,
                           std::optional<SharedBytes> content) {
  // Release 0.6.0 refuses the kind. The probes resume the upload once the collector is upgraded.
  if (info.id.kind == ObjectKind::kEdgeSample &&
      transport_.get_peer_release({Role::kCollector, collector_index}) < Release::kVersion7) {
    return;
  }
  pb::Upload upload;
  upload.set_id(encode_object_id(info.id));
  upload.set_checksum(info.checksum);
  upload.set_size(info.size);
  upload.set_is_probe(!content);
  upload.set_known_incarnation(collectors_[collector_index].incarnation);
  upload.set_shard_count(info.shard_count);
  transport_.send_message({Role::kCollector, collector_index},
                          make_message(Channel::kUpload, upload, content.value_or(SharedBytes())));
}

void Uploader::send_withdrawal(NodeId collector, const std::string& encoded_id) {
  if (transport_.get_peer_release(collector) < Release::kVersion7) return;
  pb::Upload upload;
  upload.set_id(encoded_id);
  upload.set_is_withdrawal(true);
  transport_.send_message(collector, make_message(Channel::kUpload, upload));
}

void Uploader::deliver_results(int64_t now_us) {
  for (const UploadResult& result : std::exchange(results_, {})) {
    if (handle_result_) handle_result_(now_us, result);
  }
}

}  // namespace flowstitch
