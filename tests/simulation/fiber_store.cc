#include "tests/simulation/fiber_store.h"

#include "collector/replication/matching_objects.h"
#include "collector/replication/pinned_snapshot.h"

namespace flowstitch::simulation {
namespace {

constexpr uint64_t kConstantDigest = 1;

std::string get_cache_file_path(Epoch epoch, std::string_view name) {
  return fmt::format("{}/cache/{}", collector::get_epoch_directory(epoch), name);
}

}  // namespace

FiberStore::FiberStore(Cluster& cluster, Process& process, FiberExecutor& executor)
    : cluster_(cluster),
      process_(process),
      executor_(executor),
      replica_(*cluster.replicas.at(process.get_host().id.index)),
      store_(*cluster.local_stores.at(process.get_host().id.index)) {}

std::vector<EpochDigest> FiberStore::list_local_epochs(Epoch first, Epoch last) {
  std::vector<EpochDigest> epochs = store_.list_served_epochs(first, last);
  if (cluster_.bug == InjectedBug::kConstantDigests) {
    for (EpochDigest& epoch : epochs) epoch.digest = kConstantDigest;
  }
  return epochs;
}

EpochSnapshotPointer FiberStore::read_local(Epoch epoch) {
  return store_.make_snapshot(store_.read_inventory(epoch).first);
}

std::vector<EpochSnapshotPointer> FiberStore::read_retained(Epoch first, Epoch last) {
  const auto pinned = SnapshotScope::get_snapshot();
  const auto result = pinned ? pinned->select_epochs(store_, first, last) : std::nullopt;
  auto snapshots =
      result ? collector::make_snapshots(store_, *result) : read_from_replicas(first, last);
  if (cluster_.bug == InjectedBug::kConstantDigests && first >= kFirstTimedEpoch) {
    for (EpochSnapshotPointer& snapshot : snapshots) {
      snapshot = std::make_shared<EpochSnapshot>(
          EpochSnapshot{snapshot->epoch, kConstantDigest, snapshot->objects});
    }
  }
  return snapshots;
}

std::vector<StoredObject> FiberStore::read_matching_objects(Epoch epoch, ObjectKind kind,
                                                            const ObjectIdFilter& is_selected) {
  const auto pinned = SnapshotScope::get_snapshot();
  const auto result = pinned ? pinned->select_epochs(store_, epoch, epoch) : std::nullopt;
  if (!result) read_from_replicas(epoch, epoch);
  return collector::select_matching_objects(store_, result.value_or(result_), kind, is_selected);
}

std::shared_ptr<PinnedSnapshot> FiberStore::pin_epochs(Epoch first, Epoch last) {
  read_from_replicas(first, last);
  return std::make_shared<PinnedSnapshot>(store_, result_);
}

void FiberStore::write_quorum(const StoredObject& object) {
  if (const auto pinned = SnapshotScope::get_snapshot()) pinned->exclude_epoch(object.id.epoch);
  replica_.write_quorum(process_.get_time_us(), object, make_result_handler());
  wait_for_result();
  collector::make_snapshots(store_, result_);
  cluster_.storage_checker.observe_acknowledgement(object.id,
                                                   process_.get_host().id.index / kReplicaCount);
}

SharedBytes FiberStore::read_cache_file(Epoch epoch, std::string_view name) {
  Disk& disk = process_.get_host().disk;
  const std::string path = get_cache_file_path(epoch, name);
  return disk.get_used_bytes(path) == 0 ? SharedBytes() : disk.map_file(path);
}

bool FiberStore::write_cache_file(Epoch epoch, std::string_view name, std::string_view content) {
  remove_cache_file(epoch, name);
  try {
    process_.get_host().disk.append_to_file(get_cache_file_path(epoch, name), {&content, 1});
    return true;
  } catch (const Error&) {
    return false;
  }
}

void FiberStore::remove_cache_file(Epoch epoch, std::string_view name) {
  process_.get_host().disk.remove_path(get_cache_file_path(epoch, name));
}

collector::Replica::QuorumHandler FiberStore::make_result_handler() {
  return [this](int64_t, collector::QuorumResult result) {
    result_ = std::move(result);
    executor_.schedule_resume(0);
  };
}

void FiberStore::wait_for_result() {
  const SnapshotScope no_snapshot(nullptr);  // The other fibers share this thread's scope.
  executor_.suspend();
}

std::vector<EpochSnapshotPointer> FiberStore::read_from_replicas(Epoch first, Epoch last) {
  const int64_t start_us = cluster_.scheduler.get_time_us();
  replica_.read_quorum(process_.get_time_us(), first, last, make_result_handler());
  wait_for_result();
  auto snapshots = collector::make_snapshots(store_, result_);
  const Host& host = process_.get_host();
  cluster_.storage_checker.check_read({host.id.index, start_us, first, last,
                                       get_first_served_epoch(), process_.get_wrong_offset_us()},
                                      snapshots);
  return snapshots;
}

}  // namespace flowstitch::simulation
