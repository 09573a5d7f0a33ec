#include "router/sampling/part_splitter.h"

#include <algorithm>

#include "router/sampling/part_reduction.h"

namespace flowstitch::router {
namespace {

// Less than any packet, so no record is limited at first.
constexpr uint64_t kMinBytesPerPart = 16;
constexpr uint64_t kMaxBytesPerPart = uint64_t{1} << 48;
// A flow is first split once it has one byte for each kRecordsPerSmallFlowByte records of the
// table, or kMaxSmallFlowBytes. journal/counter-proofs.md gives the reasons.
constexpr uint64_t kRecordsPerSmallFlowByte = 4;
constexpr uint64_t kMaxSmallFlowBytes = 8192;
// Bounds the time that reclaiming adds to a packet.
constexpr int kMaxVisitsPerBatch = 32;
// The bytes per part double once this many sampled records in a row deserve all their parts.
constexpr int kMaxFailedVisitCount = 12;
// A record with this many parts, whose newest one has just started, may be a flood of random TTLs.
constexpr size_t kMinFloodPartCount = 8;

bool has_just_started(const PackedPart& part, uint32_t offset_us) {
  return int64_t{offset_us} - part.get_first_us() < kMillisecondUs;
}

}  // namespace

// Merge needs a gap of two clock errors, plus one path delay for each step by which the TTL is
// lower. The third clock error allows for the actual offset between the two routers' clocks.
PartSplitter::PartSplitter(const Timing& timing)
    : timing_(timing),
      guard_us_(timing.get_guard_us()),
      bounds_{.max_clock_difference_us = 2 * timing.clock_error_us,
              .max_hop_delay_us = timing.path_delay_us,
              .uses_lookback = true},
      bytes_per_part_(kMinBytesPerPart) {
  int64_t previous_end_us = 0;
  for (PartStage stage = 0; stage < kHeadStageCount; ++stage) {
    const int64_t hop_count = (1 << stage) / 2;
    head_ends_us_[stage] = 3 * timing.clock_error_us + hop_count * timing.path_delay_us;
    limits_[stage].max_duration_us = head_ends_us_[stage] - previous_end_us;
    previous_end_us = head_ends_us_[stage];
  }
  limits_[kBodyStage].max_duration_us = INT64_MAX / 2;
  limits_[kSmallFlowStage] = limits_[kFirstHeadStage];
  parts_.reserve(kMaxPartCount + 1);
}

void PartSplitter::start_epoch(int64_t start_us, const RecordStore& records) {
  checker_.start_epoch(start_us, records);
  bounds_.max_clock_difference_us = 2 * timing_.clock_error_us;
  bytes_per_part_ = kMinBytesPerPart;
}

void PartSplitter::start_batch(uint32_t expected_record_count) {
  const uint64_t small_flow_bytes =
      std::min(expected_record_count / kRecordsPerSmallFlowByte, kMaxSmallFlowBytes);
  for (PartStage stage = 0; stage < kEndedStage; ++stage)
    limits_[stage].min_bytes = bytes_per_part_;
  limits_[kSmallFlowStage].min_bytes = std::max(small_flow_bytes, bytes_per_part_);
  remaining_visit_count_ = kMaxVisitsPerBatch;
}

void PartSplitter::raise_clock_error(int64_t error_us) {
  bounds_.max_clock_difference_us = std::max(bounds_.max_clock_difference_us, 2 * error_us);
}

void PartSplitter::count_packet(RecordStore& records, SlotIndex slot, const CountedPacket& packet) {
  PackedPart& newest_part = records.get_newest_part(slot);
  newest_part.add_tcp_flags(packet.parsed.tcp_flags);
  if (newest_part.get_max_ttl() == get_part_ttl(packet.parsed) && !newest_part.needs_checks()) {
    return count_in_part(records, slot, packet, 0);
  }
  const IdentityChecker::Result check = checker_.check_later_packet(records, slot, packet, bounds_);
  count_in_part(records, slot, packet, check.lookback_level);
  newest_part.request_checks(check.requests_checks);
}

void PartSplitter::count_in_part(RecordStore& records, SlotIndex slot, const CountedPacket& packet,
                                 uint8_t lookback_level) {
  const uint16_t ttl = get_part_ttl(packet.parsed);
  const uint32_t offset_us = packet.offset_us;
  size_t open_part_count = 0;
  const PackedPart* run_part = nullptr;  // The newest open part with this TTL, checked or not.
  PackedPart* open_part = records.find_part(slot, [&](const PackedPart& part) {
    if (part.get_stage() == kEndedStage) return false;
    ++open_part_count;
    if (part.get_max_ttl() != ttl) return false;
    if (run_part == nullptr) run_part = &part;
    return part.is_checked() == (lookback_level > 0);
  });
  const auto has_ended = [&](const PackedPart& part) {
    return ends_before(part, limits_[part.get_stage()], offset_us);
  };
  if (open_part != nullptr && (!has_ended(*open_part) || !reclaim_parts(records, slot))) {
    open_part->limit_lookback_level(lookback_level);
    return open_part->add_packet(packet.parsed, offset_us);
  }
  PartStage stage = kFirstHeadStage;
  if (run_part != nullptr) {
    stage = has_ended(*run_part) ? choose_next_stage(*run_part, offset_us) : run_part->get_stage();
  }
  PackedPart new_part(ttl, stage, lookback_level);
  new_part.add_packet(packet.parsed, offset_us);
  if (open_part == nullptr) {
    if (try_join_newest_part(records, slot, new_part)) return;
    if (run_part == nullptr &&
        skips_new_ttl(records.get_newest_part(slot), open_part_count, offset_us)) {
      ++uncounted_packet_count_;
      return;
    }
  }
  add_part(records, slot, open_part, new_part);
}

void PartSplitter::add_part(RecordStore& records, SlotIndex slot, PackedPart* ended_part,
                            const PackedPart& new_part) {
  const bool can_grow =
      reclaim_parts(records, slot) && records.get_part_count(slot) < kMaxPartCount;
  if (can_grow && ended_part == &records.get_newest_part(slot))
    return records.append_part(slot, new_part);
  if (ended_part != nullptr) ended_part->set_stage(kEndedStage);
  records.read_parts(slot, parts_);
  parts_.push_back(new_part.unpack());
  limit_parts(can_grow ? parts_.size() : parts_.size() - 1);
  records.write_parts(slot, parts_);
}

PartStage PartSplitter::choose_next_stage(const PackedPart& part, uint32_t offset_us) const {
  const PartStage stage = part.get_stage() == kSmallFlowStage ? kFirstHeadStage : part.get_stage();
  if (stage == kGainedRangeStage || test_idle_gap(part, offset_us) < 0) return kFirstHeadStage;
  if (stage >= kHeadStageCount) return kBodyStage;
  const int64_t stage_start_us = head_ends_us_[stage] - limits_[stage].max_duration_us;
  const int64_t run_duration_us = stage_start_us + offset_us - part.get_first_us();
  return static_cast<PartStage>(std::ranges::upper_bound(head_ends_us_, run_duration_us) -
                                head_ends_us_.begin());
}

// A flood with random TTLs would otherwise rewrite its record for each packet.
bool PartSplitter::try_join_newest_part(RecordStore& records, SlotIndex slot,
                                        const PackedPart& part) const {
  const PackedPart& newest_part = records.get_newest_part(slot);
  if (!part.is_checked() || !newest_part.is_checked() ||
      records.get_part_count(slot) < kMinFloodPartCount ||
      !has_just_started(newest_part, part.get_first_us())) {
    return false;
  }
  StagedPart joined = newest_part.unpack();
  const StagedPart added = part.unpack();
  if (joined.ttl.label != added.ttl.label || may_share_packet(joined, added, bounds_)) return false;
  join_part(added, joined);
  joined.stage = kEndedStage;
  records.replace_newest_part(slot, PackedPart(joined));
  return true;
}

// The same for unchecked packets. Some must still start parts, or a few rare TTLs could keep out
// the one that has most of the bytes.
bool PartSplitter::skips_new_ttl(const PackedPart& newest_part, size_t open_part_count,
                                 uint32_t offset_us) {
  constexpr uint64_t kPacketsPerNewPart = 64;
  const bool is_flood =
      open_part_count >= kMinFloodPartCount && has_just_started(newest_part, offset_us);
  return is_flood && ++new_ttl_count_ % kPacketsPerNewPart != 0;
}

// Early slots hold larger flows, so the visits spread evenly over all slots.
bool PartSplitter::reclaim_parts(RecordStore& records, SlotIndex excluded_slot) {
  constexpr uint32_t kGoldenRatioFraction = 0x9E3779B9;
  for (; records.is_pool_full() && remaining_visit_count_ > 0; --remaining_visit_count_) {
    visit_position_ += kGoldenRatioFraction;
    const SlotIndex slot = uint64_t{visit_position_} * records.get_used_slot_count() >> 32;
    const size_t part_count = records.get_part_count(slot);
    if (slot == excluded_slot || part_count <= 1) continue;
    records.read_parts(slot, parts_);
    limit_parts(part_count);
    if (parts_.size() < part_count) {
      records.write_parts(slot, parts_);
      failed_visit_count_ = 0;
    } else if (++failed_visit_count_ == kMaxFailedVisitCount) {
      bytes_per_part_ = std::min(2 * bytes_per_part_, kMaxBytesPerPart);
      failed_visit_count_ = 0;
    }
  }
  return !records.is_pool_full();
}

void PartSplitter::limit_parts(size_t max_count) {
  uint64_t byte_count = 0;
  for (const StagedPart& part : parts_) byte_count += part.bytes;
  max_count = std::min(max_count, 1 + byte_count / bytes_per_part_);
  if (parts_.size() <= max_count) return;
  uncounted_packet_count_ += reduce_parts(parts_, max_count, bounds_);
  if (parts_.size() == 1 && parts_[0].stage != kEndedStage) parts_[0].stage = kSmallFlowStage;
}

}  // namespace flowstitch::router
