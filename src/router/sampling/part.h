// The parts of a record in a router. Their times are microseconds from the epoch's start.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/flow/record.h"
#include "router/capture/packet_parser.h"
#include "router/memory/table_memory.h"

namespace flowstitch::router {

// Decides when a part ends. A run of packets starts with the head stages, which are the values
// below kHeadStageCount, in ascending order. See PartSplitter.
using PartStage = uint8_t;
inline constexpr PartStage kFirstHeadStage = 0;
inline constexpr PartStage kHeadStageCount = 7;
inline constexpr PartStage kBodyStage = kHeadStageCount;  // Ends at an idle gap.
inline constexpr PartStage kSmallFlowStage = 8;           // Ends once the flow is worth splitting.
inline constexpr PartStage kGainedRangeStage = 9;         // The next packet starts a run.
inline constexpr PartStage kLostRangeStage = 10;          // The next packet starts a body.
inline constexpr PartStage kEndedStage = 11;

struct StagedPart : RecordPart {
  PartStage stage = kEndedStage;
};

// The parts of one record, in the order in which they were started.
using PartList = std::vector<StagedPart>;

// An IP TTL of 0 would mean an unknown one in a TtlRange.
inline uint16_t get_part_ttl(const ParsedPacket& packet) {
  return packet.ttl + (static_cast<uint8_t>(packet.ttl) == 0);
}

// A StagedPart in 24 bytes. Bit fields would take three times the instructions per packet.
class PackedPart {
 public:
  PackedPart() = default;
  // A part without packets. `ttl` is as in ParsedPacket.
  PackedPart(uint16_t ttl, PartStage stage, uint8_t lookback_level = 0)
      : first_us_(UINT32_MAX),
        volume_(lookback_level << kLookbackShift | stage),
        state_(uint64_t{ttl} << kTtlShift) {}
  explicit PackedPart(const StagedPart& part)
      : first_us_(static_cast<uint32_t>(part.first_us)),
        last_us_(static_cast<uint32_t>(part.last_us)),
        volume_(part.bytes << kByteShift | (part.ttl.max - part.ttl.min) << kTtlShift |
                part.lookback_level << kLookbackShift | part.stage),
        state_(part.packets << kPacketShift | (part.ttl.label << 8 | part.ttl.max) << kTtlShift) {}

  uint32_t get_first_us() const { return first_us_; }
  uint32_t get_last_us() const { return last_us_; }
  uint64_t get_byte_count() const { return volume_ >> kByteShift; }
  uint64_t get_packet_count() const { return state_ >> kPacketShift; }
  uint16_t get_max_ttl() const { return static_cast<uint16_t>(state_ >> kTtlShift); }
  TtlRange get_ttl_range() const {
    const auto max_ttl = static_cast<uint8_t>(get_max_ttl());
    return {static_cast<uint8_t>(max_ttl - (volume_ >> kTtlShift)), max_ttl,
            static_cast<uint8_t>(get_max_ttl() >> 8)};
  }
  PartStage get_stage() const { return volume_ % (1 << kLookbackShift); }
  // Equals the stage unless the part is checked or requests checks.
  uint8_t get_mode() const { return static_cast<uint8_t>(volume_); }
  bool needs_checks() const { return get_lookback_field() != 0; }
  bool is_checked() const { return get_lookback_level() > 0; }
  uint8_t get_tcp_flags() const { return static_cast<uint8_t>(state_); }

  StagedPart unpack() const {
    const Counters counters{get_packet_count(), get_byte_count(), first_us_, last_us_};
    return {{counters, get_ttl_range(), get_lookback_level()}, get_stage()};
  }

  // The window grows first, so it covers the counters wherever the process is killed.
  void add_packet(const ParsedPacket& packet, uint32_t offset_us) {
    const uint64_t volume = volume_ + (uint64_t{packet.ip_length} << kByteShift);
    const uint64_t state = (state_ | packet.tcp_flags) + (uint64_t{1} << kPacketShift);
    store_in_order(first_us_, std::min(first_us_, offset_us));
    store_in_order(last_us_, std::max(last_us_, offset_us));
    store_in_order(volume_, volume);
    store_in_order(state_, state);
  }
  void add_tcp_flags(uint8_t tcp_flags) { state_ |= tcp_flags; }
  void set_stage(PartStage stage) { volume_ = volume_ - get_stage() + stage; }
  // Must precede add_packet for a packet with this level.
  void limit_lookback_level(uint8_t level) {
    set_lookback_field(std::min(get_lookback_level(), level));
  }
  // Has no effect on a checked part.
  void request_checks(bool is_requested) {
    if (!is_checked()) set_lookback_field(is_requested ? kChecksRequested : 0);
  }
  void clear_packet_count() { store_in_order(state_, 0); }

 private:
  static constexpr uint8_t kChecksRequested = 15;  // Instead of a lookback level of 0.
  static constexpr int kLookbackShift = 4;
  static constexpr int kTtlShift = 8;
  static constexpr int kByteShift = 16;
  static constexpr int kPacketShift = 24;

  uint8_t get_lookback_field() const { return get_mode() >> kLookbackShift; }
  uint8_t get_lookback_level() const {
    return get_lookback_field() == kChecksRequested ? 0 : get_lookback_field();
  }
  void set_lookback_field(uint8_t value) {
    store_in_order(volume_, volume_ - get_mode() + (value << kLookbackShift | get_stage()));
  }

  uint32_t first_us_ = 0;
  uint32_t last_us_ = 0;
  // From the lowest bit: the stage, the lookback level, max minus min TTL, the byte count.
  uint64_t volume_ = 0;
  uint64_t state_ = 0;  // From the lowest bit: the TCP flags, get_max_ttl(), the packet count.
};

}  // namespace flowstitch::router
