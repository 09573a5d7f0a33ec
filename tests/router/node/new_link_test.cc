#include <gtest/gtest-spi.h>

#include "tests/router/node/router_fixture.h"

namespace flowstitch::router {
namespace {

// A report lists the paths of a new link from before the first version that names its contexts.
TEST_F(RouterTest, AVersionGrantsANewContextThatHasHadNoPacket) {
  const Version first{.number = 1, .ranges = kLowerHalf, .grant_from_ms = 4000};
  start_router(4000, {});
  send_versions(4030, {first});
  run_tick(5000);
  owns_local_flows_ = true;
  send_versions(6000, {first, {.number = 2, .ranges = kLowerHalf, .grant_from_ms = 4000}});
  run_tick(8000);
  int64_t begin_us = INT64_MAX;
  for (const Claim& claim : decode_claims(get_manifest(epochs_.size() - 1))) {
    if (claim.hops != kTestHops) begin_us = std::min(begin_us, claim.begin_us);
  }
  EXPECT_LE(begin_us, 5000 * kMillisecondUs);
}

// A flow takes a new link 200 ms before the epoch ends at 8,000 ms.
class NewContextTest : public RouterTest {
 protected:
  bool records_flow_with_version_at(int64_t receipt_ms) {
    const Version first{.number = 1, .grant_from_ms = 4000};
    start_router(4000, {});
    send_versions(4030, {first});
    add_packets({7800});
    run_tick(std::min<int64_t>(receipt_ms, 8000));
    send_versions(receipt_ms,
                  {first, {.number = 2, .ranges = get_all_hashes(), .grant_from_ms = 4000}});
    run_tick(std::max<int64_t>(receipt_ms, 8000));
    return has_record(epochs_.size() - 1, 0);
  }
};

TEST_F(NewContextTest, AVersionGrantsItBeforeTheEpochEnds) {
  EXPECT_TRUE(records_flow_with_version_at(7900));
}

// Open bug 1484.
TEST_F(NewContextTest, AVersionGrantsItJustAfterTheEpochEnds) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(records_flow_with_version_at(8100)), "records_flow");
}

}  // namespace
}  // namespace flowstitch::router
