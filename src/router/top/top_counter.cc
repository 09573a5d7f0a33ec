#include "router/top/top_counter.h"

#include <algorithm>
#include <utility>

namespace flowstitch::router {
namespace {

constexpr uint32_t kMaxAdmissionInterval = 16;
constexpr std::array<float, kMaxParsedPacketCount> kNoNewFlows{};

}  // namespace

TopCounter::TopCounter(int64_t start_us, uint64_t seed, WindowHandler handle_window)
    : hasher_(seed),
      random_(seed),
      handle_window_(std::move(handle_window)),
      first_open_window_(start_us / kTopWindowUs),
      last_drop_window_((start_us - 1) / kTopWindowUs) {}

void TopCounter::add_packets(const ParsedPacket* packets, const float* new_flow_counts,
                             std::span<const uint16_t> indexes) {
  while (!indexes.empty()) {
    indexes = indexes.subspan(add_window_packets(packets, new_flow_counts, indexes));
  }
}

size_t TopCounter::add_window_packets(const ParsedPacket* packets, const float* new_flow_counts,
                                      std::span<const uint16_t> indexes) {
  const TopWindow window = packets[indexes.front()].time_us / kTopWindowUs;
  if (window < first_open_window_) {
    add_drop(0);
    return 1;
  }
  WindowCounts& counts = find_slot(window).counts;
  if (window < first_flow_window_) new_flow_counts = kNoNewFlows.data();
  size_t count = 0;
  uint64_t byte_count = 0;
  float flow_count = 0;
  float flow_weight = counts.flow_weight;
  for (; count < indexes.size(); ++count) {
    const ParsedPacket& packet = packets[indexes[count]];
    if (static_cast<uint64_t>(packet.time_us - window * kTopWindowUs) >= kTopWindowUs) break;
    byte_count += packet.ip_length;
    flow_count += new_flow_counts[indexes[count]];
    flow_weight = std::max(flow_weight, new_flow_counts[indexes[count]]);
  }
  add_to_sketch<kTopDestinations>(packets, new_flow_counts, indexes.first(count), counts);
  add_to_sketch<kTopSources>(packets, new_flow_counts, indexes.first(count), counts);
  counts.packet_count += count;
  counts.byte_count += byte_count;
  counts.flow_count += flow_count;
  counts.flow_weight = flow_weight;
  return count;
}

// Replacing an entry costs several times as much as a lookup, and nearly every packet of a spoofed
// flood would do it. Once a busy sketch overflows, only a random sample of the packets may.
template <TopDirection kDirection>
void TopCounter::add_to_sketch(const ParsedPacket* packets, const float* new_flow_counts,
                               std::span<const uint16_t> indexes, WindowCounts& counts) {
  AddressSketch& sketch = counts.sketches[kDirection];
  const auto get_key = [&](size_t rank) {
    const FlowKey& key = packets[indexes[rank]].key;
    return AddressKey{kDirection == kTopSources ? key.src_addr : key.dst_addr, key.ip_version};
  };
  const auto add_packet = [&](size_t rank, AddressCounts& address_counts) {
    address_counts.add_packet(packets[indexes[rank]], new_flow_counts[indexes[rank]]);
  };
  const size_t count = indexes.size();
  const AddressHasher hasher = hasher_;  // A copy stays in registers.
  std::array<uint64_t, kMaxParsedPacketCount> hashes;
#pragma GCC unroll 4
  for (size_t rank = 0; rank < count; ++rank) {
    const FlowKey& key = packets[indexes[rank]].key;
    hashes[rank] = hasher.hash_address(kDirection == kTopSources ? key.src_addr : key.dst_addr,
                                       key.ip_version);
    sketch.prefetch(hashes[rank]);
  }

  uint32_t& interval = counts.admission_intervals[kDirection];
  if (sketch.get_max_unlisted_weight() > 0) {
    interval = std::clamp<uint64_t>(counts.packet_count / WindowCounts::kSketchCapacity, 1,
                                    kMaxAdmissionInterval);
  }
  if (interval > 1) {
    // The gaps are uniform with the mean `interval`. An admitted address is credited with the
    // weight of the packets that were passed over.
    const auto draw_gap = [&] { return 1 + random_() % (2 * interval - 1); };
    size_t& rank = next_admission_ranks_[kDirection];
    for (; rank < count; rank += draw_gap()) {
      if (sketch.find_tag(hashes[rank]) != AddressSketch::kNoEntry) continue;
      sketch.add_weight(get_key(rank), hashes[rank], interval - 1);
    }
    rank -= count;
  }

  // Whether a packet has an entry is unpredictable, so the hits are listed without a branch.
  std::array<size_t, kMaxParsedPacketCount> entries;
#pragma GCC unroll 4
  for (size_t rank = 0; rank < count; ++rank) entries[rank] = sketch.find_tag(hashes[rank]);
  std::array<uint16_t, kMaxParsedPacketCount> hit_ranks;
  size_t hit_count = 0;
#pragma GCC unroll 4
  for (size_t rank = 0; rank < count; ++rank) {
    hit_ranks[hit_count] = static_cast<uint16_t>(rank);
    hit_count += entries[rank] != AddressSketch::kNoEntry;
  }
  const std::span hits = std::span(hit_ranks).first(hit_count);
  for (const size_t rank : hits) sketch.prefetch_entry(entries[rank]);
  for (const size_t rank : hits) {
    if (sketch.has_key(entries[rank], get_key(rank))) [[likely]] {
      add_packet(rank, sketch.add_entry_weight(entries[rank], 1));
    } else {
      entries[rank] = AddressSketch::kNoEntry;
    }
  }
  if (interval > 1) return;
  std::array<uint16_t, kMaxParsedPacketCount> miss_ranks;
  size_t miss_count = 0;
  for (size_t rank = 0; rank < count; ++rank) {
    miss_ranks[miss_count] = static_cast<uint16_t>(rank);
    miss_count += entries[rank] == AddressSketch::kNoEntry;
  }
  const std::span misses = std::span(miss_ranks).first(miss_count);
  for (const size_t rank : misses) sketch.prefetch_entry(sketch.find_replaced_entry(hashes[rank]));
  for (const size_t rank : misses)
    add_packet(rank, sketch.add_weight(get_key(rank), hashes[rank], 1));
}

TopCounter::Slot& TopCounter::find_slot(TopWindow window) {
  if (const auto slot = std::ranges::find(slots_, window, &Slot::window); slot != slots_.end()) {
    return *slot;
  }
  if (const TopWindow first_kept = window + 1 - kSlotCount; first_kept > first_open_window_) {
    add_drop(first_kept * kTopWindowUs);  // Other queues may still have packets of those windows.
    close_windows(first_kept * kTopWindowUs);
  }
  Slot& slot = *std::ranges::find_if(slots_, [](const Slot& other) { return !other.window; });
  slot.window = window;
  pin_addresses(slot.counts);
  return slot;
}

void TopCounter::add_drop(int64_t end_us) {
  last_drop_window_ =
      std::max({last_drop_window_, first_open_window_, (end_us - 1) / kTopWindowUs});
}

void TopCounter::suspend_flow_counts() {
  constexpr TopWindow kSuspendedWindowCount = 2 * kSecondUs / kTopWindowUs;
  first_flow_window_ = first_open_window_ + kSuspendedWindowCount;
}

void TopCounter::set_pinned_addresses(PinnedAddresses addresses) {
  pinned_addresses_ = std::move(addresses);
  for (Slot& slot : slots_) {
    if (slot.window) pin_addresses(slot.counts);
  }
}

void TopCounter::pin_addresses(WindowCounts& counts) const {
  for (size_t direction = 0; direction < kTopDirectionCount; ++direction) {
    for (const AddressKey& key : pinned_addresses_[direction]) {
      counts.sketches[direction].pin_key(key, hasher_.hash_address(key.address, key.ip_version));
    }
  }
}

void TopCounter::close_windows(int64_t time_us) {
  const TopWindow end_window = time_us / kTopWindowUs;
  // After a step of the clock, earlier windows would be discarded at once.
  const TopWindow first_reported = end_window - static_cast<TopWindow>(kRetainedTopReportCount);
  for (TopWindow window = std::max(first_open_window_, first_reported); window < end_window;
       ++window) {
    const auto slot = std::ranges::find(slots_, window, &Slot::window);
    handle_window_(window, slot == slots_.end() ? empty_counts_ : slot->counts,
                   window <= last_drop_window_);
  }
  first_open_window_ = std::max(first_open_window_, end_window);
  for (Slot& slot : slots_) {
    if (!slot.window || *slot.window >= first_open_window_) continue;
    slot.window.reset();
    for (AddressSketch& sketch : slot.counts.sketches) sketch.clear();
    slot.counts = {.sketches = std::move(slot.counts.sketches)};
  }
}

}  // namespace flowstitch::router
