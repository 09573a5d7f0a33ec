#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "router/sampling/eviction_queue.h"
#include "router/sampling/flood_shedder.h"
#include "router/sampling/flow_table.h"
#include "router/sampling/large_flow_reserve.h"
#include "router/sketch/distinct_sketch.h"

namespace flowstitch::router {

// Keeps a table within its budget by retaining the flows with the least shedding priorities. At
// every moment the table holds all offered flows whose priority is below a threshold, each
// with all of its packets, whatever their order of arrival. The flows of a flood prefix have a
// lower threshold of their own, which falls first.
class Shedder {
 public:
  Shedder(uint32_t record_budget, double large_flow_share, size_t sketch_register_count);

  bool is_shedding() const { return threshold_ < kHashSpaceSize || floods_.is_shedding(); }
  // False for most shed flows, which then need no lookup in the table.
  bool may_have_record(const FlowKey& key, FlowHash hash) const {
    bool may_be_reserved = reserve_.may_hold_flow(hash);
    const FloodStatus* flood = floods_.find_flood(key);
    if (flood != nullptr) may_be_reserved |= floods_.get_reserve().may_hold_flow(hash);
    return !is_shed(hash, flood) || may_be_reserved;
  }

  // Must be called once for each packet whose flow has no record. False for nearly all packets of
  // shed flows.
  bool offer_packet(const ParsedPacket& packet, FlowHash hash) {
    return !is_shed(hash, floods_.find_flood(packet.key)) || sample_large_flow(packet);
  }
  // Counts the refusal of a packet whose flow is shed and has no record. Returns false, and does
  // nothing, if the packet must go to offer_packet instead.
  bool try_refuse_packet(const ParsedPacket& packet, FlowHash hash) {
    FloodStatus* flood = floods_.find_flood(packet.key);
    if (!get_reserve(flood).try_skip_bytes(weigh_packet(packet, flood))) return false;
    count_refusal(flood, hash, 1, packet.ip_length);
    return true;
  }
  // Follows a true result of offer_packet or sample_large_flow, and evicts records if the table is
  // full. Returns the new slot, or kNoSlot if the flow itself is shed.
  SlotIndex admit_flow(FlowTable& table, const ParsedPacket& packet, ContextIndex context,
                       FlowHash hash, uint32_t version);

  // Applies until the epoch ends.
  void add_flood(FlowTable& table, const Flood& flood);
  // As FloodShedder::evict_flows.
  bool evict_flood_flows(FlowTable& table);
  bool is_flood_flow(const FlowKey& key) const { return floods_.find_flood(key) != nullptr; }
  uint32_t count_evictable_flood_records() const { return floods_.count_evictable_records(); }

  bool is_in_reserve(const FlowTable& table, SlotIndex slot) const {
    return is_shed(table.get_hash(slot)) || floods_.is_in_reserve(slot);
  }
  // Erases the records for which matches(SlotIndex) holds, except those of a large flow reserve.
  // They do not count as refused.
  void erase_records(FlowTable& table, const std::function<bool(SlotIndex)>& matches);
  // The same for `slots`, which must not be in a reserve. They count as refused.
  void evict_records(FlowTable& table, std::span<const SlotIndex> slots);
  // The size that a flow must exceed to count as large. Without a reserve, no flow does.
  uint64_t measure_large_flow_bytes(const FlowTable& table);
  // Call once for a packet that would be refused. True if its flow is likely to be large.
  bool sample_large_flow(const ParsedPacket& packet) {
    const FloodStatus* flood = floods_.find_flood(packet.key);
    return get_reserve(flood).sample_refused_bytes(weigh_packet(packet, flood));
  }
  // The same for a packet in a large flow range, whose table may have room. Floods are left out.
  bool sample_unclaimed_flow(const ParsedPacket& packet) {
    return !is_flood_flow(packet.key) && reserve_.sample_unclaimed_bytes(packet.ip_length);
  }

  [[gnu::always_inline]] void prefetch_refusal(FlowHash hash) const {
    if (is_shed(hash)) refused_flows_.prefetch_register(hash.mix_bits(0));
  }
  void count_refused_packet(const ParsedPacket& packet, FlowHash hash) {
    count_refusal(floods_.find_flood(packet.key), hash, 1, packet.ip_length);
  }

  const Refusals& get_refusals() const { return refusals_; }
  // Of the flows outside the floods.
  double get_retained_share() const {
    return static_cast<double>(threshold_) / static_cast<double>(kHashSpaceSize);
  }

  // Continues from the status of `table`, which may be new or recovered.
  void start_epoch(FlowTable& table);

 private:
  // In these functions, `flood` is that of the flow, or null.
  bool is_shed(FlowHash hash, const FloodStatus* flood = nullptr) const {
    return hash.priority >=
           (flood == nullptr ? threshold_ : std::min(threshold_, flood->priority_threshold));
  }
  static uint32_t weigh_packet(const ParsedPacket& packet, const FloodStatus* flood) {
    return flood == nullptr ? packet.ip_length
                            : FloodShedder::weigh_packet(flood->flood, packet.ip_length);
  }
  LargeFlowReserve& get_reserve(const FloodStatus* flood) {
    return flood == nullptr ? reserve_ : floods_.get_reserve();
  }
  void count_refusal(FloodStatus* flood, FlowHash hash, uint64_t packet_count,
                     uint64_t byte_count) {
    DistinctSketch& flows = flood == nullptr ? refused_flows_ : refused_flood_flows_;
    const Refusals added{flows.add_item(hash.mix_bits(0)), packet_count, byte_count};
    refusals_ += added;
    if (flood != nullptr) flood->refusals += added;
  }
  FloodShedder::Evictor make_evictor(FlowTable& table) {
    return [this, &table](SlotIndex slot) { evict_record(table, slot); };
  }
  SlotIndex admit_large_flow(FlowTable& table, const FlowKey& key, ContextIndex context,
                             FlowHash hash, uint32_t version, const FloodStatus* flood);
  void shed_record(FlowTable& table, SlotIndex slot);
  void evict_record(FlowTable& table, SlotIndex slot);
  void set_threshold(FlowTable& table, uint64_t threshold);
  // Evicts flood flows if it can, and otherwise lowers the threshold of all flows.
  void lower_any_threshold(FlowTable& table, uint32_t offered_priority) {
    if (!evict_flood_flows(table)) lower_threshold(table, offered_priority);
  }
  void lower_threshold(FlowTable& table, uint32_t offered_priority);
  void prefetch_candidates(const FlowTable& table) const;

  LargeFlowReserve reserve_;
  FloodShedder floods_;
  uint64_t threshold_ = kHashSpaceSize;
  EvictionQueue candidates_;
  Refusals refusals_;
  DistinctSketch refused_flows_;
  DistinctSketch refused_flood_flows_;  // In one sketch, a flood would hide the other refusals.
};

}  // namespace flowstitch::router
