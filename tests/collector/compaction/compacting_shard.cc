#include "tests/collector/compaction/compacting_shard.h"

#include "common/protocol/manifest.pb.h"
#include "tests/support/record_builder.h"
#include "tests/support/run_candidates.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kShardStepUs = 10 * kMillisecondUs;

}  // namespace

StoredObject make_flow_batch(Epoch epoch, RouterId router, uint32_t record_count) {
  const BatchInfo info{.epoch = epoch, .incarnation = 1, .router = router};
  std::string content = encode_batch(info, record_count, [&](uint32_t index, FlowRecord& record) {
    const int64_t time_us = kShardTiming.get_start_us(epoch) + index * 7919 % 900'000;
    record = {.key = make_flow_key(index / 2 + 10 * router), .version = 2 - index % 2};
    record.context.router = router;
    record.parts[0] = {{1 + index % 3, 120 + index * 31 % 1400, time_us, time_us}, {60, 60}};
  });
  return {{epoch, ObjectKind::kBatch, router, 1, 0}, SharedBytes(std::move(content))};
}

CompactingShard::CompactingShard() {
  set_log_level(LogLevel::kOff);
  for (uint16_t index = 0; index < kReplicaCount; ++index) start_replica(index);
  run_for(kSecondUs / 4);
}

void CompactingShard::start_replica(uint16_t index) {
  ++now_us_;
  processes[index] = std::make_unique<CompactingProcess>(disks[index]);
  CompactingProcess& process = *processes[index];
  LocalStore& store = process.store.emplace(
      process.disk, StoreOptions{1, kShardTiming, [this] { return now_us_; }});
  process.replica.emplace(ReplicaOptions{index, kShardTiming, maintenance},
                          ReplicaEnvironment{process, store, process, process}, now_us_);
  process.compactor.emplace(CompactionOptions{index, kShardTiming, kPeriodEpochCount,
                                              kPeriodEpochCount, get_test_candidate_path},
                            CompactionEnvironment{process, store, process, process, process});
  process.replica->set_stub_handler(std::bind_front(&Compactor::receive_stub, &*process.compactor));
}

void CompactingShard::wipe_replica(uint16_t index) {
  stop_replica(index);
  disks[index] = {};
  start_replica(index);
}

double CompactingShard::get_metric(uint16_t index, const std::string& name) {
  Metrics metrics;
  processes[index]->compactor->collect_metrics(metrics);
  processes[index]->replica->collect_metrics(metrics);
  return std::ranges::find(metrics, name, &Metric::name)->value;
}

void CompactingShard::run_for(int64_t duration_us) {
  for (const int64_t end_us = now_us_ + duration_us; now_us_ < end_us; now_us_ += kShardStepUs) {
    for (uint16_t index = 0; index < kReplicaCount; ++index) {
      try {
        if (processes[index]) run_process(index);
      } catch (const CrashingDisk::Crash&) {
        stop_replica(index);
      }
    }
  }
}

void CompactingShard::run_process(uint16_t index) {
  CompactingProcess& process = *processes[index];
  process.replica->handle_tick(now_us_);
  process.compactor->handle_tick(now_us_);
  for (const auto& [task, completion] : std::exchange(process.tasks, {})) {
    task();
    completion(now_us_);
  }
  for (const auto& [destination, message] : std::exchange(process.outbox, {})) {
    if (!should_deliver(message)) continue;
    if (const auto& receiver = processes.at(destination.index)) {
      receiver->replica->handle_message(now_us_, {Role::kCollector, index}, message);
      receiver->compactor->handle_message(now_us_, {Role::kCollector, index}, message);
    }
  }
}

bool CompactingShard::run_until(const std::function<bool()>& is_done) {
  for (const int64_t end_us = now_us_ + 60 * kSecondUs; now_us_ < end_us; run_for(kShardStepUs)) {
    if (is_done()) return true;
  }
  return false;
}

void CompactingShard::save_objects(const std::vector<StoredObject>& objects) {
  std::vector<ObjectRecord> records;
  for (const auto& [id, content] : objects) {
    records.push_back(
        {{id, compute_checksum(content.view()), static_cast<uint32_t>(content.size())}, content});
    if (id.kind == ObjectKind::kBatch) saved_records[id] = decode_batch(content.view());
  }
  for (const auto& process : processes) {
    if (process) process->store->write_objects(records);
  }
}

void CompactingShard::save_period(Epoch first, uint32_t record_count) {
  pb::Manifest manifest;
  manifest.set_format_version(1);
  for (Epoch epoch = first; epoch < first + kPeriodEpochCount; ++epoch) {
    save_objects(
        {make_flow_batch(epoch, 0, record_count),
         make_flow_batch(epoch, 1, record_count),
         {{epoch, ObjectKind::kManifest, 0, 1, 0}, SharedBytes(manifest.SerializeAsString())}});
  }
}

void CompactingShard::write_candidate(uint16_t index, Epoch first) {
  const auto inputs = read_test_inputs(get_store(index), first, first + kPeriodEpochCount - 1);
  save_test_candidate(disks[index], first, write_test_run(inputs, kShardTiming));
}

bool CompactingShard::compact_period(Epoch first) {
  for (uint16_t index = 0; index < kReplicaCount; ++index) write_candidate(index, first);
  return run_until([&] { return is_compacted(first); });
}

bool CompactingShard::is_compacted(Epoch first) {
  return std::ranges::all_of(processes, [&](const auto& process) {
    return process && process->replica->get_health().is_caught_up &&
           process->store->find_epochs_with_batches(first, first + kPeriodEpochCount - 1).empty();
  });
}

size_t CompactingShard::count_batches(uint16_t index) {
  size_t count = 0;
  for (const EpochSelection& selection : get_store(index).select_epochs(0, kLastEpoch)) {
    count += get_store(index).list_batches_with_content(selection.epoch).size();
  }
  return count;
}

QuorumResult CompactingShard::read_quorum(uint16_t index) {
  std::optional<QuorumResult> result;
  processes[index]->replica->read_quorum(
      now_us_, kFirstTimedEpoch, kLastEpoch,
      [&](int64_t, QuorumResult value) { result = std::move(value); });
  while (!result) run_for(kShardStepUs);
  return *result;
}

BatchRecords CompactingShard::read_records(uint16_t index, const QuorumResult& result) {
  BatchRestorer restorer(get_store(index), {.repair_timeout_us = 0});
  BatchRecords records;
  try {
    for (const EpochSnapshotPointer& snapshot : make_snapshots(get_store(index), result)) {
      const EpochSnapshotPointer loaded = restorer.load_batches(snapshot);
      for (const auto& [id, content] : get_objects(loaded, ObjectKind::kBatch))
        records[id] = decode_batch(content.view());
    }
  } catch (const UnavailableError&) {
    records.clear();
  }
  return records;
}

}  // namespace flowstitch::collector
