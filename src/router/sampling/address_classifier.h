// The router's part of address classes. See docs/address-classes.md.
#pragma once

#include <cstdint>
#include <list>
#include <span>
#include <vector>

#include "common/flow/class_table.h"
#include "router/memory/zeroed_array.h"
#include "router/sampling/context_table.h"
#include "router/sampling/packet_batch.h"

namespace flowstitch::router {

class AddressClassifier {
 public:
  explicit AddressClassifier(ContextIndex max_context_count);

  // Holds at most two tables. The selected one and that of `scheduled_id` are never replaced, so
  // `table` is discarded if both are present.
  void add_table(uint64_t id, ClassTable table, uint64_t scheduled_id);
  // The table may be added later.
  void select_table(uint64_t id);
  uint64_t get_table_id() const { return table_id_; }
  std::vector<uint64_t> list_table_ids() const;
  bool is_enabled() const { return table_id_ != kNoClassTableId; }
  bool lacks_table() const { return is_enabled() && table_ == nullptr; }

  // Moves each hash position of `batch` into the band of its class. Requires the selected table.
  void assign_classes(PacketBatch& batch) const;

  // Counts by the newest table, so that the controller can plan for it before it applies. `weight`
  // is the number of flows for which this one stands.
  void count_flow(const ParsedPacket& packet, ContextIndex context, double weight);
  // By AddressClass. Empty without a learned table.
  std::span<const float> get_flow_counts(ContextIndex context) const;
  // Results of hash_destination_prefix for the first flows that left the network here.
  std::span<const uint64_t> get_egress_prefixes() const { return egress_prefixes_; }
  void clear_counts();

 private:
  struct NamedTable {
    uint64_t id = kNoClassTableId;
    ClassTable table;
  };

  ClassTable empty_table_;
  std::list<NamedTable> tables_;  // In the order of their arrival.
  uint64_t table_id_ = kNoClassTableId;
  const ClassTable* table_ = nullptr;
  ZeroedArray<float> flow_counts_;
  size_t counted_context_count_ = 0;  // All later contexts have no counts.
  std::vector<uint64_t> egress_prefixes_;
};

}  // namespace flowstitch::router
