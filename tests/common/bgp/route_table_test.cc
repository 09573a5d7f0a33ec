#include "common/bgp/route_table.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include "common/base/error.h"
#include "common/bgp/route_table.pb.h"
#include "tests/support/route_tables.h"

namespace flowstitch {
namespace {

std::string compress_message(const pb::RouteTable& message) {
  const std::string serialized = message.SerializeAsString();
  std::string bytes(ZSTD_compressBound(serialized.size()), '\0');
  bytes.resize(ZSTD_compress(bytes.data(), bytes.size(), serialized.data(), serialized.size(), 1));
  return bytes;
}

TEST(RouteTableTest, EncodingKeepsPrefixesOfEveryLength) {
  std::mt19937_64 random(1);
  RouteMap routes;
  for (const uint64_t ip_version : {4, 6}) {
    for (uint32_t length = 0; length <= get_address_bit_count(ip_version); ++length) {
      for (const uint64_t bits : {uint64_t{0}, random(), UINT64_MAX}) {
        routes[make_route_prefix({ip_version, bits, bits}, length)] = draw_route_texts(random);
      }
    }
  }
  EXPECT_EQ(make_route_map(decode_route_table(encode_route_table(make_route_table(routes)))),
            routes);
}

TEST(RouteTableTest, ChangesTurnOneTableIntoAnother) {
  std::mt19937_64 random(2);
  RouteMap routes;
  RouteTable applied;
  for (int round = 0; round < 20; ++round) {
    const RouteTable former = make_route_table(routes);
    change_routes(random, round == 0 ? 2000 : 30, routes);
    const RouteTable current = make_route_table(routes);
    const RouteTable changes =
        decode_route_table(encode_route_table(compute_route_changes(former, current)));
    EXPECT_LE(changes.routes.size(), round == 0 ? 2000 : 30);
    apply_route_changes(changes, applied);
    ASSERT_EQ(make_route_map(applied), routes);
    EXPECT_EQ(encode_route_table(applied), encode_route_table(current));
  }
}

TEST(RouteTableTest, InconsistentTablesAreRefused) {
  pb::RouteTable valid;
  valid.set_format_version(kRouteFormatVersion);
  valid.add_as_paths("1 {2,3}");
  valid.add_origin_numbers(1);
  valid.add_neighbor_numbers(1);
  valid.add_community_sets("1:2");
  valid.set_ipv4_count(2);
  valid.set_prefix_lengths("\x08\x10");
  for (const uint32_t code : {1, 0}) {
    valid.add_address_steps(10);
    valid.add_path_codes(code);
    valid.add_community_codes(code);
  }
  EXPECT_EQ(decode_route_table(compress_message(valid)).routes[1].prefix.format_prefix(),
            "10.10.0.0/16");
  const std::vector<std::function<void(pb::RouteTable&)>> faults = {
      [](auto& table) { table.set_format_version(kRouteFormatVersion + 1); },
      [](auto& table) { table.set_as_paths(0, "1\",\"2"); },
      [](auto& table) { table.set_as_paths(0, std::string(kMaxRouteTextBytes + 1, '1')); },
      [](auto& table) { table.set_community_sets(0, "=1"); },
      [](auto& table) { table.clear_origin_numbers(); },
      [](auto& table) { table.set_prefix_lengths("\x08\x21"); },
      [](auto& table) { table.set_address_steps(1, UINT64_MAX); },
      [](auto& table) { table.mutable_address_steps()->RemoveLast(); },
      [](auto& table) { table.mutable_path_codes()->RemoveLast(); },
      [](auto& table) { table.set_path_codes(1, 1); },
      [](auto& table) { table.set_community_codes(1, 4); }};
  for (size_t index = 0; index < faults.size(); ++index) {
    pb::RouteTable table = valid;
    faults[index](table);
    EXPECT_THROW(decode_route_table(compress_message(table)), InputError) << index;
  }
  const std::string bytes = compress_message(valid);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode_route_table(bytes.substr(0, size)), InputError) << size;
  }
}

TEST(RouteTableTest, CommunitiesAreSortedNumbers) {
  EXPECT_EQ(normalize_communities(" 1:2:3 10:1 local-AS 9:1 no-export 9:1"),
            "9:1 10:1 65535:65281 65535:65283 1:2:3");
  EXPECT_EQ(normalize_communities(""), "");
  for (const char* text : {"1", "1:", "65536:1", "1:2:3:4", "1:2:4294967296", "no-export:1", "a"}) {
    EXPECT_EQ(normalize_communities(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace flowstitch
