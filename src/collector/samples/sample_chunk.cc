#include "collector/samples/sample_chunk.h"

#include <numeric>

#include "common/base/error.h"

namespace flowstitch::collector {

void SampleChunk::select_rows(uint32_t begin, uint32_t end, std::vector<uint32_t>& rows) {
  rows.resize(end - begin);
  std::iota(rows.begin(), rows.end(), begin);
}

void SampleChunk::read_values(Field field, RowSelection rows, ValueBlock& values) {
  const auto read_member = [&](auto member) {
    std::ranges::transform(rows, values.begin(),
                           [&](uint32_t row) { return rows_.packets[row].*member; });
  };
  const auto read_key_member = [&](auto member) {
    std::ranges::transform(rows, values.begin(),
                           [&](uint32_t row) { return rows_.packets[row].key.*member; });
  };
  switch (field) {
    case Field::kEpoch:
      std::fill_n(values.begin(), rows.size(), rows_.epoch);
      return;
    case Field::kSrcAddr:
    case Field::kDstAddr:
      std::ranges::copy(rows, values.begin());
      return;
    case Field::kSrcPort:
      return read_key_member(&FlowKey::src_port);
    case Field::kDstPort:
      return read_key_member(&FlowKey::dst_port);
    case Field::kProtocol:
      return read_key_member(&FlowKey::protocol);
    case Field::kTcpFlags:
      return read_member(&WeightedPacket::tcp_flags);
    case Field::kPackets:
      return read_member(&WeightedPacket::packets);
    case Field::kBytes:
      return read_member(&WeightedPacket::bytes);
    case Field::kIngressRouter:
      return read_member(&WeightedPacket::ingress_router);
    case Field::kIngressPort:
      return read_member(&WeightedPacket::ingress_port);
    case Field::kEgressRouter:
      return read_member(&WeightedPacket::egress_router);
    case Field::kEgressPort:
      return read_member(&WeightedPacket::egress_port);
    case Field::kPacketLength:
      return read_member(&WeightedPacket::length);
    case Field::kSampleCopies:
      return read_member(&WeightedPacket::copy_count);
    case Field::kSampleThreshold:
      return read_member(&WeightedPacket::threshold);
    default:
      throw Error("the edge sample has no field {}", get_field_name(field));
  }
}

void SampleChunk::read_addresses(Endpoint endpoint, RowSelection rows, NumericAddress* output) {
  for (const uint32_t row : rows) {
    const FlowKey& key = rows_.packets[row].key;
    *output++ = make_numeric_address(endpoint == Endpoint::kSource ? key.src_addr : key.dst_addr,
                                     key.ip_version);
  }
}

std::span<const FlowRow> SampleChunk::read_rows(RowSelection /*rows*/,
                                                std::span<const Field> /*unused_fields*/) {
  throw Error("the edge sample has no flows");
}

}  // namespace flowstitch::collector
