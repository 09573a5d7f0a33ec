#include "collector/replication/peer_group.h"

#include <algorithm>
#include <string>

#include "common/base/elapsed.h"
#include "common/base/invariant.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{32} << 20;
// Copies fill only a part of the send queue, so that no other message is discarded for them.
constexpr size_t kMaxQueuedCopyBytes = size_t{12} << 20;
constexpr size_t kCopyBytesPerTask = size_t{4} << 20;
constexpr size_t kFetchWindow = 256;
constexpr size_t kPartBytes = size_t{4} << 20;
static_assert(kMaxObjectBytes < kMaxMessageBytes);

}  // namespace

PeerGroup::PeerGroup(uint16_t collector_index, const Timing& timing, Transport& transport,
                     LocalStore& store, ObjectWriter& writer, const UploadCredits& credits,
                     TaskExecutor& copy_executor)
    : self_(collector_index % kReplicaCount),
      first_collector_index_(collector_index - self_),
      retry_interval_us_(get_retry_interval_us(timing)),
      transport_(transport),
      store_(store),
      writer_(writer),
      credits_(credits),
      copy_executor_(copy_executor) {}

std::array<ReplicaIndex, 2> PeerGroup::get_peers() const {
  return {static_cast<ReplicaIndex>((self_ + 1) % kReplicaCount),
          static_cast<ReplicaIndex>((self_ + 2) % kReplicaCount)};
}

ReplicaIndex PeerGroup::get_peer(NodeId node) const {
  const auto peer = static_cast<ReplicaIndex>(node.index - first_collector_index_);
  if (node.role != Role::kCollector || peer >= kReplicaCount || peer == self_) {
    throw InputError("only the other replicas of this shard may send replication messages");
  }
  return peer;
}

void PeerGroup::register_incarnation(ReplicaIndex peer, uint64_t incarnation) {
  incarnations_[peer] = std::max(incarnations_[peer], incarnation);
}

void PeerGroup::raise_own_incarnation(uint64_t incarnation) {
  CHECK_INVARIANT(incarnation > incarnations_[self_], "incarnation {} follows {}", incarnation,
                  incarnations_[self_]);
  incarnations_[self_] = incarnation;
}

void PeerGroup::send_message(ReplicaIndex peer, pb::Replication message, SharedBytes payload) {
  const NodeId node{Role::kCollector, get_collector_index(peer)};
  if (transport_.get_queued_bytes(node) > kMaxQueuedBytes) return;
  message.set_incarnation(get_own_incarnation());
  *message.mutable_state() = own_state_;
  message.mutable_state()->set_sequence(++message_count_);
  transport_.send_message(node, make_message(Channel::kReplication, message, std::move(payload)));
}

size_t PeerGroup::fetch_objects(int64_t now_us, ReplicaIndex peer, std::span<const ObjectId> ids,
                                bool is_urgent) {
  size_t missing_count = 0;
  for (const ObjectId& id : ids) {
    if (store_.is_deleted(id.epoch) || store_.contains_object(id)) continue;
    ++missing_count;
    if (writer_.is_pending(id) || is_requested(peer, id) || store_.is_repair_suspended(id.epoch)) {
      continue;
    }
    queues_[peer].scheduled.try_emplace(id, is_urgent ? now_us : now_us + retry_interval_us_ / 2);
  }
  return missing_count;
}

void PeerGroup::send_fetch_requests(int64_t now_us) {
  for (const ReplicaIndex peer : get_peers()) {
    auto& [received_parts, scheduled, requested, progress_us, has_timed_out] = queues_[peer];
    std::erase_if(received_parts,
                  [&](const auto& entry) { return writer_.is_present(entry.first); });
    if (!requested.empty() && has_elapsed(now_us, progress_us, retry_interval_us_)) {
      requested.clear();
      has_timed_out = true;
    }
    if (requested.empty()) progress_us = now_us;
    if (!writer_.can_accept(now_us) || requested.size() > kFetchWindow / 2) continue;
    std::vector<ObjectId> ids;
    for (auto entry = scheduled.begin();
         entry != scheduled.end() && requested.size() < kFetchWindow;) {
      const auto [id, due_us] = *entry++;
      // A copy would cross the network beside the router's own upload.
      if (now_us < due_us || credits_.is_expected_soon(id)) continue;
      scheduled.erase(id);
      if (is_requested(peer, id) || writer_.is_present(id)) continue;
      requested.insert(id);
      ids.push_back(id);
    }
    if (ids.empty()) continue;
    pb::Replication message;
    message.set_requested_ids(encode_object_ids(ids));
    for (const auto& [id, content] : received_parts) {
      pb::PartRequest& part = *message.add_requested_parts();
      part.set_id(encode_object_id(id));
      part.set_offset(content.size());
    }
    send_message(peer, std::move(message));
  }
}

size_t PeerGroup::get_queued_bytes(ReplicaIndex peer) const {
  return transport_.get_queued_bytes({Role::kCollector, get_collector_index(peer)});
}

