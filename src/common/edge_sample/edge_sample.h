// One router process's sample of the packets at its external ports in one epoch. See
// docs/formats/edge-sample.md.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/shard_layout.h"
#include "common/flow/record.h"
#include "common/protocol/object.h"

namespace flowstitch {

inline constexpr size_t kMaxEdgeSampleBytes = size_t{128} << 10;

// A packet's priority is its length divided by a uniform number in (0, 1]. Its level is the
// priority rounded down to 11 significant bits.
using SampleLevel = uint16_t;

inline constexpr int kLevelShift = 42;
inline constexpr uint64_t kLevelBias = std::bit_cast<uint64_t>(1.0) >> kLevelShift;

inline SampleLevel convert_to_level(double priority) {
  constexpr double kMaxPriority = 0x1p60;
  const double integer = std::floor(std::clamp(priority, 1.0, kMaxPriority));
  return static_cast<SampleLevel>((std::bit_cast<uint64_t>(integer) >> kLevelShift) - kLevelBias);
}

// A packet has at least `level` with the probability min(1, length / threshold).
inline uint64_t convert_to_threshold(SampleLevel level) {
  return static_cast<uint64_t>(
      std::ceil(std::bit_cast<double>((level + kLevelBias) << kLevelShift)));
}

// The values are stored.
enum class SampleRole : uint8_t {
  // Stands for the last of the epoch's packets with equal headers. Its level comes from a keyed
  // hash of those and of the epoch, so both ends of the network agree on it.
  kKeyed = 0,
  // Stands for a packet that a later one repeated. Its level is random.
  kRepeated = 1,
  // Only for the join: a leaving packet with its level in the adjacent epoch, in which it may have
  // entered.
  kPreviousEpoch = 2,
  kNextEpoch = 3,
};

inline constexpr uint8_t kMaxRepeatCount = 63;

struct SampledPacket {
  FlowKey key;
  uint32_t length = 0;
  uint16_t port = 0;  // An index into EdgeSample::port_names.
  SampleLevel level = 0;
  uint8_t tcp_flags = 0;
  SampleRole role = SampleRole::kKeyed;
  // The other packets with equal headers, or for kRepeated the later ones. At most kMaxRepeatCount.
  uint8_t repeat_count = 0;
  // Further bits of the keyed hash. The sampled packets of a large flow often have equal levels.
  uint8_t fingerprint = 0;

  bool is_counted() const { return role <= SampleRole::kRepeated; }
  bool operator==(const SampledPacket&) const = default;
};

enum class SampleDirection : uint8_t { kEntering, kLeaving };
inline constexpr std::array kSampleDirections = {SampleDirection::kEntering,
                                                 SampleDirection::kLeaving};

struct DirectionSample {
  SampleLevel min_level = 0;  // The sample has all packets from this level on.
  std::vector<SampledPacket> packets;
};

struct EdgeSample {
  int64_t observed_us = 0;  // For how much of the epoch the process saw every packet.
  std::vector<std::string> port_names = {""};  // The first stands for the ports without a name.
  std::array<DirectionSample, kSampleDirections.size()> directions;

  DirectionSample& operator[](SampleDirection direction) {
    return directions[static_cast<size_t>(direction)];
  }
  const DirectionSample& operator[](SampleDirection direction) const {
    return directions[static_cast<size_t>(direction)];
  }
};

// Raises the least levels until the result has at most `max_bytes`. Omits the unused port names.
std::string encode_edge_sample(EdgeSample sample, size_t max_bytes = kMaxEdgeSampleBytes);

// Throws InputError. With `direction`, the other one has no packets.
EdgeSample decode_edge_sample(std::string_view content,
                              std::optional<SampleDirection> direction = {});

// Throws InputError unless this is a valid sample of at most kMaxEdgeSampleBytes.
void check_edge_sample(const ObjectId& id, std::string_view content);

// Stands for a port's name in filters and groups. 0 for the empty name.
uint64_t hash_port_name(std::string_view name);

// A sample is an object of the epoch that is open when it ends, because a further object in an
// ended epoch would outdate its merge and reports. The sequence number is the distance of the two
// epochs.
inline constexpr uint32_t kMaxSampleSequence = 1;
inline Epoch get_sampled_epoch(const ObjectId& id) { return id.epoch - id.sequence; }

// The samples of 60 consecutive epochs lie on one shard, so that it can join both ends.
inline uint16_t get_sample_shard(const ShardLayout& shards, Epoch epoch) {
  constexpr Epoch kEpochsPerShard = 60;
  return static_cast<uint16_t>(epoch / kEpochsPerShard % shards.get_shard_count(epoch));
}

}  // namespace flowstitch
