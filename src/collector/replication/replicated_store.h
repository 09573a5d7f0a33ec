#pragma once

#include <condition_variable>

#include "collector/replication/batch_restorer.h"
#include "collector/replication/replica.h"

namespace flowstitch::collector {

// Gives other threads blocking access to a Replica.
class ReplicatedStore final : public ObjectStore {
 public:
  // Runs a task on the replica's thread.
  using TaskPoster = std::function<void(std::function<void(int64_t now_us)>)>;

  ReplicatedStore(Replica& replica, LocalStore& store, std::string data_directory,
                  TaskPoster post_task, const RestoreOptions& restore_options = {})
      : replica_(replica),
        store_(store),
        data_directory_(std::move(data_directory)),
        post_task_(std::move(post_task)),
        restorer_(store, restore_options) {}

  // Call these when the replica's thread starts and stops. At other times quorum calls fail.
  void open();
  void close();

  Epoch get_first_served_epoch() override { return store_.get_first_served_epoch(); }
  std::vector<EpochDigest> list_local_epochs(Epoch first, Epoch last) override;
  EpochSnapshotPointer read_local(Epoch epoch) override;
  std::vector<EpochSnapshotPointer> read_retained(Epoch first, Epoch last) override;
  std::vector<EpochDigest> read_quorum_digests(Epoch first, Epoch last) override;
  std::vector<StoredObject> read_quorum_objects(Epoch epoch,
                                                const std::vector<ObjectKind>& kinds) override;
  std::vector<StoredObject> read_matching_objects(Epoch epoch, ObjectKind kind,
                                                  const ObjectIdFilter& is_selected) override;
  std::optional<SharedBytes> read_local_object(const ObjectId& id) override;
  std::shared_ptr<PinnedSnapshot> pin_epochs(Epoch first, Epoch last) override;
  void write_quorum(const StoredObject& object) override;
  void report_corruption(const ObjectId& id) override;
  EpochSnapshotPointer load_batches(const EpochSnapshotPointer& snapshot) override {
    return restorer_.load_batches(snapshot);
  }
  bool should_restore_epoch(Epoch epoch) override { return restorer_.should_restore_epoch(epoch); }
  std::vector<std::string> list_saved_runs(Epoch first, Epoch last) override;
  bool repair_run_page(const std::string& path, uint64_t page_index) override;
  std::string get_cache_directory(Epoch epoch) override;
  std::string get_cache_path(Epoch epoch) override;

 private:
  template <typename Read>
  auto read_with_repair(Epoch first, Epoch last, const Read& read);
  QuorumResult wait_for_read(Epoch first, Epoch last);
  QuorumResult wait_for_result(std::function<void(int64_t, Replica::QuorumHandler)> start_call);

  Replica& replica_;
  LocalStore& store_;
  std::string data_directory_;
  TaskPoster post_task_;
  BatchRestorer restorer_;
  std::mutex mutex_;
  std::condition_variable result_condition_;
  bool is_closed_ = true;
};

}  // namespace flowstitch::collector
