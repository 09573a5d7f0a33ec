#include "collector/replication/replicated_store.h"

#include <filesystem>
#include <functional>
#include <optional>

#include "collector/replication/matching_objects.h"
#include "collector/replication/pinned_snapshot.h"

namespace flowstitch::collector {

// A read that finds a corrupt object discards it. The next quorum read waits for its repair.
template <typename Read>
auto ReplicatedStore::read_with_repair(Epoch first, Epoch last, const Read& read) {
  constexpr int kMaxAttemptCount = 3;
  for (int attempt_count = 1;; ++attempt_count) {
    const QuorumResult result = wait_for_read(first, last);
    try {
      return read(result);
    } catch (const UnavailableError&) {
      const bool has_loss = result.error.empty() && result.loss_count != store_.get_loss_count();
      if (!has_loss || attempt_count == kMaxAttemptCount) throw;
    }
  }
}

void ReplicatedStore::open() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = false;
}

void ReplicatedStore::close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  result_condition_.notify_all();
}

std::vector<EpochDigest> ReplicatedStore::list_local_epochs(Epoch first, Epoch last) {
  return store_.list_served_epochs(first, last);
}

EpochSnapshotPointer ReplicatedStore::read_local(Epoch epoch) {
  const auto selections = store_.select_epochs(epoch, epoch);
  return store_.make_snapshot(selections.empty() ? EpochSelection{epoch} : selections[0]);
}

std::vector<EpochSnapshotPointer> ReplicatedStore::read_retained(Epoch first, Epoch last) {
  return read_with_repair(first, last, std::bind_front(make_snapshots, std::ref(store_)));
}

std::vector<EpochDigest> ReplicatedStore::read_quorum_digests(Epoch first, Epoch last) {
  return read_with_repair(first, last, std::bind_front(make_digests, std::cref(store_)));
}

std::vector<StoredObject> ReplicatedStore::read_quorum_objects(
    Epoch epoch, const std::vector<ObjectKind>& kinds) {
  return read_with_repair(epoch, epoch, [&](const QuorumResult& result) {
    return read_selected_objects(store_, result, kinds);
  });
}

std::vector<StoredObject> ReplicatedStore::read_matching_objects(
    Epoch epoch, ObjectKind kind, const ObjectIdFilter& is_selected) {
  return read_with_repair(epoch, epoch, [&](const QuorumResult& result) {
    return select_matching_objects(store_, result, kind, is_selected);
  });
}

std::optional<SharedBytes> ReplicatedStore::read_local_object(const ObjectId& id) {
  const std::optional<ObjectRecord> record = store_.read_verified_object(id);
  return record ? std::optional(record->content) : std::nullopt;
}

std::shared_ptr<PinnedSnapshot> ReplicatedStore::pin_epochs(Epoch first, Epoch last) {
  if (first > last) return nullptr;
  QuorumResult result = wait_for_read(first, last);
  if (!result.error.empty()) throw UnavailableError("{}", result.error);
  return std::make_shared<PinnedSnapshot>(store_, std::move(result));
}

void ReplicatedStore::write_quorum(const StoredObject& object) {
  if (object.content.size() > kMaxObjectBytes) {
    throw InputError("cannot store an object of {} bytes; the limit is {}", object.content.size(),
                     kMaxObjectBytes);
  }
  if (const auto snapshot = SnapshotScope::get_snapshot()) snapshot->exclude_epoch(object.id.epoch);
  const QuorumResult result = wait_for_result([this, object](int64_t now_us, auto handler) {
    replica_.write_quorum(now_us, object, std::move(handler));
  });
  if (!result.error.empty()) throw UnavailableError("{}", result.error);
}

// An object whose checksum holds was invalid when it was uploaded. No replica has a better copy.
void ReplicatedStore::report_corruption(const ObjectId& id) { store_.read_verified_object(id); }

std::vector<std::string> ReplicatedStore::list_saved_runs(Epoch first, Epoch last) {
  std::vector<std::string> paths;
  for (const RunName& name : store_.get_runs().list_runs(first, last)) {
    paths.push_back(fmt::format("{}/{}", data_directory_, get_run_path(name)));
  }
  return paths;
}

bool ReplicatedStore::repair_run_page(const std::string& path, uint64_t page_index) {
  const std::optional<RunName> name =
      parse_run_name(std::filesystem::path(path).filename().string());
  return name && store_.get_runs().repair_page(*name, page_index, kPageRepairTimeoutUs);
}

std::string ReplicatedStore::get_cache_directory(Epoch epoch) {
  std::string path = get_cache_path(epoch);
  std::error_code error;  // The caller's write reports it.
  std::filesystem::create_directories(path, error);
  store_.mark_size_changed(epoch);
  return path;
}

std::string ReplicatedStore::get_cache_path(Epoch epoch) {
  return fmt::format("{}/{}/cache", data_directory_, get_epoch_directory(epoch));
}

QuorumResult ReplicatedStore::wait_for_read(Epoch first, Epoch last) {
  const auto snapshot = SnapshotScope::get_snapshot();
  std::optional<QuorumResult> pinned =
      snapshot ? snapshot->select_epochs(store_, first, last) : std::nullopt;
  if (pinned && pinned->loss_count == store_.get_loss_count()) return *std::move(pinned);
  QuorumResult result = wait_for_result([this, first, last](int64_t now_us, auto handler) {
    replica_.read_quorum(now_us, first, last, std::move(handler));
  });
  // A repaired object has a new position, which the pinned selections do not include.
  if (pinned && result.error.empty() && !has_same_objects(*pinned, result)) {
    return {"records have arrived while this replica was restoring a corrupt object; retry"};
  }
  return result;
}

QuorumResult ReplicatedStore::wait_for_result(
    std::function<void(int64_t, Replica::QuorumHandler)> start_call) {
  const auto slot = std::make_shared<std::optional<QuorumResult>>();
  post_task_([this, slot, start_call = std::move(start_call)](int64_t now_us) {
    start_call(now_us, [this, slot](int64_t, QuorumResult result) {
      const std::scoped_lock lock(mutex_);
      *slot = std::move(result);
      result_condition_.notify_all();
    });
  });
  std::unique_lock lock(mutex_);
  result_condition_.wait(lock, [&] { return is_closed_ || slot->has_value(); });
  return std::move(*slot).value_or(
      QuorumResult{"no quorum: the collector is starting or stopping, or waits for another "
                   "collector to confirm its time"});
}

}  // namespace flowstitch::collector
