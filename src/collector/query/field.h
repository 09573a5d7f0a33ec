// The fields of query results.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/flow/flow_row.h"

namespace flowstitch::collector {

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
  // The fields above can be part of a group's key.
  kPackets,
  kBytes,
  kFirstUs,
  kLastUs,
  kStatus,
  kIngressRouters,
  // Records only.
  kMergedPackets,
  kMergedBytes,
  // Groups only.
  kFlows,
  kDistinct,
};

constexpr bool is_address_field(Field field) {
  return field == Field::kSrcAddr || field == Field::kDstAddr;
}

std::string_view get_field_name(Field field);

// The fields that a group has besides the key fields, packets and bytes of a FlowRow.
struct GroupCounts {
  uint64_t flow_count = 0;
  uint64_t distinct_count = 0;
};

// A flow, a record or a group.
struct ResultRow {
  FlowRow row;
  GroupCounts counts;
};

// 0 for addresses and for kIngressRouters.
inline uint64_t get_field_value(Field field, const FlowRow& row, const GroupCounts& counts) {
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
    case Field::kFlows:
      return counts.flow_count;
    case Field::kDistinct:
      return counts.distinct_count;
    default:
      return 0;
  }
}

}  // namespace flowstitch::collector
