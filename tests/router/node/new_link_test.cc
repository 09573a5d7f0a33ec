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

}  // namespace
}  // namespace flowstitch::router
