#include "router/edge/packet_reservoir.h"

#include <algorithm>
#include <functional>
#include <random>

#include "common/base/instruction_sets.h"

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

PacketReservoir::PacketReservoir(uint64_t seed, SampleDirection direction)
    : is_entering_(direction == SampleDirection::kEntering),
      slots_(kSlotCount),
      watch_words_(kWatchWordCount) {
  std::ranges::generate(draws_, std::mt19937_64(seed));
  entries_.reserve(kMaxEntryCount);
  levels_.reserve(kMaxEntryCount);
  set_min_level(0);
}

PacketMask PacketReservoir::draw_candidates(const PacketGroup& group, Epoch epoch) {
  // Knuth's linear congruential generator, whose upper bits decide.
  constexpr uint64_t kMultiplier = 6364136223846793005;
  constexpr uint64_t kIncrement = 1442695040888963407;
  const size_t count = group.packets.parsed.size();
  const uint64_t draw_scale = draw_scale_;
  PacketMask candidates = 0;
#pragma GCC ivdep
  for (size_t index = 0; index < count; ++index) {
    const uint64_t draw = draws_[index] = draws_[index] * kMultiplier + kIncrement;
    const uint64_t hash = compute_keyed_draw(group.header_hashes[index], epoch);
    const uint64_t least_draw = hash < draw ? hash : draw;
    candidates |= make_mask(least_draw >> 32 <= group.lengths[index] * draw_scale, index) |
                  make_mask(is_watched(hash), index);
  }
  return candidates;
}

void PacketReservoir::add_packets(const PacketGroup& group, PacketMask indexes, Epoch epoch) {
  if (indexes == 0) return;
  PacketMask candidates = 0;
  run_with_best_instructions([&] { candidates = draw_candidates(group, epoch) & indexes; });
  while (candidates != 0) {
    const size_t index = take_first_index(candidates);
    const Packet& frame = group.packets.get_frame(index);
    if (is_entering_ ? frame.is_reentering : frame.is_diverted) continue;
    const ParsedPacket& packet = group.packets.parsed[index];
    const uint64_t hash = compute_keyed_draw(group.header_hashes[index], epoch);
    if (is_watched(hash)) count_repeats(hash, 1);
    add_keyed_packet(packet, hash, SampleRole::kKeyed);
    if (draws_[index] >> 32 > packet.ip_length * draw_scale_) continue;
    add_entry(packet, hash, compute_level(packet.ip_length, draws_[index]), SampleRole::kRepeated);
    // draw_candidates could not know that the later copies in this group repeat an entry.
    for (size_t later = index + 1; later < group.packets.parsed.size(); ++later) {
      if (group.header_hashes[later] == group.header_hashes[index])
        candidates |= indexes & PacketMask{1} << later;
    }
  }
}

void PacketReservoir::add_keyed_packet(const ParsedPacket& packet, uint64_t hash, SampleRole role) {
  if (hash >> 32 > packet.ip_length * draw_scale_) return;
  if (const uint16_t slot = find_slot(hash, /*is_random=*/false)) {
    entries_[slot - 1].packet.port = get_port(packet);
    add_repeats(1, entries_[slot - 1].packet);
  } else {
    add_entry(packet, hash, compute_level(packet.ip_length, hash), role);
  }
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

void PacketReservoir::add_entry(const ParsedPacket& packet, uint64_t hash, SampleLevel level,
                                SampleRole role) {
  if (level < min_level_ || packet.ip_length == 0) return;
  entries_.push_back({{.key = packet.key,
                       .length = packet.ip_length,
                       .port = get_port(packet),
                       .level = level,
                       .tcp_flags = packet.tcp_flags,
                       .role = role,
                       .fingerprint = static_cast<uint8_t>(hash)},
                      hash});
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
  if (!is_random) return;
  for (const int number : {0, 1})
    watch_words_[get_watch_index(entry.hash)] |= uint64_t{1} << get_watch_bit(entry.hash, number);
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
  std::ranges::fill(watch_words_, 0);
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
