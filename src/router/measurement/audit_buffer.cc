#include "router/measurement/audit_buffer.h"

#include <algorithm>
#include <iterator>
#include <tuple>

#include "common/base/error.h"
#include "common/batch/flow_fingerprint.h"
#include "common/protocol/manifest.pb.h"
#include "router/memory/table_memory.h"

namespace flowstitch::router {
namespace {

// No flow has a higher level, so even one flow on very many contexts cannot keep a buffer full.
constexpr uint32_t kMaxEntryLevel = 62;

bool is_entry_used(const auto& entry) { return entry.is_used; }

auto get_entry_key(const auto& entry) {
  return std::tuple(entry.fingerprint, entry.context_index, entry.input_port);
}

}  // namespace

uint32_t choose_audit_level(size_t router_count, uint32_t max_record_budget) {
  constexpr uint32_t kMinLevel = 2;
  constexpr uint32_t kLargeNetworkLevel = 8;
  // Bounds the fingerprints of records that one manifest lists.
  constexpr uint32_t kMaxSampledRecordCount = 32768;
  return std::max<uint32_t>(
      std::clamp<uint32_t>(std::bit_width(router_count / 2), kMinLevel, kLargeNetworkLevel),
      std::bit_width(max_record_budget / kMaxSampledRecordCount));
}

AuditBuffer::AuditBuffer(uint32_t initial_level)
    : slots_(kSlotCount), slot_seed_(generate_hash_seed()), initial_level_(initial_level) {}

void AuditBuffer::use_storage(Storage& storage, size_t context_count) {
  if (uint64_t{initial_level_} + storage.level_increase > kMaxEntryLevel + 1) {
    throw Error("the audit level {} cannot have risen by {}", initial_level_,
                storage.level_increase);
  }
  storage_ = &storage;
  rebuild_slots(context_count);
  limit_entry_count();
}

void AuditBuffer::add_packet(const ParsedPacket& packet, FlowHash hash, uint16_t context_index,
                             bool is_interior) {
  const auto level = static_cast<uint8_t>(std::min(get_audit_level(hash), kMaxEntryLevel));
  if (level < get_min_level()) return;
  const uint64_t fingerprint = compute_flow_fingerprint(packet.key);
  const Entry entry{fingerprint, context_index, packet.input_port, packet.ttl, level,
                    is_interior, false};
  uint16_t& slot = find_slot(entry);
  if (slot != 0) {
    Entry& known_entry = storage_->entries[slot - 1];
    known_entry.ttl = std::max(known_entry.ttl, entry.ttl);
    known_entry.is_interior |= is_interior;
    return;
  }
  while (storage_->entries[free_index_].is_used) ++free_index_;
  Entry& new_entry = storage_->entries[free_index_] = entry;
  order_stores();
  new_entry.is_used = true;
  slot = ++free_index_;
  ++entry_count_;
  limit_entry_count();
}

void AuditBuffer::limit_entry_count() {
  while (entry_count_ > kCapacity) {
    ++storage_->level_increase;
    order_stores();
    rebuild_slots(SIZE_MAX);
  }
}

void AuditBuffer::clear() {
  rebuild_slots(0);
  storage_->level_increase = 0;
}

void AuditBuffer::write_list(std::span<const uint32_t> message_indexes, pb::AuditList& list) const {
  std::vector<Entry> entries;
  entries.reserve(entry_count_);
  std::ranges::copy_if(storage_->entries, std::back_inserter(entries), is_entry_used<Entry>);
  std::ranges::sort(entries, {}, get_entry_key<Entry>);  // Packets are read in any order.
  list.set_initial_level(initial_level_);
  list.set_min_level(get_min_level());
  for (const Entry& entry : entries) {
    list.add_fingerprints(entry.fingerprint);
    list.add_context_indexes(message_indexes[entry.context_index]);
    list.add_input_ports(entry.input_port);
    list.add_ttls(entry.ttl);
    list.add_levels(entry.level);
    list.add_is_interior(entry.is_interior);
  }
}

uint16_t& AuditBuffer::find_slot(const Entry& entry) {
  const uint64_t location = uint64_t{entry.context_index} << 16 | entry.input_port;
  for (uint64_t index = mix_hash(slot_seed_ + location, entry.fingerprint);; ++index) {
    uint16_t& slot = slots_[index % kSlotCount];
    if (slot == 0 || get_entry_key(storage_->entries[slot - 1]) == get_entry_key(entry))
      return slot;
  }
}

void AuditBuffer::rebuild_slots(size_t context_count) {
  std::ranges::fill(slots_, 0);
  entry_count_ = free_index_ = 0;
  for (size_t index = 0; index < storage_->entries.size(); ++index) {
    Entry& entry = storage_->entries[index];
    if (!entry.is_used) continue;
    entry.is_used = entry.level >= get_min_level() && entry.context_index < context_count;
    if (!entry.is_used) continue;
    find_slot(entry) = index + 1;
    ++entry_count_;
  }
}

}  // namespace flowstitch::router
