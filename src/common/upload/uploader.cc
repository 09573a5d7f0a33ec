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

// Limits on the unanswered uploads to one collector. The byte limit bounds a router's memory.
constexpr uint64_t kWindowBytes = uint64_t{768} << 10;
constexpr size_t kWindowObjectCount = 64;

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
      spool_(disk, executor, options.source),
      collectors_(size_t{options.shards.get_shard_count()} * kReplicaCount) {
  for (const auto& [group_id, group] : spool_.get_groups()) start_loaded_group(0, group_id);
}

// An earlier process may have ended before it removed a group that it had split. The later of two
// groups with a common object replaces the other.
void Uploader::start_loaded_group(int64_t now_us, Spool::GroupId group_id) {
  for (const ObjectLocation& object : spool_.get_groups().at(group_id).objects) {
    last_delayed_epoch_ = std::max(last_delayed_epoch_, object.info.id.epoch);
    if (!uploads_.contains(object.info.id)) continue;
    const Spool::GroupId other_id = uploads_.at(object.info.id).group_id;
    if (other_id > group_id) return spool_.remove_group(group_id);
    remove_group(other_id);
  }
  start_group(now_us, group_id);
}

void Uploader::add_group(int64_t now_us, std::vector<UploadObject> objects) {
  std::vector<ObjectRecord> records;
  for (auto& [object, shard, record_count, known_shard_count] : objects) {
    const ObjectInfo info{
        object.id,
        compute_checksum(object.content.view()),
        static_cast<uint32_t>(object.content.size()),
        record_count,
        shard,
        std::min(known_shard_count, options_.shards.get_shard_count(object.id.epoch + 1))};
    records.push_back({info, std::move(object.content)});
    if (uploads_.contains(info.id)) {
      drop_group(now_us, uploads_.at(info.id).group_id, "a newer object has the same id");
    }
  }
  start_group(now_us, spool_.add_group(std::move(records)));
}

void Uploader::add_objects(int64_t now_us, std::vector<UploadObject> objects) {
  for (const UploadObject& upload : objects) {
    const ObjectId& id = upload.object.id;
    if (std::any_of(uploads_.begin(), uploads_.lower_bound({id.epoch}),
                    [](const auto& entry) { return !entry.second.has_result; })) {
      last_delayed_epoch_ = std::max(last_delayed_epoch_, id.epoch);
    }
    if (id.kind == ObjectKind::kManifest)
      first_manifest_epochs_.try_emplace(id.incarnation, id.epoch);
  }
  add_group(now_us, std::move(objects));
  while (groups_.size() > 1 && spool_.get_total_bytes() > options_.max_spool_bytes) {
    drop_group(now_us, groups_.begin()->first, "the spool is full");
  }
  while (const auto group_id = spool_.find_group_over_memory_limit(options_.max_memory_bytes)) {
    drop_group(now_us, *group_id, "the spool cannot be written");
  }
  send_queued(now_us);
}

void Uploader::set_shards(const ShardLayout& shards) {
  const ShardLayout former = std::exchange(options_.shards, shards);
  collectors_.resize(size_t{shards.get_shard_count()} * kReplicaCount);
  for (auto& [id, upload] : uploads_) {
    if (former.get_shard_count(id.epoch + 1) == shards.get_shard_count(id.epoch + 1)) continue;
    add_destinations(upload);
    const GroupProgress& group = groups_.at(upload.group_id);
    const bool is_withheld = std::ranges::count(group.waiting_manifests, id) > 0 ||
                             (id.kind == ObjectKind::kManifest && group.has_failure);
    if (!is_withheld) enqueue_upload(upload);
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
  const auto entry = uploads_.find(decode_object_id(reply.id()));
  if (entry == uploads_.end() || !entry->second.replies.contains(source.index)) return;
  Upload& upload = entry->second;
  Collector& collector = collectors_[source.index];
  cancel_transfer(collector, upload);
  upload.replies[source.index] = {
      reply.status() == pb::UploadReply::DURABLE ? reply.incarnations(replica) : 0,
      reply.status() == pb::UploadReply::REFUSED,
      reply.expected_shard_count() != 0 && reply.expected_shard_count() != upload.info.shard_count};
  if (reply.status() == pb::UploadReply::MISSING || reply.status() == pb::UploadReply::DURABLE) {
    add_acceptance(upload, source.index);
  }
  may_have_split_ |= needs_split(upload.info);
  if (reply.status() == pb::UploadReply::MISSING &&
      !upload.postponed_collectors.contains(source.index)) {
    collector.queued.insert(upload.info.id);
  }
  if (reply.status() == pb::UploadReply::DEFERRED) collector.deferred[upload.info.id] = now_us;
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
  for (uint16_t index = 0; index < collectors_.size(); ++index) {
    send_probes(now_us, index, collectors_[index].in_flight);
    send_probes(now_us, index, collectors_[index].deferred);
  }
  send_queued(now_us);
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
  for (size_t index = 0; index < objects.size(); ++index) {
    const ObjectInfo& info = objects[index].info;
    Upload& upload = uploads_[info.id] = {group_id, index, info};
    add_destinations(upload);
    if (info.id.kind == ObjectKind::kManifest) {
      group.waiting_manifests.push_back(info.id);
    } else {
      enqueue_upload(upload);
    }
  }
  enqueue_manifests(now_us, group);
}

void Uploader::add_destinations(Upload& upload) {
  ObjectInfo& info = upload.info;
  const uint16_t expected_count = options_.shards.get_shard_count(info.id.epoch + 1);
  if (is_for_postponed_shard(info)) {
    // A replica states that it lacks the batch only in its reply to an unexpected count.
    const uint16_t current_count = options_.shards.get_shard_count(info.id.epoch);
    info.shard_count = current_count < expected_count ? current_count : info.shard + 1;
    for (uint16_t replica = 0; replica < kReplicaCount; ++replica)
      upload.replies.try_emplace(info.shard * kReplicaCount + replica);
    return;
  }
  const bool is_only_probed = needs_split(info);
  // A postponement moves no flow off an older shard. A count beyond the known shards stays, because
  // this process then has outdated files.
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
      cancel_transfer(collectors_[index], upload);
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
    const auto entry = uploads_.find(object.info.id);
    for (Collector& collector : collectors_) cancel_transfer(collector, entry->second);
    uploads_.erase(entry);
  }
  groups_.erase(group_id);
}

