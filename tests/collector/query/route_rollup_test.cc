#include "collector/query/route_rollup.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <numeric>

#include "collector/query/ingress_resolver.h"
#include "tests/support/epoch_inputs.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::collector {
namespace {

class RouteRollupTest : public testing::Test {
 protected:
  static constexpr Epoch kFirst = 30'000'000;
  static constexpr RouterId kRouterCount = 150;  // A state then takes several entries.

  static Topology make_ring() {
    std::vector<Link> links;
    for (RouterId router = 0; router < kRouterCount; ++router)
      links.push_back({router, static_cast<RouterId>((router + 1) % kRouterCount)});
    return make_symmetric_topology(kRouterCount, links);
  }

  // Every third epoch has a link failure of its own.
  RouteRollupTest() {
    deployment_.routers.resize(kRouterCount);
    std::iota(epochs_.begin(), epochs_.end(), kFirst);
    for (const Epoch epoch : epochs_) {
      EpochInputs inputs({}, epoch, make_ring());
      const auto router = static_cast<RouterId>(epoch - kFirst + 80);
      if (epoch % 3 == 0)
        inputs.add_link_event(kSecondUs, {router, static_cast<RouterId>(router + 1), 1, false});
      inputs.save_objects(store_);
    }
    expected_ = resolve_all_epochs();
    make_route_rollup_builder(context_, [&](const EpochIdentity& identity) {
      return store_.read_local(identity.epoch);
    }).update_hour(read_epoch_identities(store_, kFirst, epochs_.back()), {});
  }

  std::vector<std::vector<RouterId>> resolve_all_epochs() {
    IngressResolver resolver(context_, epochs_);
    std::vector<std::vector<RouterId>> results;
    for (const Epoch epoch : epochs_)
      results.push_back(resolver.find_ingress_routers(epoch, {0, 149, 148}));
    return results;
  }

  Deployment deployment_;
  MemoryObjectStore store_;
  HistoryBuilder history_builder_{{}, make_ring(), std::vector<bool>(kRouterCount, true)};
  ApiContext context_{deployment_, 0, store_, history_builder_};
  std::vector<Epoch> epochs_ = std::vector<Epoch>(kEpochsPerHour);
  std::vector<std::vector<RouterId>> expected_;
};

TEST_F(RouteRollupTest, GivesTheIngressRoutersWithoutOpeningAnEpoch) {
  EXPECT_NE(expected_[0], expected_[1]);
  // The ids and thus the digests stay, so only a read of an epoch shows the other content.
  for (const Epoch epoch : epochs_)
    EpochInputs({}, epoch, make_symmetric_topology(kRouterCount, {{0, 1}})).save_objects(store_);
  EXPECT_EQ(resolve_all_epochs(), expected_);
}

TEST_F(RouteRollupTest, LateHistoryOutdatesItsEpoch) {
  EpochInputs inputs({}, kFirst + 1, make_ring());
  inputs.add_link_event(kSecondUs, {100, 101, 1, false});
  store_.write_quorum({{kFirst + 1, ObjectKind::kRoutingHistory, 0, 2},
                       SharedBytes(inputs.history.SerializeAsString())});
  const auto results = resolve_all_epochs();
  EXPECT_NE(results[1], expected_[1]);
  std::filesystem::remove(locate_hour_file(kRouteRollup, kFirst).get_path(store_));
  EXPECT_EQ(results, resolve_all_epochs());
}

TEST_F(RouteRollupTest, DamagedFileChangesNoAnswerAndIsDeleted) {
  const std::string path = locate_hour_file(kRouteRollup, kFirst).get_path(store_);
  std::fstream(path, std::ios::in | std::ios::out | std::ios::binary)
      .seekp(static_cast<std::streamoff>(std::filesystem::file_size(path) / 2))
      .write("damage", 6);
  EXPECT_EQ(resolve_all_epochs(), expected_);
  EXPECT_FALSE(std::filesystem::exists(path));
}

}  // namespace
}  // namespace flowstitch::collector
