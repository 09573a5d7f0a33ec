#include "testbed/traffic/ring_source.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace flowstitch::testbed {
namespace {

router::Packet convert_to_packet(const RingEntry& entry) {
  return {entry.get_arrival_us(),
          entry.get_data(),
          entry.size,
          entry.link_type,
          entry.previous,
          entry.next,
          entry.previous == kNoRouter ? entry.input_port : router::kNoPort,
          entry.next == kNoRouter ? entry.output_port : router::kNoPort,
          /*uncaptured_size=*/0,
          entry.is_reentering,
          entry.is_diverted};
}

}  // namespace

RingSource::RingSource(const std::string& path, int64_t open_time_us)
    : memory_(path), open_time_us_(open_time_us) {
  for (size_t index = 0; index < memory_.get_lane_count(); ++index) {
    const RingLane& lane = memory_.get_lane(index);
    positions_.push_back(lane.read_position.load());
    if (lane.held_end_us > open_time_us) drops_.push_back({open_time_us, lane.held_end_us});
  }
}

size_t RingSource::read_packets(std::span<router::Packet> packets, int64_t limit_us) {
  limit_us_ = limit_us;
  if (earliest_held_us_ < limit_us) return take_held_packets(packets);
  for (size_t visited_count = 0;; ++visited_count) {
    memory_.get_lane(lane_index_)
        .read_position.store(positions_[lane_index_], std::memory_order_release);
    if (visited_count == positions_.size()) return 0;
    lane_index_ = (lane_index_ + 1) % positions_.size();
    if (const size_t packet_count = read_lane(lane_index_, packets)) return packet_count;
  }
}

size_t RingSource::read_lane(size_t lane_index, std::span<router::Packet> packets) {
  constexpr size_t kPrefetchBytes = 2048;
  RingLane& lane = memory_.get_lane(lane_index);
  const size_t lane_bytes = memory_.get_lane_bytes();
  const uint64_t end_position = lane.write_position.load(std::memory_order_acquire);
  uint64_t position = positions_[lane_index];
  size_t offset = position % lane_bytes;
  size_t packet_count = 0;
  while (position < end_position && packet_count < packets.size()) {
    const auto& entry = *reinterpret_cast<const RingEntry*>(lane.get_data() + offset);
    if (entry.ingress_us >= limit_us_) break;
    __builtin_prefetch(lane.get_data() + std::min(offset + kPrefetchBytes, lane_bytes));
    if (entry.link_type == kDropLinkType) {
      router::CaptureDrop drop;
      memcpy(&drop, entry.get_data(), sizeof(drop));
      drop.begin_us = std::max(drop.begin_us, open_time_us_);
      if (drop.begin_us < drop.end_us) drops_.push_back(drop);
    } else if (entry.get_arrival_us() >= limit_us_) {
      lane.held_end_us = std::max(lane.held_end_us.load(), entry.get_arrival_us() + 1);
      hold_entry(entry);
    } else if (entry.get_arrival_us() >= open_time_us_) {
      packets[packet_count++] = convert_to_packet(entry);
    }
    position += get_entry_bytes(entry.size);
    offset += get_entry_bytes(entry.size);
    if (offset >= lane_bytes) offset -= lane_bytes;
  }
  positions_[lane_index] = position;
  return packet_count;
}

void RingSource::hold_entry(const RingEntry& entry) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(&entry);
  held_entries_.insert(held_entries_.end(), bytes, bytes + get_entry_bytes(entry.size));
  earliest_held_us_ = std::min(earliest_held_us_, entry.get_arrival_us());
}

size_t RingSource::take_held_packets(std::span<router::Packet> packets) {
  taken_entries_.swap(held_entries_);
  held_entries_.clear();
  earliest_held_us_ = INT64_MAX;
  size_t packet_count = 0;
  for (size_t offset = 0; offset < taken_entries_.size();) {
    const auto& entry = *reinterpret_cast<const RingEntry*>(&taken_entries_[offset]);
    if (entry.get_arrival_us() < limit_us_ && packet_count < packets.size()) {
      packets[packet_count++] = convert_to_packet(entry);
    } else {
      hold_entry(entry);
    }
    offset += get_entry_bytes(entry.size);
  }
  return packet_count;
}

int64_t RingSource::get_watermark_us() const {
  int64_t watermark_us = std::min(limit_us_, earliest_held_us_);
  for (size_t index = 0; index < positions_.size(); ++index) {
    RingLane& lane = memory_.get_lane(index);
    // The writer stores the position first, so the watermark must be loaded first.
    watermark_us = std::min(watermark_us, lane.watermark_us.load(std::memory_order_acquire));
    if (positions_[index] < lane.write_position.load(std::memory_order_acquire)) {
      const uint8_t* entry = lane.get_data() + positions_[index] % memory_.get_lane_bytes();
      watermark_us = std::min(watermark_us, reinterpret_cast<const RingEntry*>(entry)->ingress_us);
    }
  }
  return watermark_us;
}

std::vector<std::string> RingSource::get_port_names() const {
  if (memory_.get_edge_port_count() == 1) return {"", "edge"};
  std::vector<std::string> names = {""};
  while (names.size() <= memory_.get_edge_port_count()) {
    names.push_back("edge" + std::to_string(names.size()));
  }
  return names;
}

std::vector<router::CaptureDrop> RingSource::take_drops() { return std::exchange(drops_, {}); }

}  // namespace flowstitch::testbed
