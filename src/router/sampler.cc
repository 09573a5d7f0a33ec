#include "router/sampler.h"

#include "base/hash_ranges.h"

namespace flowstitch {
namespace {

size_t get_sketch_register_count(uint32_t record_budget) {
  constexpr size_t kRegistersPerRecord = 64;
  constexpr size_t kMinRegisterCount = size_t{1} << 14;
  constexpr size_t kMaxRegisterCount = size_t{1} << 18;
  return std::clamp(kRegistersPerRecord * record_budget, kMinRegisterCount, kMaxRegisterCount);
}

// Only a flow in a moved range with packets on both sides of the cutover needs several parts.
uint32_t get_split_capacity(uint32_t record_budget) {
  constexpr uint32_t kMinSplitCapacity = 32768;
  return std::min(record_budget, std::max(kMinSplitCapacity, record_budget / 3));
}

}  // namespace

Sampler::Sampler(const SamplerOptions& options, const HashKey& hash_key)
    : router_(options.router),
      hasher_(hash_key),
      contexts_(options.max_context_count),
      traffic_(options.max_context_count),
      epoch_flows_(get_sketch_register_count(options.record_budget)),
      recent_flows_(get_sketch_register_count(options.record_budget)),
      selection_({}, contexts_),
      table_(options.record_budget, get_split_capacity(options.record_budget)),
      shedder_(options.record_budget, get_sketch_register_count(options.record_budget)) {}

void Sampler::start_epoch(int64_t start_us) {
  epoch_start_us_ = earliest_us_ = start_us;
  table_.clear();
  shedder_.clear();
  std::swap(recent_flows_, epoch_flows_);
  epoch_flows_.clear();
  for (ContextIndex context = 0; context < contexts_.get_context_count(); ++context) {
    traffic_[context].is_observed = false;
  }
}

void Sampler::set_versions(std::span<const RouterVersionPointer> versions) {
  selection_ = Selection(versions, contexts_);
}

void Sampler::split_counters(const RangesByHops& ranges) {
  std::vector<const HashRanges*> context_ranges(contexts_.get_context_count());
  for (ContextIndex context = 0; context < contexts_.get_context_count(); ++context) {
    const auto entry = ranges.find(contexts_.get_hops(context));
    if (entry != ranges.end()) context_ranges[context] = &entry->second;
  }
  table_.visit_slots([&](SlotIndex slot) {
    const HashRanges* moved = context_ranges[table_.get_context(slot)];
    if (moved != nullptr && contains_hash(*moved, table_.get_hash(slot).position)) {
      table_.request_split(slot);
    }
  });
}

void Sampler::split_all_counters() {
  table_.visit_slots([this](SlotIndex slot) { table_.request_split(slot); });
}

void Sampler::process_packets(std::span<const Packet> packets) {
  while (!packets.empty()) {
    packets = batch_.load_frames(packets, hasher_);
    process_batch();
  }
}

void Sampler::process_batch() {
  for (size_t index = 0; index < batch_.size; ++index) {
    const Packet& packet = *batch_.parsed[index].packet;
    const ContextIndex context =
        contexts_.find_or_add_context(pack_hops(packet.previous, packet.next));
    if (context == kNoContext) {
      ++untracked_packet_count_;
    } else if (packet.time_us < earliest_us_) {
      ++late_packet_count_;
    } else {
      count_traffic(context, batch_.hashes[index]);
      const uint32_t position = batch_.hashes[index].position;
      if (selection_.may_own(context, position) && selection_.owns_position(context, position)) {
        record_packet(index, context);
      }
    }
  }
}

void Sampler::count_traffic(ContextIndex context, FlowHash hash) {
  ContextTraffic& traffic = traffic_[context];
  traffic.is_observed = true;
  const uint64_t item = hash.mix_bits(context);
  const double increase = epoch_flows_.add_item(item);
  // An item that does not change `epoch_flows_` cannot change its superset.
  if (increase == 0) return;
  traffic.flow_count += increase;
  traffic.new_flow_count += recent_flows_.add_item(item);
}

void Sampler::record_packet(size_t batch_index, ContextIndex context) {
  const ParsedPacket& parsed = batch_.parsed[batch_index];
  const FlowHash hash = batch_.hashes[batch_index];
  SlotIndex slot = kNoSlot;
  if (!shedder_.is_refused(hash)) {
    slot = table_.find_slot(parsed.key, context, hash);
    if (slot == kNoSlot)
      slot = shedder_.admit_flow(table_, parsed.key, context, hash,
                                 selection_.find_version(context, hash.position));
  }
  if (slot == kNoSlot) {
    shedder_.count_refusal(hash, 1, parsed.ip_length);
    return;
  }
  const int64_t offset_us = batch_.parsed[batch_index].packet->time_us - epoch_start_us_;
  table_.count_packet(slot, parsed, static_cast<uint32_t>(offset_us));
}

FlowRecord Sampler::get_record(SlotIndex slot) const {
  FlowRecord record = table_.get_record(slot, epoch_start_us_);
  record.context = unpack_hops(router_, contexts_.get_hops(table_.get_context(slot)));
  return record;
}

}  // namespace flowstitch
