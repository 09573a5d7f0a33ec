#include <cstdint>

#include "tests/router/node/router_fixture.h"

namespace flowstitch::router {
namespace {

TEST_F(RouterTest, AManifestStatesTheFirstEpochThatAwaitsItsUpload) {
  first_pending_epoch_ = 1;
  for (const int64_t time_ms : {5000, 9000, 13'000}) run_tick(time_ms);
  first_pending_epoch_ = UINT64_MAX;
  run_tick(17'000);
  EXPECT_EQ(get_manifest(2).first_pending_epoch(), 1);
  EXPECT_EQ(get_manifest(3).first_pending_epoch(), 3);
}

}  // namespace
}  // namespace flowstitch::router
