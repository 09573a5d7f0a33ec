#pragma once

#include <cstdint>
#include <functional>

#include "router/live/departure_matcher.h"
#include "router/live/interface_monitor.h"
#include "router/live/packet_queue.h"

namespace flowstitch::router {

// Finds the key and the context of the packets whose records do not state them: those that were
// discarded, queued, encapsulated or rewritten.
class RecordResolver {
 public:
  using DropHandler = std::function<void(const CaptureDrop&)>;

  // The referenced objects must outlive the resolver.
  RecordResolver(InterfaceMonitor& monitor, const TunnelEndpoints& endpoints, PacketQueue& queue,
                 DropHandler handle_drop, DepartureMatcher::DelayHandler handle_delay);

  // Both require room in the queue.
  void add_record(const CaptureRecord& record, int output_index, int64_t time_us);
  void add_rewritten_packet(const CaptureRecord& arrival, const CaptureRecord& departure,
                            int64_t time_us);

  // Queues the waiting packets from before `expiry_us`, until the queue is full.
  void expire_arrivals(int64_t expiry_us);
  int64_t get_earliest_waiting_us() const { return matcher_.get_earliest_time_us(); }

 private:
  bool read_packet(const CaptureRecord& record, int64_t time_us, CapturedPacket& packet);
  bool check_interface(int interface_index, int64_t time_us);
  void queue_packet(const CapturedPacket& packet, const InterfaceRole& output);
  void queue_translation(CapturedPacket sent);
  bool try_queue_unmatched_translation(const CapturedPacket& sent);
  void drop_packet(const CapturedPacket& packet);
  void report_unknown_rewrite(int64_t time_us);

  InterfaceMonitor& monitor_;
  const TunnelEndpoints& endpoints_;
  PacketQueue& queue_;
  const DropHandler handle_drop_;
  DepartureMatcher matcher_;
  bool has_translated_ = false;
};

}  // namespace flowstitch::router
