#include "testbed/traffic/synthetic_packet.h"

#include <endian.h>
#include <netinet/in.h>

#include <cstring>

#include "testbed/scenario/random.h"

namespace flowstitch::testbed {
namespace {

// With bidirectional connections, ids are shorter, and a client's address also names its router.
constexpr int kIdBits = 40;
constexpr int kRoutedClientIdBits = 34;
constexpr int kServerRankBits = 20;
constexpr uint32_t kIpv6Prefix = 0x2001'0DB8;
constexpr uint32_t kFirstScannerHost =
    0xC612'0000;  // 198.18.0.0, which no other flow has as source.
constexpr uint16_t kFirstScannedPort = 22;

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

// The inverse of make_address.
uint32_t read_host(const IpAddress& address, bool is_ipv6) {
  uint32_t host = 0;
  memcpy(&host, &address[is_ipv6 ? address.size() - sizeof(host) : 0], sizeof(host));
  return ntohl(host);
}

uint32_t get_host_mask(int prefix_length) {
  return static_cast<uint32_t>(uint64_t{UINT32_MAX} >> prefix_length);
}

uint64_t hash_subnet(const IpAddress& address, bool is_ipv6) {
  uint64_t word = 0;
  memcpy(&word, address.data(), sizeof(word));
  return mix_bits(be64toh(word) >> (is_ipv6 ? 16 : 40));
}

}  // namespace

FlowSample select_flow_sample(uint32_t divisor, size_t part_index, size_t part_count) {
  const size_t port_count = (kFirstClientPort - 1) / divisor + 1;
  return {static_cast<uint16_t>(kFirstClientPort + port_count * part_index / part_count),
          static_cast<uint16_t>(kFirstClientPort + port_count * (part_index + 1) / part_count - 1)};
}

SyntheticKeys::SyntheticKeys(const Scenario& scenario, const FlowModel& flows)
    : scenario_(scenario),
      flows_(flows),
      seed_(scenario.derive_seed(RandomStream::kKeys)),
      id_bits_(scenario.bidirectional_share > 0 ? kRoutedClientIdBits : kIdBits) {
  if (scenario.prefix_count > 0) prefixes_.emplace(scenario);
  for (const Scenario::Flood& flood : scenario.floods) {
    const uint64_t random =
        derive_random(scenario.derive_seed(RandomStream::kFloods), flood_networks_.size());
    const std::optional<Destination> victim =
        prefixes_ ? prefixes_->select_victim(random, flood.target) : std::nullopt;
    const uint32_t host = victim ? read_host(victim->address, false) : draw_server_host(random);
    flood_networks_.push_back(host & ~get_host_mask(flood.prefix_length));
  }
}

uint64_t SyntheticKeys::permute_id(uint64_t value, uint64_t multiplier) const {
  const uint64_t mask = (uint64_t{1} << id_bits_) - 1;
  value = value * multiplier & mask;
  return (value ^ value >> id_bits_ / 2) * multiplier & mask;
}

Destination SyntheticKeys::select_server(const FlowModel::Cohort& cohort, uint64_t connection_id,
                                         RouterId router) const {
  if (prefixes_) return prefixes_->select_destination(cohort, connection_id, router);
  const uint64_t random = derive_random(seed_, connection_id);
  const bool is_ipv6 = convert_to_share(random) < scenario_.ipv6_share;
  return {make_address(draw_server_host(mix_bits(random)), is_ipv6), is_ipv6};
}

// The first octet is from 64 to 95. If the address names the router, each has a /13 from 2.0.0.0
// on.
uint32_t SyntheticKeys::make_client_host(uint32_t host_bits, RouterId router) const {
  constexpr uint32_t kClientNetworkCount = 4000;
  if (id_bits_ == kRoutedClientIdBits) {
    return 0x0200'0000 + (router % kClientNetworkCount << get_host_bit_count()) + host_bits;
  }
  const auto network_bits = static_cast<uint32_t>((host_bits >> 12) * kGoldenRatioFraction >> 60);
  return 0x4000'0000 | network_bits << get_host_bit_count() | host_bits;
}

// Leaves the client's port unset.
FlowKey SyntheticKeys::make_flood_key(size_t flood_index, uint64_t random,
                                      uint32_t host_bits) const {
  const Scenario::Flood& flood = scenario_.floods[flood_index];
  // A random address from 2.0.0.0 to 191.255.255.255 that ends with host_bits.
  const auto network = static_cast<uint32_t>(0x0200'0000 + scale_fraction(random, 0xBE00'0000));
  const uint32_t random_host = network >> get_host_bit_count() << get_host_bit_count() | host_bits;
  const uint32_t host_mask = get_host_mask(flood.prefix_length);
  FlowKey key;
  key.protocol = IPPROTO_TCP;
  key.ip_version = flood.is_ipv6 ? 6 : 4;
  if (flood.pattern == FloodPattern::kSpoofed) {
    key.src_addr = make_address(random_host, flood.is_ipv6);
    key.dst_addr = make_address(flood_networks_[flood_index] | (random & host_mask), flood.is_ipv6);
    key.dst_port = kHttps.port;
  } else {  // The destination port takes the bits for which the prefix has no room.
    key.src_addr =
        make_address(kFirstScannerHost + static_cast<uint32_t>(flood_index), flood.is_ipv6);
    key.dst_addr =
        make_address(flood_networks_[flood_index] | (random_host & host_mask), flood.is_ipv6);
    key.dst_port = kFirstScannedPort ^ host_bits >> (32 - flood.prefix_length);
  }
  return key;
}

