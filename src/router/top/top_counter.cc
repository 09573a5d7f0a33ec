#include "router/top/top_counter.h"

#include <algorithm>
#include <utility>

namespace flowstitch::router {

TopCounter::TopCounter(int64_t start_us, uint64_t seed, WindowHandler handle_window)
    : hasher_(seed),
      handle_window_(std::move(handle_window)),
      first_open_window_(start_us / kTopWindowUs) {}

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
  auto& [destinations, sources] = counts.sketches;
  const float flow_factor = window >= first_flow_window_ ? 1 : 0;

  // The first loop prefetches the buckets for the second.
  std::array<std::array<uint64_t, kTopDirectionCount>, kMaxParsedPacketCount> hashes;
  size_t count = 0;
  uint64_t byte_count = 0;
  float flow_count = 0;
  float flow_weight = counts.flow_weight;
  for (; count < indexes.size(); ++count) {
    const ParsedPacket& packet = packets[indexes[count]];
    if (static_cast<uint64_t>(packet.time_us - window * kTopWindowUs) >= kTopWindowUs) break;
    hashes[count] = {hasher_.hash_address(packet.key.dst_addr, packet.key.ip_version),
                     hasher_.hash_address(packet.key.src_addr, packet.key.ip_version)};
    destinations.prefetch(hashes[count][kTopDestinations]);
    sources.prefetch(hashes[count][kTopSources]);
    byte_count += packet.ip_length;
    flow_count += new_flow_counts[indexes[count]];
    flow_weight = std::max(flow_weight, new_flow_counts[indexes[count]]);
  }
  counts.packet_count += count;
  counts.byte_count += byte_count;
  counts.flow_count += flow_factor * flow_count;
  counts.flow_weight = flow_weight;

  for (size_t rank = 0; rank < count; ++rank) {
    const ParsedPacket& packet = packets[indexes[rank]];
    const float new_flow_count = flow_factor * new_flow_counts[indexes[rank]];
    destinations
        .add_weight({packet.key.dst_addr, packet.key.ip_version}, hashes[rank][kTopDestinations], 1)
        .add_packet(packet, new_flow_count);
    sources.add_weight({packet.key.src_addr, packet.key.ip_version}, hashes[rank][kTopSources], 1)
        .add_packet(packet, new_flow_count);
  }
  return count;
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
