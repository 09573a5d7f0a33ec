// Three replicas and one router's uploader on one thread, with in-memory disks and links.
#pragma once

#include <gtest/gtest.h>

#include "collector/replication/replica.h"
#include "common/clock/clock_agreement.h"
#include "common/upload/uploader.h"
#include "tests/support/memory_disk.h"

namespace flowstitch::collector {

inline constexpr Timing kTiming{4 * kSecondUs, 10 * kMillisecondUs, 0};
inline constexpr Epoch kEpoch = 500'000'000;  // Begins when a test does.
inline constexpr NodeId kRouter{Role::kRouter, 7};
inline constexpr NodeId kController{Role::kController, 0};

inline NodeId get_collector(uint16_t index) { return {Role::kCollector, index}; }
StoredObject make_batch(Epoch epoch, uint32_t sequence, uint32_t record_count = 10);
StoredObject make_manifest(Epoch epoch);
StoredObject make_fence(Epoch epoch, bool is_complete = true);

// Runs its tasks only when told to.
class ManualExecutor final : public TaskExecutor {
 public:
  void submit_task(std::function<void()> task, std::function<void(int64_t)> completion) override {
    tasks_.emplace_back(std::move(task), std::move(completion));
  }
  void run_tasks(int64_t now_us);

 private:
  std::vector<std::pair<std::function<void()>, std::function<void(int64_t)>>> tasks_;
};

// The state of one node that a crash loses.
struct TestProcess final : Transport {
  void send_message(NodeId destination, Message message) override {
    outbox.emplace_back(destination, std::move(message));
  }
  size_t get_queued_bytes(NodeId) const override { return 0; }
  std::optional<Release> get_peer_release(NodeId peer) const override {
    return former_release_peers.contains(peer) ? Release::kVersion6 : kCurrentRelease;
  }
  // The replica or uploader runs only once the time is admitted.
  std::vector<StateMachine*> list_machines();

  std::vector<std::pair<NodeId, Message>> outbox;
  ManualExecutor executor;
  bool is_disk_stalled = false;
  std::set<NodeId> former_release_peers;
  std::optional<AdmittedClock> clock;
  std::optional<ClockAgreement> agreement;
  std::optional<LocalStore> store;
  std::optional<Replica> replica;
  std::optional<Uploader> uploader;
};

class ShardTest : public testing::Test {
 protected:
  using Contents = std::map<ObjectId, std::string>;

  ShardTest();

  // Both replace a running process.
  void start_replica(uint16_t index, const MaintenanceOptions& options = {});
  void start_writer(NodeId writer, const UploaderOptions& options = {kTiming});
  void stop_replica(uint16_t index) { processes_.erase(get_collector(index)); }
  void start_all_replicas(const MaintenanceOptions& options = {});
  // The next process of `node` must ask for the time.
  void reboot_host(NodeId node) { clock_records_[node].set_boot_id("former"); }
  // As SIGTERM does.
  void stop_replica_in_order(uint16_t index);
  MemoryDisk& get_disk(uint16_t index) { return disks_[get_collector(index)]; }
  TestProcess& get_process(uint16_t index) { return processes_.at(get_collector(index)); }
  void edit_file(NodeId node, const std::string& path,
                 const std::function<void(std::string&)>& edit_content);

  // Loses the messages from `source` to `destination`.
  void block_link(NodeId source, NodeId destination) {
    blocked_links_.emplace(source, destination);
  }
  void isolate_node(NodeId node);
  void run_for(int64_t duration_us);

  // Adds the objects to the uploader of `writer`, and runs for a few round trips.
  void upload_objects(const std::vector<StoredObject>& objects, NodeId writer = kRouter);
  // A batch and a manifest for each epoch. Runs until all replicas have indexed them.
  std::vector<StoredObject> upload_epochs(Epoch first, Epoch last);
  // Whether `object` was saved; empty while it has no result.
  std::optional<bool> get_result(const StoredObject& object) const;
  // As the version service of replica 0 does. Runs for a second.
  void save_fence(const StoredObject& fence);
  // Runs until the read ends, and omits expiry objects. Throws UnavailableError if it fails.
  Contents read_quorum(uint16_t index, Epoch first = 0, Epoch last = UINT64_MAX);
  // The error of a read; empty if it succeeds.
  std::string get_read_error(uint16_t index, Epoch first = 0, Epoch last = UINT64_MAX);
  double get_metric(uint16_t index, const std::string& name);
  bool has_valid_copy(uint16_t index, const StoredObject& object);
  static Contents get_contents(const std::vector<StoredObject>& objects);

  int64_t now_us_ = kTiming.get_start_us(kEpoch);  // True time. Raising it skips epochs.
  int64_t monotonic_us_ = 0;
  std::map<NodeId, int64_t> clock_offsets_us_;  // Errors of the admitted times.
  std::map<NodeId, int64_t> clock_steps_us_;    // Of the system clocks.
  std::map<NodeId, pb::ClockRecord> clock_records_;
  ShardLayout shards_;  // These three are for replicas that start later.
  uint64_t max_pending_bytes_ = StoreOptions().max_pending_bytes;
  std::map<NodeId, MemoryDisk> disks_;
  std::map<NodeId, TestProcess> processes_;
  std::set<std::pair<NodeId, NodeId>> blocked_links_;
  std::function<bool(NodeId source, const Message& message)> should_drop_message_;
  std::map<ObjectId, bool> results_;

 private:
  TestProcess& start_process(NodeId node);
  int64_t get_time_us(NodeId node) { return processes_.at(node).clock->get_time_us(); }
  void deliver_messages(NodeId source, TestProcess& process);
};

}  // namespace flowstitch::collector
