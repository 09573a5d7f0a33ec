// Three replicas and their compactors on one thread, with in-memory disks and links.
#pragma once

#include <gtest/gtest.h>

#include "collector/compaction/compactor.h"
#include "collector/replication/replica.h"
#include "common/flow/record.h"
#include "tests/support/forwarding_disk.h"
#include "tests/support/memory_disk.h"

namespace flowstitch::collector {

inline constexpr Timing kShardTiming{kSecondUs, 10 * kMillisecondUs, 0};
inline constexpr Epoch kPeriodEpochCount = 3;
inline constexpr Epoch kPeriodStart = 600'000'000;  // A test begins ten periods later.

using BatchRecords = std::map<ObjectId, std::vector<FlowRecord>>;

// Each key has two records, whose order a restored batch must keep.
StoredObject make_flow_batch(Epoch epoch, RouterId router, uint32_t record_count = 40);

// Throws Crash instead of making one of its changes.
class CrashingDisk final : public ForwardingDisk {
 public:
  struct Crash {};

  using ForwardingDisk::ForwardingDisk;

  void append_to_file(const std::string& path, std::span<const std::string_view> parts) override {
    count_change();
    ForwardingDisk::append_to_file(path, parts);
  }
  void write_at(const std::string& path, uint64_t offset, std::string_view content) override {
    count_change();
    ForwardingDisk::write_at(path, offset, content);
  }
  void link_file(const std::string& path, const std::string& new_path) override {
    count_change();
    ForwardingDisk::link_file(path, new_path);
  }
  void sync_file(const std::string& path) override {
    count_change();
    ForwardingDisk::sync_file(path);
  }
  void remove_path(const std::string& path) override {
    if (path.starts_with("scrub")) return ForwardingDisk::remove_path(path);
    count_change();
    ForwardingDisk::remove_path(path);
  }

  uint64_t remaining_change_count = UINT64_MAX;

 private:
  void count_change() {
    if (remaining_change_count-- == 0) throw Crash();
  }
};

struct CompactingProcess final : Transport, TaskExecutor {
  explicit CompactingProcess(Disk& host_disk) : disk(host_disk) {}

  void send_message(NodeId destination, Message message) override {
    outbox.emplace_back(destination, std::move(message));
  }
  size_t get_queued_bytes(NodeId) const override { return 0; }
  std::optional<Release> get_peer_release(NodeId) const override { return peer_release; }
  void submit_task(std::function<void()> task, std::function<void(int64_t)> completion) override {
    tasks.emplace_back(std::move(task), std::move(completion));
  }

  CrashingDisk disk;
  Release peer_release = kCurrentRelease;
  std::vector<std::pair<NodeId, Message>> outbox;
  std::vector<std::pair<std::function<void()>, std::function<void(int64_t)>>> tasks;
  std::optional<LocalStore> store;
  std::optional<Replica> replica;
  std::optional<Compactor> compactor;
};

class CompactingShard {
 public:
  CompactingShard();

  void start_replica(uint16_t index);
  void stop_replica(uint16_t index) { processes[index].reset(); }
  void wipe_replica(uint16_t index);
  LocalStore& get_store(uint16_t index) { return *processes[index]->store; }
  int64_t get_time_us() const { return now_us_; }
  double get_metric(uint16_t index, const std::string& name);

  // A process that meets a Crash stops.
  void run_for(int64_t duration_us);
  // Returns false after a minute.
  bool run_until(const std::function<bool()>& is_done);

  // Writes to the stores of the running replicas.
  void save_objects(const std::vector<StoredObject>& objects);
  // Two batches and a manifest per epoch.
  void save_period(Epoch first, uint32_t record_count = 40);
  void write_candidate(uint16_t index, Epoch first = kPeriodStart);
  // Writes all candidates, and runs until no replica has a batch of the period.
  bool compact_period(Epoch first = kPeriodStart);
  bool is_compacted(Epoch first = kPeriodStart);
  size_t count_batches(uint16_t index);
  std::vector<RunName> list_runs(uint16_t index) { return get_store(index).get_runs().list_runs(); }

  QuorumResult read_quorum(uint16_t index);
  // Both are empty if the read fails.
  BatchRecords read_records(uint16_t index, const QuorumResult& result);
  BatchRecords read_records(uint16_t index) { return read_records(index, read_quorum(index)); }
  bool has_all_records(uint16_t index) { return read_records(index) == saved_records; }

  MaintenanceOptions maintenance;  // For replicas that start later.
  BatchRecords saved_records;
  std::array<MemoryDisk, kReplicaCount> disks;
  std::array<std::unique_ptr<CompactingProcess>, kReplicaCount> processes;
  std::function<bool(const Message&)> should_deliver = [](const Message&) { return true; };

 private:
  void run_process(uint16_t index);

  int64_t now_us_ = kShardTiming.get_start_us(kPeriodStart + 10 * kPeriodEpochCount);
};

}  // namespace flowstitch::collector
