// The part of Replica that answers routers, controllers and the feed.
#include <algorithm>

#include "collector/replication/replica.h"
#include "common/base/elapsed.h"
#include "common/base/invariant.h"
#include "common/base/log.h"
#include "common/protocol/fence.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

// For the probes of release 0.6.0.
constexpr uint32_t kAssumedBatchBytes = uint32_t{512} << 10;

bool is_router_object(const ObjectId& id) {
  return id.kind == ObjectKind::kBatch || id.kind == ObjectKind::kManifest ||
         id.kind == ObjectKind::kEdgeSample;
}

bool is_authorized(NodeId writer, const ObjectId& id) {
  if (id.epoch < kFirstTimedEpoch) return false;
  if (writer.role == Role::kRouter) return is_router_object(id) && id.source == writer.index;
  if (writer.role == Role::kFeed) return id.kind == ObjectKind::kRoutingHistory;
  return writer.role == Role::kController && id.kind == ObjectKind::kVersion;
}

std::vector<ObjectId> list_partial_fences(LocalStore& store, const ObjectId& id) {
  if (!is_fenceable_batch(id)) return {};
  std::vector<ObjectId> fence_ids = store.list_ids(id.epoch, ObjectKind::kFence);
  std::erase_if(fence_ids, [&](const ObjectId& fence) {
    return !is_fence_for_router(fence, id.source) || !is_partial_fence(fence);
  });
  return fence_ids;
}

// A run keeps the size of a batch, but not its checksum.
bool has_other_content(LocalStore& store, const ObjectInfo& stored, const pb::Upload& upload) {
  if (!is_stub(stored.id, stored.size)) return stored.checksum != upload.checksum();
  return upload.size() != 0 &&
         store.get_runs().find_batch_size(stored.id).value_or(upload.size()) != upload.size();
}

// The oldest unexpired epoch is kept only as the predecessor of the next one.
bool is_unserved(Epoch epoch, Epoch first_unexpired_epoch) {
  return first_unexpired_epoch > kFirstTimedEpoch && epoch <= first_unexpired_epoch;
}

}  // namespace

void Replica::handle_upload(int64_t now_us, NodeId source, const Message& message) {
  const auto upload = parse_proto<pb::Upload>(message.header.view());
  const ObjectId id = decode_object_id(upload.id());
  if (!is_authorized(source, id)) {
    throw InputError("its certificate does not allow it to write {}", format_object_id(id));
  }
  supersede_incarnation(upload.known_incarnation());
  if (upload.is_withdrawal()) {
    credits_.remove_offer(id);
  } else {
    if (!upload.is_probe()) credits_.add_content(now_us, id);
    if (!upload.is_probe() && id.kind == ObjectKind::kBatch)
      new_senders_.add_batch(now_us, id.source);
    answer_upload(now_us, source, id, upload, message.payload);
  }
  grant_credits(now_us);
}

