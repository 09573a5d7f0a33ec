#include "tests/simulation/storage_checker.h"

#include <algorithm>

#include "common/protocol/object_ids.h"

namespace flowstitch::simulation {
namespace {

size_t hash_content(const StoredObject& object) {
  return std::hash<std::string_view>()(object.content.view());
}

// The entries of `objects` in the epochs [first, end).
template <typename Objects>
auto select_objects(Objects& objects, Epoch first, Epoch end) {
  return std::pair(objects.lower_bound({first}), objects.lower_bound({std::max(first, end)}));
}

}  // namespace

StorageSetup draw_storage_setup(Scheduler& scheduler, const Timing& timing, Profile profile) {
  collector::MaintenanceOptions limits{.scrub_interval_us = 2 * timing.epoch_us};
  StorageSetup setup;
  if (profile == Profile::kShardOutage ||
      (profile == Profile::kSiteOutage && scheduler.draw_boolean(0.3))) {
    setup.shards = ShardLayout(2);
  }
  if (profile >= Profile::kStorage) {
    setup.shards = ShardLayout(scheduler.draw_boolean(0.25) ? 2 : 1);
    if (scheduler.draw_boolean(0.3)) {
      setup.shards.first_epochs.push_back(timing.get_epoch(scheduler.get_time_us()) +
                                          scheduler.draw_integer(1, 6));
    }
    if (scheduler.draw_boolean(0.6))
      limits.retention_us = scheduler.draw_integer(0, 4 * timing.epoch_us);
  }
  if (profile == Profile::kCompaction) {
    setup.period_epoch_count = scheduler.draw_integer(1, 2);
    // Most runs should outlive the faults.
    if (scheduler.draw_boolean(0.6))
      limits.retention_us = collector::MaintenanceOptions().retention_us;
  }
  setup.limits.resize(size_t{setup.shards.get_shard_count()} * kReplicaCount, limits);
  for (collector::MaintenanceOptions& replica_limits : setup.limits) {
    if (profile >= Profile::kStorage && scheduler.draw_boolean(0.25)) {
      replica_limits.retention_bytes = scheduler.draw_integer(1, 80'000);
    }
  }
  return setup;
}

void StorageChecker::observe_sync(uint16_t collector_index, const StoredObject& object,
                                  int64_t clock_step_us) {
  const ObservedObject first_copy{hash_content(object), scheduler_.get_time_us(), clock_step_us};
  ObservedObject& observed =
      shards_[collector_index / kReplicaCount].try_emplace(object.id, first_copy).first->second;
  observed.max_clock_step_us = std::max(observed.max_clock_step_us, clock_step_us);
  if (observed.synced_replicas.test(collector_index % kReplicaCount)) return;
  checker_.observe_sync(object,
                        observed.synced_replicas.set(collector_index % kReplicaCount).count());
}

void StorageChecker::observe_acknowledgement(const ObjectId& id, std::optional<uint16_t> shard) {
  bool is_synced = false;
  for (size_t index = 0; index < shards_.size(); ++index) {
    const auto entry = shards_[index].find(id);
    if (shard.value_or(index) != index || entry == shards_[index].end()) continue;
    entry->second.acknowledged_us =
        std::min(entry->second.acknowledged_us, scheduler_.get_time_us());
    is_synced |= entry->second.synced_replicas.count() >= kQuorumSize;
  }
  if (!is_synced) {
    checker_.add_violation(Property::kDurable,
                           "no two disks have the acknowledged " + format_object_id(id));
  }
}

bool StorageChecker::has_future_objects() const {
  // Fences and the objects of a clock that is slightly ahead are in the next epoch.
  const Epoch first = timing_.get_epoch(scheduler_.get_time_us()) + 2;
  return std::ranges::any_of(shards_, [&](const Objects& objects) {
    return objects.lower_bound({first}) != objects.end();
  });
}

void StorageChecker::forget_future_objects() {
  const Epoch first = timing_.get_epoch(scheduler_.get_time_us()) + 1;
  for (Objects& objects : shards_) {
    objects.erase(objects.lower_bound({first}), objects.end());
    for (auto& [id, object] : objects) {
      if (object.is_deleted) object.acknowledged_us = INT64_MAX;
    }
  }
}

bool StorageChecker::has_two_size_limits(uint16_t shard) const {
  const auto limits =
      std::span(setup_.limits).subspan(size_t{shard} * kReplicaCount, kReplicaCount);
  return std::ranges::count(limits, UINT64_MAX, &collector::MaintenanceOptions::retention_bytes) <
         kQuorumSize;
}

// A replica deletes only what the limits of two replicas exclude.
void StorageChecker::check_deletion(uint16_t collector_index, Epoch epoch) {
  const uint16_t shard = collector_index / kReplicaCount;
  const bool is_old = scheduler_.get_time_us() - find_origin_us(shard, epoch) >=
                      setup_.limits[collector_index].retention_us;
  checker_.increment_counter(is_old ? "deletion_by_age" : "deletion_by_size");
  const auto [begin, end] = select_objects(shards_[shard], epoch, epoch + 1);
  const bool has_saved_object = std::any_of(begin, end, [](const auto& entry) {
    return entry.second.synced_replicas.count() >= kQuorumSize;
  });
  for (auto entry = begin; entry != end; ++entry) entry->second.is_deleted = true;
  if (is_old || !has_saved_object || has_two_size_limits(shard)) return;
  checker_.add_violation(Property::kExpiredDeletion,
                         fmt::format("collector {} deletes epoch {}, which no two limits exclude",
                                     collector_index, epoch));
}

void StorageChecker::check_read(const ObservedRead& read,
                                std::span<const EpochSnapshotPointer> snapshots) {
  checker_.increment_counter("quorum_read");
  const uint16_t shard = read.collector_index / kReplicaCount;
  check_expired_epochs(shard, read.first_served_epoch);
  const auto add_violation = [&](const char* text, const ObjectId& id) {
    checker_.add_violation(Property::kDurable,
                           fmt::format("a read of collector {} {} {}", read.collector_index, text,
                                       format_object_id(id)));
  };
  Objects& objects = shards_[shard];
  std::vector<ObjectId> ids;
  for (const EpochSnapshotPointer& snapshot : snapshots) {
    for (const StoredObject& object : snapshot->objects) {
      ids.push_back(object.id);
      const ObservedObject& observed = objects[object.id];
      if (observed.synced_replicas.count() < kQuorumSize)
        add_violation("uses the unsaved", object.id);
      // Merge verifies a batch when it reads it, and a snapshot has only the id of an edge sample.
      if (object.id.kind != ObjectKind::kBatch && object.id.kind != ObjectKind::kEdgeSample &&
          hash_content(object) != observed.content_hash) {
        add_violation("uses the corrupt", object.id);
      }
    }
  }
  const Epoch first = std::max(read.first, read.first_served_epoch - 1);
  for (auto [entry, end] = select_objects(objects, first, read.last + 1); entry != end; ++entry) {
    if (is_required(read, entry->second) && !std::ranges::binary_search(ids, entry->first)) {
      add_violation("lacks the acknowledged", entry->first);
    }
  }
}

// A replica whose clock was set back after it lost its disk cannot know that the epoch had begun.
bool StorageChecker::is_required(const ObservedRead& read, const ObservedObject& object) const {
  const bool may_be_unknown =
      read.clock_step_us < object.max_clock_step_us && last_data_loss_us_ >= object.first_sync_us;
  return object.acknowledged_us < read.start_us && !may_be_unknown &&
         object.synced_replicas.count() >= kQuorumSize;
}

// An epoch's real age counts from its end, or from its first object if a wrong clock dated that.
int64_t StorageChecker::find_origin_us(uint16_t shard, Epoch epoch) const {
  int64_t first_sync_us = INT64_MAX;
  bool is_misdated = false;
  for (auto [entry, end] = select_objects(shards_[shard], epoch, epoch + 1); entry != end;
       ++entry) {
    first_sync_us = std::min(first_sync_us, entry->second.first_sync_us);
    is_misdated |= entry->second.max_clock_step_us != 0;
  }
  return is_misdated ? first_sync_us : timing_.get_end_us(epoch);
}

void StorageChecker::check_expired_epochs(uint16_t shard, Epoch first_served_epoch) {
  const int64_t retention_us = setup_.limits[size_t{shard} * kReplicaCount].retention_us;
  const int64_t now_us = scheduler_.get_time_us();
  // A time that ran ahead for longer than the retention leaves a boundary in the future. The check
  // of convergence requires that the reset removes it.
  if (has_two_size_limits(shard) ||
      (first_served_epoch >= timing_.get_epoch(now_us) && now_us - start_us_ >= retention_us)) {
    return;
  }
  // Epochs expire in order. One that a wrong clock fills after a later epoch has expired is expired
  // too, provided that its period is older than the retention and none of its objects is saved.
  const int64_t expiry_us = now_us - retention_us;
  const Objects& objects = shards_[shard];
  bool has_expired_successor = false;
  for (auto end = objects.end(); end != objects.begin();) {
    const Epoch epoch = std::prev(end)->first.epoch;
    if (epoch < std::max(setup_.shards.first_epochs[shard], kFirstTimedEpoch)) return;
    const auto begin = objects.lower_bound({epoch});
    const bool has_saved_object =
        std::any_of(begin, std::exchange(end, begin),
                    [](const auto& entry) { return entry.second.acknowledged_us != INT64_MAX; });
    if (find_origin_us(shard, epoch) <= expiry_us) {
      has_expired_successor = true;
    } else if (epoch < first_served_epoch && (has_saved_object || !has_expired_successor ||
                                              timing_.get_end_us(epoch) > expiry_us)) {
      checker_.add_violation(
          Property::kRetention,
          fmt::format("shard {} hides epoch {} before its retention age", shard, epoch));
    }
  }
}

}  // namespace flowstitch::simulation
