#include "common/rows/field.h"

#include <algorithm>
#include <type_traits>

namespace flowstitch {
namespace {

using enum Field;

constexpr unsigned kRow = kFlowField | kRecordField;
constexpr unsigned kContextKey = kRow | kGroupKeyField;
constexpr unsigned kKey = kContextKey | kSampleKeyField;
constexpr unsigned kEndKey = kGroupKeyField | kSampleKeyField;

// `Selector` returns a reference to one member of a FlowRow or of DerivedValues.
template <typename Selector>
constexpr FieldAccess make_access(Selector /*select_member*/) {
  using Value = std::remove_reference_t<std::invoke_result_t<Selector, FlowRow&, DerivedValues&>>;
  return {[](const FlowRow& row, const DerivedValues& derived) {
            return static_cast<uint64_t>(Selector()(row, derived));
          },
          [](uint64_t value, ResultRow& result) {
            Selector()(result.row, result.derived) = static_cast<Value>(value);
          },
          8 * sizeof(Value)};
}

#define ACCESS(member) \
  make_access(         \
      []([[maybe_unused]] auto& row, [[maybe_unused]] auto& derived) -> auto& { return member; })

constexpr FieldAccess kNoAccess{[](const FlowRow&, const DerivedValues&) { return uint64_t{0}; },
                                [](uint64_t, ResultRow&) {}, 0};

template <auto kComputeInterval, uint64_t Counters::*kSum, uint64_t EstimateInterval::*kLimit>
constexpr FieldAccess kLimitAccess{[](const FlowRow& row, const DerivedValues& derived) {
                                     return kComputeInterval(row.counters.*kSum, derived.spread).*
                                            kLimit;
                                   },
                                   kNoAccess.set_value, 0};

}  // namespace

constexpr std::array<FieldDefinition, kFieldCount> kFields = {{
    {kEpoch, "epoch", FieldType::kNumber, kKey, 10, ACCESS(row.epoch)},
    {kSrcAddr, "src_addr", FieldType::kAddress, kKey, 0, ACCESS(row.key.ip_version)},
    {kDstAddr, "dst_addr", FieldType::kAddress, kKey, 0, ACCESS(row.key.ip_version)},
    {kSrcPort, "src_port", FieldType::kNumber, kKey, 0, ACCESS(row.key.src_port)},
    {kDstPort, "dst_port", FieldType::kNumber, kKey, 0, ACCESS(row.key.dst_port)},
    {kProtocol, "protocol", FieldType::kNumber, kKey, 0, ACCESS(row.key.protocol)},
    {kTcpFlags, "tcp_flags", FieldType::kNumber, kKey, 0, ACCESS(row.tcp_flags)},
    {kPrevious, "previous", FieldType::kRouter, kContextKey, 0, ACCESS(row.context.previous)},
    {kRouter, "router", FieldType::kRouter, kContextKey, 0, ACCESS(row.context.router)},
    {kNext, "next", FieldType::kRouter, kContextKey, 0, ACCESS(row.context.next)},
    {kVersion, "version", FieldType::kNumber, kContextKey, 0, ACCESS(row.version)},
    {kPackets, "packets", FieldType::kNumber, kRow, 10, ACCESS(row.counters.packets)},
    {kBytes, "bytes", FieldType::kNumber, kRow, 14, ACCESS(row.counters.bytes)},
    {kFirstUs, "first_us", FieldType::kTime, kRow, 0, ACCESS(row.counters.first_us)},
    {kLastUs, "last_us", FieldType::kTime, kRow, 0, ACCESS(row.counters.last_us)},
    {kStatus, "status", FieldType::kText, kRow, 10, ACCESS(row.status)},
    {kIngressRouters, "ingress_routers", FieldType::kText, kRow, 10, kNoAccess},
    {kMergedPackets, "merged_packets", FieldType::kNumber, kRecordField, 10,
     ACCESS(row.merged_packets)},
    {kMergedBytes, "merged_bytes", FieldType::kNumber, kRecordField, 14, ACCESS(row.merged_bytes)},
    {kSrcAs, "src_as", FieldType::kAsNumber, kKey, 10, ACCESS(derived.source_route.origin_as)},
    {kDstAs, "dst_as", FieldType::kAsNumber, kKey, 10, ACCESS(derived.destination_route.origin_as)},
    {kUnprovenBytes, "unproven_bytes", FieldType::kNumber, kFlowField, 10,
     ACCESS(row.unproven_bytes)},
    {kSrcNeighborAs, "src_neighbor_as", FieldType::kAsNumber, kKey, 10,
     ACCESS(derived.source_route.neighbor_as)},
    {kDstNeighborAs, "dst_neighbor_as", FieldType::kAsNumber, kKey, 10,
     ACCESS(derived.destination_route.neighbor_as)},
    {kSrcPrefix, "src_prefix", FieldType::kRouteText, kKey, 18,
     ACCESS(derived.source_route.prefix)},
    {kDstPrefix, "dst_prefix", FieldType::kRouteText, kKey, 18,
     ACCESS(derived.destination_route.prefix)},
    {kSrcAsPath, "src_as_path", FieldType::kRouteText, kKey, 30,
     ACCESS(derived.source_route.as_path)},
    {kDstAsPath, "dst_as_path", FieldType::kRouteText, kKey, 30,
     ACCESS(derived.destination_route.as_path)},
    {kSrcCommunities, "src_communities", FieldType::kRouteText, kKey, 24,
     ACCESS(derived.source_route.communities)},
    {kDstCommunities, "dst_communities", FieldType::kRouteText, kKey, 24,
     ACCESS(derived.destination_route.communities)},
    {kIngressRouter, "ingress_router", FieldType::kRouter, kEndKey, 0,
     ACCESS(derived.ends.ingress_router)},
    {kIngressPort, "ingress_port", FieldType::kPort, kEndKey, 0, ACCESS(derived.ends.ingress_port)},
    {kEgressRouter, "egress_router", FieldType::kRouter, kEndKey, 0,
     ACCESS(derived.ends.egress_router)},
    {kEgressPort, "egress_port", FieldType::kPort, kEndKey, 0, ACCESS(derived.ends.egress_port)},
    {kPacketLength, "length", FieldType::kNumber, 0, 0, kNoAccess},
    {kSampleThreshold, "threshold", FieldType::kNumber, 0, 0, kNoAccess},
    {kSampleCopies, "copies", FieldType::kNumber, 0, 0, kNoAccess},
    {kSamples, "samples", FieldType::kNumber, 0, 10, ACCESS(derived.flow_count)},
    {kPacketsLow, "packets_low", FieldType::kNumber, 0, 10,
     kLimitAccess<compute_packet_interval, &Counters::packets, &EstimateInterval::low>},
    {kPacketsHigh, "packets_high", FieldType::kNumber, 0, 10,
     kLimitAccess<compute_packet_interval, &Counters::packets, &EstimateInterval::high>},
    {kBytesLow, "bytes_low", FieldType::kNumber, 0, 14,
     kLimitAccess<compute_byte_interval, &Counters::bytes, &EstimateInterval::low>},
    {kBytesHigh, "bytes_high", FieldType::kNumber, 0, 14,
     kLimitAccess<compute_byte_interval, &Counters::bytes, &EstimateInterval::high>},
    {kFlows, "flows", FieldType::kNumber, 0, 10, ACCESS(derived.flow_count)},
    {kDistinct, "distinct", FieldType::kNumber, 0, 10, ACCESS(derived.distinct_count)},
    {kStartUs, "start_us", FieldType::kTime, 0, 0, ACCESS(derived.start_us)},
    {kDurationUs, "duration_us", FieldType::kNumber, 0, 10, ACCESS(derived.duration_us)},
    {kDurationMs, "duration", FieldType::kNumber, 0, 0, kNoAccess},
    {kPacketsPerSecond, "pps", FieldType::kNumber, 0, 0, kNoAccess},
    {kBitsPerSecond, "bps", FieldType::kNumber, 0, 0, kNoAccess},
    {kBytesPerPacket, "bpp", FieldType::kNumber, 0, 0, kNoAccess},
}};

#undef ACCESS

static_assert(std::ranges::all_of(kFields,
                                  [](const FieldDefinition& definition) {
                                    return &definition ==
                                           &kFields[static_cast<size_t>(definition.field)];
                                  }),
              "kFields must have the order of Field");

std::vector<Field> list_fields(unsigned use) {
  std::vector<Field> fields;
  for (const FieldDefinition& definition : kFields) {
    if ((definition.uses & use) != 0) fields.push_back(definition.field);
  }
  return fields;
}

}  // namespace flowstitch
