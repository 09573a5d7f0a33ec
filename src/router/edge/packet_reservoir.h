#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/edge_sample/edge_sample.h"
#include "router/capture/packet_parser.h"

namespace flowstitch::router {

// A priority sample of the packets of one direction, in fixed memory. Packets with equal hashes
// would all be in it or all be missing, which could hide a flood. So each packet has two draws. The
// hash selects the last packet with that hash, and a random number selects each earlier one.
class PacketReservoir {
 public:
  // Half of the entries are random draws that no packet repeats, and are not saved.
  static constexpr size_t kKeptEntryCount = 5632;
  static constexpr size_t kMaxEntryCount = kKeptEntryCount + kKeptEntryCount / 4;

  struct Candidate {
    uint64_t hash;
    uint32_t length;
    uint16_t index;  // Into the batch.
    PortIndex port;
  };

  explicit PacketReservoir(uint64_t seed);

  // Neither allocates. `candidates` refer to `packets`.
  void add_packets(std::span<const Candidate> candidates, const ParsedPacket* packets);
  // Only the keyed draw.
  void add_keyed_packet(const Candidate& candidate, const ParsedPacket& packet, SampleRole role);

  // Leaves the reservoir empty.
  DirectionSample take_sample();
  void clear();

 private:
  static constexpr size_t kSlotCount = 16384;
  static constexpr int kWatchBitCount = 18;

  struct Entry {
    // The repeat_count of a random draw ends with the packet of the next one that has its hash.
    SampledPacket packet;
    uint64_t hash = 0;
  };

  void add_random_draw(const Candidate& candidate, const ParsedPacket& packet, uint64_t draw);
  // The slot of the keyed or the latest random entry with `hash`. It is 0 if there is none.
  uint16_t& find_slot(uint64_t hash, bool is_random);
  void add_entry(const Candidate& candidate, const ParsedPacket& packet, SampleLevel level,
                 SampleRole role);
  // Adds `count` to the repeats of the latest random entry with `hash`, if there is one.
  void count_repeats(uint64_t hash, uint8_t count);
  void index_entry(size_t index);
  void raise_min_level();
  void set_min_level(SampleLevel level);
  static size_t get_watch_bit(uint64_t hash) { return hash % (size_t{1} << kWatchBitCount); }

  std::vector<Entry> entries_;
  std::vector<uint16_t> slots_;       // Linear probing. A slot is 0, or 1 + the index of an entry.
  std::vector<uint64_t> watch_bits_;  // A filter of the hashes of the random entries.
  std::vector<SampleLevel> levels_;   // Scratch space.
  uint64_t random_state_;
  SampleLevel min_level_ = 0;
  // A draw can reach min_level_ only if its upper half is at most the length times this.
  uint64_t draw_scale_ = 0;
};

}  // namespace flowstitch::router
