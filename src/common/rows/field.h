// The fields of flows, records and groups. A new one needs an enumerator and a row of kFields.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "common/flow/flow_row.h"
#include "common/rows/estimate.h"

namespace flowstitch {

// In the order of a result's columns.
enum class Field {
  kEpoch,
  kSrcAddr,
  kDstAddr,
  kSrcPort,
  kDstPort,
  kProtocol,
  kTcpFlags,
  kPrevious,
  kRouter,
  kNext,
  kVersion,
  kPackets,
  kBytes,
  kFirstUs,
  kLastUs,
  kStatus,
  kIngressRouters,
  kMergedPackets,
  kMergedBytes,
  kSrcAs,
  kDstAs,
  kUnprovenBytes,
  kSrcNeighborAs,
  kDstNeighborAs,
  kSrcPrefix,
  kDstPrefix,
  kSrcAsPath,
  kDstAsPath,
  kSrcCommunities,
  kDstCommunities,
  // The edge sample only.
  kIngressRouter,
  kIngressPort,
  kEgressRouter,
  kEgressPort,
  kPacketLength,
  kSampleThreshold,
  kSampleCopies,
  // Its groups only.
  kSamples,
  kPacketsLow,
  kPacketsHigh,
  kBytesLow,
  kBytesHigh,
  // Groups only.
  kFlows,
  kDistinct,
  // Time series only.
  kStartUs,
  kDurationUs,
  // Filters only.
  kDurationMs,
  kPacketsPerSecond,
  kBitsPerSecond,
  kBytesPerPacket,
};

// The value of a kRouteText or a kPort is a hash of its text.
enum class FieldType { kNumber, kAsNumber, kRouteText, kAddress, kRouter, kPort, kTime, kText };

// Of an AS path or a set of communities.
inline constexpr size_t kMaxRouteTextBytes = 8000;

// What the route of an address says. Each has a field for the source, which that for the
// destination follows.
enum class RouteAttribute { kOriginAs, kNeighborAs, kPrefix, kAsPath, kCommunities };
inline constexpr std::array kSourceRouteFields = {Field::kSrcAs, Field::kSrcNeighborAs,
                                                  Field::kSrcPrefix, Field::kSrcAsPath,
                                                  Field::kSrcCommunities};

constexpr Field get_destination_field(Field source_field) {
  return static_cast<Field>(static_cast<int>(source_field) + 1);
}

// `field` is a route field.
constexpr RouteAttribute get_route_attribute(Field field) {
  const auto* next = std::ranges::upper_bound(kSourceRouteFields, field);
  return static_cast<RouteAttribute>(next - kSourceRouteFields.begin() - 1);
}

struct RouteValues {
  uint32_t origin_as = 0;
  uint32_t neighbor_as = 0;
  uint64_t prefix = 0;
  uint64_t as_path = 0;
  uint64_t communities = 0;

  auto operator<=>(const RouteValues&) const = default;
};

// Bits of FieldDefinition::uses.
inline constexpr unsigned kFlowField = 1;
inline constexpr unsigned kRecordField = 2;
inline constexpr unsigned kGroupKeyField = 4;
inline constexpr unsigned kSampleKeyField = 8;  // A group key that the edge sample has.

// Where sampled packets entered and left the network.
struct EndValues {
  uint64_t ingress_port = 0;
  uint64_t egress_port = 0;
  RouterId ingress_router = kNoRouter;
  RouterId egress_router = kNoRouter;

  auto operator<=>(const EndValues&) const = default;
};

// The fields of a result that a FlowRow lacks.
struct DerivedValues {
  uint64_t flow_count = 0;  // Or that of the sampled packets.
  uint64_t distinct_count = 0;
  int64_t start_us = 0;
  int64_t duration_us = 0;
  RouteValues source_route;
  RouteValues destination_route;
  EndValues ends;
  EstimateSpread spread;
};

// A flow, a record or a group.
struct ResultRow {
  FlowRow row;
  DerivedValues derived;
};

// For an address, the value is its IP version. It is 0 for a field that no row holds.
struct FieldAccess {
  uint64_t (*get_value)(const FlowRow&, const DerivedValues&);
  void (*set_value)(uint64_t value, ResultRow&);
  unsigned bit_count;
};

struct FieldDefinition {
  Field field;
  std::string_view name;
  FieldType type;
  unsigned uses;
  unsigned table_width;  // In characters. 0 if the type or the name decides.
  FieldAccess access;
};

inline constexpr size_t kFieldCount = static_cast<size_t>(Field::kBytesPerPacket) + 1;
extern const std::array<FieldDefinition, kFieldCount> kFields;

inline const FieldDefinition& get_definition(Field field) {
  return kFields[static_cast<size_t>(field)];
}

inline std::string_view get_field_name(Field field) { return get_definition(field).name; }

inline uint64_t get_field_value(Field field, const FlowRow& row, const DerivedValues& derived) {
  return get_definition(field).access.get_value(row, derived);
}

inline bool is_address_field(Field field) {
  return get_definition(field).type == FieldType::kAddress;
}

inline bool is_as_field(Field field) { return get_definition(field).type == FieldType::kAsNumber; }

// These need a route table, or for the origin an AS table.
inline bool is_route_field(Field field) {
  return is_as_field(field) || get_definition(field).type == FieldType::kRouteText;
}

// The value of a route field at a time without a route table. RFC 7300 reserves this AS number.
inline uint64_t get_unknown_value(Field field) {
  return is_as_field(field) ? UINT32_MAX : UINT64_MAX;
}

inline bool is_router_field(Field field) {
  return get_definition(field).type == FieldType::kRouter;
}

inline bool is_time_field(Field field) { return get_definition(field).type == FieldType::kTime; }

// The fields that have the bit `use`.
std::vector<Field> list_fields(unsigned use);

}  // namespace flowstitch
