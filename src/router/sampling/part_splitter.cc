#include "router/sampling/part_splitter.h"

#include <algorithm>

#include "router/sampling/part_reduction.h"

namespace flowstitch::router {
namespace {

constexpr uint64_t kMinBytesPerPart =
    16;  // Less than any packet, so no record is limited at first.
constexpr uint64_t kMaxBytesPerPart = uint64_t{1} << 48;
// A flow is first split once it has one byte for each kRecordsPerSmallFlowByte records of the
// table, or kMaxSmallFlowBytes. journal/counter-proofs.md compares the loss and the cost of other
// values.
constexpr uint64_t kRecordsPerSmallFlowByte = 4;
constexpr uint64_t kMaxSmallFlowBytes = 8192;
// Bounds the time that one packet can take.
constexpr int kMaxReclaimedSlotsPerPacket = 256;

}  // namespace

// Merge needs a gap of two clock errors, plus one path delay for each step by which the TTL is
// lower. The third clock error allows for the actual offset between the two routers' clocks.
PartSplitter::PartSplitter(const Timing& timing)
    : timing_(timing), guard_us_(timing.get_guard_us()) {
  int64_t previous_end_us = 0;
  for (PartStage stage = 0; stage < kHeadStageCount; ++stage) {
    const int64_t hop_count = (1 << stage) / 2;
    head_ends_us_[stage] = 3 * timing.clock_error_us + hop_count * timing.path_delay_us;
    limits_[stage].max_duration_us = head_ends_us_[stage] - previous_end_us;
    previous_end_us = head_ends_us_[stage];
  }
  limits_[kBodyStage].max_duration_us = INT64_MAX;
  limits_[kSmallFlowStage] = limits_[kFirstHeadStage];
  parts_.reserve(kMaxPartCount + 1);
  start_epoch();
}

void PartSplitter::start_epoch() {
  bounds_ = {2 * timing_.clock_error_us, timing_.path_delay_us};
  bytes_per_part_ = kMinBytesPerPart;
  next_reclaimed_slot_ = kNoSlot;
}

void PartSplitter::set_expected_record_count(uint32_t record_count) {
  limits_[kSmallFlowStage].min_bytes = std::max(
      std::min(record_count / kRecordsPerSmallFlowByte, kMaxSmallFlowBytes), bytes_per_part_);
}

void PartSplitter::raise_clock_error(int64_t error_us) {
  bounds_.max_clock_difference_us = std::max(bounds_.max_clock_difference_us, 2 * error_us);
}

void PartSplitter::count_in_other_part(RecordStore& records, SlotIndex slot,
                                       const ParsedPacket& packet, uint32_t offset_us) {
  const uint16_t ttl = get_part_ttl(packet);
  records.get_newest_part(slot).add_tcp_flags(packet.tcp_flags);
  size_t open_part_count = 0;
  PackedPart* open_part = records.find_part(slot, [&](const PackedPart& part) {
    open_part_count += part.get_stage() != kEndedStage;
    return part.get_stage() != kEndedStage && part.get_max_ttl() == ttl;
  });
  PartStage stage = kFirstHeadStage;
  if (open_part != nullptr) {
    if (!ends_before(*open_part, offset_us) || !reclaim_parts(records, slot)) {
      return open_part->add_packet(packet, offset_us);
    }
    stage = choose_next_stage(*open_part, offset_us);
    open_part->set_stage(kEndedStage);
  } else if (skips_new_ttl(records.get_newest_part(slot), open_part_count, offset_us)) {
    ++uncounted_packet_count_;
    return;
  }
  const bool can_grow = reclaim_parts(records, slot);
  PackedPart new_part(ttl, stage);
  new_part.add_packet(packet, offset_us);
  records.read_parts(slot, parts_);
  parts_.push_back(new_part.unpack());
  limit_parts(can_grow ? parts_.size() : parts_.size() - 1);
  records.write_parts(slot, parts_);
}

PartStage PartSplitter::choose_next_stage(const PackedPart& part, uint32_t offset_us) const {
  const PartStage stage = part.get_stage() == kSmallFlowStage ? kFirstHeadStage : part.get_stage();
  if (stage == kGainedRangeStage || is_idle_gap(part, offset_us)) return kFirstHeadStage;
  if (stage >= kHeadStageCount) return kBodyStage;
  const int64_t stage_start_us = head_ends_us_[stage] - limits_[stage].max_duration_us;
  const int64_t run_duration_us = stage_start_us + offset_us - part.get_first_us();
  return static_cast<PartStage>(std::ranges::upper_bound(head_ends_us_, run_duration_us) -
                                head_ends_us_.begin());
}

// A flood with random TTLs would otherwise rewrite its record for each packet. Some packets must
// still start parts, or a few rare TTLs could keep out the one that has most of the bytes.
bool PartSplitter::skips_new_ttl(const PackedPart& newest_part, size_t open_part_count,
                                 uint32_t offset_us) {
  constexpr size_t kMinOpenPartCount = 8;
  constexpr uint64_t kPacketsPerNewPart = 64;
  const bool is_flood = open_part_count >= kMinOpenPartCount &&
                        int64_t{offset_us} - newest_part.get_first_us() < kMillisecondUs;
  return is_flood && ++new_ttl_count_ % kPacketsPerNewPart != 0;
}

bool PartSplitter::reclaim_parts(RecordStore& records, SlotIndex excluded_slot) {
  for (int step = 0; records.is_pool_full() && step < kMaxReclaimedSlotsPerPacket; ++step) {
    if (next_reclaimed_slot_ >= records.get_used_slot_count()) {
      next_reclaimed_slot_ = 0;
      bytes_per_part_ = std::min(2 * bytes_per_part_, kMaxBytesPerPart);
    }
    const SlotIndex slot = next_reclaimed_slot_++;
    if (slot == excluded_slot || !records.has_pooled_parts(slot)) continue;
    records.read_parts(slot, parts_);
    const size_t part_count = parts_.size();
    limit_parts(part_count);
    if (parts_.size() < part_count) records.write_parts(slot, parts_);
  }
  return !records.is_pool_full();
}

void PartSplitter::limit_parts(size_t max_count) {
  uint64_t byte_count = 0;
  for (const StagedPart& part : parts_) byte_count += part.bytes;
  max_count = std::min({max_count, kMaxPartCount, 1 + byte_count / bytes_per_part_});
  if (parts_.size() <= max_count) return;
  uncounted_packet_count_ += reduce_parts(parts_, max_count, bounds_);
  if (parts_.size() == 1 && parts_[0].stage != kEndedStage) parts_[0].stage = kSmallFlowStage;
}

}  // namespace flowstitch::router
