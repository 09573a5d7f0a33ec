#pragma once

#include "collector/replication/batch_restorer.h"
#include "common/protocol/object_store.h"
#include "tests/simulation/cluster.h"

namespace flowstitch::simulation {

// The counterpart of ReplicatedStore for the tasks of one executor. It checks every quorum read.
// Cache files are on the host's disk and never synced, so its faults also damage them.
class FiberStore final : public ObjectStore {
 public:
  FiberStore(Cluster& cluster, Process& process, FiberExecutor& executor);

  Epoch get_first_served_epoch() override { return store_.get_first_served_epoch(); }
  std::vector<EpochDigest> list_local_epochs(Epoch first, Epoch last) override;
  EpochSnapshotPointer read_local(Epoch epoch) override;
  std::vector<EpochSnapshotPointer> read_retained(Epoch first, Epoch last) override;
  std::vector<StoredObject> read_matching_objects(Epoch epoch, ObjectKind kind,
                                                  const ObjectIdFilter& is_selected) override;
  std::shared_ptr<PinnedSnapshot> pin_epochs(Epoch first, Epoch last) override;
  void write_quorum(const StoredObject& object) override;
  void report_corruption(const ObjectId& id) override { store_.read_verified_object(id); }
  EpochSnapshotPointer load_batches(const EpochSnapshotPointer& snapshot) override {
    return restorer_.load_batches(snapshot);
  }

  std::string get_cache_directory(Epoch) override { throw Error("the simulation has no paths"); }
  SharedBytes read_cache_file(Epoch epoch, std::string_view name) override;
  bool write_cache_file(Epoch epoch, std::string_view name, std::string_view content) override;
  void remove_cache_file(Epoch epoch, std::string_view name) override;

 private:
  collector::Replica::QuorumHandler make_result_handler();
  void wait_for_result();
  // Also sets result_.
  std::vector<EpochSnapshotPointer> read_from_replicas(Epoch first, Epoch last);

  Cluster& cluster_;
  Process& process_;
  FiberExecutor& executor_;
  collector::Replica& replica_;
  collector::LocalStore& store_;
  collector::BatchRestorer restorer_{store_, {.repair_timeout_us = 0}};
  collector::QuorumResult result_;
};

}  // namespace flowstitch::simulation
