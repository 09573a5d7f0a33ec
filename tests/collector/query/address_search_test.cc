// How address options and address lists combine.
#include <gtest/gtest.h>

#include "common/flow/address.h"
#include "tests/collector/query/sharded_api.h"

namespace flowstitch::collector {
namespace {

class AddressSearchTest : public testing::Test {
 protected:
  // The sources have ascending byte counts.
  AddressSearchTest() {
    const int64_t time_us = Timing().get_start_us(ShardedApi::kFirstEpoch);
    std::vector<FlowRecord> records;
    for (const char* source : {"::ffff:192.0.2.7", "192.0.2.7", "192.0.2.8", "198.51.100.9"}) {
      const ParsedIpAddress address = parse_ip_address(source).value();
      FlowKey key = make_flow_key(1);
      key.ip_version = address.ip_version;
      key.src_addr = address.address;
      key.dst_addr = {10};
      for (key.src_port = 0; key.src_port < 8; ++key.src_port) {
        records.push_back(
            make_single_part_record(key, {0, 1, 2}, {1, 40 + records.size(), time_us, time_us}));
      }
    }
    api_.save_records(ShardedApi::kFirstEpoch, records);
  }

  std::string list_sources(ShardedApi::Parameters parameters,
                           const std::optional<std::string>& list = {}) {
    parameters.insert(
        {{"group_by", "src_addr"}, {"top", "4"}, {"fields", "src_addr"}, {"format", "csv"}});
    const std::string text = api_.fetch("/v1/flows", parameters, list);
    return text.substr(text.find('\n') + 1);
  }

  ShardedApi api_{2};
};

TEST_F(AddressSearchTest, RowMustMatchBothTheListAndTheOption) {
  const std::string list = "192.0.2.7\n198.51.100.9\n";
  EXPECT_EQ(list_sources({{"address", "192.0.2.0/24"}}, list), "192.0.2.7\n");
  EXPECT_EQ(list_sources({{"src_addr", "192.0.2.0/24"}, {"prefix_list", "src_addr"}}, list),
            "192.0.2.7\n");
  EXPECT_EQ(list_sources({{"address", "192.0.2.0/24"}}, ""), "");
}

TEST_F(AddressSearchTest, EmptyListMatchesNothingOnAnyShard) {
  api_.update_indexes();
  EXPECT_EQ(list_sources({}, ""), "");
}

TEST_F(AddressSearchTest, AddressOfARowFindsOnlyThatHost) {
  EXPECT_EQ(list_sources({{"src_addr", "::ffff:c000:207"}}), "::ffff:c000:207\n");
  EXPECT_EQ(list_sources({{"filter", "ipv6 and src host ::ffff:c000:207"}}), "::ffff:c000:207\n");
  EXPECT_EQ(list_sources({}, "::ffff:0:0/96"), "::ffff:c000:207\n");
}

TEST_F(AddressSearchTest, MappedAddressOfALogAlsoFindsTheIpv4Host) {
  const std::string expected = "192.0.2.7\n::ffff:c000:207\n";
  for (const char* list : {"::ffff:192.0.2.7", "::FFFF:c000:207", "::ffff:192.0.2.0/125"}) {
    EXPECT_EQ(list_sources({}, list), expected) << list;
  }
  EXPECT_EQ(list_sources({{"address", "::ffff:192.0.2.7"}}), expected);
  EXPECT_EQ(list_sources({{"filter", "host ::ffff:192.0.2.7"}}), expected);
}

}  // namespace
}  // namespace flowstitch::collector
