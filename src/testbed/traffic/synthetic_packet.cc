#include "testbed/traffic/synthetic_packet.h"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <cstring>
#include <memory>

#include "testbed/scenario/random.h"

namespace flowstitch::testbed {
namespace {

constexpr uint64_t kIdMask = SyntheticKeys::kMaxFlowCount - 1;
constexpr int kHalfIdBits = 20;
constexpr int kClientHostBits = 2 * kHalfIdBits - kClientPortBits;
constexpr uint32_t kClientHostMask = (1U << kClientHostBits) - 1;
constexpr int kServerRankBits = 20;
constexpr uint32_t kIpv6Prefix = 0x2001'0DB8;

constexpr uint64_t kInverseGoldenRatio = 0xF1DE'83E1'9937'733D;
static_assert(kGoldenRatioFraction * kInverseGoldenRatio == 1);

struct Service {
  uint8_t protocol = 0;
  uint16_t port = 0;  // 0 stands for a random port.
};

constexpr Service kHttps = {IPPROTO_TCP, 443};
constexpr Service kQuic = {IPPROTO_UDP, 443};
constexpr Service kHttp = {IPPROTO_TCP, 80};
constexpr Service kDns = {IPPROTO_UDP, 53};
constexpr Service kSsh = {IPPROTO_TCP, 22};
constexpr Service kOtherTcp = {IPPROTO_TCP, 0};
constexpr Service kOtherUdp = {IPPROTO_UDP, 0};
constexpr std::array kServices = {kHttps, kHttps,    kHttps,    kHttps,   kHttps, kHttps,
                                  kQuic,  kQuic,     kHttp,     kHttp,    kDns,   kDns,
                                  kSsh,   kOtherTcp, kOtherTcp, kOtherUdp};

// A bijection on 40 bits. The multiplicative inverse of `multiplier` gives the inverse function.
uint64_t permute_id(uint64_t value, uint64_t multiplier) {
  value = value * multiplier & kIdMask;
  return (value ^ value >> kHalfIdBits) * multiplier & kIdMask;
}

// `host` is the IPv4 address, or the last 32 bits of the IPv6 address.
IpAddress make_address(uint32_t host, bool is_ipv6) {
  std::array<uint32_t, 4> words = {htonl(host)};
  if (is_ipv6) {
    words = {htonl(kIpv6Prefix), static_cast<uint32_t>(mix_bits(host >> 12)),
             static_cast<uint32_t>(mix_bits(host)), htonl(host)};
  }
  IpAddress address;
  memcpy(address.data(), words.data(), sizeof(address));
  return address;
}

// Ranks are log-uniform, which approximates Zipf's law. The first octet is from 128 to 191.
uint32_t draw_server_host(uint64_t random) {
  const uint64_t first_rank = uint64_t{1} << scale_fraction(random, kServerRankBits);
  const uint64_t rank = first_rank | (random & (first_rank - 1));
  return 0x8000'0000 | static_cast<uint32_t>(mix_bits(rank) >> 34);
}

// Filling a header elsewhere and copying it would stall on store forwarding.
template <typename Header>
Header& construct_header(HeaderBuffer& buffer, uint16_t offset) {
  return *std::construct_at(reinterpret_cast<Header*>(buffer.data() + offset));
}

uint16_t write_ip_header(const FlowKey& key, uint16_t ip_length, uint16_t identification,
                         HeaderBuffer& buffer) {
  if (key.ip_version == 6) {
    auto& header = construct_header<ip6_hdr>(buffer, 0);
    header.ip6_vfc = 6 << 4;
    header.ip6_plen = htons(ip_length - sizeof(header));
    header.ip6_nxt = key.protocol;
    memcpy(&header.ip6_src, key.src_addr.data(), sizeof(header.ip6_src));
    memcpy(&header.ip6_dst, key.dst_addr.data(), sizeof(header.ip6_dst));
    return sizeof(header);
  }
  auto& header = construct_header<iphdr>(buffer, 0);
  header.version = 4;
  header.ihl = sizeof(header) / 4;
  header.tot_len = htons(ip_length);
  header.id = htons(identification);
  header.protocol = key.protocol;
  memcpy(&header.saddr, key.src_addr.data(), sizeof(header.saddr));
  memcpy(&header.daddr, key.dst_addr.data(), sizeof(header.daddr));
  return sizeof(header);
}

}  // namespace

FlowSample select_flow_sample(uint32_t divisor, size_t part_index, size_t part_count) {
  const size_t port_count = (kFirstClientPort - 1) / divisor + 1;
  return {static_cast<uint16_t>(kFirstClientPort + port_count * part_index / part_count),
          static_cast<uint16_t>(kFirstClientPort + port_count * (part_index + 1) / part_count - 1)};
}

SyntheticKeys::SyntheticKeys(const Scenario& scenario, const FlowModel& flows)
    : seed_(scenario.derive_seed(RandomStream::kKeys)),
      ipv6_share_(scenario.ipv6_share),
      flows_(flows) {
  if (scenario.prefix_count > 0) prefixes_.emplace(scenario);
}

Destination SyntheticKeys::select_server(const FlowModel::Cohort& cohort, uint64_t flow_id,
                                         RouteSelector selector) const {
  if (prefixes_) return prefixes_->select_destination(cohort, flow_id, selector.target);
  const uint64_t random = derive_random(seed_, flow_id);
  const bool is_ipv6 = convert_to_share(random) < ipv6_share_;
  return {make_address(draw_server_host(mix_bits(random)), is_ipv6), is_ipv6};
}

FlowKey SyntheticKeys::make_key(uint64_t flow_id) const {
  const FlowModel::Cohort& cohort = flows_.find_cohort(flow_id);
  return make_key(cohort, flow_id, flows_.select_route(cohort, flow_id));
}

FlowKey SyntheticKeys::make_key(const FlowModel::Cohort& cohort, uint64_t flow_id,
                                RouteSelector selector) const {
  const uint64_t random = derive_random(seed_, flow_id);
  const Destination server = select_server(cohort, flow_id, selector);
  const bool is_ipv6 = server.is_ipv6;
  const bool is_response = !prefixes_ && (random >> 4 & 1) != 0;
  const Service service = kServices[random % kServices.size()];
  const uint16_t server_port = service.port != 0 ? service.port : (random >> 8) % kFirstClientPort;

  // The first octet of a client is from 64 to 95.
  const uint64_t client = permute_id(flow_id + seed_, kGoldenRatioFraction);
  const auto host_bits = static_cast<uint32_t>(client >> kClientPortBits);
  const auto network_bits = static_cast<uint32_t>((host_bits >> 12) * kGoldenRatioFraction >> 60);

  FlowKey key;
  (is_response ? key.dst_addr : key.src_addr) =
      make_address(0x4000'0000 | network_bits << kClientHostBits | host_bits, is_ipv6);
  (is_response ? key.dst_port : key.src_port) = kFirstClientPort + client % kFirstClientPort;
  (is_response ? key.src_addr : key.dst_addr) = server.address;
  (is_response ? key.src_port : key.dst_port) = server_port;
  key.protocol = service.protocol;
  key.ip_version = is_ipv6 ? 6 : 4;
  return key;
}

std::optional<uint64_t> SyntheticKeys::find_flow_id(const FlowKey& key) const {
  const bool is_response = key.dst_port >= kFirstClientPort;
  const IpAddress& address = is_response ? key.dst_addr : key.src_addr;
  const uint16_t port = is_response ? key.dst_port : key.src_port;
  uint32_t host = 0;
  memcpy(&host, &address[key.ip_version == 6 ? address.size() - sizeof(host) : 0], sizeof(host));
  const uint64_t client =
      uint64_t{ntohl(host) & kClientHostMask} << kClientPortBits | port % kFirstClientPort;
  const uint64_t flow_id = (permute_id(client, kInverseGoldenRatio) - seed_) & kIdMask;
  if (flow_id >= flows_.get_flow_count() || make_key(flow_id) != key) return std::nullopt;
  return flow_id;
}

void SyntheticKeys::visit_sampled_ids(uint64_t first_id, uint64_t end_id, FlowSample sample,
                                      const std::function<void(uint64_t)>& visit) const {
  if (sample.last_port < sample.first_port) return;
  const uint64_t seed = seed_;
  const uint16_t max_offset = sample.last_port - sample.first_port;
  for (uint64_t flow_id = first_id; flow_id < end_id; ++flow_id) {
    const uint64_t client = permute_id(flow_id + seed, kGoldenRatioFraction);
    const auto offset = static_cast<uint16_t>((client | kFirstClientPort) - sample.first_port);
    if (offset <= max_offset) visit(flow_id);
  }
}

uint16_t write_packet_headers(const FlowKey& key, uint16_t ip_length, uint8_t tcp_flags,
                              uint32_t sequence, HeaderBuffer& buffer) {
  const uint16_t offset = write_ip_header(key, ip_length, sequence, buffer);
  if (key.protocol == IPPROTO_UDP) {
    auto& header = construct_header<udphdr>(buffer, offset);
    header.uh_sport = htons(key.src_port);
    header.uh_dport = htons(key.dst_port);
    header.uh_ulen = htons(ip_length - offset);
    return offset + sizeof(header);
  }
  auto& header = construct_header<tcphdr>(buffer, offset);
  header.th_sport = htons(key.src_port);
  header.th_dport = htons(key.dst_port);
  header.th_seq = htonl(sequence);
  header.th_off = sizeof(header) / 4;
  header.th_flags = tcp_flags;
  return offset + sizeof(header);
}

}  // namespace flowstitch::testbed
