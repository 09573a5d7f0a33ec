#include "router/live/departure_matcher.h"

#include <xxhash.h>

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <utility>
#include <vector>

#include "common/base/time.h"
#include "router/capture/ip_layout.h"
#include "router/capture/ip_payload.h"

namespace flowstitch::router {
namespace {

constexpr size_t kMaxWaitingArrivalCount = 4096;
constexpr size_t kMaxWaitingDepartureCount = 1024;
// Bounds a search among the packets that the router consumes, which share buffers and addresses.
constexpr size_t kMaxCandidateCount = 256;
// A record's time may be one timer tick too early.
constexpr int64_t kMaxTimerTickUs = 10 * kMillisecondUs;
// When the arrival expires, all records from before such a departure have been read.
constexpr int64_t kMaxEncapsulationDelayUs = kDepartureTimeoutUs - 2 * kMaxTimerTickUs;

// Equal for all fragments of a datagram, also after IPv6 reassembly has replaced its
// identification.
uint64_t hash_addresses(const PacketSummary& summary) {
  return XXH3_64bits_withSeed(&summary.key, offsetof(FlowKey, src_port),
                              get_stable_identification(summary));
}

int count_equal_ends(const FlowKey& first, const FlowKey& second) {
  return (first.src_addr == second.src_addr && first.src_port == second.src_port) +
         (first.dst_addr == second.dst_addr && first.dst_port == second.dst_port);
}

bool may_precede(const auto& arrival, const auto& departure) {
  return arrival.packet.time_us <= departure.packet.time_us + kMaxTimerTickUs &&
         (arrival.packet.cpu != departure.packet.cpu || arrival.sequence < departure.sequence) &&
         arrival.summary.fragment_offset == departure.summary.fragment_offset;
}

}  // namespace

bool DepartureMatcher::has_same_headers(const Entry& arrival, const Entry& departure) {
  const PacketSummary& received = arrival.summary;
  const PacketSummary& sent = departure.summary;
  const bool is_split =
      sent.is_fragment || (arrival.packet.aggregate && !departure.packet.aggregate);
  return received.key == sent.key &&
         get_stable_identification(received) == get_stable_identification(sent) &&
         (received.is_fragment || (received.ip_size == sent.ip_size && !sent.is_fragment) ||
          (received.ip_size > sent.ip_size && is_split));
}

bool DepartureMatcher::is_forwarded_copy(const Entry& arrival, const Entry& departure) {
  const bool has_outer_ttl = arrival.packet.get_outer_ttl() + departure.packet.get_outer_ttl() != 0;
  return has_same_headers(arrival, departure) &&
         (has_outer_ttl || departure.summary.ttl + 1 == arrival.summary.ttl);
}

bool DepartureMatcher::may_be_translated(const Entry& arrival, const Entry& departure) {
  return may_be_translated_packet(arrival.summary, departure.summary);
}

// Reassembly and fragmentation change the buffer and the size. NAT keeps IPv4's identification,
// the transport value, and usually one end of the flow.
bool DepartureMatcher::may_be_translated_datagram(const Entry& arrival, const Entry& departure) {
  const PacketSummary& received = arrival.summary;
  const PacketSummary& sent = departure.summary;
  if (!(received.is_fragment || sent.is_fragment) || received.key.protocol != sent.key.protocol ||
      get_stable_identification(received) != get_stable_identification(sent) ||
      sent.ttl + 1 != received.ttl) {
    return false;
  }
  return count_equal_ends(received.key, sent.key) > 0 ||
         (received.key.ip_version == sent.key.ip_version &&
          received.transport_value == sent.transport_value &&
          (arrival.packet.input_index == departure.packet.input_index || sent.key.ip_version == 6));
}

// IPsec and SRv6 keep only the buffer.
bool DepartureMatcher::may_be_encapsulated(const Entry& arrival, const Entry& departure) {
  const bool has_same_input = arrival.packet.input_index == departure.packet.input_index ||
                              departure.packet.input.kind == InterfaceRole::Kind::kVrf;
  return has_same_input && arrival.packet.cpu == departure.packet.cpu &&
         !departure.summary.is_fragment &&
         departure.packet.time_us <= arrival.packet.time_us + kMaxEncapsulationDelayUs;
}

void DepartureMatcher::add_arrival(const CapturedPacket& packet) {
  for (; arrivals_.size() >= kMaxWaitingArrivalCount && !departures_.empty();
       departures_.pop_front())
    decide_departure(departures_.front());
  if (arrivals_.size() >= kMaxWaitingArrivalCount) report_discarded(arrivals_.begin()->second);
  Entry& arrival = arrivals_.emplace_hint(arrivals_.end(), next_sequence_, packet)->second;
  arrival.sequence = next_sequence_++;
  arrivals_by_buffer_[{packet.buffer_tag, arrival.sequence}] = &arrival;
  arrivals_by_addresses_[{hash_addresses(arrival.summary), arrival.sequence}] = &arrival;
}

void DepartureMatcher::add_departure(const CapturedPacket& packet) {
  Entry departure(packet);
  departure.sequence = next_sequence_++;
  // A reassembled IPv6 packet has lost its identification, so its arrival may be one of several.
  const bool is_ambiguous = packet.input_index == 0 && departure.summary.is_fragment;
  if (!is_ambiguous && match_certain_arrival(departure)) return;
  departures_.push_back(departure);
  if (departures_.size() <= kMaxWaitingDepartureCount) return;
  decide_departure(departures_.front());
  departures_.pop_front();
}

bool DepartureMatcher::try_match_departure(const CapturedPacket& packet, bool needs_certainty) {
  Entry departure(packet);
  departure.sequence = next_sequence_;
  Entry* arrival = find_certain_arrival(departure);
  if (arrival == nullptr && !needs_certainty) {
    // The departure's own arrival may be unread, so an older one has probably only shared a buffer.
    arrival = find_by_buffer(departure, may_be_encapsulated);
    if (arrival != nullptr && packet.time_us > arrival->packet.time_us + kMaxTimerTickUs)
      return false;
  }
  if (arrival != nullptr) report_forwarded(*arrival, departure);
  return arrival != nullptr;
}

void DepartureMatcher::expire_packets(int64_t expiry_us) {
  // Of equal packets, a later departure must not take the only arrival that precedes an earlier
  // one.
  const auto get_time_us = [](const Entry& entry) { return entry.packet.time_us; };
  if (!std::ranges::is_sorted(departures_, {}, get_time_us))
    std::ranges::stable_sort(departures_, {}, get_time_us);
  std::erase_if(departures_,
                [&](const Entry& departure) { return match_certain_arrival(departure); });
  // A departure is decided before the arrival that it may match expires.
  const bool has_expiring_packet = get_earliest_time_us() < expiry_us;
  std::erase_if(departures_, [&](const Entry& departure) {
    const bool is_due = departure.packet.time_us < expiry_us + 2 * kMaxTimerTickUs ||
                        (has_expiring_packet && has_expiring_match(departure, expiry_us));
    if (is_due) decide_departure(departure);
    return is_due;
  });
  for (auto entry = arrivals_.begin(); entry != arrivals_.end();) {
    Entry& arrival = entry++->second;
    if (arrival.packet.time_us < expiry_us) report_discarded(arrival);
  }
}

int64_t DepartureMatcher::get_earliest_time_us() const {
  int64_t time_us = INT64_MAX;
  for (const auto& entry : arrivals_) time_us = std::min(time_us, entry.second.packet.time_us);
  for (const Entry& departure : departures_) time_us = std::min(time_us, departure.packet.time_us);
  return time_us;
}

// Of the matching arrivals, prefers those of the departure's CPU, and then the latest.
DepartureMatcher::Entry* DepartureMatcher::find_arrival(const Index& index, uint64_t hash,
                                                        const Entry& departure,
                                                        Predicate is_match) {
  Entry* latest = nullptr;
  auto entry = std::make_reverse_iterator(index.upper_bound({hash, UINT64_MAX}));
  for (size_t count = 0;
       count < kMaxCandidateCount && entry != index.rend() && entry->first.first == hash;
       ++count, ++entry) {
    Entry& arrival = *entry->second;
    if (!may_precede(arrival, departure) || !is_match(arrival, departure)) continue;
    if (arrival.packet.cpu == departure.packet.cpu) return &arrival;
    if (latest == nullptr) latest = &arrival;
  }
  return latest;
}

DepartureMatcher::Entry* DepartureMatcher::find_by_buffer(const Entry& departure,
                                                          Predicate is_match) {
  return find_arrival(arrivals_by_buffer_, departure.packet.buffer_tag, departure, is_match);
}

DepartureMatcher::Entry* DepartureMatcher::find_by_addresses(const Entry& departure,
                                                             Predicate is_match) {
  return find_arrival(arrivals_by_addresses_, hash_addresses(departure.summary), departure,
                      is_match);
}

// Searches the arrivals that were added just before the departure, and then those just after it.
// Flows to one server can share an identification, so it prefers an arrival with the same transport
// value, then one with an unchanged end, and then one with the same ports.
DepartureMatcher::Entry* DepartureMatcher::find_translated_datagram(const Entry& departure,
                                                                    int64_t before_us) {
  constexpr int kMaxScore = 7;
  const PacketSummary& sent = departure.summary;
  Entry* best = nullptr;
  int best_score = -1;
  const auto search_range = [&](auto entry, auto end) {
    for (size_t count = 0; count < kMaxCandidateCount && entry != end && best_score < kMaxScore;
         ++count, ++entry) {
      Entry& arrival = entry->second;
      if (arrival.packet.time_us >= before_us || !may_precede(arrival, departure) ||
          !may_be_translated_datagram(arrival, departure)) {
        continue;
      }
      const PacketSummary& received = arrival.summary;
      const int score = 4 * (received.transport_value == sent.transport_value) +
                        2 * (count_equal_ends(received.key, sent.key) > 0) +
                        (received.key.src_port == sent.key.src_port &&
                         received.key.dst_port == sent.key.dst_port);
      if (score > best_score) best = &arrival;
      best_score = std::max(best_score, score);
    }
  };
  const auto next = arrivals_.lower_bound(departure.sequence);
  search_range(std::make_reverse_iterator(next), arrivals_.rend());
  search_range(next, arrivals_.end());
  return best;
}

// Whether an arrival from before `expiry_us` matches `departure` by one of the weaker rules.
bool DepartureMatcher::has_expiring_match(const Entry& departure, int64_t expiry_us) {
  if (departure.summary.fragment_offset != 0) return false;
  const Entry* arrival = find_by_buffer(departure, may_be_encapsulated);
  return (arrival != nullptr && arrival->packet.time_us < expiry_us) ||
         find_translated_datagram(departure, expiry_us) != nullptr;
}

DepartureMatcher::Entry* DepartureMatcher::find_certain_arrival(const Entry& departure) {
  if (Entry* arrival = find_by_buffer(departure, has_same_headers)) return arrival;
  if (Entry* arrival = find_by_addresses(departure, is_forwarded_copy)) return arrival;
  return find_by_buffer(departure, may_be_translated);
}

bool DepartureMatcher::match_certain_arrival(const Entry& departure) {
  Entry* arrival = find_certain_arrival(departure);
  if (arrival == nullptr) return false;
  // A translated fragment follows the first one, which is decided later.
  if (departure.summary.fragment_offset != 0 && arrival->summary.key != departure.summary.key)
    return true;
  report_forwarded(*arrival, departure);
  return true;
}

// Applies the weaker rules, once no better match can appear.
void DepartureMatcher::decide_departure(const Entry& departure) {
  const CapturedPacket& sent = departure.packet;
  if (match_certain_arrival(departure) || departure.summary.fragment_offset != 0 ||
      is_multicast(sent.get_ip_bytes())) {
    return;
  }
  Entry* arrival = find_by_addresses(departure, has_same_headers);
  if (arrival == nullptr) arrival = find_translated_datagram(departure);
  if (arrival != nullptr) return report_forwarded(*arrival, departure);
  const PacketHistory::Discard discard = history_.find_discard(sent, departure.summary);
  if (discard.is_known) return handlers_.handle_unmatched(sent, discard);
  if (history_.is_segment(sent, departure.summary)) return;
  arrival = find_by_buffer(departure, may_be_encapsulated);
  if (arrival != nullptr) return report_forwarded(*arrival, departure);
  handlers_.handle_unmatched(sent, {});
}

void DepartureMatcher::report_forwarded(Entry& arrival, const Entry& departure) {
  const PacketSummary received = arrival.summary;
  handlers_.handle_forwarded(arrival.packet, departure.packet);
  if (arrival.packet.aggregate && received.ip_size != departure.summary.ip_size)
    history_.add_first_segment(departure.packet, departure.summary);
  erase_arrival(arrival);
  if (received.is_fragment && received.fragment_offset == 0)
    report_later_fragments(received, departure.packet);
}

// After reassembly, they have no departure of their own.
void DepartureMatcher::report_later_fragments(const PacketSummary& first_fragment,
                                              const CapturedPacket& sent) {
  std::vector<Entry*> fragments;
  const uint64_t hash = hash_addresses(first_fragment);
  const auto end = arrivals_by_addresses_.upper_bound({hash, UINT64_MAX});
  for (auto entry = arrivals_by_addresses_.lower_bound({hash, 0}); entry != end; ++entry) {
    const PacketSummary& summary = entry->second->summary;
    if (summary.fragment_offset != 0 && are_fragments_of_one_datagram(first_fragment, summary))
      fragments.push_back(entry->second);
  }
  const ByteView addresses = get_ip_addresses(sent.get_ip_bytes());
  for (Entry* fragment : fragments) {
    CapturedPacket sent_fragment = fragment->packet;
    sent_fragment.output_index = sent.output_index;
    const std::span<uint8_t> header = sent_fragment.get_ip_bytes();
    const IpLayout& layout = kIpLayouts[header[0]];
    if (addresses.size() != get_ip_addresses(header).size()) continue;
    std::ranges::copy(addresses, &header[layout.source_offset]);
    // The fragment may belong to another pass of a loop.
    header[layout.ttl_offset] += get_ip_ttl(sent.get_ip_bytes()) - first_fragment.ttl;
    handlers_.handle_forwarded(fragment->packet, sent_fragment);
    erase_arrival(*fragment);
  }
}

void DepartureMatcher::report_discarded(Entry& arrival) {
  history_.add_discard(arrival.packet, arrival.summary);
  handlers_.handle_discarded(arrival.packet);
  erase_arrival(arrival);
}

void DepartureMatcher::erase_arrival(Entry& arrival) {
  arrivals_by_buffer_.erase({arrival.packet.buffer_tag, arrival.sequence});
  arrivals_by_addresses_.erase({hash_addresses(arrival.summary), arrival.sequence});
  arrivals_.erase(arrivals_.find(arrival.sequence));
}

}  // namespace flowstitch::router
