// The router's part of address classes on the packet path.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "common/flow/class_table.h"
#include "router/sampling/context_table.h"
#include "router/sampling/packet_batch.h"

namespace flowstitch::router {

class AddressClassifier {
 public:
  explicit AddressClassifier(ContextIndex max_context_count);

  // Discards all other tables but the selected one and that of `scheduled_id`.
  void add_table(uint64_t id, ClassTable table, uint64_t scheduled_id);
  // The table may be added later.
  void select_table(uint64_t id);
  uint64_t get_table_id() const { return table_id_; }
  std::vector<uint64_t> list_table_ids() const;
  bool is_enabled() const { return table_id_ != kNoClassTableId; }
  bool lacks_table() const { return is_enabled() && table_ == nullptr; }

  // Moves each hash position of `batch` into the band of its class. Requires the selected table.
  void assign_classes(PacketBatch& batch) const;
  // `weight` is the number of flows for which this one stands.
  void count_flow(const ParsedPacket& packet, ContextIndex context, uint32_t position,
                  double weight);

  // By AddressClass, since construction.
  std::span<const double> get_flow_counts(ContextIndex context) const {
    return {&flow_counts_[context * kClassCount], kClassCount};
  }
  // Results of hash_destination_prefix for flows that left the network here since the last call.
  std::vector<uint64_t> take_egress_prefixes();

 private:
  std::map<uint64_t, ClassTable> tables_;
  uint64_t table_id_ = kNoClassTableId;
  const ClassTable* table_ = nullptr;
  ZeroedArray<double> flow_counts_;
  std::vector<uint64_t> egress_prefixes_;
};

}  // namespace flowstitch::router
