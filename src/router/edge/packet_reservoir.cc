#include "router/edge/packet_reservoir.h"

#include <algorithm>
#include <functional>

namespace flowstitch::router {
namespace {

constexpr uint64_t kDrawRange = uint64_t{1} << 32;

SampleLevel compute_level(uint32_t length, uint64_t draw) {
  return convert_to_level(length * 0x1p53 / static_cast<double>((draw >> 11) + 1));
}

void add_repeats(uint8_t count, SampledPacket& packet) {
  packet.repeat_count = std::min<uint8_t>(packet.repeat_count + count, kMaxRepeatCount);
}

}  // namespace

PacketReservoir::PacketReservoir(uint64_t seed)
    : slots_(kSlotCount), watch_bits_((size_t{1} << kWatchBitCount) / 64), random_state_(seed) {
  entries_.reserve(kMaxEntryCount);
  levels_.reserve(kMaxEntryCount);
  set_min_level(0);
}

void PacketReservoir::add_packets(std::span<const Candidate> candidates,
                                  const ParsedPacket* packets) {
  // Knuth's linear congruential generator, whose upper bits decide.
  constexpr uint64_t kMultiplier = 6364136223846793005;
  constexpr uint64_t kIncrement = 1442695040888963407;
  const uint64_t* watch_bits = watch_bits_.data();
  uint64_t draw = random_state_;
  for (const Candidate& candidate : candidates) {
    draw = draw * kMultiplier + kIncrement;
    const uint64_t max_draw = candidate.length * draw_scale_;
    const size_t bit = get_watch_bit(candidate.hash);
    if ((watch_bits[bit / 64] >> bit % 64 & 1) != 0) [[unlikely]]
      count_repeats(candidate.hash, 1);
    if (std::min(candidate.hash, draw) >> 32 > max_draw) [[likely]]
      continue;
    add_keyed_packet(candidate, packets[candidate.index], SampleRole::kKeyed);
    add_random_draw(candidate, packets[candidate.index], draw);
  }
  random_state_ = draw;
}

void PacketReservoir::add_keyed_packet(const Candidate& candidate, const ParsedPacket& packet,
                                       SampleRole role) {
  if (candidate.hash >> 32 > candidate.length * draw_scale_) return;
  if (const uint16_t slot = find_slot(candidate.hash, /*is_random=*/false)) {
    entries_[slot - 1].packet.port = candidate.port;
    add_repeats(1, entries_[slot - 1].packet);
  } else {
    add_entry(candidate, packet, compute_level(candidate.length, candidate.hash), role);
  }
}

void PacketReservoir::add_random_draw(const Candidate& candidate, const ParsedPacket& packet,
                                      uint64_t draw) {
  if (draw >> 32 > candidate.length * draw_scale_) return;
  add_entry(candidate, packet, compute_level(candidate.length, draw), SampleRole::kRepeated);
}

uint16_t& PacketReservoir::find_slot(uint64_t hash, bool is_random) {
  for (size_t position = 2 * hash + (is_random ? 1 : 0);; ++position) {
    uint16_t& slot = slots_[position % kSlotCount];
    if (slot == 0) return slot;
    const Entry& entry = entries_[slot - 1];
    if (entry.hash == hash && (entry.packet.role == SampleRole::kRepeated) == is_random)
      return slot;
  }
}

void PacketReservoir::add_entry(const Candidate& candidate, const ParsedPacket& packet,
                                SampleLevel level, SampleRole role) {
  if (level < min_level_ || candidate.length == 0) return;
  entries_.push_back({{packet.key, candidate.length, candidate.port, level, packet.tcp_flags, role},
                      candidate.hash});
  index_entry(entries_.size() - 1);
  if (entries_.size() == kMaxEntryCount) raise_min_level();
}

void PacketReservoir::count_repeats(uint64_t hash, uint8_t count) {
  if (const uint16_t slot = find_slot(hash, /*is_random=*/true))
    add_repeats(count, entries_[slot - 1].packet);
}

void PacketReservoir::index_entry(size_t index) {
  const Entry& entry = entries_[index];
  const bool is_random = entry.packet.role == SampleRole::kRepeated;
  find_slot(entry.hash, is_random) = static_cast<uint16_t>(index + 1);
  const size_t bit = get_watch_bit(entry.hash);
  if (is_random) watch_bits_[bit / 64] |= uint64_t{1} << bit % 64;
}

void PacketReservoir::raise_min_level() {
  levels_.clear();
  for (const Entry& entry : entries_) levels_.push_back(entry.packet.level);
  std::ranges::nth_element(levels_, levels_.begin() + kKeptEntryCount, std::greater());
  set_min_level(levels_[kKeptEntryCount] + 1);
}

void PacketReservoir::set_min_level(SampleLevel level) {
  min_level_ = level;
  const uint64_t threshold = convert_to_threshold(level);
  draw_scale_ = (kDrawRange + threshold - 1) / threshold;
  std::ranges::fill(slots_, 0);
  std::ranges::fill(watch_bits_, 0);
  size_t kept_count = 0;
  for (const Entry& entry : entries_) {
    if (entry.packet.level >= level) {
      entries_[kept_count] = entry;
      index_entry(kept_count++);
    } else if (entry.packet.role == SampleRole::kRepeated && entry.packet.repeat_count > 0) {
      count_repeats(entry.hash, entry.packet.repeat_count);
    }
  }
  entries_.resize(kept_count);
}

// From the last entry to the first, each random one adds the repeats of its successor.
DirectionSample PacketReservoir::take_sample() {
  std::ranges::fill(slots_, 0);
  for (size_t index = entries_.size(); index-- > 0;) {
    auto& [packet, hash] = entries_[index];
    if (packet.role != SampleRole::kRepeated) continue;
    uint16_t& slot = find_slot(hash, /*is_random=*/true);
    if (slot != 0) add_repeats(entries_[slot - 1].packet.repeat_count, packet);
    slot = static_cast<uint16_t>(index + 1);
  }
  std::erase_if(entries_, [](const Entry& entry) {
    return entry.packet.role == SampleRole::kRepeated && entry.packet.repeat_count == 0;
  });
  DirectionSample sample{min_level_, std::vector<SampledPacket>(entries_.size())};
  std::ranges::transform(entries_, sample.packets.begin(), &Entry::packet);
  clear();
  return sample;
}

void PacketReservoir::clear() {
  entries_.clear();
  set_min_level(0);
}

}  // namespace flowstitch::router
