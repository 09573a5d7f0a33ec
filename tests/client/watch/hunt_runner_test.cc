#include "client/watch/hunt_runner.h"

#include <gtest/gtest.h>

#include "tests/support/temporary_directory.h"

namespace flowstitch::client {
namespace {

TEST(LookBackStateTest, EachChangeOfTheSearchLooksBackAgainAfterARestart) {
  const TemporaryDirectory directory;
  const HuntRule searched{.name = "a", .look_back_us = 10};
  std::vector<HuntRule> hunts = {searched};
  hunts[0].definition.set_name("a");
  LookBackState(directory.get_path()).mark_searched(hunts);
  const LookBackState state(directory.get_path());
  EXPECT_TRUE(state.list_pending_hunts(hunts).empty());
  hunts.resize(9, searched);
  hunts[0].look_back_us = 11;
  hunts[1].definition.set_filter("proto tcp");
  hunts[2].definition.set_group_by("src_addr");
  hunts[3].definition.set_distinct("src_addr");
  hunts[4].definition.set_prefix_list("src_addr");
  hunts[5].definition.set_min_distinct(2);
  hunts[6].definition.set_min_flows(2);
  hunts[7].definition.set_min_packets(2);
  hunts[8].definition.set_min_bytes(2);
  EXPECT_EQ(state.list_pending_hunts(hunts).size(), hunts.size());
}

TEST(AlertLogTest, HitIsNewOnlyForAnotherRuleOrKey) {
  const auto make_hit = [](const char* rule, int port, int flow_count) {
    return Alert{
        {"rule", rule}, {"kind", "hit"}, {"match", {{"dst_port", port}, {"flows", flow_count}}}};
  };
  std::string log;
  Alerts alerts = {make_hit("a", 1, 1), make_hit("a", 2, 1)};
  remove_logged_alerts(alerts, log);
  alerts = {make_hit("a", 1, 9), make_hit("b", 1, 1), make_hit("a", 3, 1)};
  remove_logged_alerts(alerts, log);
  EXPECT_EQ(alerts, (Alerts{make_hit("b", 1, 1), make_hit("a", 3, 1)}));
}

}  // namespace
}  // namespace flowstitch::client
