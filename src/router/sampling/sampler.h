#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "router/edge/edge_sampler.h"
#include "router/floods/flood_detector.h"
#include "router/measurement/traffic_meter.h"
#include "router/sampling/claim_ledger.h"
#include "router/sampling/context_table.h"
#include "router/sampling/large_flow_share.h"
#include "router/sampling/packet_batch.h"
#include "router/sampling/part_splitter.h"
#include "router/sampling/range_eviction.h"
#include "router/sampling/selection.h"
#include "router/sampling/shedder.h"
#include "router/sampling/standby_eviction.h"
#include "router/top/top_counter.h"

namespace flowstitch::router {

struct SamplerOptions {
  RouterId router = 0;
  uint32_t record_budget = 0;
  ContextIndex max_context_count = 1024;
  double large_flow_share = kDefaultLargeFlowShare;  // At most 0.5.
  MeasurementOptions measurement;       // Its timing also decides where records are split.
  TopCounter* top_counter = nullptr;    // Optional. Must outlive the sampler.
  EdgeSampler* edge_sampler = nullptr;  // Likewise.
};

// An empty table for a Sampler. `path` is as for TableMemory.
RecordStore create_record_store(uint32_t record_budget, const std::string& path = {});

// The traffic of one context, owned or not. The estimates accumulate over all epochs. A flow counts
// only on the first context that carries it in an epoch, so a route change does not look like a
// surge. The flows of flood prefixes are left out, and the estimates fall when one is found.
struct ContextTraffic {
  double flow_count;         // Counts a flow once in each epoch in which it has a packet.
  double new_flow_count;     // The same, unless it had a packet in the preceding epoch too.
  double closed_flow_count;  // The part of `flow_count` from before the open epoch.
  bool is_observed;          // It has carried a packet in the open epoch.
};

// The packet path of a router: parse, hash, select by context, count. Memory is fixed by the
// options, and process_packets does not allocate unless it closes a window of the TopCounter.
class Sampler {
 public:
  Sampler(const SamplerOptions& options, const HashKey& hash_key);

  // Counts in `records` from now on, and returns the records of the previous epoch. `records` is
  // either new or recovered, and its capacity is the epoch's budget. The claims stay. The caller
  // starts the epoch of get_meter().
  RecordStore start_epoch(int64_t start_us, RecordStore records);
  // Starts both in the process's own memory.
  void start_epoch(int64_t start_us) {
    meter_.start_epoch(start_us);
    start_epoch(start_us, create_record_store(table_.get_capacity()));
  }
  // Lets the table take huge pages for as many records as the previous epoch had. A table may then
  // have 2 MiB more than it uses, so a caller should first free the previous one.
  void allow_huge_pages() { table_.set_huge_page_slot_count(previous_record_count_); }
  // Gives the next ContextIndex to `hops`, unless it has one or max_context_count is reached.
  void add_context(uint32_t hops) {
    const ContextIndex known_count = contexts_.get_context_count();
    contexts_.find_or_add_context(hops);
    if (contexts_.get_context_count() > known_count && handle_new_context_)
      handle_new_context_(hops);
  }
  // `handler` gets the hops of each new context, before its first packet is selected. It
  // may call set_claims.
  void set_context_handler(std::function<void(uint32_t)> handler) {
    handle_new_context_ = std::move(handler);
  }
  // Packets with earlier timestamps are discarded from now on.
  void set_earliest_time(int64_t time_us) { earliest_us_ = time_us; }
  // Both apply to the open epoch.
  void raise_clock_error(int64_t error_us) { splitter_.raise_clock_error(error_us); }
  void withhold_budget(uint32_t record_count) { table_.withhold_slots(record_count); }
  // Treats the floods of an earlier process as such, for as long as they last.
  void inherit_floods(std::span<const Flood> floods);
  // The open epoch must have no records.
  void set_hash_key(const HashKey& hash_key) {
    hasher_ = FlowHasher(hash_key);
    meter_.clear_sample();
    flood_detector_.set_hash_seed(hasher_.hash_key({}).get_bits());
    if (top_counter_ != nullptr) top_counter_->suspend_flow_counts();
  }
  // From `start_us` to the end of the open epoch, also records the flows that are owned under
  // `hash_key`. Other routers may see those packets in the next epoch, which has that key.
  void set_next_hash_key(const HashKey& hash_key, int64_t start_us) {
    next_hasher_.emplace(hash_key);
    next_key_start_us_ = start_us;
  }
  // Records under ClaimLedger::list_effective_claims from now on.
  void set_claims(std::vector<EffectiveClaim> claims);
  // Erases the records that began after the deactivation of their claim, if that is optional. They
  // do not count as refused.
  void erase_optional_records();
  // They count as refused.
  void evict_records(std::span<const SlotIndex> slots) { shedder_.evict_records(table_, slots); }
  // Lowers the retained share of a flood prefix. Returns false if none exceeds its usual share.
  bool evict_flood_flows() { return shedder_.evict_flood_flows(table_); }
  // The records in `ranges` whose first packet is not before `min_first_us`, except the large ones.
  std::vector<EvictableRecord> list_evictable_records(const RangesByHops& ranges,
                                                      int64_t min_first_us);

