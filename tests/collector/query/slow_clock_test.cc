#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "collector/query/query_routes.h"
#include "common/base/error.h"
#include "tests/support/lagging_store.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::collector {
namespace {

class EmptyCoverage final : public CoverageProvider {
 public:
  PeriodCoverage get_period_coverage(const EpochRange& /*range*/) const override { return {}; }
  Epoch find_first_retained_epoch(const EpochRange& range) const override { return range.first; }
};

TEST(SlowClockTest, ALaggingReplicaRefusesOnlyAPeriodThatNoSavedObjectShowsToHaveBegun) {
  constexpr Epoch kOpenEpoch = 30'000'000;
  const Deployment deployment{.routers = {{"a"}},
                              .collectors = std::vector<CollectorConfig>(kReplicaCount)};
  MemoryObjectStore shard;
  LaggingStore store(shard);
  HistoryBuilder histories({}, {{"a"}, {}}, {true});
  MergeService merges({}, store, histories);
  const ApiContext context{deployment, 0, store, histories,
                           [] { return Timing().get_start_us(kOpenEpoch); }};
  const EmptyCoverage coverage;
  const ApiRoutes routes = make_query_routes(context, coverage, merges);
  const ApiRequest request{"GET", "/v1/flows", {{"epoch", std::to_string(kOpenEpoch + 5)}}};
  const ApiRoute& route = *std::ranges::find(routes, request.path, &ApiRoute::path);
  EXPECT_THROW(route.handle(request), InputError);
  shard.write_quorum({{kOpenEpoch + 6, ObjectKind::kFence}});
  EXPECT_NO_THROW(route.handle(request));
}

}  // namespace
}  // namespace flowstitch::collector
