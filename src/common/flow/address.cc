#include "common/flow/address.h"

#include <arpa/inet.h>

#include <charconv>
#include <cstring>

namespace flowstitch {
namespace {

constexpr size_t kIpv4OctetCount = 4;
constexpr size_t kIpv6GroupCount = 8;

using Ipv6Groups = std::array<uint16_t, kIpv6GroupCount>;

struct OctetText {
  std::array<char, 4> characters{};  // The digits and a dot.
  uint8_t size = 0;
};

// A table, because a branch on the number of digits would often be mispredicted.
constexpr auto kOctetTexts = [] {
  std::array<OctetText, 256> texts{};
  for (size_t octet = 0; octet < texts.size(); ++octet) {
    auto& [characters, size] = texts[octet];
    for (const size_t unit : {100, 10, 1}) {
      if (octet >= unit || unit == 1)
        characters[size++] = static_cast<char>('0' + octet / unit % 10);
    }
    characters[size++] = '.';
  }
  return texts;
}();

char* write_ipv4_address(char* output, const IpAddress& address) {
  for (size_t index = 0; index < kIpv4OctetCount; ++index) {
    const OctetText& text = kOctetTexts[address[index]];
    memcpy(output, text.characters.data(), text.characters.size());
    output += text.size;
  }
  return output - 1;
}

// Writes groups [begin, end), separated by colons.
char* write_groups(char* output, const Ipv6Groups& groups, size_t begin, size_t end) {
  for (size_t index = begin; index < end; ++index) {
    if (index > begin) *output++ = ':';
    output = std::to_chars(output, output + 4, groups[index], 16).ptr;
  }
  return output;
}

// inet_ntop calls sprintf for each group, which would dominate the cost of a row of output.
char* write_ipv6_address(char* output, const IpAddress& address) {
  Ipv6Groups groups{};
  size_t longest_zero_count = 0;
  size_t longest_end = 0;
  for (size_t index = 0, zero_count = 0; index < kIpv6GroupCount; ++index) {
    groups[index] = static_cast<uint16_t>(address[2 * index] << 8 | address[2 * index + 1]);
    zero_count = groups[index] == 0 ? zero_count + 1 : 0;
    if (zero_count > longest_zero_count) {
      longest_zero_count = zero_count;
      longest_end = index + 1;
    }
  }
  if (longest_zero_count < 2) return write_groups(output, groups, 0, kIpv6GroupCount);
  output = write_groups(output, groups, 0, longest_end - longest_zero_count);
  *output++ = ':';
  *output++ = ':';
  return write_groups(output, groups, longest_end, kIpv6GroupCount);
}

}  // namespace

char* write_ip_address(char* output, const IpAddress& address, uint8_t ip_version) {
  return ip_version == 4 ? write_ipv4_address(output, address)
                         : write_ipv6_address(output, address);
}

std::string format_ip_address(const IpAddress& address, uint8_t ip_version) {
  std::array<char, kIpAddressTextCapacity> text{};
  return {text.data(), write_ip_address(text.data(), address, ip_version)};
}

std::optional<ParsedIpAddress> parse_ip_address(std::string_view text) {
  std::array<char, kIpAddressTextCapacity> terminated{};
  if (text.size() >= terminated.size() || text.find('\0') != std::string_view::npos) return {};
  text.copy(terminated.data(), text.size());
  ParsedIpAddress parsed;
  parsed.ip_version = text.find(':') == std::string_view::npos ? 4 : 6;
  const int family = parsed.ip_version == 4 ? AF_INET : AF_INET6;
  if (inet_pton(family, terminated.data(), parsed.address.data()) != 1) return {};
  return parsed;
}

}  // namespace flowstitch
