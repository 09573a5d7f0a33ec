#include "router/sampling/address_classifier.h"

#include <utility>

namespace flowstitch::router {

AddressClassifier::AddressClassifier(ContextIndex max_context_count)
    : tables_{{kEmptyClassTableId, ClassTable()}}, flow_counts_(max_context_count * kClassCount) {
  constexpr size_t kMaxPrefixesPerReport = 2048;
  egress_prefixes_.reserve(kMaxPrefixesPerReport);
}

void AddressClassifier::add_table(uint64_t id, ClassTable table, uint64_t scheduled_id) {
  std::erase_if(tables_, [&](const auto& entry) {
    return entry.first > kEmptyClassTableId && entry.first != table_id_ &&
           entry.first != scheduled_id;
  });
  tables_.try_emplace(id, std::move(table));
  select_table(table_id_);
}

void AddressClassifier::select_table(uint64_t id) {
  table_id_ = id;
  const auto entry = tables_.find(id);
  table_ = entry == tables_.end() ? nullptr : &entry->second;
}

std::vector<uint64_t> AddressClassifier::list_table_ids() const {
  std::vector<uint64_t> ids;
  for (const auto& [id, table] : tables_) {
    if (id != kEmptyClassTableId) ids.push_back(id);
  }
  return ids;
}

void AddressClassifier::assign_classes(PacketBatch& batch) const {
  std::array<uint64_t, PacketBatch::kCapacity> prefix_hashes;
  const size_t size = batch.size;
  for (size_t index = 0; index < size; ++index) {
    prefix_hashes[index] = hash_destination_prefix(batch.parsed[index].key);
    table_->prefetch_bucket(prefix_hashes[index]);
  }
  for (size_t index = 0; index < size; ++index) {
    uint32_t& position = batch.hashes[index].position;
    position =
        position % kHashesPerClass + table_->find_class(prefix_hashes[index]) * kHashesPerClass;
  }
}

void AddressClassifier::count_flow(const ParsedPacket& packet, ContextIndex context,
                                   uint32_t position, double weight) {
  flow_counts_[context * kClassCount + position / kHashesPerClass] += weight;
  if (weight > 0 && unpack_hops(kNoRouter, packet.hops).next == kNoRouter &&
      egress_prefixes_.size() < egress_prefixes_.capacity()) {
    egress_prefixes_.push_back(hash_destination_prefix(packet.key));
  }
}

std::vector<uint64_t> AddressClassifier::take_egress_prefixes() {
  std::vector<uint64_t> prefixes = egress_prefixes_;
  egress_prefixes_.clear();
  return prefixes;
}

}  // namespace flowstitch::router
