#pragma once

#include <cstdint>
#include <vector>

#include "common/batch/numeric_key.h"
#include "common/edge_sample/edge_sample.h"
#include "router/edge/packet_group.h"

namespace flowstitch::router {

// A priority sample of the packets of one direction, in fixed memory. Packets with equal hashes
// would all be in it or all be missing, which could hide a flood. So each packet has two draws. The
// hash selects the last packet with that hash, and a random number selects each earlier one.
class PacketReservoir {
 public:
  // Half of the entries are random draws that no packet repeats, and are not saved.
  static constexpr size_t kKeptEntryCount = 5632;
  static constexpr size_t kMaxEntryCount = kKeptEntryCount + kKeptEntryCount / 4;

  PacketReservoir(uint64_t seed, SampleDirection direction);

  // It depends on the epoch, so that the errors of different epochs are independent.
  static uint64_t compute_keyed_draw(uint64_t header_hash, Epoch epoch) {
    return scramble_bits(header_hash ^ mix_hash(0, epoch));
  }

  // Neither allocates. Omits the packets from or to a scrubber.
  void add_packets(const PacketGroup& group, PacketMask indexes, Epoch epoch);
  // Only the keyed draw, which is `hash`.
  void add_keyed_packet(const ParsedPacket& packet, uint64_t hash, SampleRole role);

  // Leaves the reservoir empty.
  DirectionSample take_sample();
  void clear();

 private:
  static constexpr size_t kSlotCount = 16384;
  static constexpr size_t kWatchWordCount = 2048;

  struct Entry {
    // The repeat_count of a random draw ends with the packet of the next one that has its hash.
    SampledPacket packet;
    uint64_t hash = 0;
  };

  // Renews draws_. Returns a superset of the packets that would now change the reservoir.
  PacketMask draw_candidates(const PacketGroup& group, Epoch epoch);
  PortIndex get_port(const ParsedPacket& packet) const {
    return is_entering_ ? packet.input_port : packet.output_port;
  }
  // The slot of the keyed or the latest random entry with `hash`. It is 0 if there is none.
  uint16_t& find_slot(uint64_t hash, bool is_random);
  void add_entry(const ParsedPacket& packet, uint64_t hash, SampleLevel level, SampleRole role);
  // Adds `count` to the repeats of the latest random entry with `hash`, if there is one.
  void count_repeats(uint64_t hash, uint8_t count);
  void index_entry(size_t index);
  void raise_min_level();
  void set_min_level(SampleLevel level);
  static size_t get_watch_index(uint64_t hash) { return hash % kWatchWordCount; }
  static uint64_t get_watch_bit(uint64_t hash, int number) {
    return hash / kWatchWordCount >> 6 * number & 63;
  }
  bool is_watched(uint64_t hash) const {
    const uint64_t word = watch_words_[get_watch_index(hash)];
    return (word >> get_watch_bit(hash, 0) & word >> get_watch_bit(hash, 1) & 1) != 0;
  }

  bool is_entering_;
  std::vector<Entry> entries_;
  std::vector<uint16_t> slots_;        // Linear probing. A slot is 0, or 1 + the index of an entry.
  std::vector<uint64_t> watch_words_;  // A Bloom filter of the hashes of the random entries.
  std::vector<SampleLevel> levels_;    // Scratch space.
  std::array<uint64_t, kPacketGroupSize> draws_;  // A generator for each index of a group.
  SampleLevel min_level_ = 0;
  // A draw can reach min_level_ only if its upper half is at most the length times this.
  uint64_t draw_scale_ = 0;
};

}  // namespace flowstitch::router
