#include "collector/replication/replicated_store.h"
#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

class LargeObjectTest : public ShardTest {
 protected:
  static StoredObject make_oversized_object() {
    std::string content(kMaxMessageBytes + 3, 'x');
    for (size_t offset = 0; offset < content.size(); offset += 100'003) content[offset] = 'y';
    return {{kPermanentEpoch, ObjectKind::kCustomer}, SharedBytes(std::move(content))};
  }

  const StoredObject object_ = make_oversized_object();
};

TEST_F(LargeObjectTest, WriteIsRefusedBeforeAnythingIsStored) {
  ReplicatedStore store(*get_process(0).replica, *get_process(0).store, "", [&](const auto& task) {
    task(now_us_);
    run_for(kTiming.epoch_us);
  });
  store.open();
  EXPECT_THROW(store.write_quorum(object_), InputError);
  EXPECT_FALSE(get_process(0).store->contains_object(object_.id));
}

TEST_F(LargeObjectTest, StoredObjectIsCopiedInPartsDespiteLostMessages) {
  const std::string_view content = object_.content.view();
  get_process(0).store->write_objects(
      {{{object_.id, compute_checksum(content), static_cast<uint32_t>(content.size())},
        object_.content}});
  should_drop_message_ = [payload_count = 0](NodeId, const Message& message) mutable {
    EXPECT_LE(message.header.size() + message.payload.size(), kMaxMessageBytes);
    return !message.payload.empty() && ++payload_count % 5 == 0;
  };
  start_all_replicas();
  run_for(kTiming.epoch_us);
  stop_replica(0);
  EXPECT_TRUE(read_quorum(1).at(object_.id) == content);
}

}  // namespace
}  // namespace flowstitch::collector
