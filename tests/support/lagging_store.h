#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/protocol/object_store.h"

namespace flowstitch {

// A replica that has none of its shard's objects until a quorum read copies them.
class LaggingStore final : public ObjectStore {
 public:
  explicit LaggingStore(ObjectStore& shard) : shard_(shard) {}

  Epoch get_first_served_epoch() override { return shard_.get_first_served_epoch(); }
  std::vector<EpochDigest> list_local_epochs(Epoch /*first*/, Epoch /*last*/) override {
    return {};
  }
  EpochSnapshotPointer read_local(Epoch epoch) override {
    return std::make_shared<EpochSnapshot>(EpochSnapshot{epoch});
  }
  std::vector<EpochSnapshotPointer> read_retained(Epoch first, Epoch last) override {
    return shard_.read_retained(first, last);
  }
  void write_quorum(const StoredObject& object) override { shard_.write_quorum(object); }
  void report_corruption(const ObjectId& id) override { shard_.report_corruption(id); }
  std::string get_cache_directory(Epoch epoch) override {
    return shard_.get_cache_directory(epoch);
  }

 private:
  ObjectStore& shard_;
};

}  // namespace flowstitch