void PeerGroup::handle_fetch_request(ReplicaIndex peer, const pb::Replication& request) {
  auto& ids = copy_queues_[peer].ids;
  for (const ObjectId& id : decode_object_ids(request.requested_ids())) ids[id] = 0;
  for (const pb::PartRequest& part : request.requested_parts()) {
    const auto entry = ids.find(decode_object_id(part.id()));
    if (entry != ids.end()) entry->second = part.offset();
  }
  // A peer exceeds its window only after a timeout, and then repeats what it still needs.
  while (ids.size() > kFetchWindow) ids.erase(std::prev(ids.end()));
  start_copies(peer);
}

void PeerGroup::send_requested_copies() {
  for (const ReplicaIndex peer : get_peers()) start_copies(peer);
}

void PeerGroup::start_copies(ReplicaIndex peer) {
  CopyQueue& queue = copy_queues_[peer];
  if (queue.is_reading || queue.ids.empty() || get_queued_bytes(peer) > kMaxQueuedCopyBytes) return;
  queue.is_reading = true;
  const auto records = std::make_shared<std::map<ObjectId, std::optional<ObjectRecord>>>();
  copy_executor_.submit_task(
      [&store = store_, records, ids = queue.ids] {
        size_t byte_count = 0;
        for (const auto& [id, offset] : ids) {
          const auto& record = (*records)[id] = store.read_verified_object(id);
          if (!record) continue;
          byte_count += record->info.size;
          if (byte_count >= kCopyBytesPerTask) break;
        }
      },
      [this, peer, records, &queue](int64_t /*now_us*/) {
        for (const auto& [id, record] : *records) {
          const auto request = queue.ids.extract(id);
          if (record) send_copy(peer, *record, request ? request.mapped() : 0);
        }
        queue.is_reading = false;
        start_copies(peer);
      });
}

void PeerGroup::send_copy(ReplicaIndex peer, const ObjectRecord& record, uint32_t offset) {
  if (is_stub(record.info.id, record.info.size)) return send_stub(peer, record.info.id);
  const bool is_whole = record.info.size <= kMaxObjectBytes;
  pb::Replication message;
  pb::ObjectCopy& copy =
      is_whole ? *message.mutable_copy() : *message.mutable_part()->mutable_object();
  copy.set_id(encode_object_id(record.info.id));
  copy.set_checksum(record.info.checksum);
  copy.set_min_age_us(store_.get_min_age_us(record.info.id.epoch));
  if (is_whole) return send_message(peer, std::move(message), record.content);
  offset = std::min(offset, record.info.size);
  message.mutable_part()->set_total_size(record.info.size);
  message.mutable_part()->set_offset(offset);
  send_message(peer, std::move(message), record.content.substr(offset, kPartBytes));
}

void PeerGroup::send_stub(ReplicaIndex peer, const ObjectId& id) {
  pb::Replication message;
  pb::StubCopy& stub = *message.mutable_stub();
  stub.set_id(encode_object_id(id));
  stub.set_min_age_us(store_.get_min_age_us(id.epoch));
  for (const RunName& name : store_.get_runs().list_runs(id.epoch, id.epoch))
    stub.add_run_names(format_run_name(name));
  send_message(peer, std::move(message));
}

void PeerGroup::handle_part(int64_t now_us, ReplicaIndex peer, const pb::ObjectPart& part,
                            const SharedBytes& content) {
  const ObjectId id = decode_object_id(part.object().id());
  FetchQueue& queue = queues_[peer];
  std::string& received = queue.received_parts[id];
  if (part.offset() != received.size()) return;
  received += content.view();
  if (received.size() >= part.total_size()) {
    const SharedBytes whole(std::move(queue.received_parts.extract(id).mapped()));
    return handle_copy(now_us, peer, part.object(), whole);
  }
  queue.requested.erase(id);
  queue.scheduled[id] = queue.progress_us = now_us;
  queue.has_timed_out = false;
  send_fetch_requests(now_us);
}

void PeerGroup::handle_copy(int64_t now_us, ReplicaIndex peer, const pb::ObjectCopy& copy,
                            const SharedBytes& content) {
  const ObjectId id = decode_object_id(copy.id());
  end_request(now_us, peer, id);
  ++copy_count_;
  writer_.add_object(now_us, id, content, copy.checksum(), std::max<int64_t>(copy.min_age_us(), 0));
  send_fetch_requests(now_us);
}

void PeerGroup::handle_stub(int64_t now_us, ReplicaIndex peer, const pb::StubCopy& stub) {
  const ObjectId id = decode_object_id(stub.id());
  end_request(now_us, peer, id);
  queues_[peer].scheduled[id] = now_us + retry_interval_us_;
  send_fetch_requests(now_us);
}

void PeerGroup::end_request(int64_t now_us, ReplicaIndex peer, const ObjectId& id) {
  for (FetchQueue& queue : queues_) queue.requested.erase(id);
  queues_[peer].progress_us = last_copy_us_ = now_us;
  queues_[peer].has_timed_out = false;
}

bool PeerGroup::is_requested(ReplicaIndex peer, const ObjectId& id) const {
  return std::ranges::any_of(get_peers(), [&](ReplicaIndex asked_peer) {
    const FetchQueue& queue = queues_[asked_peer];
    return queue.requested.contains(id) && (asked_peer == peer || !queue.has_timed_out);
  });
}

}  // namespace flowstitch::collector