bool SyntheticKeys::has_flooded_destination(const FlowKey& key) const {
  const bool is_ipv6 = key.ip_version == 6;
  const uint32_t host = read_host(key.dst_addr, is_ipv6);
  for (size_t index = 0; index < flood_networks_.size(); ++index) {
    const Scenario::Flood& flood = scenario_.floods[index];
    if (flood.pattern == FloodPattern::kSpoofed && flood.is_ipv6 == is_ipv6 &&
        (host & ~get_host_mask(flood.prefix_length)) == flood_networks_[index]) {
      return true;
    }
  }
  return false;
}

uint32_t SyntheticKeys::read_host_bits(const FlowKey& key) const {
  const bool is_ipv6 = key.ip_version == 6;
  uint32_t host =
      read_host(key.dst_port >= kFirstClientPort ? key.dst_addr : key.src_addr, is_ipv6);
  if (const uint32_t index = host - kFirstScannerHost; index < scenario_.floods.size()) {
    const int prefix_length = scenario_.floods[index].prefix_length;
    host = (read_host(key.dst_addr, is_ipv6) & get_host_mask(prefix_length)) |
           static_cast<uint32_t>(kFirstScannedPort ^ key.dst_port) << (32 - prefix_length);
  }
  return host & ((1U << get_host_bit_count()) - 1);
}

FlowKey SyntheticKeys::make_key(uint64_t flow_id) const {
  const FlowModel::Cohort& cohort = flows_.find_cohort(flow_id);
  return make_key(cohort, flow_id, flows_.select_route(cohort, flow_id));
}

FlowKey SyntheticKeys::make_key(const FlowModel::Cohort& cohort, uint64_t flow_id,
                                RouteSelector selector) const {
  const uint64_t connection_id = cohort.get_connection_id(flow_id);
  const uint64_t client = permute_id(connection_id + seed_, kGoldenRatioFraction);
  const auto host_bits = static_cast<uint32_t>(client >> kClientPortBits);
  const auto client_port = static_cast<uint16_t>(client | kFirstClientPort);
  const uint64_t random = derive_random(seed_, connection_id);
  if (cohort.flood_index) {
    FlowKey key = make_flood_key(*cohort.flood_index, random, host_bits);
    key.src_port = client_port;
    return key;
  }
  const bool is_response =
      cohort.is_bidirectional ? cohort.is_response(flow_id) : !prefixes_ && (random >> 4 & 1) != 0;
  const Destination server =
      select_server(cohort, connection_id, is_response ? selector.source : selector.target);
  const Service service = kServices[random % kServices.size()];
  const uint16_t server_port = service.port != 0 ? service.port : (random >> 8) % kFirstClientPort;

  FlowKey key;
  (is_response ? key.dst_addr : key.src_addr) = make_address(
      make_client_host(host_bits, is_response ? selector.target : selector.source), server.is_ipv6);
  (is_response ? key.dst_port : key.src_port) = client_port;
  (is_response ? key.src_addr : key.dst_addr) = server.address;
  (is_response ? key.src_port : key.dst_port) = server_port;
  key.protocol = service.protocol;
  key.ip_version = server.is_ipv6 ? 6 : 4;
  return key;
}

std::optional<uint64_t> SyntheticKeys::find_flow_id(const FlowKey& key) const {
  const uint64_t client = uint64_t{read_host_bits(key)} << kClientPortBits |
                          std::max(key.src_port, key.dst_port) % kFirstClientPort;
  const uint64_t connection_id =
      (permute_id(client, kInverseGoldenRatio) - seed_) & ((uint64_t{1} << id_bits_) - 1);
  if (connection_id >= flows_.get_flow_count()) return std::nullopt;
  const FlowModel::Cohort& cohort = flows_.find_cohort(connection_id);
  const uint64_t flow_id = cohort.get_first_flow_id(connection_id) +
                           uint64_t{cohort.is_bidirectional && key.dst_port >= kFirstClientPort};
  if (flow_id >= cohort.end_id || make_key(flow_id) != key) return std::nullopt;
  return flow_id;
}

void SyntheticKeys::visit_sampled_ids(const FlowModel::Cohort& cohort, FlowSample sample,
                                      const std::function<void(uint64_t)>& visit) const {
  if (sample.last_port < sample.first_port) return;
  const uint16_t max_offset = sample.last_port - sample.first_port;
  const uint64_t end_id = cohort.get_connection_id(cohort.end_id);
  const auto is_sampled = [&](uint64_t id) {
    const uint64_t client = permute_id(id + seed_, kGoldenRatioFraction);
    return static_cast<uint16_t>((client | kFirstClientPort) - sample.first_port) <= max_offset;
  };
  for (uint64_t id = cohort.first_id;; ++id) {
    while (id < end_id && !is_sampled(id)) ++id;  // Without a call, the members stay in registers.
    if (id == end_id) return;
    visit(cohort.get_first_flow_id(id));
    if (cohort.is_bidirectional) visit(cohort.get_first_flow_id(id) + 1);
  }
}

void SyntheticKeys::set_edge_ports(const FlowModel::Cohort& cohort, const FlowKey& key,
                                   router::Packet& packet) const {
  packet.input_port = packet.output_port = kFirstEdgePort;
  if (scenario_.edge_port_count == 1) return;
  const auto select_port = [&](uint64_t random) {
    return static_cast<router::PortIndex>(kFirstEdgePort +
                                          select_zipf_rank(random, scenario_.edge_port_count));
  };
  const bool is_ipv6 = key.ip_version == 6;
  packet.input_port = select_port(cohort.flood_index ? derive_random(seed_, *cohort.flood_index)
                                                     : hash_subnet(key.src_addr, is_ipv6));
  packet.output_port = select_port(hash_subnet(key.dst_addr, is_ipv6));
}

}  // namespace flowstitch::testbed