void Uploader::enqueue_upload(const Upload& upload) {
  for (const auto& [index, reply] : upload.replies) {
    if (!upload.postponed_collectors.contains(index))
      collectors_[index].queued.insert(upload.info.id);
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
  return id.kind == ObjectKind::kBatch && (id.sequence & kExemptBatchFlag) == 0 &&
         id.epoch <= last_delayed_epoch_ + kReturnEpochCount &&
         std::ranges::count_if(upload.accepting_collectors, is_in_shard) < kQuorumSize;
}

void Uploader::add_acceptance(Upload& upload, uint16_t collector_index) {
  const bool was_probing = needs_probe(upload, collector_index);
  upload.accepting_collectors.insert(collector_index);
  if (!was_probing || needs_probe(upload, collector_index)) return;
  for (const uint16_t index : upload.accepting_collectors) {
    if (index / kReplicaCount == collector_index / kReplicaCount &&
        upload.replies.at(index).acknowledged_incarnation == 0 &&
        !upload.postponed_collectors.contains(index)) {
      collectors_[index].queued.insert(upload.info.id);
    }
  }
}

void Uploader::cancel_transfer(Collector& collector, const Upload& upload) {
  collector.queued.erase(upload.info.id);
  collector.deferred.erase(upload.info.id);
  if (collector.in_flight.erase(upload.info.id) > 0) collector.in_flight_bytes -= upload.info.size;
}

void Uploader::evaluate_replies(int64_t now_us, Upload& upload) {
  std::map<uint16_t, int> acknowledgement_counts;  // By shard.
  std::map<uint16_t, int> refusal_counts;
  for (auto& [index, reply] : upload.replies) {
    Collector& collector = collectors_[index];
    if (reply.acknowledged_incarnation != 0 &&
        reply.acknowledged_incarnation < collector.incarnation) {
      reply = {};
      collector.queued.insert(upload.info.id);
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
      collectors_[index].queued.insert(upload.info.id);
    }
  }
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

void Uploader::send_probes(int64_t now_us, uint16_t collector_index,
                           std::map<ObjectId, int64_t>& send_times) {
  if (send_times.empty() ||
      transport_.get_queued_bytes({Role::kCollector, collector_index}) >= kWindowBytes) {
    return;
  }
  for (auto& [id, sent_us] : send_times) {
    if (!has_elapsed(now_us, sent_us, get_probe_interval_us(options_.timing))) continue;
    sent_us = now_us;
    send_upload(collector_index, uploads_.at(id).info, std::nullopt);
  }
}

// Sends the newest epoch first, so that a backlog does not delay the current report.
void Uploader::send_queued(int64_t now_us) {
  for (uint16_t index = 0; index < collectors_.size(); ++index) {
    Collector& collector = collectors_[index];
    while (!collector.queued.empty() && collector.in_flight_bytes < kWindowBytes &&
           collector.in_flight.size() < kWindowObjectCount &&
           transport_.get_queued_bytes({Role::kCollector, index}) < kWindowBytes) {
      Upload& upload = uploads_.at(*collector.queued.rbegin());
      cancel_transfer(collector, upload);
      if (needs_split(upload.info)) {
        collector.deferred[upload.info.id] = now_us;
      } else if (needs_probe(upload, index)) {
        collector.deferred[upload.info.id] = now_us;
        if (!upload.accepting_collectors.contains(index))
          send_upload(index, upload.info, std::nullopt);
      } else {
        send_content(now_us, index, upload);
      }
    }
  }
}

void Uploader::send_content(int64_t now_us, uint16_t collector_index, Upload& upload) {
  Collector& collector = collectors_[collector_index];
  std::optional<SharedBytes> content;
  try {
    content = spool_.read_content(upload.group_id, upload.object_index);
  } catch (const Error& error) {
    collector.deferred[upload.info.id] = now_us;  // The reply to a probe repeats the read.
    return log_read_error(upload.group_id, error.what());
  }
  if (!content) return finish_upload(now_us, upload, "the spool is damaged");
  collector.in_flight[upload.info.id] = now_us;
  collector.in_flight_bytes += upload.info.size;
  send_upload(collector_index, upload.info, std::move(content));
}

void Uploader::send_upload(uint16_t collector_index, const ObjectInfo& info,
                           std::optional<SharedBytes> content) {
  pb::Upload upload;
  upload.set_id(encode_object_id(info.id));
  upload.set_checksum(info.checksum);
  upload.set_is_probe(!content);
  upload.set_known_incarnation(collectors_[collector_index].incarnation);
  upload.set_shard_count(info.shard_count);
  transport_.send_message({Role::kCollector, collector_index},
                          make_message(Channel::kUpload, upload, content.value_or(SharedBytes())));
}

void Uploader::deliver_results(int64_t now_us) {
  for (const UploadResult& result : std::exchange(results_, {})) {
    if (handle_result_) handle_result_(now_us, result);
  }
}

}  // namespace flowstitch
