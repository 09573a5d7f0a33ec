#include "tests/collector/replication/test_shard.h"

#include "common/base/log.h"
#include "common/batch/batch_encoder.h"
#include "common/protocol/fence.h"
#include "common/protocol/manifest.pb.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kStepUs = 5 * kMillisecondUs;

}  // namespace

StoredObject make_batch(Epoch epoch, uint32_t sequence, uint32_t record_count) {
  const BatchInfo info{
      .epoch = epoch, .incarnation = 1, .sequence = sequence, .router = kRouter.index};
  std::string content = encode_batch(info, record_count, [&](uint32_t index, FlowRecord& record) {
    record.key.src_port = index;
    record.context.router = kRouter.index;
    record.parts[0] = {{1, 40 + index, kTiming.get_start_us(epoch), kTiming.get_start_us(epoch)}};
  });
  return {{epoch, ObjectKind::kBatch, kRouter.index, 1, sequence}, SharedBytes(std::move(content))};
}

StoredObject make_manifest(Epoch epoch) {
  pb::Manifest manifest;
  manifest.set_format_version(1);
  return {{epoch, ObjectKind::kManifest, kRouter.index, 1, 0},
          SharedBytes(manifest.SerializeAsString())};
}

StoredObject make_fence(Epoch epoch, bool is_complete) {
  return {make_fence_id(epoch, kRouter.index,
                        is_complete ? FenceKind::kComplete : FenceKind::kIncomplete),
          SharedBytes(std::string(kFenceContent))};
}

void ManualExecutor::run_tasks(int64_t now_us) {
  for (const auto& [task, completion] : std::exchange(tasks_, {})) {
    task();
    completion(now_us);
  }
}

std::vector<StateMachine*> TestProcess::list_machines() {
  if (!clock->is_admitted()) return {&*agreement};
  return {&*agreement, replica ? static_cast<StateMachine*>(&*replica) : &*uploader};
}

ShardTest::ShardTest() {
  set_log_level(LogLevel::kOff);
  start_all_replicas();
  start_writer(kRouter);
  start_writer(kController);
  run_for(10 * kStepUs);
}

// Every host has booted at time 0, and starts with an admitted time.
TestProcess& ShardTest::start_process(NodeId node) {
  TestProcess& process = processes_[node];
  const HostClocks clocks{"", [this, node] { return now_us_ + clock_offsets_us_[node]; },
                          [this, node] { return clock_steps_us_[node]; }};
  pb::ClockRecord& record = clock_records_[node];
  process.clock.emplace(kTiming, clocks, record);
  const auto save_record = [&record](const pb::ClockRecord& saved) { record = saved; };
  process.agreement.emplace(ClockAgreementOptions{node, kTiming, kReplicaCount, save_record},
                            *process.clock, process, process.executor);
  return process;
}

void ShardTest::start_replica(uint16_t index, const MaintenanceOptions& options) {
  stop_replica(index);
  ++now_us_;
  TestProcess& process = start_process(get_collector(index));
  process.store.emplace(get_disk(index), StoreOptions{1, kTiming, [this] { return monotonic_us_; },
                                                      max_pending_bytes_});
  const ReplicaEnvironment environment{process, *process.store, process.executor, process.executor};
  process.replica.emplace(ReplicaOptions{index, kTiming, options, shards_}, environment,
                          get_time_us(get_collector(index)));
}

void ShardTest::start_all_replicas(const MaintenanceOptions& options) {
  for (uint16_t index = 0; index < kReplicaCount; ++index) start_replica(index, options);
}

void ShardTest::stop_replica_in_order(uint16_t index) {
  bool has_ended = false;
  get_process(index).replica->start_handover([&] { has_ended = true; });
  while (!has_ended) run_for(kStepUs);
  stop_replica(index);
}

void ShardTest::start_writer(NodeId writer, const UploaderOptions& options) {
  processes_.erase(writer);
  TestProcess& process = start_process(writer);
  process.uploader.emplace(
      options, process,
      [this](int64_t, const UploadResult& result) { results_[result.id] = result.is_saved; },
      &disks_[writer], &process.executor);
}

