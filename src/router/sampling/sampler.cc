#include "router/sampling/sampler.h"

#include <utility>

#include "common/flow/translation.h"

namespace flowstitch::router {
namespace {

size_t get_sketch_register_count(uint32_t record_budget) {
  constexpr size_t kRegistersPerRecord = 64;
  constexpr size_t kMinRegisterCount = size_t{1} << 14;
  constexpr size_t kMaxRegisterCount = size_t{1} << 18;
  return std::clamp(kRegistersPerRecord * record_budget, kMinRegisterCount, kMaxRegisterCount);
}

}  // namespace

RecordStore create_record_store(uint32_t record_budget, const std::string& path) {
  constexpr uint32_t kMinPoolCapacity = 32768;
  constexpr uint32_t kRecordsPerPooledPart = 4;
  return {record_budget, std::max(kMinPoolCapacity, record_budget / kRecordsPerPooledPart), path};
}

Sampler::Sampler(const SamplerOptions& options, const HashKey& hash_key)
    : hasher_(hash_key),
      meter_(options.measurement, options.max_context_count),
      top_counter_(options.top_counter),
      edge_sampler_(options.edge_sampler),
      router_(options.router),
      large_flow_share_(options.large_flow_share),
      contexts_(options.max_context_count),
      traffic_(options.max_context_count),
      epoch_flows_(get_sketch_register_count(options.record_budget)),
      recent_flows_(get_sketch_register_count(options.record_budget)),
      selection_(RangesByHops(), contexts_),
      recently_gained_(RangesByHops(), contexts_),
      table_(create_record_store(options.record_budget)),
      shedder_(options.record_budget, options.large_flow_share,
               get_sketch_register_count(options.record_budget)),
      flood_detector_(options.measurement.timing.epoch_us, options.record_budget,
                      options.max_context_count),
      splitter_(options.measurement.timing),
      max_early_offset_us_(4 * options.measurement.timing.get_guard_us()) {}

RecordStore Sampler::start_epoch(int64_t start_us, RecordStore records) {
  epoch_start_us_ = earliest_us_ = start_us;
  next_hasher_.reset();
  if (edge_sampler_ != nullptr) edge_sampler_->start_epoch(start_us);
  RecordStore previous_records = std::exchange(table_, FlowTable(std::move(records)));
  previous_record_count_ = previous_records.get_used_slot_count();
  standby_count_ = 0;
  if (const uint32_t budget = table_.get_capacity(); budget != previous_records.get_capacity()) {
    shedder_ = Shedder(budget, large_flow_share_, get_sketch_register_count(budget));
  }
  shedder_.start_epoch(table_);
  start_flood_epoch();
  splitter_.start_epoch(start_us, table_);
  std::swap(recent_flows_, epoch_flows_);
  epoch_flows_.clear();
  for (ContextIndex context = 0; context < contexts_.get_context_count(); ++context) {
    traffic_[context].is_observed = false;
    traffic_[context].closed_flow_count = traffic_[context].flow_count;
  }
  return previous_records;
}

void Sampler::set_claims(std::vector<EffectiveClaim> claims) {
  claims_ = std::move(claims);
  std::vector<const RangesByHops*> sets;
  sets.reserve(claims_.size());
  for (const EffectiveClaim& claim : claims_) sets.push_back(&claim.ranges);
  selection_ = Selection(sets, contexts_);
  for (EffectiveClaim& claim : claims_) claim.ranges.clear();  // The selection has a copy.
  has_large_flow_claim_ =
      std::ranges::count(claims_, ClaimState::kLargeFlows, &EffectiveClaim::state) > 0;
  count_optional_records();
}

// Those of floods are left out, because they are evicted without this count.
void Sampler::count_optional_records() {
  optional_record_count_ = 0;
  if (std::ranges::count(claims_, ClaimState::kOptional, &EffectiveClaim::state) == 0) return;
  table_.visit_slots([&](SlotIndex slot) {
    optional_record_count_ +=
        is_record_optional(slot) && !shedder_.is_flood_flow(table_.get_key(slot));
  });
}

const EffectiveClaim* Sampler::find_claim(ContextIndex context, uint32_t position) const {
  const uint32_t index = selection_.find_set(context, position);
  return index == Selection::kNoSet ? nullptr : &claims_[index];
}

bool Sampler::is_record_optional(SlotIndex slot) const {
  if (table_.is_standby(slot)) return false;
  const EffectiveClaim* claim =
      find_claim(table_.get_context(slot), table_.get_hash(slot).position);
  return claim != nullptr && claim->state == ClaimState::kOptional &&
         epoch_start_us_ + table_.sum_parts(slot).first_us >= claim->deactivation_us;
}

void Sampler::erase_optional_records() {
  shedder_.erase_records(table_, std::bind_front(&Sampler::is_record_optional, this));
  optional_record_count_ = 0;
}

std::vector<EvictableRecord> Sampler::list_evictable_records(const RangesByHops& ranges,
                                                             int64_t min_first_us) {
  const Selection selection(ranges, contexts_);
  const uint64_t large_flow_bytes = shedder_.measure_large_flow_bytes(table_);
  std::vector<EvictableRecord> records;
  table_.visit_slots([&](SlotIndex slot) {
    const FlowHash hash = table_.get_hash(slot);
    const ContextIndex context = table_.get_context(slot);
    if (shedder_.is_in_reserve(table_, slot) ||
        !selection.contains_position(context, hash.position))
      return;
    const Counters total = table_.sum_parts(slot);
    if (total.bytes > large_flow_bytes || epoch_start_us_ + total.first_us < min_first_us) return;
    const EffectiveClaim* claim = find_claim(context, hash.position);
    records.push_back({slot, hash.position, claim == nullptr ? 0 : claim->version,
                       epoch_start_us_ + total.last_us, contexts_.get_hops(context)});
  });
  return records;
}

void Sampler::split_at_cutover(const RangesByHops& lost, const RangesByHops& gained) {
  const Selection lost_selection(lost, contexts_);
  const Selection gained_selection(gained, contexts_);
  table_.visit_slots([&](SlotIndex slot) {
    const ContextIndex context = table_.get_context(slot);
    const uint32_t position = table_.get_hash(slot).position;
    PackedPart& part = table_.get_newest_part(slot);
    if (part.get_stage() == kEndedStage) return;
    if (gained_selection.contains_position(context, position)) {
      part.set_stage(kGainedRangeStage);
    } else if (lost_selection.contains_position(context, position)) {
      part.set_stage(kLostRangeStage);
    }
  });
}

void Sampler::set_recently_gained_ranges(const RangesByHops& ranges) {
  recently_gained_ = Selection(ranges, contexts_);
}

// The stages of the sketches and of the table alternate, so that each prefetch has time. Three
// stages each prefetch a part of the next batch, so that memory is busy during all of them.
void Sampler::process_packets(std::span<const Packet> packets) {
  const auto get_upcoming_quarter = [&](size_t quarter) {
    constexpr size_t kQuarterSize = PacketBatch::kCapacity / 4;
    const auto suffix = packets.subspan(std::min(packets.size(), quarter * kQuarterSize));
    return suffix.first(std::min(suffix.size(), kQuarterSize));
  };
  while (!packets.empty()) {
    packets = batch_.load_frames(packets, hasher_);
    find_contexts(get_upcoming_quarter(2));
    record_translations(kNoRouter);
    record_translations(kDiscardHop);
    meter_.set_context_count(contexts_.get_context_count());
    meter_.add_packets({batch_.parsed.data(), batch_.size}, batch_.hashes.data(),
                       packet_contexts_.data());
    if (edge_sampler_ != nullptr)
      edge_sampler_->add_packets({{batch_.parsed.data(), batch_.size},
                                  batch_.details.data(),
                                  batch_.hashes.data(),
                                  batch_.first_frame});
    classify_packets();
    if (flood_detector_.has_prefixes()) count_flood_packets();
    remove_unowned_packets();
    if (shedder_.is_shedding()) remove_shed_packets();
    predict_slots();
    count_new_flows();
    if (top_counter_ != nullptr) count_entering_packets();
    record_selected_packets(get_upcoming_quarter(3));
    record_deferred_packets();
    if (next_hasher_) record_next_key_packets();
    if (batch_.size > 0) detect_floods();
  }
  table_.get_status().refusals = shedder_.get_refusals();
}

void Sampler::find_contexts(std::span<const Packet> upcoming_packets) {
  constexpr size_t kPacketsPerPrefetch = 4;
  constexpr size_t kStepSize = 16;
  for (size_t index = 0; index < batch_.size;) {
    for (size_t offset = 0; offset < kStepSize / kPacketsPerPrefetch; ++offset) {
      prefetch_packet(upcoming_packets, index / kPacketsPerPrefetch + offset);
    }
    const size_t end = std::min(index + kStepSize, batch_.size);
    index = find_known_contexts(index, end);
    if (index == end) continue;
    const ParsedPacket& packet = batch_.parsed[index];
    const ContextIndex known_count = contexts_.get_context_count();
    const bool is_tracked = contexts_.find_or_add_context(packet.hops) != kNoContext;
    if (contexts_.get_context_count() > known_count && handle_new_context_)
      handle_new_context_(packet.hops);
    if (is_tracked && packet.time_us >= earliest_us_) continue;
    ++(is_tracked ? late_packet_count_ : untracked_packet_count_);
    batch_.remove_packet(index);
  }
}

// This loop calls no function, so the compiler keeps the members in registers.
inline size_t Sampler::find_known_contexts(size_t index, size_t end) {
  const int64_t earliest_us = earliest_us_;
  ContextTraffic* traffic = traffic_.begin();
  for (; index < end; ++index) {
    epoch_flows_.prefetch_register(batch_.hashes[index].get_bits());
    const ParsedPacket& packet = batch_.parsed[index];
    const ContextIndex context = contexts_.find_context(packet.hops);
    if (context == kNoContext || packet.time_us < earliest_us) [[unlikely]]
      break;
    // A store whose address depends on the lookup would delay the loads of the next packets.
    if (!traffic[context].is_observed) [[unlikely]]
      traffic[context].is_observed = true;
    packet_contexts_[index] = context;
  }
  return index;
}

void Sampler::record_translations(RouterId next) {
  const ContextIndex context = contexts_.find_context(pack_hops(kTranslationHop, next));
  if (context == kNoContext) return;
  traffic_[context].is_observed = false;
  for (size_t index = batch_.size; index-- > 0;) {
    if (packet_contexts_[index] != context) continue;
    record_translation(get_counted_packet(index), context, batch_.hashes[index]);
    batch_.remove_packet(index);
    packet_contexts_[index] = packet_contexts_[batch_.size];
  }
}

// Merge needs a window and TTLs that span all packets, so the record has one part. Without the
// record it could count them twice, so a full table sheds it after 15 of 16 other records.
void Sampler::record_translation(const CountedPacket& packet, ContextIndex context, FlowHash hash) {
  hash.priority /= kTranslationPriorityDivisor;
  const SlotIndex slot = table_.find_slot(packet.parsed.key, context, hash, kNoSlot);
  if (slot == kNoSlot) {
    if (!claims_.empty()) admit_flow(packet, context, hash, claims_.front().version, false);
    return;
  }
  PackedPart added(get_part_ttl(packet.parsed), kEndedStage);
  added.add_packet(packet.parsed, packet.offset_us);
  StagedPart joined = table_.get_newest_part(slot).unpack();
  join_part(added.unpack(), joined);
  table_.replace_newest_part(slot, PackedPart(joined));
}

// Both tests depend on the hash, so a branch on them would often be mispredicted.
void Sampler::classify_packets() {
  size_t selected_count = 0;
  size_t new_flow_count = 0;
  const size_t size = batch_.size;
#pragma GCC unroll 4
  for (size_t index = 0; index < size; ++index) {
    const FlowHash hash = batch_.hashes[index];
    selected_.indexes[selected_count] = new_flows_.indexes[new_flow_count] =
        static_cast<uint16_t>(index);
    selected_count += selection_.may_own(packet_contexts_[index], hash.position);
    new_flow_count += epoch_flows_.may_be_changed_by(hash.get_bits());
  }
  selected_.size = selected_count;
  new_flows_.size = new_flow_count;
  for (const size_t index : selected_.get_indexes()) {
    probes_[index] = table_.prefetch_index(packet_contexts_[index], batch_.hashes[index]);
  }
  for (const size_t index : new_flows_.get_indexes()) {
    recent_flows_.prefetch_register(batch_.hashes[index].get_bits());
  }
}

void Sampler::remove_unowned_packets() {
  size_t owned_count = 0;
  for (const uint16_t index : selected_.get_indexes()) {
    selected_.indexes[owned_count] = index;
    owned_count += selection_.owns_position(packet_contexts_[index], batch_.hashes[index].position);
  }
  selected_.size = owned_count;
}

void Sampler::remove_shed_packets() {
  size_t kept_count = 0;
  size_t shed_count = 0;
  for (const uint16_t index : selected_.get_indexes()) {
    const bool may_have_record =
        shedder_.may_have_record(batch_.parsed[index].key, batch_.hashes[index]);
    selected_.indexes[kept_count] = deferred_.indexes[shed_count] = index;
    kept_count += may_have_record;
    shed_count += !may_have_record;
  }
  deferred_.size = shed_count;
  for (const size_t index : deferred_.get_indexes())
    shedder_.prefetch_refusal(batch_.hashes[index]);
  for (const uint16_t index : deferred_.get_indexes()) {
    const FlowHash hash = batch_.hashes[index];
    if (shedder_.may_have_record(batch_.parsed[index].key,
                                 hash)) {  // An earlier packet of this batch was admitted.
      selected_.indexes[kept_count++] = index;
    } else if ((has_large_flow_claim_ &&
                find_claim(packet_contexts_[index], hash.position)->state ==
                    ClaimState::kLargeFlows) ||
               !shedder_.try_refuse_packet(batch_.parsed[index], hash)) {
      admit_owned_flow(get_counted_packet(index), packet_contexts_[index], hash);
    }
  }
  selected_.size = kept_count;
}

void Sampler::predict_slots() {
  for (const size_t index : selected_.get_indexes()) {
    predicted_slots_[index] = table_.predict_slot(probes_[index]);
  }
}

// An item that does not change `epoch_flows_` cannot change its superset `recent_flows_`.
void Sampler::count_new_flows() {
  for (const size_t index : new_flows_.get_indexes()) {
    const ContextIndex context = packet_contexts_[index];
    const uint64_t item = batch_.hashes[index].get_bits();
    traffic_[context].flow_count += epoch_flows_.add_item(item);
    const double new_flow_count = recent_flows_.add_item(item);
    traffic_[context].new_flow_count += new_flow_count;
    new_flow_counts_[index] = static_cast<float>(new_flow_count);
    if (flood_detector_.count_new_flows(new_flow_count)) sample_new_flow(index);
  }
}

void Sampler::count_entering_packets() {
  PacketList entering;
  for (size_t index = 0; index < batch_.size; ++index) {
    const Packet& frame = batch_.get_frame(index);
    entering.indexes[entering.size] = static_cast<uint16_t>(index);
    entering.size += static_cast<size_t>(frame.previous == kNoRouter) &
                     static_cast<size_t>(!frame.is_reentering);
  }
  top_counter_->add_packets(batch_.parsed.data(), new_flow_counts_.data(), entering.get_indexes());
  new_flow_counts_.fill(0);
}

// This loop calls no function, so the compiler keeps the members in registers.
void Sampler::record_selected_packets(std::span<const Packet> upcoming_packets) {
  size_t deferred_count = 0;
  const size_t selected_count = selected_.size;
  for (size_t rank = 0; rank < std::max(selected_count, upcoming_packets.size()); ++rank) {
    prefetch_packet(upcoming_packets, rank);
    if (rank >= selected_count) continue;
    const uint16_t index = selected_.indexes[rank];
    const ParsedPacket& packet = batch_.parsed[index];
    const SlotIndex slot = predicted_slots_[index];
    if (slot < table_.get_used_slot_count() &&
        table_.holds_flow(slot, packet.key, packet_contexts_[index])) {
      const auto offset_us = static_cast<uint32_t>(packet.time_us - epoch_start_us_);
      if (splitter_.try_count_packet(table_.get_newest_part(slot), packet, offset_us)) continue;
      table_.prefetch_details(slot);
    } else {
      shedder_.prefetch_refusal(batch_.hashes[index]);
    }
    deferred_.indexes[deferred_count++] = index;
  }
  deferred_.size = deferred_count;
}

void Sampler::record_deferred_packets() {
  splitter_.start_batch(std::max(previous_record_count_, table_.get_record_count()));
  for (const size_t index : deferred_.get_indexes()) {
    const ContextIndex context = packet_contexts_[index];
    const CountedPacket packet = get_counted_packet(index);
    const FlowHash hash = batch_.hashes[index];
    const SlotIndex slot =
        table_.find_slot(packet.parsed.key, context, hash, predicted_slots_[index]);
    if (slot != kNoSlot) {
      splitter_.count_packet(table_, slot, packet);
    } else {
      admit_owned_flow(packet, context, hash);
    }
  }
}

// Such a record is stored and shed by its hash under the present key, like any other.
void Sampler::record_next_key_packets() {
  for (size_t index = 0; index < batch_.size; ++index) {
    const CountedPacket packet = get_counted_packet(index);
    if (packet.parsed.time_us < next_key_start_us_) continue;
    const ContextIndex context = packet_contexts_[index];
    const FlowHash hash = batch_.hashes[index];
    const EffectiveClaim* present = find_claim(context, hash.position);
    const EffectiveClaim* next =
        find_claim(context, next_hasher_->hash_key(packet.parsed.key).position);
    if (next == nullptr || (present != nullptr && present->owns_new_flows())) continue;
    const SlotIndex slot = table_.find_slot(packet.parsed.key, context, hash, kNoSlot);
    const uint32_t version = next->next_key_version;
    if (slot != kNoSlot) {
      // Any other claim has counted the packet already.
      if (present == nullptr) splitter_.count_packet(table_, slot, packet);
    } else if (version != 0 && next->owns_new_flows()) {
      admit_flow(packet, context, hash, version, present != nullptr && present->is_evicted);
    }
  }
}

inline CountedPacket Sampler::get_counted_packet(size_t index) const {
  const ParsedPacket& packet = batch_.parsed[index];
  return {packet, batch_.get_frame(index), static_cast<uint32_t>(packet.time_us - epoch_start_us_)};
}

inline void Sampler::admit_owned_flow(const CountedPacket& packet, ContextIndex context,
                                      FlowHash hash) {
  const EffectiveClaim& claim = claims_[selection_.find_owning_set(context, hash.position)];
  if (claim.state == ClaimState::kStandby) return admit_standby_entry(packet, context, hash);
  if (claim.state == ClaimState::kLargeFlows) {
    if (shedder_.sample_unclaimed_flow(packet.parsed))
      insert_offered_flow(packet, context, hash, claim.version);
  } else if (claim.owns_new_flows() &&
             admit_flow(packet, context, hash, claim.version, claim.is_evicted)) {
    optional_record_count_ +=
        claim.state == ClaimState::kOptional && !shedder_.is_flood_flow(packet.parsed.key);
  }
}

// Its owner in the previous epoch may have counted the same early packets.
inline void Sampler::admit_standby_entry(const CountedPacket& packet, ContextIndex context,
                                         FlowHash hash) {
  const SlotIndex slot = table_.insert_record(packet.parsed.key, context, hash, kStandbyVersion);
  ++standby_count_;
  splitter_.start_record(
      table_, slot, packet,
      packet.offset_us <= max_early_offset_us_ ? kFirstHeadStage : kSmallFlowStage);
}

bool Sampler::admit_flow(const CountedPacket& packet, ContextIndex context, FlowHash hash,
                         uint32_t version, bool is_evicted) {
  const bool is_offered = is_evicted ? shedder_.sample_large_flow(packet.parsed)
                                     : shedder_.offer_packet(packet.parsed, hash);
  if (is_offered && insert_offered_flow(packet, context, hash, version)) return true;
  shedder_.count_refused_packet(packet.parsed, hash);
  return false;
}

inline bool Sampler::insert_offered_flow(const CountedPacket& packet, ContextIndex context,
                                         FlowHash hash, uint32_t version) {
  const SlotIndex slot = shedder_.admit_flow(table_, packet.parsed, context, hash, version);
  if (slot == kNoSlot) return false;
  const bool may_overlap_previous_epoch =
      packet.offset_us <= max_early_offset_us_ &&
      recently_gained_.contains_position(context, hash.position);
  splitter_.start_record(table_, slot, packet,
                         may_overlap_previous_epoch ? kFirstHeadStage : kSmallFlowStage);
  return true;
}

}  // namespace flowstitch::router
