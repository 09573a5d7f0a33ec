#include "router/live/departure_matcher.h"

#include <algorithm>
#include <utility>

namespace flowstitch::router {

DepartureMatcher::DepartureMatcher(ArrivalHandler handle_arrival, DelayHandler handle_delay,
                                   OrphanHandler handle_orphan)
    : handle_arrival_(std::move(handle_arrival)),
      handle_delay_(std::move(handle_delay)),
      handle_orphan_(std::move(handle_orphan)),
      arrivals_(kCapacity) {
  waiting_times_us_.fill(kReportedUs);
  departures_.reserve(kCapacity);
}

void DepartureMatcher::add_arrival(const CapturedPacket& packet) {
  if (next_sequence_ - first_sequence_ == kCapacity) report_arrival(first_sequence_++ % kCapacity);
  const uint64_t fingerprint = compute_packet_fingerprint(packet.get_ip_bytes());
  const uint64_t previous_sequence =
      std::exchange(last_sequences_[fingerprint % kCapacity], next_sequence_);
  const size_t index = next_sequence_++ % kCapacity;
  arrivals_[index] = {packet, fingerprint, previous_sequence};
  waiting_times_us_[index] = packet.time_us;
}

void DepartureMatcher::add_departure(const CapturedPacket& packet, const InterfaceRole& output,
                                     bool reports_orphan) {
  Departure departure{compute_packet_fingerprint(packet.get_ip_bytes()), packet.time_us, output};
  if (const auto index = match_arrival(departure, false)) {
    report_arrival(*index);
  } else if (departures_.size() < kCapacity) {
    if (reports_orphan) departure.packet = std::make_unique<CapturedPacket>(packet);
    departures_.push_back(std::move(departure));
  } else if (reports_orphan) {
    handle_orphan_(packet);
  }
}

bool DepartureMatcher::report_next_arrival(int64_t expiry_us) {
  for (uint64_t sequence = first_sequence_; sequence < next_sequence_; ++sequence) {
    const size_t index = sequence % kCapacity;
    if (waiting_times_us_[index] < expiry_us) {
      report_arrival(index);
      return true;
    }
    if (sequence == first_sequence_ && waiting_times_us_[index] == kReportedUs) ++first_sequence_;
  }
  return false;
}

// Fragments, segments and multicast copies that this router makes are departures without a match.
void DepartureMatcher::match_departures(int64_t expiry_us) {
  std::erase_if(departures_, [&](const Departure& departure) {
    if (match_arrival(departure, false)) return true;
    if (departure.time_us >= expiry_us) return false;
    const auto index = match_arrival(departure, true);
    if (index && is_router(departure.output.neighbor)) {
      handle_delay_(departure.time_us - arrivals_[*index].packet.time_us);
    }
    return index || !departure.packet || handle_orphan_(*departure.packet);
  });
}

int64_t DepartureMatcher::get_earliest_time_us() const {
  int64_t earliest_us =
      first_sequence_ == next_sequence_ ? kReportedUs : std::ranges::min(waiting_times_us_);
  for (const Departure& departure : departures_) {
    if (departure.packet) earliest_us = std::min(earliest_us, departure.time_us);
  }
  return earliest_us;
}

// Sets the output of the latest matching arrival that has none, and returns its index.
std::optional<size_t> DepartureMatcher::match_arrival(const Departure& departure,
                                                      bool is_reported) {
  // The offset between the kernel's clock and the router's is read anew for each batch of records.
  constexpr int64_t kTimeToleranceUs = 1000;
  uint64_t sequence = last_sequences_[departure.fingerprint % kCapacity];
  while (sequence + kCapacity >= next_sequence_) {
    const size_t index = sequence % kCapacity;
    Arrival& arrival = arrivals_[index];
    if (arrival.fingerprint == departure.fingerprint && !arrival.output &&
        (waiting_times_us_[index] == kReportedUs) == is_reported &&
        arrival.packet.time_us <= departure.time_us + kTimeToleranceUs) {
      arrival.output = departure.output;
      return index;
    }
    sequence = arrival.previous_sequence;
  }
  return std::nullopt;
}

void DepartureMatcher::report_arrival(size_t index) {
  if (std::exchange(waiting_times_us_[index], kReportedUs) == kReportedUs) return;
  const Arrival& arrival = arrivals_[index];
  handle_arrival_(arrival.packet, arrival.output.value_or(
                                      InterfaceRole{InterfaceRole::Kind::kCaptured, kDiscardHop}));
}

}  // namespace flowstitch::router
