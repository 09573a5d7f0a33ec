#pragma once

#include "common/protocol/object_store.h"

namespace flowstitch::collector {

enum class Dating { kCorrect, kMisdated };

// The objects of a store that its misdated lists name, or all the others. Digests are those of the
// whole store, so they change whenever either part does.
class StoreView final : public ObjectStore {
 public:
  StoreView(ObjectStore& store, Dating dating) : store_(store), dating_(dating) {}

  Epoch get_first_served_epoch() override { return store_.get_first_served_epoch(); }
  std::vector<EpochDigest> list_local_epochs(Epoch first, Epoch last) override {
    return store_.list_local_epochs(first, last);
  }
  EpochSnapshotPointer read_local(Epoch epoch) override {
    return select_objects(store_.read_local(epoch));
  }
  std::vector<EpochSnapshotPointer> read_retained(Epoch first, Epoch last) override;
  std::vector<EpochDigest> read_quorum_digests(Epoch first, Epoch last) override {
    return store_.read_quorum_digests(first, last);
  }
  std::vector<StoredObject> read_quorum_objects(Epoch epoch,
                                                const std::vector<ObjectKind>& kinds) override;
  std::vector<StoredObject> read_matching_objects(Epoch epoch, ObjectKind kind,
                                                  const ObjectIdFilter& is_selected) override {
    // The releases that wrote misdated lists had none of these objects.
    return is_read_on_request(kind) && dating_ == Dating::kCorrect
               ? store_.read_matching_objects(epoch, kind, is_selected)
               : ObjectStore::read_matching_objects(epoch, kind, is_selected);
  }
  std::optional<SharedBytes> read_local_object(const ObjectId& id) override {
    return store_.read_local_object(id);
  }
  std::shared_ptr<PinnedSnapshot> pin_epochs(Epoch first, Epoch last) override {
    return store_.pin_epochs(first, last);
  }
  void write_quorum(const StoredObject& object) override { store_.write_quorum(object); }
  void report_corruption(const ObjectId& id) override { store_.report_corruption(id); }
  EpochSnapshotPointer load_batches(const EpochSnapshotPointer& snapshot) override {
    return store_.load_batches(snapshot);
  }
  bool should_restore_epoch(Epoch epoch) override { return store_.should_restore_epoch(epoch); }
  // Runs hold only correctly dated records.
  std::vector<std::string> list_saved_runs(Epoch first, Epoch last) override {
    return dating_ == Dating::kCorrect ? store_.list_saved_runs(first, last)
                                       : std::vector<std::string>();
  }
  bool repair_run_page(const std::string& path, uint64_t page_index) override {
    return store_.repair_run_page(path, page_index);
  }
  std::string get_cache_directory(Epoch epoch) override;
  std::string get_cache_path(Epoch epoch) override;

 private:
  EpochSnapshotPointer select_objects(const EpochSnapshotPointer& snapshot) const;

  ObjectStore& store_;
  const Dating dating_;
};

}  // namespace flowstitch::collector
