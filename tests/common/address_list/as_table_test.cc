#include "common/address_list/as_table.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

#include "common/base/error.h"
#include "common/base/file.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch {
namespace {

using namespace std::string_literals;

uint32_t find_as(const AsTable& table, const char* address) {
  return table.find_as_number(parse_address_range(address).first);
}

// An IPv6 database with 24-bit records: 0.0.0.0/1 is AS 64500, and 8000::/1 is AS 64501.
// 4000::/2 is an alias of the IPv4 subtree.
std::string make_maxmind_database() {
  const auto encode_text = [](const std::string& text) {
    return static_cast<char>(0x40 | text.size()) + text;
  };
  const std::string ipv4_data = "\xE1" + encode_text("autonomous_system_number") + "\xC2\xFB\xF4";
  const std::string ipv6_data = "\xE1" + encode_text("asn") + encode_text("AS64501");
  constexpr size_t kNodeCount = 97;
  constexpr size_t kDataOffset = kNodeCount + 16;
  std::vector<std::array<size_t, 2>> nodes;
  for (size_t node = 0; node < kNodeCount; ++node) nodes.push_back({node + 1, kNodeCount});
  nodes[0][1] = kDataOffset + ipv4_data.size();
  nodes[1][1] = kNodeCount - 1;
  nodes.back()[0] = kDataOffset;
  std::string bytes;
  for (const auto& records : nodes) {
    for (const size_t record : records) bytes += "\0\0"s + static_cast<char>(record);
  }
  bytes += std::string(16, '\0') + ipv4_data + ipv6_data + "\xAB\xCD\xEFMaxMind.com\xE9";
  for (const auto& [key, value] : std::initializer_list<std::pair<std::string, std::string>>{
           {"node_count", "\xC1\x61"},
           {"record_size", "\xA1\x18"},
           {"ip_version", "\xA1\x06"},
           {"database_type", encode_text("Test")},
           {"languages", "\0\4"s},
           {"binary_format_major_version", "\xA1\x02"},
           {"binary_format_minor_version", "\xA0"},
           {"build_epoch", "\1\2\1"},
           {"description", "\xE1" + encode_text("en") + encode_text("Test")}}) {
    bytes += encode_text(key) + value;
  }
  return bytes;
}

TEST(AsTableTest, ReadsAMaxMindDatabase) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/asn.mmdb";
  write_file(path, make_maxmind_database());
  const AsTable table = AsTable::read_table(path);
  EXPECT_EQ(find_as(table, "127.255.255.255"), 64500);
  EXPECT_EQ(find_as(table, "128.0.0.0"), 0);
  EXPECT_EQ(find_as(table, "4000::1"), 0);
  EXPECT_EQ(find_as(table, "fd00::1"), 64501);
  write_file(path, make_maxmind_database().substr(300));
  EXPECT_THROW(AsTable::read_table(path), InputError);
}

TEST(AsTableTest, ReadsPrefixTables) {
  for (const char* text : {"prefix,asn\n192.0.2.0/24,AS64500\n", "192.0.2.0\t24\t64500_64501\n",
                           "id,network,autonomous_system_number\n7,192.0.2.0/24,64500\n",
                           "192.0.2.0\t192.0.2.255\t64500\tZZ\tExample, Inc.\n",
                           "64500,192.0.2.0/24\n", "; Routes\n192.0.2.0/24 64500\n"}) {
    const AsTable table = AsTable::parse_table(text, "table");
    EXPECT_EQ(find_as(table, "192.0.2.255"), 64500) << text;
    EXPECT_EQ(find_as(table, "192.0.3.0"), 0) << text;
  }
  EXPECT_THROW(AsTable::parse_table("prefix,score\n192.0.2.0/24,7\n", "table"), InputError);
}

