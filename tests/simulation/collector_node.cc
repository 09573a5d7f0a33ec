#include "collector/coverage/report_service.h"
#include "collector/merge/epoch_merger.h"
#include "collector/versions/version_service.h"
#include "common/batch/byte_io.h"
#include "common/protocol/object_ids.h"
#include "tests/simulation/cluster.h"
#include "tests/simulation/fiber_store.h"
#include "tests/support/forwarding_disk.h"

namespace flowstitch::simulation {
namespace {

// Tells the checker of each object that a sync makes durable, and of each deleted epoch.
class ObservedDisk final : public ForwardingDisk {
 public:
  ObservedDisk(Cluster& cluster, Host& host)
      : ForwardingDisk(host.disk), cluster_(cluster), host_(host) {}

  void remove_path(const std::string& path) override {
    const Epoch epoch = std::strtoull(path.substr(path.rfind('/') + 1).c_str(), nullptr, 10);
    if (path == collector::get_epoch_directory(epoch)) {
      cluster_.storage_checker.check_deletion(host_.id.index, epoch);
      observed_sizes_.erase(observed_sizes_.lower_bound(path + '/'),
                            observed_sizes_.lower_bound(path + '0'));
    }
    announce_step(path);
    if (cluster_.profile == Profile::kCompaction && store_ != nullptr &&
        (path.ends_with(".objects") || is_saved_run(path))) {
      cluster_.run_checker.check_removal(host_.id.index, host_.disk, path,
                                         store_->get_first_retained_epoch());
    }
    host_.disk.remove_path(path);
    observed_sizes_.erase(path);  // A later segment may get the name of one whose write failed.
  }
  void append_to_file(const std::string& path, std::span<const std::string_view> parts) override {
    announce_step(path);
    host_.disk.append_to_file(path, parts);
  }
  void write_at(const std::string& path, uint64_t offset, std::string_view content) override {
    announce_step(path);
    if (path.starts_with(collector::kRunDirectory))
      cluster_.checker.increment_counter(is_saved_run(path) ? "repaired_run" : "copied_run");
    host_.disk.write_at(path, offset, content);
  }
  void link_file(const std::string& path, const std::string& new_path) override {
    announce_step(new_path);
    host_.disk.link_file(path, new_path);
  }

  void sync_file(const std::string& path) override {
    if (cluster_.bug == InjectedBug::kSkippedSync) return;
    announce_step(path);
    if (cluster_.bug == InjectedBug::kUnsyncedRuns && is_saved_run(path)) return;
    host_.disk.sync_file(path);
    const SharedBytes file = map_file(path);
    if (is_saved_run(path)) cluster_.run_checker.observe_run(host_.id.index, file);
    if (!path.ends_with(".objects")) return;
    const SharedBytes tail = file.substr(std::exchange(observed_sizes_[path], file.size()));
    for (const auto& [info, offset] : scan_object_file(tail.view()).objects) {
      const SharedBytes content = tail.substr(offset, info.size);
      if (compute_checksum(content.view()) != info.checksum) continue;
      if (cluster_.profile == Profile::kCompaction && info.id.kind == ObjectKind::kBatch) {
        cluster_.run_checker.observe_batch(host_.id.index, {info.id, content});
      }
      cluster_.grant_checker.observe_sync({info.id, content});
      cluster_.fence_checker.observe_sync(host_.id.index, {info.id, content});
      cluster_.storage_checker.observe_sync(host_.id.index, {info.id, content},
                                            host_.process->get_wrong_offset_us());
    }
  }

  void set_store(collector::LocalStore& store) { store_ = &store; }

 private:
  static bool is_saved_run(const std::string& path) {
    return path.starts_with(collector::kRunDirectory) && path.ends_with(".run");
  }

  void announce_step(const std::string& path) {
    if (cluster_.profile != Profile::kCompaction || store_ == nullptr) return;
    const Epoch epoch = std::strtoull(path.substr(path.find('/') + 1).c_str(), nullptr, 10);
    if (path.starts_with(collector::kRunDirectory) ||
        (path.starts_with("epochs/") && !store_->get_runs().list_runs(epoch, epoch).empty())) {
      cluster_.handle_compaction_step(host_);
    }
  }

