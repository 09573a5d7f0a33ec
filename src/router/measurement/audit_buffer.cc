#include "router/measurement/audit_buffer.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "common/batch/flow_fingerprint.h"
#include "common/protocol/manifest.pb.h"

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
    : slots_(kSlotCount),
      slot_seed_(generate_hash_seed()),
      initial_level_(initial_level),
      min_level_(initial_level) {}

void AuditBuffer::add_packet(const ParsedPacket& packet, FlowHash hash, uint16_t context_index,
                             bool is_interior) {
  const auto level = static_cast<uint8_t>(std::min(get_audit_level(hash), kMaxEntryLevel));
  if (level < min_level_) return;
  const uint64_t fingerprint = compute_flow_fingerprint(packet.key);
  const Entry entry{fingerprint, context_index, packet.input_port, packet.ttl, level,
                    is_interior, true};
  Entry& slot = find_slot(entry);
  if (slot.is_used) {
    slot.ttl = std::max(slot.ttl, entry.ttl);
    slot.is_interior |= is_interior;
    return;
  }
  slot = entry;
  ++entry_count_;
  while (entry_count_ > kCapacity) raise_min_level();
}

void AuditBuffer::clear() {
  std::ranges::fill(slots_, Entry{});
  entry_count_ = 0;
  min_level_ = initial_level_;
}

void AuditBuffer::write_list(std::span<const uint32_t> message_indexes, pb::AuditList& list) const {
  std::vector<Entry> entries;
  entries.reserve(entry_count_);
  std::ranges::copy_if(slots_, std::back_inserter(entries), is_entry_used<Entry>);
  std::ranges::sort(entries, {}, get_entry_key<Entry>);  // The order of the slots is random.
  list.set_initial_level(initial_level_);
  list.set_min_level(min_level_);
  for (const Entry& entry : entries) {
    list.add_fingerprints(entry.fingerprint);
    list.add_context_indexes(message_indexes[entry.context_index]);
    list.add_input_ports(entry.input_port);
    list.add_ttls(entry.ttl);
    list.add_levels(entry.level);
    list.add_is_interior(entry.is_interior);
  }
}

AuditBuffer::Entry& AuditBuffer::find_slot(const Entry& entry) {
  const uint64_t location = uint64_t{entry.context_index} << 16 | entry.input_port;
  for (uint64_t index = mix_hash(slot_seed_ + location, entry.fingerprint);; ++index) {
    Entry& slot = slots_[index % kSlotCount];
    if (!slot.is_used || get_entry_key(slot) == get_entry_key(entry)) return slot;
  }
}

// The pass starts at an empty slot, so it visits each entry after those that displaced it.
void AuditBuffer::raise_min_level() {
  ++min_level_;
  entry_count_ = 0;
  const size_t empty_index =
      std::ranges::find_if_not(slots_, is_entry_used<Entry>) - slots_.begin();
  for (size_t index = empty_index; index < empty_index + kSlotCount; ++index) {
    const Entry entry = std::exchange(slots_[index % kSlotCount], {});
    if (!entry.is_used || entry.level < min_level_) continue;
    find_slot(entry) = entry;
    ++entry_count_;
  }
}

}  // namespace flowstitch::router
