#pragma once

#include <array>
#include <functional>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "common/protocol/top.h"
#include "router/sketch/address_hasher.h"
#include "router/top/address_counts.h"

namespace flowstitch::router {

using PinnedAddresses = std::array<std::vector<AddressKey>, kTopDirectionCount>;

struct WindowCounts {
  static constexpr size_t kSketchCapacity = 2048;

  uint64_t packet_count = 0;
  uint64_t byte_count = 0;
  double flow_count = 0;
  float flow_weight = 0;  // The greatest `new_flow_counts` of a packet.
  // By direction: at least one packet in this many could give its address an entry.
  std::array<uint32_t, kTopDirectionCount> admission_intervals = {1, 1};
  std::array<AddressSketch, kTopDirectionCount> sketches = {AddressSketch(kSketchCapacity),
                                                            AddressSketch(kSketchCapacity)};
};

// Counts the packets that enter the network here by destination and by source, in the window of
// their timestamp, so that a backlog does not look like a burst. Its memory is fixed.
class TopCounter {
 public:
  // Gets each window once, in order. `has_drops` means that some packets may be missing.
  using WindowHandler = std::function<void(TopWindow, const WindowCounts&, bool has_drops)>;

  TopCounter(int64_t start_us, uint64_t seed, WindowHandler handle_window);

  // Counts packets[index] for each of `indexes`, which are below kMaxParsedPacketCount. It stands
  // for new_flow_counts[index] new flows. May close windows to make room.
  void add_packets(const ParsedPacket* packets, const float* new_flow_counts,
                   std::span<const uint16_t> indexes);
  // Some packets from before `end_us` were not passed to add_packets.
  void add_drop(int64_t end_us);
  // Every flow looks new once after a start or a change of the hash key, so the next windows count
  // no flows.
  void suspend_flow_counts();
  // Replaces the addresses that are counted exactly.
  void set_pinned_addresses(PinnedAddresses addresses);
  // Closes the windows that end at or before `time_us`.
  void close_windows(int64_t time_us);

 private:
  // A source's queues are read in turns, so a backlog spans several windows at once. Only the first
  // two slots become resident unless the router falls behind.
  static constexpr TopWindow kSlotCount = 4;

  struct Slot {
    std::optional<TopWindow> window;
    WindowCounts counts;
  };

  // Opens `window` if necessary, which must not be closed.
  Slot& find_slot(TopWindow window);
  // Returns the number of leading `indexes` that it has counted: those in the first one's window.
  size_t add_window_packets(const ParsedPacket* packets, const float* new_flow_counts,
                            std::span<const uint16_t> indexes);
  template <TopDirection kDirection>
  void add_to_sketch(const ParsedPacket* packets, const float* new_flow_counts,
                     std::span<const uint16_t> indexes, WindowCounts& counts);
  void pin_addresses(WindowCounts& counts) const;

  AddressHasher hasher_;
  std::minstd_rand random_;
  std::array<size_t, kTopDirectionCount> next_admission_ranks_{};
  WindowHandler handle_window_;
  TopWindow first_open_window_;
  TopWindow first_flow_window_ = 0;
  TopWindow last_drop_window_;  // Initially the window within which counting starts.
  std::array<Slot, kSlotCount> slots_;
  WindowCounts empty_counts_;
  PinnedAddresses pinned_addresses_;
};

}  // namespace flowstitch::router
