// The misdated lists that earlier releases have stored still apply.
#include "collector/misdating/store_view.h"

#include <gtest/gtest.h>

#include <set>

#include "common/protocol/object_ids.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::collector {
namespace {

constexpr Epoch kEpoch = 1'000'000;

using Incarnations = std::set<uint64_t>;

// One router has two recordings of the epoch.
class StoreViewTest : public testing::Test {
 protected:
  StoreViewTest() {
    for (const uint64_t incarnation : {1, 2}) {
      store_.write_quorum({get_batch_id(incarnation), SharedBytes("batch")});
    }
  }

  static ObjectId get_batch_id(uint64_t incarnation) {
    return {kEpoch, ObjectKind::kBatch, 0, incarnation};
  }

  ObjectId write_list(const std::vector<ObjectId>& ids, const std::string& version = "1") {
    const ObjectId id{kEpoch, ObjectKind::kMisdatedList, 1, ++list_count_};
    const std::string header = "flowstitch misdated " + version + "\n";
    store_.write_quorum({id, SharedBytes(header + encode_object_ids(ids))});
    return id;
  }

  Incarnations read_incarnations(Dating dating) {
    Incarnations incarnations;
    for (const StoredObject& object :
         StoreView(store_, dating).read_quorum_objects(kEpoch, {ObjectKind::kBatch})) {
      incarnations.insert(object.id.incarnation);
    }
    return incarnations;
  }

  MemoryObjectStore store_;
  uint64_t list_count_ = 0;
};

TEST_F(StoreViewTest, AListSeparatesItsObjectsAndLowersNoObjectCount) {
  EXPECT_EQ(read_incarnations(Dating::kCorrect), (Incarnations{1, 2}));
  write_list({get_batch_id(2)});
  EXPECT_EQ(read_incarnations(Dating::kCorrect), Incarnations{1});
  EXPECT_EQ(read_incarnations(Dating::kMisdated), Incarnations{2});
  EXPECT_EQ(StoreView(store_, Dating::kCorrect).read_local(kEpoch)->objects.size(), 3);
}

TEST_F(StoreViewTest, AListThatNamesAnotherReplacesIt) {
  write_list({get_batch_id(1), write_list({get_batch_id(2)})});
  EXPECT_EQ(read_incarnations(Dating::kCorrect), Incarnations{2});
  EXPECT_EQ(read_incarnations(Dating::kMisdated), Incarnations{1});
}

TEST_F(StoreViewTest, AListOfAnotherVersionIsAnError) {
  write_list({get_batch_id(2)}, "2");
  EXPECT_THROW(read_incarnations(Dating::kCorrect), Error);
}

}  // namespace
}  // namespace flowstitch::collector
