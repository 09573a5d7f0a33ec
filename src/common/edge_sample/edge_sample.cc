#include "common/edge_sample/edge_sample.h"

#include <xxhash.h>

#include <cstring>
#include <functional>

#include "common/base/error.h"
#include "common/edge_sample/edge_sample.pb.h"
#include "common/protocol/message.h"

namespace flowstitch {
namespace {

constexpr uint32_t kEdgeSampleFormatVersion = 1;
// Bounds on what Protocol Buffers adds to the rows, and to each name.
constexpr size_t kSampleOverheadBytes = 64;
constexpr size_t kNameOverheadBytes = 4;
constexpr uint32_t kMaxStoredLength = (1 << 24) - 1;

template <size_t kAddressSize>
struct [[gnu::packed]] StoredRow {
  uint8_t src_addr[kAddressSize];
  uint8_t dst_addr[kAddressSize];
  uint16_t src_port;
  uint16_t dst_port;
  uint32_t length : 24;
  uint8_t fingerprint;
  uint16_t port;
  SampleLevel level;
  uint8_t protocol;
  uint8_t tcp_flags;
  SampleRole role : 2;
  uint8_t repeat_count : 6;
};
using Ipv4Row = StoredRow<4>;
using Ipv6Row = StoredRow<16>;
static_assert(sizeof(Ipv4Row) == 23);

template <typename Row>
void append_row(const SampledPacket& packet, std::string& rows) {
  const FlowKey& key = packet.key;
  Row row{.src_port = key.src_port,
          .dst_port = key.dst_port,
          .length = std::min(packet.length, kMaxStoredLength),
          .fingerprint = packet.fingerprint,
          .port = packet.port,
          .level = packet.level,
          .protocol = key.protocol,
          .tcp_flags = packet.tcp_flags,
          .role = packet.role,
          .repeat_count = packet.repeat_count};
  memcpy(row.src_addr, key.src_addr.data(), sizeof(row.src_addr));
  memcpy(row.dst_addr, key.dst_addr.data(), sizeof(row.dst_addr));
  rows.append(reinterpret_cast<const char*>(&row), sizeof(row));
}

template <typename Row>
void read_rows(std::string_view rows, uint8_t ip_version, size_t port_count,
               std::vector<SampledPacket>& packets) {
  if (rows.size() % sizeof(Row) != 0) {
    throw InputError("an edge sample has {} bytes of rows; expected a multiple of {}", rows.size(),
                     sizeof(Row));
  }
  for (; !rows.empty(); rows.remove_prefix(sizeof(Row))) {
    Row row;
    memcpy(&row, rows.data(), sizeof(row));
    if (row.port >= port_count || row.length == 0) {
      throw InputError("an edge sample has a row with port {} of {} and length {}", +row.port,
                       port_count, +row.length);
    }
    SampledPacket& packet = packets.emplace_back();
    memcpy(packet.key.src_addr.data(), row.src_addr, sizeof(row.src_addr));
    memcpy(packet.key.dst_addr.data(), row.dst_addr, sizeof(row.dst_addr));
    packet.key.src_port = row.src_port;
    packet.key.dst_port = row.dst_port;
    packet.key.protocol = row.protocol;
    packet.key.ip_version = ip_version;
    packet.length = row.length;
    packet.fingerprint = row.fingerprint;
    packet.port = row.port;
    packet.level = row.level;
    packet.tcp_flags = row.tcp_flags;
    packet.role = row.role;
    packet.repeat_count = row.repeat_count;
  }
}

// Takes the packets of both directions in turns, from the greatest level on, until they are full.
void limit_sample_size(EdgeSample& sample, size_t max_bytes) {
  size_t max_count = 0;
  for (DirectionSample& direction : sample.directions) {
    std::ranges::sort(direction.packets, std::greater(), &SampledPacket::level);
    max_count = std::max(max_count, direction.packets.size());
  }
  std::vector<bool> is_port_used(sample.port_names.size());
  size_t byte_count = kSampleOverheadBytes;
  size_t rank = 0;
  for (; rank < max_count; ++rank) {
    for (const DirectionSample& direction : sample.directions) {
      if (rank >= direction.packets.size()) continue;
      const SampledPacket& packet = direction.packets[rank];
      byte_count += packet.key.ip_version == 4 ? sizeof(Ipv4Row) : sizeof(Ipv6Row);
      if (!is_port_used.at(packet.port))
        byte_count += sample.port_names[packet.port].size() + kNameOverheadBytes;
      is_port_used[packet.port] = true;
    }
    if (byte_count > max_bytes) break;
  }
  for (DirectionSample& direction : sample.directions) {
    if (rank >= direction.packets.size()) continue;
    direction.min_level = direction.packets[rank].level + 1;
    std::erase_if(direction.packets,
                  [&](const SampledPacket& packet) { return packet.level < direction.min_level; });
  }
}

}  // namespace

std::string encode_edge_sample(EdgeSample sample, size_t max_bytes) {
  limit_sample_size(sample, max_bytes);
  pb::EdgeSample message;
  message.set_format_version(kEdgeSampleFormatVersion);
  message.set_observed_us(sample.observed_us);
  std::vector<uint16_t> stored_ports(sample.port_names.size());
  for (const SampleDirection direction : kSampleDirections) {
    pb::SampledPackets& stored = direction == SampleDirection::kEntering
                                     ? *message.mutable_entering()
                                     : *message.mutable_leaving();
    stored.set_min_level(sample[direction].min_level);
    for (SampledPacket packet : sample[direction].packets) {
      if (packet.port != 0 && stored_ports[packet.port] == 0) {
        message.add_port_names(sample.port_names[packet.port]);
        stored_ports[packet.port] = static_cast<uint16_t>(message.port_names_size());
      }
      packet.port = stored_ports[packet.port];
      packet.key.ip_version == 4 ? append_row<Ipv4Row>(packet, *stored.mutable_ipv4_rows())
                                 : append_row<Ipv6Row>(packet, *stored.mutable_ipv6_rows());
    }
  }
  return message.SerializeAsString();
}

EdgeSample decode_edge_sample(std::string_view content, std::optional<SampleDirection> direction) {
  const auto message = parse_proto<pb::EdgeSample>(content);
  if (message.format_version() != kEdgeSampleFormatVersion || message.observed_us() < 0) {
    throw InputError("an edge sample has format_version {} and observed_us {}; expected version {}",
                     message.format_version(), message.observed_us(), kEdgeSampleFormatVersion);
  }
  EdgeSample sample{message.observed_us()};
  std::ranges::copy(message.port_names(), std::back_inserter(sample.port_names));
  for (const SampleDirection current : kSampleDirections) {
    const pb::SampledPackets& stored =
        current == SampleDirection::kEntering ? message.entering() : message.leaving();
    if (stored.min_level() > convert_to_level(INFINITY) + 1U)
      throw InputError("an edge sample has min_level {}", stored.min_level());
    auto& [min_level, packets] = sample[current];
    min_level = static_cast<SampleLevel>(stored.min_level());
    if (direction.value_or(current) != current) continue;
    packets.reserve(stored.ipv4_rows().size() / sizeof(Ipv4Row) +
                    stored.ipv6_rows().size() / sizeof(Ipv6Row));
    read_rows<Ipv4Row>(stored.ipv4_rows(), 4, sample.port_names.size(), packets);
    read_rows<Ipv6Row>(stored.ipv6_rows(), 6, sample.port_names.size(), packets);
  }
  return sample;
}

void check_edge_sample(const ObjectId& id, std::string_view content) {
  if (id.sequence > kMaxSampleSequence)
    throw InputError("an edge sample has the sequence number {}", id.sequence);
  if (content.size() > kMaxEdgeSampleBytes) {
    throw InputError("an edge sample has {} bytes; the limit is {}", content.size(),
                     kMaxEdgeSampleBytes);
  }
  decode_edge_sample(content);
}

uint64_t hash_port_name(std::string_view name) {
  return name.empty() ? 0 : XXH3_64bits(name.data(), name.size());
}

}  // namespace flowstitch