  Cluster& cluster_;
  Host& host_;
  collector::LocalStore* store_ = nullptr;  // Null during its construction.
  std::map<std::string, size_t> observed_sizes_;
};

class UploadObserver final : public StateMachine {
 public:
  UploadObserver(FenceChecker& checker, uint16_t index) : checker_(checker), index_(index) {}

  void handle_message(int64_t /*now_us*/, NodeId source, const Message& message) override {
    if (source.role != Role::kRouter || message.channel != Channel::kUpload ||
        message.payload.size() == 0) {
      return;
    }
    const auto upload = parse_proto<pb::Upload>(message.header.view());
    checker_.observe_upload(index_, decode_object_id(upload.id()));
  }
  void handle_tick(int64_t /*now_us*/) override {}

 private:
  FenceChecker& checker_;
  uint16_t index_;
};

// Polls one collector for reports, and for all merged flows when the cluster asks for them.
class Client {
 public:
  Client(Cluster& cluster, Process& process)
      : cluster_(cluster),
        index_(process.get_host().id.index),
        shard_(index_ / kReplicaCount),
        executor_(process.add_executor(cluster.timing.epoch_us / 4)),
        store_(cluster, process, executor_),
        histories_(cluster.timing, cluster.traffic.get_states()[0].topology,
                   std::vector<bool>(cluster.get_router_count(), true)),
        reports_({cluster.timing, cluster.get_router_count(), shard_}, store_, histories_,
                 [&process] { return process.get_time_us(); }) {
    submit_poll();
  }

 private:
  void submit_poll() {
    const auto poll_collector = [this] {
      try {
        poll_reports();
        if (!cluster_.pending_full_reads.contains(index_)) return;
        check_routing_histories();
        check_all_flows();
      } catch (const UnavailableError&) {
        cluster_.checker.increment_counter("unavailable_answer");
      } catch (const CorruptDataError&) {
        cluster_.checker.increment_counter("corrupt_batch");
      }
    };
    executor_.submit_task(poll_collector, [this](int64_t) { submit_poll(); });
  }

  void poll_reports() {
    const Epoch open_epoch = cluster_.timing.get_epoch(cluster_.scheduler.get_time_us());
    const Epoch first =
        std::max(kFirstSimulatedEpoch, cluster_.storage.shards.first_epochs[shard_]);
    for (Epoch epoch = open_epoch - 1; epoch >= first; --epoch) {
      if (epoch + 1 < open_epoch && cluster_.checker.has_report(epoch) &&
          !cluster_.scheduler.draw_boolean(0.03)) {
        continue;
      }
      const collector::EpochReportPointer report = reports_.get_report(epoch);
      if (!report || !checked_revisions_.emplace(epoch, report->get_summary().revision()).second)
        continue;
      cluster_.checker.check_report(*report);
      cluster_.chain_checker.check_report(report->get_summary());
      cluster_.latest_summaries[epoch] = report->get_summary();
    }
  }

  // After the faults, the reliable feed has saved each of their epochs. It starts within the first.
  void check_routing_histories() {
    const Epoch end = kFirstSimulatedEpoch + kFaultEpochCount;
    if (!cluster_.has_reliable_feed ||
        cluster_.timing.get_epoch(cluster_.scheduler.get_time_us()) < end + 2) {
      return;
    }
    for (const auto& snapshot : store_.read_retained(kFirstSimulatedEpoch + 1, end - 1)) {
      cluster_.checker.increment_counter("checked_history");
      const std::string reason = histories_.build_history(*snapshot)->incomplete_reason;
      if (reason.empty()) continue;
      cluster_.checker.add_violation(Property::kRedundantFeeds,
                                     fmt::format("in epoch {}, {}", snapshot->epoch, reason));
    }
  }

