#include "router/live/record_resolver.h"

#include <algorithm>
#include <utility>

#include "common/base/log.h"
#include "common/flow/discard_bucket.h"
#include "common/flow/translation.h"
#include "router/capture/ip_layout.h"
#include "router/capture/ip_payload.h"
#include "router/capture/packet_parser.h"
#include "router/live/segmentation.h"

namespace flowstitch::router {
namespace {

bool is_uncertain_drop_mark(int output_index) {
  return output_index == kPossiblyDroppedOutput || output_index == kDroppedCloneOutput;
}

bool is_drop_mark(int output_index) {
  return output_index == kDroppedOutput || is_uncertain_drop_mark(output_index);
}

void set_ip_ttl(CapturedPacket& packet, uint8_t ttl) {
  const std::span<uint8_t> header = packet.get_ip_bytes();
  header[kIpLayouts[header[0]].ttl_offset] = ttl;
}

// Returns `received` with the addresses and ports of `sent`.
CapturedPacket apply_translation(const CapturedPacket& received, const CapturedPacket& sent) {
  CapturedPacket translated = received;
  translated.size = sent.size;
  std::ranges::copy(sent.get_ip_bytes(), translated.get_ip_bytes().begin());
  set_ip_size(translated.get_ip_bytes(), get_ip_size(received.get_ip_bytes()));
  set_ip_ttl(translated, get_ip_ttl(received.get_ip_bytes()));
  return translated;
}

}  // namespace

RecordResolver::RecordResolver(const Timing& timing, InterfaceMonitor& monitor,
                               const TunnelEndpoints& endpoints, PacketQueue& queue,
                               LinkCounters& links, DropHandler handle_drop)
    : timing_(timing),
      monitor_(monitor),
      endpoints_(endpoints),
      queue_(queue),
      links_(links),
      handle_drop_(std::move(handle_drop)),
      matcher_({std::bind_front(&RecordResolver::queue_forwarded, this),
                std::bind_front(&RecordResolver::queue_discarded, this, false),
                std::bind_front(&RecordResolver::queue_unmatched, this)}) {}

void RecordResolver::add_record(const CaptureRecord& record, int output_index, uint32_t cpu,
                                int64_t time_us) {
  CapturedPacket packet;
  if (output_index == kRepeatedOutput || !read_packet(record, output_index, cpu, time_us, packet))
    return;
  if ((record.flags & kRecordIsDeparture) != 0) return add_departure(packet, record.flags);
  add_arrival(packet, output_index);
}

void RecordResolver::add_arrival(CapturedPacket& received, int output_index) {
  const TunnelKind input_kind = monitor_.find_tunnel_kind(received.input_index);
  if (input_kind != TunnelKind::kNone) {
    const bool is_from_router = tunnels_.add_inner_arrival(received);
    received.is_reentering = is_from_router && input_kind == TunnelKind::kTunnel;
  }
  tunnels_.add_inner_departure(received, output_index);
  const InterfaceRole output = monitor_.find_role(output_index, received.time_us);
  // A host outside could forge an endpoint's address to hide a packet.
  const bool is_from_outside = received.input.is_captured() && !is_router(received.input.neighbor);
  const bool is_skipped = !is_from_outside && is_outer_packet(received);
  if (output_index == kClaimedOutput) tunnels_.add_outer_arrival(received, is_skipped);
  if (is_skipped) {
    if (!received.is_for_other_host || output.is_captured()) links_.add_arrival(received);
    return links_.add_departure(received, output.neighbor);
  }
  if (output_index == kClaimedOutput) return matcher_.add_arrival(received);
  if (is_uncertain_drop_mark(output_index)) add_uncertain_discard(received);
  if (is_drop_mark(output_index)) return queue_discarded(true, received);
  if (!check_interfaces(received, output_index)) return;
  links_.add_arrival(received);
  links_.add_departure(received, output.neighbor);
  queue_packet(received, output);
}

void RecordResolver::add_departure(const CapturedPacket& sent, uint8_t flags) {
  if (sent.input.kind == InterfaceRole::Kind::kIfb) return;
  const bool is_outer = is_outer_packet(sent);
  const RouterId next = monitor_.find_role(sent.output_index, sent.time_us).neighbor;
  if (sent.input_index != 0) {
    links_.add_departure(sent, next);
  } else if (!is_link_local(sent.get_ip_bytes())) {
    const bool is_tunneled = tunnels_.add_outer_departure(sent) || is_outer;
    const RouterId receiver = sent.is_for_other_host ? kNoRouter : next;
    if (is_tunneled || (flags & kRecordIsOriginated) == 0) {
      links_.add_departure(sent, receiver);
    } else {
      links_.add_originated_packet(sent, receiver);
    }
    if (!is_tunneled) tunnels_.add_originated_packet(sent);
  }
  tunnels_.add_inner_departure(sent, sent.output_index);
  if ((flags & (kRecordIsOriginated | kRecordIsMatched)) != 0) return;
  if (is_outer) {
    // It has a waiting arrival only if it comes from outside, or NAT has given it these addresses.
    matcher_.try_match_departure(sent, true);
  } else if (!tunnels_.follows_skipped_arrival(sent)) {
    matcher_.add_departure(sent);
  } else if (is_router(next)) {
    queue_translation(sent, sent.time_us);  // The path has ended where it got a tunnel's addresses.
  }
}

bool RecordResolver::try_match_departure(const CaptureRecord& record, int output_index,
                                         uint32_t cpu, int64_t time_us) {
  CapturedPacket packet;
  return read_packet(record, output_index, cpu, time_us, packet) &&
         matcher_.try_match_departure(packet, is_outer_packet(packet));
}

void RecordResolver::queue_forwarded(const CapturedPacket& received, const CapturedPacket& sent) {
  const bool is_dropped = is_drop_mark(sent.output_index);
  const bool may_have_left = sent.output_index == kDroppedCloneOutput;
  if (!check_interfaces(received, is_dropped ? received.input_index : sent.output_index)) return;
  links_.add_arrival(received);
  InterfaceRole output = is_dropped ? InterfaceRole{InterfaceRole::Kind::kCaptured, kDiscardHop}
                                    : monitor_.find_role(sent.output_index, received.time_us);
  const PacketSummary before = summarize_packet(received.get_ip_bytes());
  const PacketSummary after = summarize_packet(sent.get_ip_bytes());
  const bool is_nat = before.key != after.key && before.key.ip_version == after.key.ip_version &&
                      before.key.protocol == after.key.protocol &&
                      (before.ip_size >= after.ip_size || before.is_fragment);
  has_translated_ |= is_nat;
  const bool is_outer = is_outer_packet(sent);  // No later router records it.
  // After NAT at the ingress, the whole path sees the translated key.
  const bool uses_sent_key = is_nat && received.is_entering() && !is_outer;
  CapturedPacket recorded = uses_sent_key ? apply_translation(received, sent) : received;
  if (received.get_outer_ttl() == 0 && after.ttl >= before.ttl) {
    recorded.set_outer_ttl(before.ttl);
    // The routers before and after this one may then see the packet with the same TTL.
    if (before.key == after.key && received.buffer_tag == sent.buffer_tag &&
        sent.get_outer_ttl() == 0 && !received.is_entering() && is_router(output.neighbor) &&
        !is_multicast(sent.get_ip_bytes())) {
      report_raised_ttl(received.time_us);
    }
  }
  // The other fragments or segments of the packet may have left.
  if (is_uncertain_drop_mark(sent.output_index) ||
      (is_dropped && (before.is_fragment || before.ip_size != after.ip_size)))
    add_uncertain_discard(recorded);
  const bool has_new_key = !uses_sent_key && before.key != after.key;
  // Reassembly has moved bytes of later fragments, which the ingress has recorded, into the first.
  const bool is_enlarged = before.is_fragment && has_ports(before.key.protocol) &&
                           after.ip_size > before.ip_size && after.ttl < before.ttl;
  // The router or an earlier one has counted the whole packet. Later fragments of ICMP have the key
  // of an echo reply, so they get no record.
  if (after.is_fragment && after.ip_size < before.ip_size && after.key.src_port != 0 && !is_dropped)
    queue_later_fragments(sent, received.time_us);
  if (!has_new_key && !is_enlarged) return queue_packet(recorded, output);

  // The other segments or fragments of a dropped departure may have left, and have this key.
  const bool has_other_parts =
      after.is_fragment ? !has_ports(after.key.protocol) : after.ip_size < before.ip_size;
  const bool may_be_seen_again = is_router(output.neighbor) || output.is_scrubber ||
                                 may_have_left || (is_dropped && has_other_parts) ||
                                 monitor_.find_tunnel_kind(sent.output_index) != TunnelKind::kNone;
  if (is_router(output.neighbor)) {
    if (has_new_key && !is_outer) translated_prefixes_.add_translation(before.key, after.key);
    output.neighbor =
        kNoRouter;              // No later router sees the packet as it is, so its path ends here.
    output.is_scrubber = true;  // But it has not left the network.
  }
  queue_packet(recorded, output);
  // With the offload rx-gro-list, the kernel lowers the TTL of only the first segment.
  CapturedPacket translated = sent;
  if (received.aggregate) set_ip_ttl(translated, std::max(before.ttl, after.ttl));
  // Only the ingress records a later fragment of a protocol with ports.
  if (may_be_seen_again && !is_outer &&
      (after.fragment_offset == 0 || !has_ports(after.key.protocol)))
    queue_translation(translated, received.time_us);
}

void RecordResolver::queue_discarded(bool is_dropped, const CapturedPacket& received) {
  // An unlisted interface that forwards nothing, such as a management port, causes no gap.
  if (!received.input.is_captured() || received.is_for_other_host ||
      is_link_local(received.get_ip_bytes())) {
    return;
  }
  const PacketSummary summary = summarize_packet(received.get_ip_bytes());
  // Reassembly may release the buffer of a fragment whose payload leaves.
  const bool is_certain = is_dropped && !summary.is_fragment;
  // A bridge has its own arrival for a packet that its port has not dropped.
  if (!is_certain && monitor_.has_captured_master(received.input_index)) return;
  if (!is_dropped) tunnels_.add_consumed_packet(summary);
  if (!is_certain) add_uncertain_discard(received);
  links_.add_arrival(received);
  queue_packet(received, {InterfaceRole::Kind::kCaptured, kDiscardHop});
}

void RecordResolver::report_raised_ttl(int64_t time_us) {
  if (!translated_prefixes_.raises_ttls()) {
    log_warning(
        "this router keeps or raises TTLs in transit, so flows that move between routers have more "
        "unproven_bytes");
  }
  translated_prefixes_.set_raises_ttls(true);
  raised_ttl_epoch_ = std::max(raised_ttl_epoch_, timing_.get_epoch(time_us));
}

void RecordResolver::expire_raised_ttls(Epoch epoch) {
  if (raised_ttl_epoch_ < epoch) translated_prefixes_.set_raises_ttls(false);
}

void RecordResolver::add_uncertain_discard(const CapturedPacket& packet) {
  const FlowKey key = summarize_packet(packet.get_ip_bytes()).key;
  Epoch& epoch = uncertain_discards_[compute_discard_bucket(key)];
  epoch = std::max(epoch, timing_.get_epoch(packet.time_us));
}

std::vector<uint32_t> RecordResolver::take_uncertain_discards(Epoch epoch) {
  std::vector<uint32_t> buckets;
  buckets.reserve(uncertain_discards_.size());
  for (const auto& entry : uncertain_discards_) buckets.push_back(entry.first);
  std::erase_if(uncertain_discards_, [&](const auto& entry) { return entry.second < epoch; });
  return buckets;
}

void RecordResolver::queue_unmatched(const CapturedPacket& sent,
                                     const PacketHistory::Discard& discard) {
  const int64_t time_us = sent.time_us;
  const bool was_discarded = discard.is_known;
  if (sent.input_index == 0 && !was_discarded) return;  // This host has sent it.
  if (is_drop_mark(sent.output_index)) return;
  // A VRF replaces the input interface of a packet. A flowtable takes tagged packets from the
  // parent of a VLAN interface, where they have no arrival.
  const bool had_arrival = was_discarded || sent.input.kind == InterfaceRole::Kind::kVrf ||
                           (!monitor_.carries_captured_vlan(sent.input_index) &&
                            check_interface(sent.input_index, time_us));
  if (!had_arrival || !check_interface(sent.output_index, time_us)) return drop_packet(sent);
  if (!is_router(monitor_.find_role(sent.output_index, time_us).neighbor)) return;
  if (was_discarded) return queue_late_departure(sent, discard.same_key_time_us);
  if (!has_translated_ && !translated_prefixes_.has_translations()) return;
  queue_translation(sent, time_us);
  handle_drop_(
      {.begin_us = time_us, .end_us = time_us + 1, .packet_count = 1, .is_address_rewrite = true});
}

// Keeps merge from counting a discarded packet again at the next routers. `arrival_us` is empty if
// its key has changed.
void RecordResolver::queue_late_departure(const CapturedPacket& sent,
                                          std::optional<int64_t> arrival_us) {
  // Merge allows one more hop delay for a discarded packet.
  if (arrival_us && sent.time_us - *arrival_us <= timing_.path_delay_us) return;
  const bool has_one_epoch =
      arrival_us && timing_.get_epoch(*arrival_us) == timing_.get_epoch(sent.time_us);
  queue_translation(sent, sent.time_us, has_one_epoch ? kDiscardHop : kNoRouter);
}

// The later fragments have the ports 0, and count as new if they return from outside.
void RecordResolver::queue_later_fragments(const CapturedPacket& first_fragment, int64_t time_us) {
  CapturedPacket fragment = first_fragment;
  fragment.size -= find_ip_payload(fragment.get_ip_bytes()).bytes.size();
  queue_translation(fragment, time_us);
}

void RecordResolver::queue_translation(CapturedPacket sent, int64_t time_us, RouterId next) {
  sent.time_us = time_us;
  sent.input = {InterfaceRole::Kind::kCaptured, kTranslationHop};
  sent.set_outer_ttl(0);
  queue_packet(sent, {InterfaceRole::Kind::kCaptured, next});
}

// Returns false if the record has no IP packet, or has been reported as a drop.
bool RecordResolver::read_packet(const CaptureRecord& record, int output_index, uint32_t cpu,
                                 int64_t time_us, CapturedPacket& packet) {
  // A host outside could forge an endpoint's address to choose a packet's key.
  static const TunnelEndpoints kNoEndpoints;
  packet.time_us = time_us;
  packet.input = monitor_.find_role(record.input_index, time_us);
  packet.input_index = record.input_index;
  if ((record.flags & kRecordIsDeparture) != 0) packet.output_index = output_index;
  packet.buffer_tag = record.buffer_tag;
  packet.cpu = cpu;
  packet.is_for_other_host = (record.flags & kRecordIsForOtherHost) != 0;
  const bool is_from_outside =
      !is_router(packet.input.neighbor) && (record.flags & kRecordIsDeparture) == 0;
  const bool keeps_outer_header = is_from_outside || (record.flags & kRecordIsOriginated) != 0;
  const CopyStatus status =
      copy_record(record, keeps_outer_header ? kNoEndpoints : endpoints_, packet);
  if (status == CopyStatus::kTruncated) drop_packet(packet);
  return status == CopyStatus::kCopied;
}

bool RecordResolver::is_outer_packet(const CapturedPacket& packet) const {
  return endpoints_.is_tunnel_packet(packet.get_ip_bytes());
}

bool RecordResolver::check_interface(int interface_index, int64_t time_us) {
  if (monitor_.find_role(interface_index, time_us).is_captured()) return true;
  monitor_.log_unlisted_interface(interface_index);
  return false;
}

// Reports a drop unless both interfaces are captured.
bool RecordResolver::check_interfaces(const CapturedPacket& received, int output_index) {
  const bool are_captured = check_interface(received.input_index, received.time_us) &&
                            check_interface(output_index, received.time_us);
  if (!are_captured) drop_packet(received);
  return are_captured;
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
