#include "common/flow/address.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>

#include <random>

namespace flowstitch {
namespace {

TEST(AddressTest, CanonicalTextRoundTrips) {
  for (const char* text :
       {"0.0.0.0", "9.10.99.100", "255.255.255.255", "::", "::1", "1::", "2001:db8:0:1:1:1:1:1",
        "2001:0:0:1::1", "2001:db8::1:0:0:1", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff"}) {
    const auto parsed = parse_ip_address(text);
    ASSERT_TRUE(parsed) << text;
    EXPECT_EQ(format_ip_address(parsed->address, parsed->ip_version), text);
  }
}

TEST(AddressTest, MatchesInetNtopOnRandomAddresses) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    IpAddress address{};
    for (uint8_t& byte : address) byte = random() % 3 == 0 ? static_cast<uint8_t>(random()) : 0;
    for (const uint8_t ip_version : {4, 6}) {
      std::array<char, INET6_ADDRSTRLEN> text{};
      const std::string expected =
          inet_ntop(ip_version == 4 ? AF_INET : AF_INET6, address.data(), text.data(), text.size());
      if (ip_version == 6 && expected.find('.') != std::string::npos) continue;
      ASSERT_EQ(format_ip_address(address, ip_version), expected);
    }
  }
}

TEST(AddressTest, RejectsOtherText) {
  for (const char* text : {"", "1.2.3", "1.2.3.256", "1.2.3.4/8", " 1.2.3.4", "1::2::3", "host"}) {
    EXPECT_FALSE(parse_ip_address(text)) << text;
  }
  EXPECT_FALSE(parse_ip_address(std::string("1.2.3.4\0x", 9)));
  EXPECT_FALSE(parse_ip_address(std::string(100, '1')));
}

}  // namespace
}  // namespace flowstitch
