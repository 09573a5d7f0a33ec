#include "collector/capacity/traffic_rollup.h"

#include <gtest/gtest.h>

#include "collector/capacity/capacity_routes.h"
#include "tests/collector/measurement/measured_network.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::collector {
namespace {

class TrafficRollupTest : public testing::Test {
 protected:
  static constexpr Epoch kFirst = kMeasuredEpoch + 40;  // The first of an hour.
  static constexpr Epoch kEpochCount = 21'600;

  TrafficRollupTest() {
    for (const Epoch offset : {0, 1, 2, 59, 60, 61, 20'000}) {
      save_manifests(kFirst + offset,
                     offset == 2 ? std::set<RouterId>{1, 2} : std::set<RouterId>());
    }
  }

  // Odd epochs have 20 flows from a to c, and the others have 10. Each has 3 flows from b to a.
  void save_manifests(Epoch epoch, const std::set<RouterId>& silent_routers) {
    MeasuredNetwork network(3, 0);
    network.add_flows(10 + epoch % 2 * 10, {.path = {0, 1, 2}, .port = 1});
    network.add_flows(3, {.path = {1, 0}, .port = 2});
    MemoryObjectStore manifests;
    network.make_inputs(silent_routers).save_objects(manifests);
    const EpochSnapshotPointer snapshot = manifests.read_local(kMeasuredEpoch);
    for (auto [id, content] : snapshot->objects) {
      if (id.kind != ObjectKind::kManifest) continue;
      pb::Manifest manifest;
      ASSERT_TRUE(manifest.ParseFromString(std::string(content.view())));
      manifest.mutable_measurement()->set_begin_us(kMeasuredTiming.get_start_us(epoch));
      manifest.mutable_measurement()->set_end_us(kMeasuredTiming.get_end_us(epoch));
      id.epoch = epoch;
      store_.write_quorum({id, SharedBytes(manifest.SerializeAsString())});
      saved_ids_.push_back(id);
    }
  }

  void update_rollups() {
    const IndexBuilder builder = make_traffic_rollup_builder(
        deployment_, store_,
        [&](const EpochIdentity& identity) { return store_.read_local(identity.epoch); });
    for (const Epoch first : {kFirst, kFirst + 60, get_hour_begin(kFirst + 20'000)}) {
      builder.update_hour(read_epoch_identities(store_, first, first + 59), {});
    }
  }

  // The matrix, the links and the ports.
  std::vector<std::string> fetch_tables(Epoch first = kFirst) {
    std::vector<std::string> tables;
    for (const ApiRoute& route : make_capacity_routes(context_)) {
      tables.push_back(route
                           .handle({.parameters = {{"epoch", std::to_string(first)},
                                                   {"epoch_count", std::to_string(kEpochCount)},
                                                   {"format", "csv"}}})
                           .body);
    }
    return tables;
  }

  Deployment deployment_{.timing = kMeasuredTiming, .routers = {{"a"}, {"b"}, {"c"}}};
  MemoryObjectStore store_;
  HistoryBuilder history_builder_{
      kMeasuredTiming, make_symmetric_topology(3, {{0, 1}, {1, 2}}), {true, true, true}};
  const ApiContext context_{deployment_, 0, store_, history_builder_,
                            [] { return kMeasuredTiming.get_start_us(kFirst + 2 * kEpochCount); }};
  std::vector<ObjectId> saved_ids_;
};

TEST_F(TrafficRollupTest, RollupsOfFifteenDaysGiveTheTablesOfTheManifests) {
  const std::vector<std::string> expected = fetch_tables();
  const std::vector<std::string> expected_without_first_epoch = fetch_tables(kFirst + 1);
  EXPECT_NE(expected[1].find("\na,b,100,10000,11428571,16000000,"), std::string::npos)
      << expected[1];
  update_rollups();
  for (const ObjectId& id : saved_ids_) store_.write_quorum({id});  // Erases the content.
  EXPECT_EQ(fetch_tables(), expected);
  EXPECT_EQ(fetch_tables(kFirst + 1), expected_without_first_epoch);
}

TEST_F(TrafficRollupTest, EpochsWithoutCountersAreIncompleteOnceTheDeploymentHasBegun) {
  // Each table has a row that is complete in all 7 stored epochs.
  for (const size_t table : {1, 2}) {
    EXPECT_NE(fetch_tables()[table].find(",21600,21593\n"), std::string::npos);
    EXPECT_NE(fetch_tables(kFirst - 100)[table].find(",21500,21493\n"), std::string::npos);
    EXPECT_NE(fetch_tables(kFirst + 3)[table].find(",21600,21596\n"), std::string::npos);
  }
}

TEST_F(TrafficRollupTest, LateManifestCountsBeforeAndAfterTheNextUpdate) {
  update_rollups();
  EXPECT_NE(fetch_tables()[1].find("\nb,c,90,9000,"), std::string::npos);
  save_manifests(kFirst + 2, {0});
  const std::vector<std::string> expected = fetch_tables();
  EXPECT_NE(expected[1].find("\nb,c,100,10000,"), std::string::npos);
  update_rollups();
  EXPECT_EQ(fetch_tables(), expected);
}

TEST_F(TrafficRollupTest, RollupsOfOtherTimingBoundsAreNotUsed) {
  update_rollups();
  for (const ObjectId& id : saved_ids_) store_.write_quorum({id});  // Erases the content.
  EXPECT_NO_THROW(fetch_tables());
  ++deployment_.timing.path_delay_us;
  EXPECT_THROW(fetch_tables(), InputError);
}

TEST_F(TrafficRollupTest, RoutersThatReportedNoEpochOfThePeriodKeepTheirRows) {
  const Epoch first = kFirst + kEpochCount + 10;
  save_manifests(first - 1, {});
  save_manifests(first, {0, 1});
  const std::vector<std::string> tables = fetch_tables(first);
  EXPECT_NE(tables[1].find("\na,b,0,0,,0,,21590,21590\n"), std::string::npos) << tables[1];
  EXPECT_NE(tables[2].find(",ingress,0,0,,0,,21590,21590\n"), std::string::npos) << tables[2];
}

TEST_F(TrafficRollupTest, ASilentRouterWithoutAnEarlierManifestHasPortRows) {
  const Epoch first = kFirst - kEpochCount;
  save_manifests(first, {0});
  save_manifests(kFirst + 2 * kEpochCount - 1, {});
  deployment_.routers.push_back({"d"});
  const std::string ports = fetch_tables(first)[2];
  EXPECT_NE(ports.find("\na,"), std::string::npos) << ports;
  EXPECT_EQ(ports.find("\na,,"), std::string::npos) << ports;
  EXPECT_NE(ports.find("\nd,,egress,0,0,,0,,21600,21600\n"), std::string::npos) << ports;
  deployment_.routers.back().is_edge = false;
  EXPECT_EQ(fetch_tables(first)[2].find("\nd,"), std::string::npos);
}

}  // namespace
}  // namespace flowstitch::collector