  // While the claims include standby ranges, a caller must pass no more packets at once than the
  // table has free slots. It must erase all standby entries before the table sheds.
  uint32_t get_standby_count() const { return standby_count_; }
  // Erases the entries without a packet since the grant's beginning, and makes the others records.
  void grant_standby_entries(const StandbyGrant& grant);
  // The large ones stay as records if `claims` has a large flow version for their first packet.
  void erase_standby_entries(const RangesByHops& ranges, const ClaimLedger& claims);
  // Makes the optional records in `standby_ranges` standby entries.
  void convert_optional_records(const RangesByHops& standby_ranges);
  // About a thousand of them. Empty only if there are none.
  std::vector<EntryPosition> sample_standby_entries() const;
  // For the end of an epoch. Keeps entries as erase_standby_entries does, but of any size.
  void record_large_flow_ranges(const ClaimLedger& claims);
  // Must precede the export and the audit list of an epoch. Only start_epoch may change the table
  // afterwards.
  void discard_standby_entries();

  // The next packet of each record in `lost` or `gained` starts a new part.
  void split_at_cutover(const RangesByHops& lost, const RangesByHops& gained);
  // Names the ranges that another router may have recorded until the open epoch began. Their
  // earliest records are split however small they are.
  void set_recently_gained_ranges(const RangesByHops& ranges);

  // Timestamps must be less than 2^32 microseconds after the start of the epoch.
  void process_packets(std::span<const Packet> packets);

  TrafficMeter& get_meter() { return meter_; }
  const TrafficMeter& get_meter() const { return meter_; }
  TopCounter* get_top_counter() { return top_counter_; }
  FlowTable& get_table() { return table_; }
  const FlowTable& get_table() const { return table_; }
  // Calls visit(const FlowRecord&) for each record of the open epoch.
  template <typename Visitor>
  void visit_records(Visitor visit) const {
    FlowRecord record;
    table_.visit_slots([&](SlotIndex slot) {
      if (table_.is_standby(slot)) return;
      table_.read_record(slot, epoch_start_us_, record);
      record.context = unpack_hops(router_, contexts_.get_hops(table_.get_context(slot)));
      visit(record);
    });
  }
  // Calls visit(uint32_t hops, const ContextTraffic&) for each known context.
  template <typename Visitor>
  void visit_contexts(Visitor visit) const {
    for (ContextIndex context = 0; context < contexts_.get_context_count(); ++context) {
      visit(contexts_.get_hops(context), traffic_[context]);
    }
  }

  uint32_t get_record_count() const { return table_.get_record_count() - standby_count_; }
  uint32_t get_optional_record_count() const { return optional_record_count_; }
  // Those beyond the usual shares of the flood prefixes.
  uint32_t count_flood_records() const { return shedder_.count_evictable_flood_records(); }
  bool is_shedding() const { return shedder_.is_shedding(); }
  // Of the flows outside the flood prefixes.
  double get_retained_share() const { return shedder_.get_retained_share(); }
  const Refusals& get_refusals() const { return shedder_.get_refusals(); }
  double get_new_flow_weight() const { return recent_flows_.get_next_increase(); }
  // The following counts are totals since construction.
  const ParseStatusCounts& get_parse_counts() const { return batch_.status_counts; }
  double get_flood_flow_count() const { return flood_detector_.get_flood_flow_count(); }
  uint64_t get_late_packet_count() const { return late_packet_count_; }
  uint64_t get_uncounted_packet_count() const { return splitter_.get_uncounted_packet_count(); }
  // Packets on contexts beyond max_context_count.
  uint64_t get_untracked_packet_count() const { return untracked_packet_count_; }

