#include <fmt/format.h>
#include <gtest/gtest.h>

#include "common/base/error.h"
#include "common/igp/frr_reader.h"

namespace flowstitch {
namespace {

// Prints LSPs of level 2 as FRR 8.4 does. System 1 is the daemon's own.
class IsisReaderTest : public testing::Test {
 protected:
  struct Lsp {
    std::string tlvs;
    uint32_t sequence_number = 1;
    std::string end = "  1100    0/0/0";
  };
  using LspId = std::pair<int, std::string>;  // The system and the suffix.

  static std::string format_neighbor(int system, int metric, int pseudonode = 0) {
    return fmt::format("  Extended Reachability: 0000.0000.{:04x}.{:02x} (Metric: {})\n", system,
                       pseudonode, metric);
  }

  std::string run_command(const std::string& command) {
    commands_.push_back(command);
    std::string reply;
    if (command == "show isis hostname") {
      reply = "vrf     : default\nLevel  System ID      Dynamic Hostname\n";
      for (const auto& [system, name] : names_) {
        reply += fmt::format("{}0000.0000.{:04x} {:15}\n", system == 1 ? "     * " : "2      ",
                             system, name);
      }
      return reply;
    }
    reply =
        "Area core:\nIS-IS Level-2 link-state database:\n"
        "LSP ID                  PduLen  SeqNumber   Chksum  Holdtime  ATT/P/OL\n";
    const bool is_listing = command == "show isis database";
    for (const auto& [id, lsp] : lsps_) {
      const std::string system = fmt::format("0000.0000.{:04x}", id.first);
      if (!is_listing && !command.ends_with(system + id.second)) continue;
      const std::string name = names_.contains(id.first) ? names_[id.first].substr(0, 14) : system;
      reply += fmt::format("{:21}{}    100   0x{:08x}  0x{:04x}  {}\n", name + id.second,
                           id.first == 1 ? '*' : ' ', lsp.sequence_number, id.first, lsp.end);
      if (!is_listing) reply += lsp.tlvs + "\n";
    }
    return is_listing ? reply + "    9 LSPs\n\n" : reply;
  }

  AreaDatabase read_backbone() {
    commands_.clear();
    return reader_->read_database(std::bind_front(&IsisReaderTest::run_command, this)).at(0);
  }

  std::map<int, std::string> names_ = {
      {1, "ams"}, {2, "frankfurt-core-a"}, {3, "frankfurt-core-b"}};
  std::map<LspId, Lsp> lsps_ = {
      {{1, ".00-00"}, {format_neighbor(2, 16'000'000)}},
      {{1, ".00-01"},
       {format_neighbor(3, 7, 0x1a) + "    Maximum Bandwidth: 1.25e+06 (Bytes/sec)\n"}},
      {{2, ".00-00"},
       {format_neighbor(1, 5) + "  MT Reachability: 0000.0000.0001.00 (Metric: 1) ipv6-unicast\n"}},
      {{3, ".00-00"}, {format_neighbor(3, 8, 0x1a)}},
      {{3, ".1a-00"}, {format_neighbor(1, 0) + format_neighbor(3, 0) + format_neighbor(4, 0)}},
      {{4, ".00-00"},
       {"  IS Reachability: 0000.0000.0003.1a (Metric: 9)\n", 1, "  1100    0/0/1"}}};
  std::unique_ptr<FrrReader> reader_ = make_isis_reader();
  std::vector<std::string> commands_;
};

TEST_F(IsisReaderTest, JoinsFragmentsAndPseudonodesDespiteTruncatedHostnames) {
  const AreaDatabase database = read_backbone();
  EXPECT_EQ(database.own_router_id, 1);
  EXPECT_EQ(find_adjacencies(database), (Adjacencies{{{1, 2}, 16'000'000},
                                                     {{2, 1}, 5},
                                                     {{1, 3}, 7},
                                                     {{1, 4}, 7},
                                                     {{3, 1}, 8},
                                                     {{3, 4}, 8},
                                                     {{4, 1}, 9},
                                                     {{4, 3}, 9}}));
  EXPECT_TRUE(find_router_lsa(database, 4)->is_overloaded);
  EXPECT_FALSE(find_router_lsa(database, 3)->is_overloaded);
}

TEST_F(IsisReaderTest, FetchesOnlyWhatChanged) {
  read_backbone();
  read_backbone();
  EXPECT_EQ(commands_, std::vector<std::string>{"show isis database"});
  lsps_[{1, ".00-00"}] = {format_neighbor(2, 3), 2};
  EXPECT_EQ(find_adjacencies(read_backbone()).at({1, 2}), 3);
  EXPECT_EQ(commands_,
            (std::vector<std::string>{"show isis database",
                                      "show isis database detail 0000.0000.0001.00-00"}));
}

TEST_F(IsisReaderTest, FollowsSwappedHostnames) {
  const Adjacencies expected = find_adjacencies(read_backbone());
  names_ = {{1, "lon"}, {2, "ams"}, {4, "frankfurt-core-a"}};
  EXPECT_EQ(find_adjacencies(read_backbone()), expected);
}

TEST_F(IsisReaderTest, IgnoresTheFragmentsOfAPurgedLsp) {
  read_backbone();
  lsps_[{1, ".00-00"}].end = "   (55)   0/0/0";
  EXPECT_EQ(find_adjacencies(read_backbone()), (Adjacencies{{{3, 4}, 8}, {{4, 3}, 9}}));
}

TEST_F(IsisReaderTest, RefusesAMalformedNeighbor) {
  lsps_[{2, ".00-00"}].tlvs = "  Extended Reachability: ams.00 (Metric: 5)\n";
  EXPECT_THROW(read_backbone(), InputError);
}

TEST(SystemIdTest, TakesAnIdOrANet) {
  for (const char* text : {"1921.6800.10aB", "49.0001.1921.6800.10ab.00", "1921680010ab"}) {
    EXPECT_EQ(format_router_id(Igp::kIsis, parse_router_id(Igp::kIsis, text)), "1921.6800.10ab");
  }
  for (const char* text : {"", "192.168.100.101", "1921.6800", "1921.6800.10ag"}) {
    EXPECT_THROW(parse_router_id(Igp::kIsis, text), InputError) << text;
  }
}

}  // namespace
}  // namespace flowstitch
