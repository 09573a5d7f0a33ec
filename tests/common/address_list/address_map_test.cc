#include "common/address_list/address_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "common/address_list/as_table.h"

namespace flowstitch {
namespace {

// The boundaries crowd at both ends and in the middle of each address space.
TEST(AddressMapTest, EachAddressHasTheValueOfItsLastBoundary) {
  std::mt19937_64 random(1);
  const auto draw_address = [&] {
    const uint64_t ip_version = random() % 2 == 0 ? 4 : 6;
    const uint32_t bit_count = get_address_bit_count(ip_version);
    const __uint128_t offset =
        (__uint128_t{random()} << 64 | random()) >> (127 - random() % bit_count);
    const std::array values = {offset, ~offset, offset ^ __uint128_t{1} << (bit_count - 1)};
    return convert_to_address(ip_version, values[random() % values.size()]);
  };
  for (const size_t boundary_count : {0, 1, 2, 7, 100, 20'000}) {
    std::map<NumericAddress, uint32_t> values;
    while (values.size() < boundary_count) values[draw_address()] = 1 + random() % 1000;
    std::vector<AddressMap::Boundary> boundaries;
    for (const auto& [first, value] : values) boundaries.push_back({first, value});
    const AddressMap map(boundaries);
    values.insert({{{4}, 0}, {{6}, 0}});
    EXPECT_EQ(map.list_boundaries().size(), values.size());
    std::vector<NumericAddress> addresses(5000);
    std::ranges::generate(addresses, draw_address);
    std::vector<uint64_t> results(addresses.size());
    map.find_values(addresses, results.data());
    for (size_t index = 0; index < addresses.size(); ++index) {
      ASSERT_EQ(results[index], std::prev(values.upper_bound(addresses[index]))->second);
    }
  }
}

TEST(AddressMapTest, AnEncodedAsTableOfRelease060ContinuesIntoIpv6) {
  const std::string_view bytes("FSAS\1\0\0\0\4\0\0\0\0\7\0\0\0", 17);
  const AsTable table = AsTable::parse_table(bytes, "table");
  EXPECT_EQ(table.find_as_number(parse_address_range("2001:db8::1").first), 7);
  const AsTable ipv4_table({{parse_address_range("0.0.0.0/0"), 7}});
  EXPECT_EQ(AsTable::parse_table(ipv4_table.encode_table(), "table")
                .find_as_number(parse_address_range("2001:db8::1").first),
            0);
}

}  // namespace
}  // namespace flowstitch
