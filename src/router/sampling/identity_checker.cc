#include "router/sampling/identity_checker.h"

#include <algorithm>
#include <bit>

#include "common/base/time.h"
#include "common/batch/flow_fingerprint.h"

namespace flowstitch::router {
namespace {

// A flow's TTLs count as varying for this long after a packet with another TTL.
constexpr int64_t kVaryingTtlTimeoutUs = 2 * kSecondUs;

}  // namespace

void IdentityChecker::RateLimit::start_window(uint32_t offset_us) {
  window_end_us_ = offset_us + kSecondUs;
  remaining_count_ = checks_per_second_;
}

void IdentityChecker::start_epoch(int64_t start_us, const RecordStore& records) {
  single_ttl_limit_.start_epoch();
  varying_ttl_limit_.start_epoch();
  records.visit_slots([&](SlotIndex slot) {
    history_.add_unknown_digests(start_us + records.sum_parts(slot).last_us);
  });
}

IdentityChecker::Result IdentityChecker::check_later_packet(RecordStore& records, SlotIndex slot,
                                                            const CountedPacket& packet,
                                                            const TransitBounds& bounds) {
  const TtlRange ttl = PackedPart(get_part_ttl(packet.parsed), kEndedStage).get_ttl_range();
  TtlRange greatest_ttl = ttl;
  int64_t last_other_ttl_us = -1;
  records.find_part(slot, [&](const PackedPart& part) {
    const TtlRange other = part.get_ttl_range();
    greatest_ttl.max = std::max(greatest_ttl.max, other.max);
    greatest_ttl.label = std::max(greatest_ttl.label, other.label);
    if (other != ttl) last_other_ttl_us = std::max<int64_t>(last_other_ttl_us, part.get_last_us());
    return false;
  });
  const bool has_one_ttl = last_other_ttl_us < 0;
  const bool is_varying =
      !has_one_ttl && packet.offset_us - last_other_ttl_us < kVaryingTtlTimeoutUs;
  PackedPart& newest_part = records.get_newest_part(slot);
  Result result;
  if (is_varying ? varying_ttl_limit_.try_acquire(packet.offset_us)
                 : newest_part.is_checked() && single_ttl_limit_.try_acquire(packet.offset_us)) {
    const int hop_count = compute_max_hop_count(greatest_ttl, ttl, bounds.min_ttl_decrease);
    result = check_identity(records.get_context(slot), packet, std::max(hop_count, 1), bounds);
    result.requests_checks = result.requests_checks && is_varying;
  }
  if (has_one_ttl) newest_part.limit_lookback_level(result.lookback_level);
  return result;
}

IdentityChecker::Result IdentityChecker::check_identity(ContextIndex context,
                                                        const CountedPacket& packet,
                                                        int min_hop_count,
                                                        const TransitBounds& bounds) {
  const PacketIdentity identity = read_packet_identity(packet.frame);
  if (identity == PacketIdentity{}) return {};
  const uint64_t record_hash = mix_hash(compute_flow_fingerprint(packet.parsed.key), context);
  const auto visit_digests = [&](const auto& visit) {
    for (size_t index = 0; index < identity.size(); ++index) {
      if (identity[index] != 0) visit(mix_hash(mix_hash(record_hash, identity[index]), index));
    }
  };
  int64_t latest_us = IdentityHistory::kNeverUs;
  visit_digests([&](uint64_t digest) {
    latest_us = std::max(latest_us, history_.find_latest_time_us(digest));
  });
  const int64_t lookback_us = packet.parsed.time_us - latest_us - bounds.max_clock_difference_us;
  const int64_t hop_count = lookback_us / std::max<int64_t>(bounds.max_hop_delay_us, 1);
  if (hop_count < min_hop_count) return {.requests_checks = true};
  visit_digests([&](uint64_t digest) { history_.add_digest(digest, packet.parsed.time_us); });
  const auto level = std::min<uint64_t>(std::bit_width<uint64_t>(hop_count), kMaxLookbackLevel);
  return {static_cast<uint8_t>(level), true};
}

}  // namespace flowstitch::router
