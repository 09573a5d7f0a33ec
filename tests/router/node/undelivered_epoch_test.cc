// What a router keeps of the epochs that it cannot deliver at once.
#include <filesystem>
#include <set>
#include <string>

#include "common/protocol/fence.h"
#include "tests/router/node/router_fixture.h"

namespace flowstitch::router {
namespace {

TEST_F(RouterTest, FlowsThatPassNoOtherRouterHaveBatchesThatNoFenceRefuses) {
  owns_local_flows_ = true;
  add_packets({1000}, 20);
  for (uint32_t flow = 20; flow < 40; ++flow) {
    source_.traffic.add_packet(2 * kSecondUs, flow, 100, pack_hops(kNoRouter, kNoRouter));
  }
  send_versions(0, {{1, get_all_hashes()}});
  run_tick(4000);
  EXPECT_EQ(get_records(0).size(), 40);
  for (const UploadObject& upload : epochs_.at(0)) {
    if (upload.object.id.kind != ObjectKind::kBatch) continue;
    for (const FlowRecord& record : decode_batch(upload.object.content.view())) {
      EXPECT_EQ(BatchSequence::decode(upload.object.id.sequence).is_exempt,
                record.context.next == kNoRouter);
    }
  }
}

TEST_F(RouterTest, UnspooledEpochsKeepOnlyTheirObjectsInTheRecoveryDirectory) {
  is_spool_writable_ = false;
  add_packets({1000, 5000, 9000}, 20);
  send_versions(0, {{1, get_all_hashes()}});
  run_tick(12'000);
  std::multiset<std::string> names;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(recovery_directory_.get_path())) {
    names.insert(entry.path().filename());
  }
  EXPECT_EQ(names.count("checkpoint"), 4);
  EXPECT_EQ(names.count("table"), 1);
  EXPECT_EQ(names.count("meter"), 1);
  epochs_.clear();
  start_router(12'100, {});
  run_tick(12'200);
  for (const size_t index : {0, 1, 2}) EXPECT_EQ(get_records(index).size(), 20);
}

}  // namespace
}  // namespace flowstitch::router
