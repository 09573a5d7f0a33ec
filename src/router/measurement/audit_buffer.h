// One router's part of the audit sample: the flows in a small hash sample, by context and port.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "common/flow/flow_hash.h"
#include "router/capture/packet_parser.h"

namespace flowstitch::pb {
class AuditList;
}

namespace flowstitch::router {

// Uniform within any range of positions and priorities, so the sample does not depend on which
// flows a table owns or retains.
inline uint64_t get_audit_hash(FlowHash hash) {
  constexpr uint64_t kMultiplier = 0xD1342543DE82EF95;
  return hash.get_bits() * kMultiplier;
}

// The sample with threshold t has the flows whose level is at least t, which is 1 in 2^t.
inline uint32_t get_audit_level(FlowHash hash) { return std::countl_zero(get_audit_hash(hash)); }

// Samples 1 in 256 flows of a large network, and more of a small one, whose sample would otherwise
// be too small. All routers of a deployment get the same result.
uint32_t choose_audit_level(size_t router_count, uint32_t max_record_budget);

// A hash table of fixed size. When it is full, its least level rises, which halves the sample.
class AuditBuffer {
 public:
  static constexpr size_t kCapacity = 6144;

  struct Entry {
    uint64_t fingerprint;
    uint16_t context_index;
    PortIndex input_port;
    uint16_t ttl;  // The greatest of its packets.
    uint8_t level;
    bool is_interior : 1;
    bool is_used : 1;
  };

  // Valid wherever a process is killed, because an entry never moves. Zero bytes are an empty
  // sample.
  struct Storage {
    uint32_t level_increase;
    alignas(sizeof(Entry)) std::array<Entry, kCapacity + 1> entries;
  };

  explicit AuditBuffer(uint32_t initial_level);

  // Continues the sample in `storage`, without the contexts from `context_count` on. Must be the
  // first call.
  void use_storage(Storage& storage, size_t context_count);

  uint32_t get_initial_level() const { return initial_level_; }
  // The greatest result of get_audit_hash in the sample.
  uint64_t get_max_hash() const { return UINT64_MAX >> get_min_level(); }

  // Ignores a packet that is not in the sample. Does not allocate.
  void add_packet(const ParsedPacket& packet, FlowHash hash, uint16_t context_index,
                  bool is_interior);
  void clear();

  // `message_indexes` maps each context index to its index in Measurement.contexts.
  void write_list(std::span<const uint32_t> message_indexes, pb::AuditList& list) const;

 private:
  static constexpr size_t kSlotCount = 16384;

  uint32_t get_min_level() const { return initial_level_ + storage_->level_increase; }
  // The slot for the flow, context and port of `entry`. It is 0 if they have no entry.
  uint16_t& find_slot(const Entry& entry);
  // Erases the entries below the least level, and those of the contexts from `context_count` on.
  void rebuild_slots(size_t context_count);
  void limit_entry_count();

  Storage* storage_ = nullptr;
  std::vector<uint16_t> slots_;  // Linear probing. A slot is 0, or 1 + the index of an entry.
  uint64_t slot_seed_;
  size_t entry_count_ = 0;
  uint16_t free_index_ = 0;  // All earlier entries are used.
  uint32_t initial_level_;
};

}  // namespace flowstitch::router
