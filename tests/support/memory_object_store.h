#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "common/base/error.h"
#include "common/protocol/object_ids.h"
#include "common/protocol/object_store.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch {

// An ObjectStore whose quorum is always available.
class MemoryObjectStore final : public ObjectStore {
 public:
  Epoch get_first_served_epoch() override { return first_served_epoch_; }
  void set_first_served_epoch(Epoch epoch) { first_served_epoch_ = epoch; }
  Epoch get_first_shared_epoch() const { return first_shared_epoch_; }
  // Quorum reads of the earlier timed epochs fail.
  void set_first_shared_epoch(Epoch epoch) { first_shared_epoch_ = epoch; }

  std::vector<EpochDigest> list_local_epochs(Epoch first, Epoch last) override {
    std::vector<EpochDigest> digests;
    for (const auto& snapshot : select_epochs(first, last)) {
      if (is_expired(snapshot->epoch, first_served_epoch_)) continue;
      digests.push_back({snapshot->epoch, snapshot->digest});
    }
    return digests;
  }

  EpochSnapshotPointer read_local(Epoch epoch) override {
    const auto snapshots = select_epochs(epoch, epoch);
    return snapshots.empty() ? std::make_shared<EpochSnapshot>(EpochSnapshot{epoch}) : snapshots[0];
  }

  std::vector<EpochSnapshotPointer> read_retained(Epoch first, Epoch last) override {
    if (std::max(first, kFirstTimedEpoch) < std::min(last, first_shared_epoch_ - 1) + 1) {
      throw UnavailableError("no quorum for the epochs before {}", first_shared_epoch_);
    }
    return select_epochs(first, last);
  }

  std::vector<EpochSnapshotPointer> select_epochs(Epoch first, Epoch last) {
    const std::scoped_lock lock(mutex_);
    std::vector<EpochSnapshotPointer> snapshots;
    std::shared_ptr<EpochSnapshot> snapshot;
    for (auto entry = objects_.lower_bound({first}); entry != objects_.end(); ++entry) {
      const ObjectId& id = entry->first;
      if (id.epoch > last) break;
      if (!snapshot || snapshot->epoch != id.epoch) {
        snapshots.push_back(snapshot = std::make_shared<EpochSnapshot>(EpochSnapshot{id.epoch}));
      }
      snapshot->objects.push_back({id, entry->second});
      snapshot->digest += std::hash<std::string>()(encode_object_id(id));
    }
    return snapshots;
  }

  void write_quorum(const StoredObject& object) override {
    const std::scoped_lock lock(mutex_);
    objects_[object.id] = object.content;
  }

  void report_corruption(const ObjectId& id) override {
    const std::scoped_lock lock(mutex_);
    corrupt_ids_.push_back(id);
  }

  std::string get_cache_directory(Epoch epoch) override {
    const std::scoped_lock lock(mutex_);
    if (!directory_) directory_ = std::make_unique<TemporaryDirectory>();
    std::string path = fmt::format("{}/{}", directory_->get_path(), epoch);
    std::filesystem::create_directory(path);
    return path;
  }

  std::vector<std::string> list_saved_runs(Epoch first, Epoch last) override {
    std::vector<std::string> paths;
    for (const auto& [path, epochs] : saved_runs) {
      if (first <= epochs.second && epochs.first <= last) paths.push_back(path);
    }
    return paths;
  }

  bool repair_run_page(const std::string& path, uint64_t page_index) override {
    return repair_page && repair_page(path, page_index);
  }

  // Deletes an epoch, as retention does.
  void remove_epoch(Epoch epoch) {
    const std::scoped_lock lock(mutex_);
    objects_.erase(objects_.lower_bound({epoch}), objects_.lower_bound({epoch + 1}));
  }

  const std::vector<ObjectId>& get_corrupt_ids() const { return corrupt_ids_; }

  std::map<std::string, std::pair<Epoch, Epoch>> saved_runs;  // The first and last epoch by path.
  std::function<bool(const std::string& path, uint64_t page_index)> repair_page;

 private:
  Epoch first_served_epoch_ = kFirstTimedEpoch;
  Epoch first_shared_epoch_ = kFirstTimedEpoch;
  std::mutex mutex_;
  std::map<ObjectId, SharedBytes> objects_;
  std::vector<ObjectId> corrupt_ids_;
  std::unique_ptr<TemporaryDirectory> directory_;
};

}  // namespace flowstitch
