#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "router/sampling/distinct_sketch.h"
#include "router/sampling/eviction_queue.h"
#include "router/sampling/flow_table.h"
#include "router/sampling/large_flow_reserve.h"

namespace flowstitch::router {

// Keeps a table within its budget by retaining the flows with the least shedding priorities. At
// every moment the table holds all offered flows whose priority is below a threshold, each
// with all of its packets, whatever their order of arrival.
class Shedder {
 public:
  Shedder(uint32_t record_budget, double large_flow_share, size_t sketch_register_count);

  bool is_shedding() const { return threshold_ < kHashSpaceSize; }
  // False for most shed flows, which then need no lookup in the table.
  bool may_have_record(FlowHash hash) const {
    const bool may_be_reserved = reserve_.may_hold_flow(hash);
    return !is_shed(hash) || may_be_reserved;
  }

  // Must be called once for each packet whose flow has no record. False for nearly all packets of
  // shed flows.
  bool offer_packet(const ParsedPacket& packet, FlowHash hash) {
    return !is_shed(hash) || sample_large_flow(packet);
  }
  // Counts the refusal of a packet whose flow is shed and has no record. Returns false, and does
  // nothing, if the packet must go to offer_packet instead.
  bool try_refuse_packet(const ParsedPacket& packet, FlowHash hash) {
    if (!reserve_.try_skip_bytes(packet.ip_length)) return false;
    count_refusal(hash, 1, packet.ip_length);
    return true;
  }
  // Follows a true result of offer_packet or sample_large_flow, and evicts records if the table is
  // full. Returns the new slot, or kNoSlot if the flow itself is shed.
  SlotIndex admit_flow(FlowTable& table, const ParsedPacket& packet, ContextIndex context,
                       FlowHash hash, uint32_t version);

  // Erases the records for which matches(SlotIndex) holds, except those of the large flow reserve.
  // They do not count as refused.
  void erase_records(FlowTable& table, const std::function<bool(SlotIndex)>& matches);
  // The same for `slots`, which must not be in the reserve. They count as refused.
  void evict_records(FlowTable& table, std::span<const SlotIndex> slots);
  // The size that a flow must exceed to count as large. Without a reserve, no flow does.
  uint64_t measure_large_flow_bytes(const FlowTable& table);
  // Call once for a packet that would be refused. True if its flow is likely to be large.
  bool sample_large_flow(const ParsedPacket& packet) {
    return reserve_.is_enabled() && reserve_.sample_refused_bytes(packet.ip_length);
  }

  [[gnu::always_inline]] void prefetch_refusal(FlowHash hash) const {
    if (is_shed(hash)) refused_flows_.prefetch_register(hash.mix_bits(0));
  }
  void count_refusal(FlowHash hash, uint64_t packet_count, uint64_t byte_count) {
    refusals_.flow_count += refused_flows_.add_item(hash.mix_bits(0));
    refusals_.packet_count += packet_count;
    refusals_.byte_count += byte_count;
  }

  const Refusals& get_refusals() const { return refusals_; }
  double get_retained_share() const {
    return static_cast<double>(threshold_) / static_cast<double>(kHashSpaceSize);
  }

  // Continues from the status of `table`, which may be new or recovered.
  void start_epoch(FlowTable& table);

 private:
  bool is_shed(FlowHash hash) const { return hash.priority >= threshold_; }
  SlotIndex admit_large_flow(FlowTable& table, const FlowKey& key, ContextIndex context,
                             FlowHash hash, uint32_t version);
  void shed_record(FlowTable& table, SlotIndex slot);
  void evict_record(FlowTable& table, SlotIndex slot);
  void set_threshold(FlowTable& table, uint64_t threshold);
  void lower_threshold(FlowTable& table, uint32_t offered_priority);
  void prefetch_candidates(const FlowTable& table) const;

  LargeFlowReserve reserve_;
  uint64_t threshold_ = kHashSpaceSize;
  EvictionQueue candidates_;
  Refusals refusals_;
  DistinctSketch refused_flows_;
};

}  // namespace flowstitch::router
