#include "router/live/packet_history.h"

#include <xxhash.h>

namespace flowstitch::router {
namespace {

// The kernel waits up to 60 s for the fragments of an IPv6 packet.
constexpr int64_t kMaxDiscardAgeUs = 65 * kSecondUs;
constexpr int64_t kMaxSegmentDelayUs = kSecondUs;

uint64_t hash_flow_key(const FlowKey& key, uint64_t seed) {
  return XXH3_64bits_withSeed(&key, sizeof(key), seed);
}

// Returns the hashes of the whole key and of its two ends, one of which NAT usually keeps.
std::array<uint64_t, 3> hash_discard(const PacketSummary& summary) {
  const FlowKey& key = summary.key;
  const uint64_t seed = get_stable_identification(summary);
  return {
      hash_flow_key(key, seed),
      hash_flow_key({.src_addr = key.src_addr, .src_port = key.src_port, .protocol = key.protocol},
                    seed),
      hash_flow_key({.dst_addr = key.dst_addr, .dst_port = key.dst_port, .protocol = key.protocol},
                    seed)};
}

uint64_t hash_buffer(const CapturedPacket& packet, const PacketSummary& summary) {
  return hash_flow_key(summary.key,
                       ~(uint64_t{packet.buffer_tag} << 32 | get_stable_identification(summary)));
}

uint64_t hash_segment(const PacketSummary& summary) {
  return hash_flow_key(summary.key, UINT64_MAX);
}

}  // namespace

void PacketHistory::add_discard(const CapturedPacket& received, const PacketSummary& summary) {
  if (is_link_local(received.get_ip_bytes())) return;  // It is never forwarded.
  // First, because a departure that finds only one end of its key counts as translated.
  const uint64_t buffer_hash = hash_buffer(received, summary);
  slots_[buffer_hash % slots_.size()] = {buffer_hash, received.time_us};
  for (const uint64_t hash : hash_discard(summary)) {
    // Of packets with one hash, the earliest gives the longest delay.
    if (!find_age_us(hash, received.time_us, kMaxDiscardAgeUs))
      slots_[hash % slots_.size()] = {hash, received.time_us};
  }
}

PacketHistory::Discard PacketHistory::find_discard(const CapturedPacket& sent,
                                                   const PacketSummary& summary) const {
  const auto find_age = [&](uint64_t hash) {
    return find_age_us(hash, sent.time_us, 2 * kMaxDiscardAgeUs);
  };
  const std::array hashes = hash_discard(summary);
  // A queue keeps the buffer. Reassembly and fragmentation may use one that another packet had.
  std::optional<int64_t> age_us;
  if (!summary.is_fragment) age_us = find_age(hash_buffer(sent, summary));
  if (!age_us) age_us = find_age(hashes[0]);
  if (age_us) return {true, sent.time_us - *age_us};
  return {find_age(hashes[1]) || find_age(hashes[2])};
}

void PacketHistory::add_first_segment(const CapturedPacket& sent, const PacketSummary& summary) {
  const uint64_t hash = hash_segment(summary);
  slots_[hash % slots_.size()] = {hash, sent.time_us};
}

bool PacketHistory::is_segment(const CapturedPacket& sent, const PacketSummary& summary) const {
  return find_age_us(hash_segment(summary), sent.time_us, kMaxSegmentDelayUs).has_value();
}

std::optional<int64_t> PacketHistory::find_age_us(uint64_t hash, int64_t time_us,
                                                  int64_t max_age_us) const {
  const Slot& slot = slots_[hash % slots_.size()];
  if (slot.hash != hash || time_us - slot.time_us > max_age_us) return std::nullopt;
  return time_us - slot.time_us;
}

}  // namespace flowstitch::router