void Replica::answer_upload(int64_t now_us, NodeId source, const ObjectId& id,
                            const pb::Upload& upload, const SharedBytes& content) {
  if (is_deferred(now_us, id)) return send_upload_reply(source, id, pb::UploadReply::DEFERRED);
  if (is_unserved(id.epoch, store_.get_first_retained_epoch())) {
    return send_upload_reply(source, id, pb::UploadReply::REFUSED);
  }
  // The object is being written, or was verified at the writer's previous message.
  if (upload.is_probe() && unanswered_uploads_.contains({id, source}) && writer_.is_present(id) &&
      !can_acknowledge(id.epoch)) {
    return send_upload_reply(source, id, pb::UploadReply::DEFERRED);
  }
  const std::optional<ObjectRecord> stored = store_.read_verified_object(id);
  if (stored && is_router_object(id) && has_other_content(store_, stored->info, upload)) {
    log_error("refusing {}: it is stored with other content", format_object_id(id));
    return send_upload_reply(source, id, pb::UploadReply::REFUSED);
  }
  if (!stored && !writer_.is_pending(id)) {
    if (!has_same_shards(id, upload)) {
      return send_upload_reply(source, id, pb::UploadReply::DEFERRED,
                               shards_.get_shard_count(id.epoch + 1));
    }
    if (is_refused(id)) return send_upload_reply(source, id, pb::UploadReply::REFUSED);
    // An added shard does not serve the epoch before its first one, so the batch's own decides.
    if (const std::vector<ObjectId> fence_ids = list_partial_fences(store_, id);
        !fence_ids.empty() && id.epoch >= shards_.first_epochs[shard_]) {
      pb::UploadReply reply = make_upload_reply(id, pb::UploadReply::DEFERRED);
      for (const ObjectId& fence_id : fence_ids) {
        if (const std::optional<ObjectRecord> fence = store_.read_verified_object(fence_id))
          reply.add_partial_fences(fence->content.data(), fence->content.size());
      }
      credits_.remove_offer(id);
      return transport_.send_message(source, make_message(Channel::kUpload, reply));
    }
    // A replica that is cut off from both peers may have missed the revision that adds a shard.
    if (is_router_object(id) && !peer_states_.has_state_since(timing_.get_start_us(id.epoch))) {
      uploads_awaiting_peer_[{id, source}] = {now_us, upload.size()};
      return send_upload_reply(source, id, pb::UploadReply::DEFERRED);
    }
    if (upload.is_probe() || !writer_.can_accept(now_us, id.kind)) {
      return request_content(now_us, source, id, upload.size());
    }
    writer_.add_upload(now_us, id, content, upload.checksum());
  }
  credits_.remove_offer(id);
  if (!can_acknowledge(id.epoch)) send_upload_reply(source, id, pb::UploadReply::DEFERRED);
  unanswered_uploads_.emplace(id, source);
}

void Replica::request_content(int64_t now_us, NodeId writer, const ObjectId& id, uint32_t size) {
  if (id.kind != ObjectKind::kBatch) {
    if (writer_.can_accept(now_us, id.kind))
      send_upload_reply(writer, id, pb::UploadReply::MISSING);
    return;
  }
  const bool was_granted = credits_.is_granted(id);  // Then the credit may have been lost.
  credits_.add_offer(id, size == 0 ? kAssumedBatchBytes : size,
                     new_senders_.contains(now_us, id.source));
  if (was_granted) return send_upload_reply(writer, id, pb::UploadReply::MISSING);
  grant_credits(now_us);
  if (credits_.is_granted(id)) return;
  pb::UploadReply reply = make_upload_reply(id, pb::UploadReply::DEFERRED);
  reply.set_awaits_credit(true);
  transport_.send_message(writer, make_message(Channel::kUpload, reply));
}

// A batch may have been copied from a peer since its offer.
void Replica::grant_credits(int64_t now_us) {
  credits_.update_close(now_us, timing_);
  while (const auto id = credits_.grant_next_offer(now_us, writer_.get_free_bytes(now_us))) {
    const NodeId router{Role::kRouter, id->source};
    if (writer_.is_present(*id)) {
      credits_.remove_offer(*id);
      unanswered_uploads_.emplace(*id, router);
    } else {
      send_upload_reply(router, *id, pb::UploadReply::MISSING);
    }
  }
}

void Replica::refuse_malformed_uploads(const std::set<ObjectId>& ids) {
  if (ids.empty()) return;
  std::erase_if(unanswered_uploads_, [&](const auto& upload) {
    const auto& [id, writer] = upload;
    if (ids.contains(id)) send_upload_reply(writer, id, pb::UploadReply::REFUSED);
    return ids.contains(id);
  });
}

