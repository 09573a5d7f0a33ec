#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <utility>

#include "router/live/captured_packet.h"
#include "router/live/packet_history.h"

namespace flowstitch::router {

// Joins the arrivals and departures that the egress filter could not: those of packets that the
// kernel changed, reassembled, delayed or moved to another CPU. Each arrival is reported exactly
// once. Records of different CPUs may come in any order.
class DepartureMatcher {
 public:
  struct Handlers {
    std::function<void(const CapturedPacket& received, const CapturedPacket& sent)>
        handle_forwarded;
    std::function<void(const CapturedPacket& received)> handle_discarded;
    // Receives a departure without a waiting arrival, except for later fragments, segments and
    // multicast copies. `discard` describes an arrival that has been reported as discarded.
    std::function<void(const CapturedPacket& sent, const PacketHistory::Discard& discard)>
        handle_unmatched;
  };

  explicit DepartureMatcher(Handlers handlers) : handlers_(std::move(handlers)) {}

  void add_arrival(const CapturedPacket& packet);
  void add_departure(const CapturedPacket& packet);
  // For a departure that does not wait for its arrival. Returns false if none matches. With
  // `needs_certainty`, an equal buffer alone is no match.
  bool try_match_departure(const CapturedPacket& packet, bool needs_certainty);

  // Decides all packets from before `expiry_us`. The records up to that time must have been added.
  void expire_packets(int64_t expiry_us);

  bool has_waiting_arrival() const { return !arrivals_.empty(); }
  // No undecided packet has an earlier time.
  int64_t get_earliest_time_us() const;

 private:
  struct Entry {
    explicit Entry(const CapturedPacket& source)
        : packet(source), summary(summarize_packet(source.get_ip_bytes())) {}

    CapturedPacket packet;
    PacketSummary summary;
    uint64_t sequence = 0;
  };

  using Index = std::map<std::pair<uint64_t, uint64_t>, Entry*>;  // By a hash and the sequence.
  using Predicate = bool (*)(const Entry& arrival, const Entry& departure);

  static bool has_same_headers(const Entry& arrival, const Entry& departure);
  static bool is_forwarded_copy(const Entry& arrival, const Entry& departure);
  static bool may_be_translated(const Entry& arrival, const Entry& departure);
  static bool may_be_translated_datagram(const Entry& arrival, const Entry& departure);
  static bool may_be_encapsulated(const Entry& arrival, const Entry& departure);

  static Entry* find_arrival(const Index& index, uint64_t hash, const Entry& departure,
                             Predicate is_match);
  Entry* find_by_addresses(const Entry& departure, Predicate is_match);
  Entry* find_translated_datagram(const Entry& departure, int64_t before_us = INT64_MAX);
  Entry* find_by_buffer(const Entry& departure, Predicate is_match);
  bool has_expiring_match(const Entry& departure, int64_t expiry_us);
  Entry* find_certain_arrival(const Entry& departure);
  bool match_certain_arrival(const Entry& departure);
  void decide_departure(const Entry& departure);
  void report_forwarded(Entry& arrival, const Entry& departure);
  void report_later_fragments(const PacketSummary& first_fragment, const CapturedPacket& sent);
  void report_discarded(Entry& arrival);
  void erase_arrival(Entry& arrival);

  const Handlers handlers_;
  std::map<uint64_t, Entry> arrivals_;  // By sequence.
  Index arrivals_by_buffer_;
  Index arrivals_by_addresses_;
  uint64_t next_sequence_ = 0;
  std::deque<Entry> departures_;  // Their arrivals may still be in another ring.
  PacketHistory history_;
};

}  // namespace flowstitch::router
