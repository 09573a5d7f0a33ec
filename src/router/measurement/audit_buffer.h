// One router's part of the audit sample: the flows in a small hash sample, by context and port.
#pragma once

#include <bit>
#include <cstdint>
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

  explicit AuditBuffer(uint32_t initial_level);

  uint32_t get_initial_level() const { return initial_level_; }
  // The greatest result of get_audit_hash in the sample.
  uint64_t get_max_hash() const { return UINT64_MAX >> min_level_; }

  // Ignores a packet that is not in the sample. Does not allocate.
  void add_packet(const ParsedPacket& packet, FlowHash hash, uint16_t context_index,
                  bool is_interior);
  void clear();

  // `message_indexes` maps each context index to its index in Measurement.contexts.
  void write_list(std::span<const uint32_t> message_indexes, pb::AuditList& list) const;

 private:
  static constexpr size_t kSlotCount = 8192;

  struct Entry {
    uint64_t fingerprint;
    uint16_t context_index;
    PortIndex input_port;
    uint16_t ttl;  // The greatest of its packets.
    uint8_t level;
    bool is_interior : 1;
    bool is_used : 1;
  };

  // The slot with the flow, context and port of `entry`, or else the empty slot for them.
  Entry& find_slot(const Entry& entry);
  void raise_min_level();

  std::vector<Entry> slots_;  // Linear probing.
  uint64_t slot_seed_;
  size_t entry_count_ = 0;
  uint32_t initial_level_;
  uint32_t min_level_;
};

}  // namespace flowstitch::router
