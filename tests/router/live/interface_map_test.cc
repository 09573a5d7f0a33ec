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

TEST(InterfaceMap, InvalidMapsNameTheCause) {
  expect_input_error([] { parse_map("interface,neighbor\neth0,c\n"); }, "router \"c\" is not");
  expect_input_error([] { parse_map("router,interface,neighbor\na,eth0,a\n"); }, "is this router");
  expect_input_error([] { parse_map("router,interface,neighbor\nb,eth0,a\n"); }, "no interface");
}

}  // namespace
}  // namespace flowstitch::router
