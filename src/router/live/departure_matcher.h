#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "router/live/captured_packet.h"

namespace flowstitch::router {

// Decides the next hop of packets that did not leave right after they arrived. The kernel has
// either discarded or consumed such a packet, or queued it, for example until a neighbor answers
// ARP or the other fragments arrive. Each arrival is reported exactly once, and a departure never
// adds one.
class DepartureMatcher {
 public:
  static constexpr size_t kCapacity = 1024;

  using ArrivalHandler =
      std::function<void(const CapturedPacket& packet, const InterfaceRole& output)>;
  // Receives the delay of a packet that left for a router after it was reported as discarded.
  using DelayHandler = std::function<void(int64_t delay_us)>;

  // Receives a departure that no arrival has matched. If it returns false, it is called again
  // later.
  using OrphanHandler = std::function<bool(const CapturedPacket& packet)>;

  DepartureMatcher(ArrivalHandler handle_arrival, DelayHandler handle_delay,
                   OrphanHandler handle_orphan);

  // Each of these three reports at most one arrival. Records of different CPUs come in any order.
  void add_arrival(const CapturedPacket& packet);
  void add_departure(const CapturedPacket& packet, const InterfaceRole& output,
                     bool reports_orphan);
  // Reports an arrival from before `expiry_us`, as discarded unless it has left. Returns false if
  // there is none.
  bool report_next_arrival(int64_t expiry_us);

  // Matches the departures that preceded their arrivals, and forgets those before `expiry_us`.
  void match_departures(int64_t expiry_us);

  // No unreported arrival or orphan has an earlier time.
  int64_t get_earliest_time_us() const;

 private:
  static constexpr int64_t kReportedUs = INT64_MAX;

  struct Arrival {
    CapturedPacket packet;
    uint64_t fingerprint = 0;
    uint64_t previous_sequence = 0;  // Of the preceding arrival in the same bucket.
    std::optional<InterfaceRole> output;
  };

  struct Departure {
    uint64_t fingerprint = 0;
    int64_t time_us = 0;
    InterfaceRole output;
    std::unique_ptr<CapturedPacket> packet;  // For the OrphanHandler; usually null.
  };

  std::optional<size_t> match_arrival(const Departure& departure, bool is_reported);
  void report_arrival(size_t index);

  const ArrivalHandler handle_arrival_;
  const DelayHandler handle_delay_;
  const OrphanHandler handle_orphan_;
  // The latest kCapacity arrivals, by their sequence number modulo kCapacity.
  std::vector<Arrival> arrivals_;
  // The same indexes; kReportedUs for a reported arrival.
  std::array<int64_t, kCapacity> waiting_times_us_{};
  std::array<uint64_t, kCapacity> last_sequences_{};  // By fingerprint modulo kCapacity.
  uint64_t first_sequence_ = 2 * kCapacity;           // Earlier arrivals have been reported.
  uint64_t next_sequence_ = first_sequence_;
  std::vector<Departure> departures_;  // Without a match; at most kCapacity.
};

}  // namespace flowstitch::router
