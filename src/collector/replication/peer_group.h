#pragma once

#include <array>

#include "collector/replication/object_writer.h"
#include "collector/replication/replication.pb.h"
#include "collector/replication/upload_credits.h"
#include "common/protocol/state_machine.h"

namespace flowstitch::collector {

using ReplicaIndex = uint16_t;  // Within a shard.

inline constexpr Epoch kLastEpoch = UINT64_MAX - 1;

// How long a replica waits for a reply before it asks again.
inline int64_t get_retry_interval_us(const Timing& timing) {
  return std::min(timing.epoch_us / 20, kSecondUs / 2);
}

// One replica's view of its shard: the incarnations, and the copying of objects between replicas.
class PeerGroup {
 public:
  PeerGroup(uint16_t collector_index, const Timing& timing, Transport& transport, LocalStore& store,
            ObjectWriter& writer, const UploadCredits& credits, TaskExecutor& copy_executor);

  std::array<ReplicaIndex, 2> get_peers() const;
  uint16_t get_collector_index(ReplicaIndex replica) const {
    return first_collector_index_ + replica;
  }
  // Throws InputError unless `node` is another replica of this shard.
  ReplicaIndex get_peer(NodeId node) const;

  // An incarnation rises at each start and whenever the replica finds that it has lost an object.
  const std::array<uint64_t, kReplicaCount>& get_incarnations() const { return incarnations_; }
  uint64_t get_own_incarnation() const { return incarnations_[self_]; }
  void register_incarnation(ReplicaIndex peer, uint64_t incarnation);
  void raise_own_incarnation(uint64_t incarnation);
  // Every later message carries `state`.
  void set_own_state(pb::ReplicaState state) { own_state_ = std::move(state); }

  uint64_t allocate_request_id() { return ++last_request_id_; }
  // Discards the message if the connection to `peer` is congested.
  void send_message(ReplicaIndex peer, pb::Replication message, SharedBytes payload = {});

  // Schedules one attempt to copy each absent object from `peer`. Returns how many of `ids` are not
  // durable yet. Unless `is_urgent`, it first gives the writers time to upload them directly.
  size_t fetch_objects(int64_t now_us, ReplicaIndex peer, std::span<const ObjectId> ids,
                       bool is_urgent);
  void send_fetch_requests(int64_t now_us);
  void handle_fetch_request(ReplicaIndex peer, const pb::Replication& request);
  // Reads requested objects off the event loop, as fast as the connections send them.
  void send_requested_copies();
  void handle_copy(int64_t now_us, ReplicaIndex peer, const pb::ObjectCopy& copy,
                   const SharedBytes& content);
  void handle_part(int64_t now_us, ReplicaIndex peer, const pb::ObjectPart& part,
                   const SharedBytes& content);
  // The request is repeated after the retry interval unless the stub has been written by then.
  void handle_stub(int64_t now_us, ReplicaIndex peer, const pb::StubCopy& stub);

  // When a peer last answered a request for an object.
  int64_t get_last_copy_us() const { return last_copy_us_; }
  uint64_t get_copy_count() const { return copy_count_; }

 private:
  struct FetchQueue {
    std::map<ObjectId, std::string> received_parts;         // The beginning of each large object.
    std::map<ObjectId, int64_t, std::greater<>> scheduled;  // With the earliest time to ask.
    std::set<ObjectId> requested;
    int64_t progress_us = 0;     // Of the last copy, or of the request that ended an idle period.
    bool has_timed_out = false;  // Until its next copy. The other peer is then asked as well.
  };

  struct CopyQueue {
    // Requested by the peer and not read yet, with the offset of the requested part.
    std::map<ObjectId, uint32_t, std::greater<>> ids;
    bool is_reading = false;
  };

  void start_copies(ReplicaIndex peer);
  void send_copy(ReplicaIndex peer, const ObjectRecord& record, uint32_t offset);
  void send_stub(ReplicaIndex peer, const ObjectId& id);
  void end_request(int64_t now_us, ReplicaIndex peer, const ObjectId& id);
  size_t get_queued_bytes(ReplicaIndex peer) const;
  // True if a request to `peer` for `id` would be redundant.
  bool is_requested(ReplicaIndex peer, const ObjectId& id) const;

  ReplicaIndex self_;
  uint16_t first_collector_index_;
  int64_t retry_interval_us_;
  Transport& transport_;
  LocalStore& store_;
  ObjectWriter& writer_;
  const UploadCredits& credits_;
  TaskExecutor& copy_executor_;
  std::array<uint64_t, kReplicaCount> incarnations_{};
  std::array<FetchQueue, kReplicaCount> queues_;
  std::array<CopyQueue, kReplicaCount> copy_queues_;
  pb::ReplicaState own_state_;
  uint64_t message_count_ = 0;
  uint64_t last_request_id_ = 0;
  uint64_t copy_count_ = 0;
  int64_t last_copy_us_ = 0;
};

}  // namespace flowstitch::collector
