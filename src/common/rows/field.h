// The fields of flows, records and groups.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/flow/flow_row.h"

namespace flowstitch {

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
  // Records only.
  kMergedPackets,
  kMergedBytes,
  // Flows only.
  kUnprovenBytes,
  // Groups only.
  kFlows,
  kDistinct,
  // Time series only.
  kStartUs,
  kDurationUs,
  // These need an AS table.
  kSrcAs,
  kDstAs,
  // Filters only.
  kDurationMs,
  kPacketsPerSecond,
  kBitsPerSecond,
  kBytesPerPacket,
};

constexpr bool is_address_field(Field field) {
  return field == Field::kSrcAddr || field == Field::kDstAddr;
}

constexpr bool is_as_field(Field field) { return field == Field::kSrcAs || field == Field::kDstAs; }

constexpr bool is_router_field(Field field) {
  return field == Field::kPrevious || field == Field::kRouter || field == Field::kNext;
}

constexpr bool is_time_field(Field field) {
  return field == Field::kFirstUs || field == Field::kLastUs || field == Field::kStartUs;
}

std::string_view get_field_name(Field field);

// The fields of a result that a FlowRow lacks.
struct DerivedValues {
  uint64_t flow_count = 0;
  uint64_t distinct_count = 0;
  int64_t start_us = 0;
  int64_t duration_us = 0;
  uint32_t src_as = 0;
  uint32_t dst_as = 0;
};

// A flow, a record or a group.
struct ResultRow {
  FlowRow row;
  DerivedValues derived;
};

// 0 for addresses, kIngressRouters and the fields that only filters have.
inline uint64_t get_field_value(Field field, const FlowRow& row, const DerivedValues& derived) {
  switch (field) {
    case Field::kEpoch:
      return row.epoch;
    case Field::kSrcPort:
      return row.key.src_port;
    case Field::kDstPort:
      return row.key.dst_port;
    case Field::kProtocol:
      return row.key.protocol;
    case Field::kTcpFlags:
      return row.tcp_flags;
    case Field::kPrevious:
      return row.context.previous;
    case Field::kRouter:
      return row.context.router;
    case Field::kNext:
      return row.context.next;
    case Field::kVersion:
      return row.version;
    case Field::kPackets:
      return row.counters.packets;
    case Field::kBytes:
      return row.counters.bytes;
    case Field::kFirstUs:
      return row.counters.first_us;
    case Field::kLastUs:
      return row.counters.last_us;
    case Field::kStatus:
      return static_cast<uint64_t>(row.status);
    case Field::kMergedPackets:
      return row.merged_packets;
    case Field::kMergedBytes:
      return row.merged_bytes;
    case Field::kUnprovenBytes:
      return row.unproven_bytes;
    case Field::kFlows:
      return derived.flow_count;
    case Field::kDistinct:
      return derived.distinct_count;
    case Field::kStartUs:
      return derived.start_us;
    case Field::kDurationUs:
      return derived.duration_us;
    case Field::kSrcAs:
      return derived.src_as;
    case Field::kDstAs:
      return derived.dst_as;
    default:
      return 0;
  }
}

}  // namespace flowstitch
