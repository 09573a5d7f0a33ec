#include "router/live/record_resolver.h"

#include <algorithm>
#include <utility>

#include "common/flow/translation.h"
#include "router/capture/ip_layout.h"
#include "router/capture/ip_payload.h"
#include "router/capture/packet_parser.h"

namespace flowstitch::router {
namespace {

FlowKey parse_flow_key(ByteView ip_bytes) {
  ParsedPacket parsed;
  parse_packet({.data = ip_bytes.data(), .size = static_cast<uint16_t>(ip_bytes.size())}, parsed);
  return parsed.key;
}

void set_ip_ttl(CapturedPacket& packet, uint8_t ttl) {
  const std::span<uint8_t> header = packet.get_ip_bytes();
  header[kIpLayouts[header[0]].ttl_offset] = ttl;
}

}  // namespace

RecordResolver::RecordResolver(InterfaceMonitor& monitor, const TunnelEndpoints& endpoints,
                               PacketQueue& queue, DropHandler handle_drop,
                               DepartureMatcher::DelayHandler handle_delay)
    : monitor_(monitor),
      endpoints_(endpoints),
      queue_(queue),
      handle_drop_(std::move(handle_drop)),
      matcher_(std::bind_front(&RecordResolver::queue_packet, this), std::move(handle_delay),
               std::bind_front(&RecordResolver::try_queue_unmatched_translation, this)) {}

void RecordResolver::add_record(const CaptureRecord& record, int output_index, int64_t time_us) {
  CapturedPacket packet;
  if (!read_packet(record, time_us, packet)) return;
  if (output_index == kNoOutput) {
    // An unlisted interface that forwards nothing, such as a management port, causes no gap.
    if (packet.input.is_captured() && (record.flags & kRecordIsForOtherHost) == 0 &&
        !is_link_local(packet.get_ip_bytes())) {
      matcher_.add_arrival(packet);
    }
    return;
  }
  // A VRF replaces the input interface of a packet after its arrival.
  const bool is_input_known = packet.input.kind == InterfaceRole::Kind::kVrf ||
                              check_interface(record.input_index, time_us);
  if (!is_input_known || !check_interface(output_index, time_us)) return drop_packet(packet);
  const InterfaceRole output = monitor_.find_role(output_index, time_us);
  if ((record.flags & kRecordIsDeparture) == 0) return queue_packet(packet, output);
  // A packet that was both queued and translated matches no arrival.
  const bool may_be_translated = has_translated_ && is_router(packet.input.neighbor) &&
                                 is_router(output.neighbor) &&
                                 !is_multicast(packet.get_ip_bytes()) &&
                                 find_ip_payload(packet.get_ip_bytes()).fragment_offset == 0;
  matcher_.add_departure(packet, output, may_be_translated);
}

bool RecordResolver::try_queue_unmatched_translation(const CapturedPacket& sent) {
  if (queue_.is_full()) return false;
  queue_translation(sent);
  report_unknown_rewrite(sent.time_us);
  return true;
}

void RecordResolver::add_rewritten_packet(const CaptureRecord& arrival,
                                          const CaptureRecord& departure, int64_t time_us) {
  CapturedPacket received;
  if (!read_packet(arrival, time_us, received)) return;
  if (!check_interface(arrival.input_index, time_us) ||
      !check_interface(departure.output_index, time_us)) {
    return drop_packet(received);
  }
  const InterfaceRole output = monitor_.find_role(departure.output_index, time_us);
  CapturedPacket sent = received;
  const bool is_sent_known = copy_record(departure, endpoints_, sent) == CopyStatus::kCopied;
  const ByteView received_bytes = received.get_ip_bytes();
  const ByteView sent_bytes = sent.get_ip_bytes();
  // After NAT at the ingress, the whole path sees the translated key.
  const bool uses_sent_key =
      !is_router(received.input.neighbor) && get_ip_size(sent_bytes) == get_ip_size(received_bytes);
  const bool keeps_key =
      uses_sent_key || parse_flow_key(sent_bytes) == parse_flow_key(received_bytes);
  CapturedPacket recorded = uses_sent_key ? sent : received;
  const uint8_t ttl = get_ip_ttl(received_bytes);
  const bool hides_hop = received.get_outer_ttl() == 0 && get_ip_ttl(sent_bytes) >= ttl;
  recorded.set_outer_ttl(hides_hop ? ttl : received.get_outer_ttl());
  set_ip_ttl(recorded, ttl);
  if ((is_sent_known && keeps_key) || !is_router(output.neighbor)) {
    return queue_packet(recorded, output);
  }
  // No later router sees the original key, so its path ends here.
  queue_packet(recorded, {InterfaceRole::Kind::kCaptured, kNoRouter});
  if (!is_sent_known) return report_unknown_rewrite(time_us);
  queue_translation(sent);
}

void RecordResolver::queue_translation(CapturedPacket sent) {
  has_translated_ = true;
  sent.input = {InterfaceRole::Kind::kCaptured, kTranslationHop};
  sent.set_outer_ttl(0);
  queue_packet(sent, {InterfaceRole::Kind::kCaptured, kNoRouter});
}

void RecordResolver::report_unknown_rewrite(int64_t time_us) {
  handle_drop_(
      {.begin_us = time_us, .end_us = time_us + 1, .packet_count = 1, .is_address_rewrite = true});
}

void RecordResolver::expire_arrivals(int64_t expiry_us) {
  matcher_.match_departures(expiry_us);
  while (!queue_.is_full() && matcher_.report_next_arrival(expiry_us)) {
  }
}

// Returns false if the packet belongs to no flow, or has been reported as a drop.
bool RecordResolver::read_packet(const CaptureRecord& record, int64_t time_us,
                                 CapturedPacket& packet) {
  // A host outside could forge an endpoint's address to hide a packet or to choose its key.
  static const TunnelEndpoints kNoEndpoints;
  packet.time_us = time_us;
  packet.input = monitor_.find_role(record.input_index, time_us);
  const bool is_from_outside =
      !is_router(packet.input.neighbor) && (record.flags & kRecordIsDeparture) == 0;
  const CopyStatus status =
      copy_record(record, is_from_outside ? kNoEndpoints : endpoints_, packet);
  if (status == CopyStatus::kTruncated) drop_packet(packet);
  if (status != CopyStatus::kCopied) return false;
  return (is_from_outside && packet.input.is_captured()) ||
         !endpoints_.is_tunnel_packet(packet.get_ip_bytes());
}

bool RecordResolver::check_interface(int interface_index, int64_t time_us) {
  if (monitor_.find_role(interface_index, time_us).is_captured()) return true;
  monitor_.log_unlisted_interface(interface_index);
  return false;
}

void RecordResolver::queue_packet(const CapturedPacket& packet, const InterfaceRole& output) {
  if (!queue_.add_packet(packet, output)) drop_packet(packet);
}

void RecordResolver::drop_packet(const CapturedPacket& packet) {
  uint32_t packet_count = 1;
  if (packet.aggregate && packet.aggregate->segment_size > 0) {
    packet_count = std::max(packet.aggregate->size / packet.aggregate->segment_size, 1U);
  }
  handle_drop_({packet.time_us, packet.time_us + 1, packet_count});
}

}  // namespace flowstitch::router
