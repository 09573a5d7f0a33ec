#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/collector/query/sharded_api.h"

namespace flowstitch::collector {
namespace {

// Open: the answer has stated the epoch as covered, and nothing keeps it until the scan ends.
TEST(FirstExpiryTest, EndsAQueryThatReachesTheOldestEpoch) {
  ShardedApi api(1);
  api.save_records(ShardedApi::kFirstEpoch,
                   {make_single_part_record(make_flow_key(1), {}, {1, 60, 0, 0})});
  EXPECT_NO_THROW(api.fetch("/v1/flows", {}));
  api.expiring_shard = 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(api.fetch("/v1/flows", {})), "retention deleted epoch");
}

}  // namespace
}  // namespace flowstitch::collector