 private:
  // Some of the packets of `batch_`.
  struct PacketList {
    std::span<const uint16_t> get_indexes() const { return {indexes.data(), size}; }

    std::array<uint16_t, PacketBatch::kCapacity> indexes{};
    size_t size = 0;
  };

  // Null if no claim has `position` for `context`.
  const EffectiveClaim* find_claim(ContextIndex context, uint32_t position) const;
  bool is_record_optional(SlotIndex slot) const;
  std::vector<SlotIndex> list_standby_entries(const RangesByHops& ranges);
  // Returns false if `slot` remains a standby entry.
  bool try_record_standby_entry(SlotIndex slot, const ClaimLedger& claims, uint64_t min_bytes);
  // Removes the late and the untracked packets from `batch_`.
  void find_contexts(std::span<const Packet> upcoming_packets);
  // Returns the first index from `index` on whose packet is late or has an unknown context.
  size_t find_known_contexts(size_t index, size_t end);
  // Records the packets of translation records, and removes them from `batch_`.
  void record_translations(RouterId next);
  void record_translation(const CountedPacket& packet, ContextIndex context, FlowHash hash);
  void classify_packets();
  void remove_unowned_packets();
  // Offers the packets of shed flows to the shedder, and removes them from `selected_`.
  void remove_shed_packets();
  void predict_slots();
  void count_new_flows();
  void count_entering_packets();
  void count_optional_records();
  void start_flood_epoch();
  // Removes the packets of floods from `new_flows_`.
  void count_flood_packets();
  void sample_new_flow(size_t index);
  void detect_floods();
  // Counts the packets that continue the newest part of a record, and defers the others.
  void record_selected_packets(std::span<const Packet> upcoming_packets);
  void record_deferred_packets();
  void record_next_key_packets();
  CountedPacket get_counted_packet(size_t index) const;
  // Both are for a packet whose flow has no record. The second returns false if it is refused.
  void admit_owned_flow(const CountedPacket& packet, ContextIndex context, FlowHash hash);
  void admit_standby_entry(const CountedPacket& packet, ContextIndex context, FlowHash hash);
  bool admit_flow(const CountedPacket& packet, ContextIndex context, FlowHash hash,
                  uint32_t version, bool is_evicted);
  // Follows Shedder::offer_packet or sample_large_flow.
  bool insert_offered_flow(const CountedPacket& packet, ContextIndex context, FlowHash hash,
                           uint32_t version);

  FlowHasher hasher_;
  std::optional<FlowHasher> next_hasher_;
  PacketBatch batch_;
  TrafficMeter meter_;
  TopCounter* top_counter_;
  EdgeSampler* edge_sampler_;
  RouterId router_;
  double large_flow_share_;
  PacketList new_flows_;  // The packets that change `epoch_flows_`.
  PacketList selected_;   // The packets that their context may own.
  PacketList deferred_;   // The owned packets that need a new record or another part.
  std::array<ContextIndex, PacketBatch::kCapacity> packet_contexts_{};
  // The number of new flows for which each packet stands.
  std::array<float, PacketBatch::kCapacity> new_flow_counts_{};
  std::array<FlowTable::IndexProbe, PacketBatch::kCapacity> probes_{};
  std::array<SlotIndex, PacketBatch::kCapacity> predicted_slots_{};
  ContextTable contexts_;
  std::function<void(uint32_t)> handle_new_context_;
  ZeroedArray<ContextTraffic> traffic_;  // By ContextIndex.
  DistinctSketch epoch_flows_;           // The flows of the open epoch.
  DistinctSketch recent_flows_;          // The same for the open and the preceding epoch.
  std::vector<EffectiveClaim> claims_;
  Selection selection_;  // Its sets are the ranges of `claims_`.
  Selection recently_gained_;
  bool has_large_flow_claim_ = false;
  uint32_t optional_record_count_ = 0;
  uint32_t standby_count_ = 0;
  FlowTable table_;
  Shedder shedder_;
  FloodDetector flood_detector_;
  PartSplitter splitter_;
  int64_t
      max_early_offset_us_;  // A later first packet is rarely close enough to the previous epoch.
  uint32_t previous_record_count_ = 0;  // With the standby entries.
  int64_t epoch_start_us_ = 0;
  int64_t earliest_us_ = 0;
  int64_t next_key_start_us_ = 0;
  uint64_t late_packet_count_ = 0;
  uint64_t untracked_packet_count_ = 0;
};

}  // namespace flowstitch::router
