#include "router/live/interface_map.h"

#include "common/base/file.h"
#include "tests/common/formats/input_error.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::router {
namespace {

InterfaceMap parse_map(std::string_view text, const std::vector<std::string>& names = {"a", "b"}) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/interfaces.csv";
  write_file(path, text);
  return read_interface_map(path, names, 0);
}

TEST(InterfaceMap, TheFirstMatchingRowOfTheRouterApplies) {
  using enum InterfaceRole::Kind;
  const InterfaceMap map = parse_map(
      "router,interface,neighbor\nb,eth0,a\na,eth0,b\n,eth*,External\n,port?,ignore\n,wg0,a\n");
  EXPECT_EQ(map.find_role("eth0"), (InterfaceRole{kCaptured, 1}));
  EXPECT_EQ(map.find_role("eth1"), (InterfaceRole{kCaptured, kNoRouter}));
  EXPECT_EQ(map.find_role("port1").kind, kIgnored);
  EXPECT_EQ(map.find_role("wg0").kind, kUnlisted);
}

TEST(InterfaceMap, ExternalInterfacesMayShareAPort) {
  const InterfaceMap map = parse_map(
      "interface,neighbor,port\neth0,external,acme\neth1,external,\neth2,external,acme\n");
  EXPECT_EQ(map.port_names, (std::vector<std::string>{"", "acme"}));
  EXPECT_EQ(map.find_role("eth1").port, kNoPort);
  EXPECT_EQ(map.find_role("eth2").port, 1);
  expect_input_error([] { parse_map("interface,neighbor,port\neth0,b,acme\n"); }, "external");
}

TEST(InterfaceMap, AScrubberIsExternalUnlessARouterHasThatName) {
  constexpr std::string_view kText = "interface,neighbor\neth0,scrubber\n";
  using enum InterfaceRole::Kind;
  EXPECT_EQ(parse_map(kText).find_role("eth0"),
            (InterfaceRole{.kind = kCaptured, .is_scrubber = true}));
  EXPECT_EQ(parse_map(kText, {"a", "scrubber"}).find_role("eth0"), (InterfaceRole{kCaptured, 1}));
  EXPECT_EQ(parse_map("interface,neighbor,port\neth0,Scrubber,acme\n").find_role("eth0").port, 1);
}

TEST(InterfaceMap, AnEarlierPatternHidesAName) {
  const InterfaceMap map =
      parse_map("interface,neighbor\neth*,ignore\neth0,b\nwg0,b\nwg0,ignore\n");
  EXPECT_EQ(map.find_role("eth0").kind, InterfaceRole::Kind::kIgnored);
  EXPECT_EQ(map.find_role("wg0").neighbor, 1);
}

TEST(InterfaceMap, AnIgpRowHasTheAdjacentRouterOrIsExternal) {
  using enum InterfaceRole::Kind;
  InterfaceMap map = parse_map("interface,neighbor,port\neth3,external,\n*,IGP,outside\n");
  EXPECT_EQ(map.find_role("eth0").kind, kUnlisted);
  map.igp_neighbors = {{"eth0", {1}}, {"eth1", {1, 2}}, {"eth3", {1}}};
  map = map.resolve_roles({{1, {.name = "eth0"}}, {2, {.name = "member", .is_bridge_port = true}}});
  EXPECT_EQ(map.find_role("eth0"), (InterfaceRole{kCaptured, 1}));
  EXPECT_EQ(map.find_role("eth1").kind, kUnlisted);
  EXPECT_EQ(map.find_role("eth2"), (InterfaceRole{kCaptured, kNoRouter, 1}));
  EXPECT_EQ(map.find_role("eth3"), (InterfaceRole{kCaptured, kNoRouter}));
  EXPECT_EQ(map.find_role("member").kind, kIgnored);
}

TEST(InterfaceMap, AnAliasNamesOnlyAnExternalInterfaceWithoutAPort) {
  InterfaceMap map = parse_map("interface,neighbor,port\nlink,b,\nnamed,external,x\n*,external,\n");
  map.alias_pattern.emplace("^Cust:([^[]*)");
  map = map.resolve_roles({{1, {.name = "link", .alias = "Cust: a"}},
                           {2, {.name = "named", .alias = "Cust: b"}},
                           {3, {.name = "first", .alias = "Cust: Acme Ltd [10G]"}},
                           {4, {.name = "second", .alias = "Cust:Acme Ltd"}},
                           {5, {.name = "member", .alias = "Cust: c", .is_bond_member = true}},
                           {6, {.name = "other", .alias = "Core: d"}},
                           {7, {.name = "empty", .alias = "Cust: [1G]"}},
                           {8, {.name = "long", .alias = "Cust:" + std::string(201, 'e')}},
                           {9, {.name = "binary", .alias = "Cust:\xFF"}}});
  EXPECT_EQ(map.port_names, (std::vector<std::string>{"", "x", "Acme Ltd"}));
  EXPECT_EQ(map.find_role("first").port, 2);
  EXPECT_EQ(map.find_role("second").port, 2);
  EXPECT_EQ(map.find_role("long"), InterfaceRole{InterfaceRole::Kind::kCaptured});
  EXPECT_EQ(map.alias_errors.size(), 2);
  EXPECT_EQ(AliasPattern("AS[0-9]+").find_port_name("peer AS64500 (LINX)"), "AS64500");
  expect_input_error([] { AliasPattern("("); }, "alias pattern \"(\" is invalid");
}

TEST(InterfaceMap, InvalidMapsNameTheCause) {
  expect_input_error([] { parse_map("interface,neighbor\neth0,c\n"); }, "router \"c\" is not");
  expect_input_error([] { parse_map("router,interface,neighbor\na,eth0,a\n"); }, "is this router");
  expect_input_error([] { parse_map("router,interface,neighbor\nb,eth0,a\n"); }, "no interface");
}

}  // namespace
}  // namespace flowstitch::router