TEST(AsTableTest, FindsTheOriginInTablesOfRoutes) {
  for (
      const char* text :
      {"64496_64500,10.1.0.0/24\n", "192.0.2.1,64500,10.1.0.0/24\n",
       "! Networks\n10.2.0.0/24\n7,192.0.2.1,64496_64500,10.1.0.0/24\nCustomer#1,,,10.3.0.0/24\n",
       "% Dump\n64500\t10.1.0.0/24\t312\n64511\t10.1.0.0/24\t2\n",
       "64511\t10.1.0.0/24\t2\n{64500,64501}\t10.1.0.0/24\t312\n",
       "prefix,peer_as,origin_as,peers\n10.1.0.0/24,64496,64500,9\n10.1.0.0/24,64496,64511,1\n",
       "start,end,asn,score\n10.2.0.0,10.2.0.255,,5\n10.1.0.0,10.1.0.255,64500,5\n",
       "customer1,64496_64500,10.1.0.0/24\n", "prefix,neighbor_as,asn\n10.1.0.0/24,64496,64500\n",
       "prefix,origin,origin_as\n10.1.0.0/24,IGP,64500\n",
       "::ffff:10.1.0.0/120,64500\n::ffff:0:0/96,7\n",
       R"({"network":"10.1.0.0/24","asn":"AS64500","as_domain":""})",
       R"([{"net":"10.1.0.0/24","asn":64500,"as_size":9},{"net":"10.2.0.0/24","asn":null,"as_size":9}])",
       "10.1.0.0,10.1.0.255,AS64500,5\n10.2.0.0,10.2.0.255,,5\n",
       "10.3.0.0,10.3.0.255,64501,ZZ,Name\n10.1.0.0,10.1.0.255,64500,ZZ,365\n",
       "10.3.0.0\t24\t112,456\n10.1.0.0\t24\t64500,64501\n",
       ("\"167837696\",\"167837951\",\"10.1.0.0/24\",\"64500\",\"Name\"\n"
        "\"167903232\",\"167903487\",\"10.2.0.0/24\",\"-\",\"-\"\n"),
       ("TABLE_DUMP2|1799470800|B|192.0.2.1|64496|10.1.0.0/24|64496 {64500,7}|IGP|192.0.2.1|0|0||\n"
        "TABLE_DUMP2_AP|1799470800|B|192.0.2.2|64500|10.1.0.0/24|9||IGP|192.0.2.2|0|0||\n"
        "TABLE_DUMP2|01/09/27 08:00:00|B|192.0.2.3|64497|10.1.0.0/24|64497 64511|IGP\n")}) {
    const AsTable table = AsTable::parse_table(text, "table");
    EXPECT_EQ(find_as(table, "10.1.0.1"), 64500) << text;
    EXPECT_EQ(find_as(table, "10.2.0.1"), 0) << text;
    EXPECT_EQ(find_as(table, "192.0.2.1"), 0) << text;
  }
  EXPECT_THROW(AsTable::parse_table("10.1.0.0/24\n", "table"), InputError);
  EXPECT_THROW(AsTable::parse_table("prefix,asn\n10.1.0.0/24,1\n10.2.0.0/24,x\n", "table"),
               InputError);
}

TEST(AsTableTest, RefusesAnUncertainOrigin) {
  for (const auto& [text, message] : std::initializer_list<std::pair<const char*, const char*>>{
           {"prefix,src_as,dst_as\n10.1.0.0/24,1,2\n", "table:2: columns src_as and dst_as"},
           {"10.1.0.0,10.1.0.255,64500,5\n", "table:1: columns 3 and 4 may both"},
           {"10.2.0.0/24 174\n10.1.0.0/24 174 64500\n", "table:2: columns 2 and 3 may both"},
           {"7,10.1.0.0/24,64500\n", "table:1: columns 1 and 3 may both"},
           {"10.2.0.0/24,,5\n10.1.0.0/24,64500,5\n", "table:2: columns 2 and 3 may both"},
           {"10.2.0.0/24\t174\n10.1.0.0/24\t64,500\n", "table:2: 64,500 may be one AS number"},
           {"10.1.0.0\t#DIV/0!\t64500\n10.2.0.0\t24\t64501\n", "table:1: column 2"},
           {"BGP4MP|1799470800|A|192.0.2.1|64496|10.1.0.0/24|64500|IGP\n", "dump a table"},
       }) {
    try {
      AsTable::parse_table(text, "table");
      ADD_FAILURE() << text;
    } catch (const InputError& error) {
      EXPECT_NE(std::string_view(error.what()).find(message), std::string::npos) << error.what();
    }
  }
}

TEST(AsTableTest, TheSmallestOfPartlyOverlappingRangesDecides) {
  std::mt19937 random(1);
  std::vector<AsEntry> entries;  // By descending size.
  for (uint32_t size = 60; size > 0; --size) {
    const uint32_t first = random() % 500;
    entries.push_back({{convert_to_address(4, first), convert_to_address(4, first + size)}, size});
  }
  const AsTable table(entries);
  for (uint32_t value = 0; value < 600; ++value) {
    const NumericAddress address = convert_to_address(4, value);
    uint32_t expected = 0;
    for (const auto& [range, as_number] : entries) {
      if (range.first <= address && address <= range.last) expected = as_number;
    }
    EXPECT_EQ(table.find_as_number(address), expected) << value;
  }
}

TEST(AsTableTest, TheLongestPrefixDecidesAfterEncoding) {
  std::mt19937 random(1);
  std::vector<AsEntry> entries;  // By ascending length.
  for (uint32_t index = 0; index < 60; ++index) {
    entries.push_back(
        {make_prefix_range(convert_to_address(4, random()), 3 + index / 10), index % 7});
  }
  const std::string encoded = AsTable(entries).encode_table();
  const AsTable table = AsTable::parse_table(encoded, "table");
  for (uint32_t index = 0; index < 512; ++index) {
    const NumericAddress address = convert_to_address(4, index / 2 << 24 | index % 2 * 0xFFFFFF);
    uint32_t expected = 0;
    for (const auto& [range, as_number] : entries) {
      if (range.first <= address && address <= range.last) expected = as_number;
    }
    EXPECT_EQ(table.find_as_number(address), expected) << index;
  }
  EXPECT_EQ(find_as(table, "::1"), 0);
  EXPECT_THROW(AsTable::parse_table(encoded.substr(0, encoded.size() - 1), "table"), InputError);
}

}  // namespace
}  // namespace flowstitch
