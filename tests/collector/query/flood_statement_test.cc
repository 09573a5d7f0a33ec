#include "collector/query/flood_statement.h"

#include <gtest/gtest.h>

namespace flowstitch::collector {
namespace {

Condition make_net_test(const char* prefix, bool matches_source, bool matches_destination) {
  return {
      AddressTest{PrefixSet({parse_address_range(prefix)}), matches_source, matches_destination}};
}

bool matches_destination_flood(const Condition& filter) {
  return !select_matching_floods({{FloodPrefix{{192, 0, 2}, 24}}}, filter).empty();
}

TEST(FloodStatementTest, KeepsAFloodUnlessTheFilterExcludesAllOfItsFlows) {
  const auto to_net = [](const char* prefix) { return make_net_test(prefix, false, true); };
  const Condition to_port = make_equality_condition(Field::kDstPort, 80);
  EXPECT_TRUE(matches_destination_flood({}));
  EXPECT_TRUE(matches_destination_flood(to_port));
  EXPECT_TRUE(matches_destination_flood(to_net("192.0.2.255")));
  EXPECT_TRUE(matches_destination_flood(to_net("192.0.0.0/16")));
  EXPECT_TRUE(matches_destination_flood(make_net_test("10.0.0.0/8", true, false)));
  EXPECT_TRUE(matches_destination_flood(make_net_test("10.0.0.0/8", true, true)));
  EXPECT_TRUE(matches_destination_flood(negate_condition(to_net("192.0.2.0/25"))));
  EXPECT_TRUE(matches_destination_flood(make_disjunction({to_net("192.0.3.0/24"), to_port})));

  EXPECT_FALSE(matches_destination_flood(to_net("192.0.3.0/24")));
  EXPECT_FALSE(matches_destination_flood(make_net_test("2001:db8::/32", true, true)));
  EXPECT_FALSE(matches_destination_flood(negate_condition(to_net("192.0.2.0/24"))));
  EXPECT_FALSE(
      matches_destination_flood(negate_condition(make_net_test("192.0.0.0/16", true, true))));
  EXPECT_FALSE(matches_destination_flood(make_conjunction({to_net("192.0.3.0/24"), to_port})));
}

}  // namespace
}  // namespace flowstitch::collector