void ShardTest::edit_file(NodeId node, const std::string& path,
                          const std::function<void(std::string&)>& edit_content) {
  MemoryDisk& disk = disks_.at(node);
  std::string content(disk.map_file(path).view());
  edit_content(content);
  disk.remove_path(path);
  disk.append_to_file(path, std::array<std::string_view, 1>{content});
}

void ShardTest::isolate_node(NodeId node) {
  for (const auto& [other_node, disk] : disks_) {
    block_link(node, other_node);
    block_link(other_node, node);
  }
}

void ShardTest::run_for(int64_t duration_us) {
  for (const int64_t end_us = now_us_ + duration_us; now_us_ < end_us; now_us_ += kStepUs) {
    for (auto& [node, process] : processes_) {
      for (StateMachine* machine : process.list_machines()) machine->handle_tick(get_time_us(node));
      if (!process.is_disk_stalled) process.executor.run_tasks(get_time_us(node));
      deliver_messages(node, process);
    }
    monotonic_us_ += kStepUs;
  }
}

void ShardTest::upload_objects(const std::vector<StoredObject>& objects, NodeId writer) {
  std::vector<UploadObject> uploads;
  for (const StoredObject& object : objects) uploads.push_back({object});
  processes_.at(writer).uploader->add_objects(now_us_, std::move(uploads));
  run_for(20 * kStepUs);
}

std::vector<StoredObject> ShardTest::upload_epochs(Epoch first, Epoch last) {
  std::vector<StoredObject> objects;
  for (Epoch epoch = first; epoch <= last; ++epoch) {
    objects.insert(objects.end(), {make_batch(epoch, 0), make_manifest(epoch)});
  }
  upload_objects(objects);
  run_for(3 * kSecondUs);
  return objects;
}

std::optional<bool> ShardTest::get_result(const StoredObject& object) const {
  return results_.contains(object.id) ? std::optional(results_.at(object.id)) : std::nullopt;
}

void ShardTest::save_fence(const StoredObject& fence) {
  get_process(0).replica->write_quorum(get_time_us(get_collector(0)), fence, [](auto&&...) {});
  run_for(kSecondUs);
}

ShardTest::Contents ShardTest::read_quorum(uint16_t index, Epoch first, Epoch last) {
  std::optional<QuorumResult> result;
  get_process(index).replica->read_quorum(
      get_time_us(get_collector(index)), first, last,
      [&](int64_t, QuorumResult value) { result = std::move(value); });
  while (!result) run_for(kStepUs);
  Contents contents;
  for (const auto& snapshot : make_snapshots(*get_process(index).store, *result)) {
    contents.merge(get_contents(snapshot->objects));
  }
  std::erase_if(contents,
                [](const auto& entry) { return entry.first.kind == ObjectKind::kExpiry; });
  return contents;
}

std::string ShardTest::get_read_error(uint16_t index, Epoch first, Epoch last) {
  try {
    read_quorum(index, first, last);
    return "";
  } catch (const UnavailableError& error) {
    return error.what();
  }
}

double ShardTest::get_metric(uint16_t index, const std::string& name) {
  Metrics metrics;
  get_process(index).replica->collect_metrics(metrics);
  return std::ranges::find(metrics, name, &Metrics::value_type::name)->value;
}

bool ShardTest::has_valid_copy(uint16_t index, const StoredObject& object) {
  // A store on a copy of the disk shows what a power loss would leave, and repairs nothing.
  MemoryDisk disk = get_disk(index);
  disk.lose_unsynced_data([](size_t) { return 0; });
  const auto record = LocalStore(disk).read_verified_object(object.id);
  return record && record->content.view() == object.content.view();
}

ShardTest::Contents ShardTest::get_contents(const std::vector<StoredObject>& objects) {
  Contents contents;
  for (const auto& [id, content] : objects) contents.emplace(id, content.view());
  return contents;
}

void ShardTest::deliver_messages(NodeId source, TestProcess& process) {
  for (const auto& [destination, message] : std::exchange(process.outbox, {})) {
    if (processes_.contains(destination) && !blocked_links_.contains({source, destination}) &&
        !(should_drop_message_ && should_drop_message_(source, message))) {
      for (StateMachine* machine : processes_.at(destination).list_machines()) {
        machine->handle_message(get_time_us(destination), source, message);
      }
    }
  }
}

}  // namespace flowstitch::collector