  void check_all_flows() {
    std::vector<collector::MergedEpoch> epochs;
    EpochSnapshotPointer previous;
    for (const auto& stored : store_.read_retained(kFirstTimedEpoch, 2 * kFirstSimulatedEpoch)) {
      const EpochSnapshotPointer snapshot = store_.load_batches(stored);
      if (snapshot != stored) cluster_.checker.increment_counter("restored_epoch");
      if (snapshot->epoch < store_.get_first_served_epoch()) {
        previous = snapshot;
        continue;
      }
      const bool is_adjacent = previous && previous->epoch + 1 == snapshot->epoch;
      const collector::MergeInput input{snapshot, is_adjacent ? previous : nullptr};
      Timing timing = cluster_.timing;
      // A negative delay proves any two parts disjoint.
      if (cluster_.bug == InjectedBug::kMergeAddsDuplicates)
        timing.path_delay_us = -timing.epoch_us;
      epochs.emplace_back(input, SharedBytes(collector::merge_epoch(input, timing, {})));
      previous = snapshot;
    }
    cluster_.checker.check_merged_flows(shard_, epochs);
    cluster_.pending_full_reads.erase(index_);
  }

  Cluster& cluster_;
  uint16_t index_;
  uint16_t shard_;
  FiberExecutor& executor_;
  FiberStore store_;
  collector::HistoryBuilder histories_;
  collector::ReportService reports_;
  std::set<std::pair<Epoch, uint64_t>> checked_revisions_;
};

}  // namespace

void start_collector(Cluster& cluster, Process& process) {
  Host& host = process.get_host();
  const auto read_monotonic_us = [&] {
    return cluster.bug == InjectedBug::kWallClockAges ? process.get_system_time_us()
                                                      : cluster.scheduler.get_time_us();
  };
  auto& arrivals = process.add_component<collector::ArrivalNotifier>();
  collector::StoreOptions store_options{1, cluster.timing, read_monotonic_us};
  // In every other seed, a few batches exhaust the credits. Runs and bills need more room.
  if (cluster.hash_key_byte % 2 == 0 && cluster.profile != Profile::kPipeline &&
      cluster.profile != Profile::kCompaction) {
    store_options.max_pending_bytes = 8000;
  }
  if (cluster.bug != InjectedBug::kLostArrivals) {
    store_options.handle_arrival = [&](Epoch epoch) { arrivals.notify_listeners(epoch); };
  }
  auto& disk = process.add_component<ObservedDisk>(cluster, host);
  auto& store = process.add_component<collector::LocalStore>(disk, store_options);
  disk.set_store(store);
  cluster.local_stores[host.id.index] = &store;
  const collector::ReplicaOptions options{
      host.id.index, cluster.timing, cluster.storage.limits[host.id.index], cluster.storage.shards};
  const collector::ReplicaEnvironment environment{process, store, process.add_disk_executor(),
                                                  process.add_disk_executor()};
  process.add_component<UploadObserver>(cluster.fence_checker, host.id.index);
  cluster.replicas[host.id.index] =
      &process.add_component<collector::Replica>(options, environment, process.get_time_us());
  FiberExecutor& executor = process.add_executor(kMillisecondUs);
  process
      .add_component<collector::VersionService>(
          cluster.timing, process, process.add_component<FiberStore>(cluster, process, executor),
          executor)
      .set_shards(cluster.bug == InjectedBug::kLoneShards ? 0 : host.id.index,
                  cluster.bug == InjectedBug::kLoneShards ? ShardLayout() : cluster.storage.shards);
  process.add_component<Client>(cluster, process);
  if (cluster.profile == Profile::kRevisions) start_publisher(cluster, process);
  if (cluster.profile == Profile::kPipeline) start_pipeline(cluster, process, arrivals);
  if (cluster.profile == Profile::kCompaction)
    start_compaction(cluster, process, environment.write_executor);
  process.start_ticks(60 * kMillisecondUs);
}

}  // namespace flowstitch::simulation
