#include <gtest/gtest.h>

#include <map>
#include <set>

#include "testbed/traffic/synthetic_packet.h"
#include "tests/testbed/scenario/test_scenario.h"

namespace flowstitch::testbed {
namespace {

class PrefixModelTest : public testing::Test {
 protected:
  struct SubnetTraffic {
    size_t flow_count = 0;
    size_t surge_flow_count = 0;
    bool has_one_egress = false;
    std::set<RouterId> egresses;
    std::map<size_t, std::set<RouterId>> egresses_by_epoch;
  };

  PrefixModelTest() {
    Scenario scenario = make_square_scenario(2'000);
    scenario.epoch_count = 50;
    scenario.prefix_count = 300;
    scenario.surges = {{scenario.get_epoch_span(1), kNoRouter, 3, 2}};
    const FlowModel model(scenario);
    const SyntheticKeys keys(scenario, model);
    flow_count_ = model.get_flow_count();
    for (uint64_t flow_id = 0; flow_id < flow_count_; ++flow_id) {
      FlowKey key = keys.make_key(flow_id);
      EXPECT_EQ(keys.find_flow_id(key), flow_id);
      key.dst_addr[key.ip_version == 4 ? 3 : 15] = 0;
      const FlowModel::Cohort& cohort = model.find_cohort(flow_id);
      const RouterId egress = model.select_route(cohort, flow_id).target;
      SubnetTraffic& traffic = subnets_[key.dst_addr];
      ++traffic.flow_count;
      traffic.surge_flow_count += cohort.surge_number != 0;
      traffic.has_one_egress = keys.select_server(cohort, flow_id, egress).has_one_egress;
      traffic.egresses.insert(egress);
      traffic.egresses_by_epoch[cohort.epoch_index].insert(egress);
    }
  }

  uint64_t flow_count_;
  std::map<IpAddress, SubnetTraffic> subnets_;
};

TEST_F(PrefixModelTest, AFifthOfTheFlowsHaveSeveralEgressesAndSomePrefixesMove) {
  double shared_flow_count = 0;
  size_t moved_subnet_count = 0;
  for (const auto& [address, traffic] : subnets_) {
    if (traffic.has_one_egress) {
      EXPECT_EQ(traffic.egresses.size(), 1);
    } else if (std::ranges::any_of(traffic.egresses_by_epoch,
                                   [](const auto& entry) { return entry.second.size() > 1; })) {
      shared_flow_count += traffic.flow_count;
    } else {
      moved_subnet_count += traffic.egresses.size() == 2 && traffic.flow_count > 100;
    }
  }
  EXPECT_NEAR(shared_flow_count / flow_count_, 0.2, 0.02);
  EXPECT_GT(moved_subnet_count, 0);
}

TEST_F(PrefixModelTest, TheFirstSurgeGoesToPrefixesWithoutOtherTraffic) {
  size_t surge_flow_count = 0;
  for (const auto& [address, traffic] : subnets_) {
    if (traffic.surge_flow_count == 0) continue;
    EXPECT_EQ(traffic.surge_flow_count, traffic.flow_count);
    surge_flow_count += traffic.flow_count;
  }
  EXPECT_NEAR(surge_flow_count, 1'400, 1);
}

}  // namespace
}  // namespace flowstitch::testbed
