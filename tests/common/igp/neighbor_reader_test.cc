#include "common/igp/neighbor_reader.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace flowstitch {
namespace {

TEST(NeighborReaderTest, TellsIsisNeighborsWithOneHostnameApart) {
  const auto format_neighbor = [](const char* name, const char* interface, const char* state) {
    return fmt::format(" {:20}\n    Interface: {}, Level: 2, State: {}, Expires in 28s\n\n", name,
                       interface, state);
  };
  const std::string first = format_neighbor("a-hostname-of-many-letters", "eth0", "Up");
  const std::string second = format_neighbor("a-hostname-of-many-letters", "eth1", "Initializing");
  const std::string third = format_neighbor("0000.0000.0004", "eth1", "Up");
  std::map<std::string, std::string> replies = {
      {"show isis neighbor detail",
       "Area core:\n" + first + second + third + format_neighbor("failed", "eth2", "Down")},
      {"show isis hostname",
       "vrf     : default\nLevel  System ID      Dynamic Hostname\n"
       "2      0000.0000.0002 a-hostname-of-many-letters\n"
       "2      0000.0000.0003 a-hostname-of-many-letters\n"
       "2      0000.0000.0005 failed         \n"},
      {"show isis neighbor 0000.0000.0002", "Area core:\n" + second},
      {"show isis neighbor 0000.0000.0003", "Area core:\n" + first},
      {"show isis neighbor 0000.0000.0004", "Area core:\n" + third}};
  size_t command_count = 0;
  const auto run_command = [&](const std::string& command) {
    ++command_count;
    return replies.at(command);
  };
  NeighborReader reader(Igp::kIsis);
  const InterfaceAdjacencies expected = {{"eth0", {3}}, {"eth1", {2, 4}}};
  EXPECT_EQ(reader.read_adjacencies(run_command), expected);
  command_count = 0;
  EXPECT_EQ(reader.read_adjacencies(run_command), expected);
  EXPECT_EQ(command_count, 1);
  replies["show isis neighbor detail"] = "Area core:\n";
  EXPECT_TRUE(reader.read_adjacencies(run_command).empty());
}

TEST(NeighborReaderTest, OmitsOspfNeighborsWithoutAnInterfaceOrAnId) {
  const auto run_command = [](const std::string&) {
    return R"({"neighbors": {
        "0.0.0.2": [{"ifaceName": "eth0.5:10.0.0.1"}, {"ifaceName": "VLINK0:10.0.0.1"}],
        "neighbor": [{"ifaceName": "eth1:10.0.1.1"}]}})";
  };
  EXPECT_EQ(NeighborReader(Igp::kOspf).read_adjacencies(run_command),
            (InterfaceAdjacencies{{"eth0.5", {2}}}));
}

}  // namespace
}  // namespace flowstitch
