#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/protocol/translated_prefixes.h"
#include "router/live/departure_matcher.h"
#include "router/live/interface_monitor.h"
#include "router/live/link_counters.h"
#include "router/live/packet_queue.h"
#include "router/live/tunnel_tracker.h"

namespace flowstitch::router {

// Finds the key and the context of the packets whose records do not state them: those that were
// discarded, queued, encapsulated or rewritten.
class RecordResolver {
 public:
  using DropHandler = std::function<void(const CaptureDrop&)>;

  // The referenced objects must outlive the resolver.
  RecordResolver(const Timing& timing, InterfaceMonitor& monitor, const TunnelEndpoints& endpoints,
                 PacketQueue& queue, LinkCounters& links, DropHandler handle_drop);

  // `output_index` replaces the field of `record`, which the kernel may be changing.
  void add_record(const CaptureRecord& record, int output_index, uint32_t cpu, int64_t time_us);
  // For a departure that is read ahead. Returns false if it must be added in its turn.
  bool try_match_departure(const CaptureRecord& record, int output_index, uint32_t cpu,
                           int64_t time_us);

  // Queues the waiting packets from before `expiry_us`.
  void expire_packets(int64_t expiry_us) { matcher_.expire_packets(expiry_us); }
  void confirm_tunnel_peers() { tunnels_.confirm_local_packets(); }
  void expire_tunnel_connections() { tunnels_.expire_connections(); }
  // As PacketSource::take_uncertain_discards.
  std::vector<uint32_t> take_uncertain_discards(Epoch epoch);
  // Stops reporting raised TTLs if the router has raised none since the start of `epoch`.
  void expire_raised_ttls(Epoch epoch);
  bool has_waiting_arrival() const { return matcher_.has_waiting_arrival(); }
  int64_t get_earliest_waiting_us() const { return matcher_.get_earliest_time_us(); }
  const TranslatedPrefixes& get_translated_prefixes() const { return translated_prefixes_; }

 private:
  bool read_packet(const CaptureRecord& record, int output_index, uint32_t cpu, int64_t time_us,
                   CapturedPacket& packet);
  void add_arrival(CapturedPacket& received, int output_index);
  void add_departure(const CapturedPacket& sent, uint8_t flags);
  bool is_outer_packet(const CapturedPacket& packet) const;
  bool check_interface(int interface_index, int64_t time_us);
  bool check_interfaces(const CapturedPacket& received, int output_index);
  void queue_forwarded(const CapturedPacket& received, const CapturedPacket& sent);
  // `is_dropped` is false if the packet has only not left in time.
  void queue_discarded(bool is_dropped, const CapturedPacket& received);
  void report_raised_ttl(int64_t time_us);
  void add_uncertain_discard(const CapturedPacket& packet);
  void queue_unmatched(const CapturedPacket& sent, const PacketHistory::Discard& discard);
  void queue_late_departure(const CapturedPacket& sent, std::optional<int64_t> arrival_us);
  void queue_packet(const CapturedPacket& packet, const InterfaceRole& output);
  void queue_translation(CapturedPacket sent, int64_t time_us, RouterId next = kNoRouter);
  void queue_later_fragments(const CapturedPacket& first_fragment, int64_t time_us);
  void drop_packet(const CapturedPacket& packet);

  const Timing timing_;
  InterfaceMonitor& monitor_;
  const TunnelEndpoints& endpoints_;
  PacketQueue& queue_;
  LinkCounters& links_;
  const DropHandler handle_drop_;
  DepartureMatcher matcher_;
  TranslatedPrefixes translated_prefixes_;
  TunnelTracker tunnels_{monitor_, endpoints_, translated_prefixes_};
  std::map<uint32_t, Epoch> uncertain_discards_;  // The latest epoch of each bucket.
  Epoch raised_ttl_epoch_ = 0;                    // The latest.
  bool has_translated_ = false;                   // Also at the ingress or the egress.
};

}  // namespace flowstitch::router