// Routers that divide an epoch's flows differently would store one flow on two shards, where no
// merge removes the duplicate. A feed that lacks a shard would not send it the routing history.
// The writer waits until it or this replica has applied the revision that adds the shard.
bool Replica::has_same_shards(const ObjectId& id, const pb::Upload& upload) const {
  if (lacks_added_shard()) return false;
  const uint32_t shard_count =
      upload.shard_count() == 0 ? shards_.get_shard_count(0) : upload.shard_count();
  const uint32_t expected_count = shards_.get_shard_count(id.epoch + 1);
  if (id.kind == ObjectKind::kRoutingHistory) return shard_count >= expected_count;
  return !is_router_object(id) || shard_count == expected_count;
}

bool Replica::is_deferred(int64_t now_us, const ObjectId& id) {
  // A restarted replica does not catch up on later epochs, so none may be acknowledged early.
  if (id.epoch > timing_.get_epoch(now_us + timing_.get_guard_us())) return true;
  // The writers keep their objects until `reset-clock` has removed a marker from a wrong time.
  return hides_present(store_.get_first_retained_epoch(), timing_.get_epoch(now_us));
}

// Two votes expire an epoch and two acknowledgements save an object, so one replica would have
// given both. An object that it acknowledges before its vote postpones the age limit instead.
bool Replica::can_acknowledge(Epoch epoch) const {
  return is_caught_up(epoch, epoch) && !is_unserved(epoch, maintenance_.get_retention().get_vote());
}

bool Replica::is_refused(const ObjectId& id) {
  if (id.epoch < store_.get_first_shard_epoch()) return true;
  if (!is_fenceable_batch(id)) return false;
  return std::ranges::any_of(
      store_.list_ids(id.epoch, ObjectKind::kFence), [&](const ObjectId& fence) {
        return is_fence_for_router(fence, id.source) && is_complete_fence(fence);
      });
}

// Spares the writers the wait for their next probe, which renews an entry.
void Replica::request_deferred_uploads(int64_t now_us) {
  std::erase_if(uploads_awaiting_peer_, [&](const auto& entry) {
    const auto& [id, writer] = entry.first;
    if (!peer_states_.has_state_since(timing_.get_start_us(id.epoch))) {
      return has_elapsed(now_us, entry.second.attempt_us, timing_.epoch_us);
    }
    request_content(now_us, writer, id, entry.second.size);
    return true;
  });
}

// Skips whole epochs, because a backlog may leave many uploads waiting for the catch-up.
void Replica::send_acknowledgements() {
  for (auto next = unanswered_uploads_.begin(); next != unanswered_uploads_.end();) {
    const Epoch epoch = next->first.epoch;
    const auto end = unanswered_uploads_.lower_bound({{epoch + 1, ObjectKind{}}, NodeId{}});
    if (!is_caught_up(epoch, epoch)) next = end;
    while (next != end) {
      const auto [id, writer] = *next++;
      if (writer_.is_pending(id)) continue;
      if (store_.contains_object(id) && writer_.get_error().empty() && can_acknowledge(epoch)) {
        send_upload_reply(writer, id, pb::UploadReply::DURABLE);
      }
      unanswered_uploads_.erase({id, writer});
    }
  }
}

pb::UploadReply Replica::make_upload_reply(const ObjectId& id,
                                           pb::UploadReply::Status status) const {
  pb::UploadReply reply;
  reply.set_id(encode_object_id(id));
  reply.set_status(status);
  for (const uint64_t incarnation : peers_.get_incarnations()) reply.add_incarnations(incarnation);
  return reply;
}

void Replica::send_upload_reply(NodeId writer, const ObjectId& id, pb::UploadReply::Status status,
                                uint16_t expected_shard_count) {
  CHECK_INVARIANT(status != pb::UploadReply::DURABLE || (!writer_.is_pending(id) && !handover_),
                  "{} is acknowledged before its fsync or after the handover",
                  format_object_id(id));
  if (status != pb::UploadReply::MISSING) credits_.remove_offer(id);
  pb::UploadReply reply = make_upload_reply(id, status);
  reply.set_expected_shard_count(expected_shard_count);
  transport_.send_message(writer, make_message(Channel::kUpload, reply));
}

}  // namespace flowstitch::collector
