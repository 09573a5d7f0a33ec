#include "router/sampling/address_classifier.h"

#include <algorithm>
#include <array>
#include <utility>

namespace flowstitch::router {
namespace {

constexpr size_t kMaxClassTableCount = 2;
constexpr size_t kMaxEgressPrefixCount = 2048;  // Per report.

}  // namespace

AddressClassifier::AddressClassifier(ContextIndex max_context_count)
    : flow_counts_(max_context_count * kClassCount) {}

void AddressClassifier::add_table(uint64_t id, ClassTable table, uint64_t scheduled_id) {
  if (std::ranges::count(tables_, id, &NamedTable::id) > 0) return;
  std::erase_if(tables_, [&](const NamedTable& entry) {
    return entry.id != table_id_ && entry.id != scheduled_id;
  });
  if (tables_.size() < kMaxClassTableCount) tables_.push_back({id, std::move(table)});
  select_table(table_id_);
}

void AddressClassifier::select_table(uint64_t id) {
  table_id_ = id;
  const auto entry = std::ranges::find(tables_, id, &NamedTable::id);
  table_ = entry == tables_.end() ? nullptr : &entry->table;
  if (id == kEmptyClassTableId) table_ = &empty_table_;
  if (is_enabled()) egress_prefixes_.reserve(kMaxEgressPrefixCount);
}

std::vector<uint64_t> AddressClassifier::list_table_ids() const {
  std::vector<uint64_t> ids;
  for (const NamedTable& entry : tables_) ids.push_back(entry.id);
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
                                   double weight) {
  const uint64_t prefix_hash = hash_destination_prefix(packet.key);
  if (unpack_hops(kNoRouter, packet.hops).next == kNoRouter &&
      egress_prefixes_.size() < kMaxEgressPrefixCount) {
    egress_prefixes_.push_back(prefix_hash);
  }
  if (tables_.empty()) return;
  flow_counts_[context * kClassCount + tables_.back().table.find_class(prefix_hash)] +=
      static_cast<float>(weight);
  counted_context_count_ = std::max(counted_context_count_, size_t{context} + 1);
}

std::span<const float> AddressClassifier::get_flow_counts(ContextIndex context) const {
  if (tables_.empty() || !is_enabled()) return {};
  return {&flow_counts_[context * kClassCount], kClassCount};
}

void AddressClassifier::clear_counts() {
  std::fill_n(flow_counts_.begin(), std::exchange(counted_context_count_, 0) * kClassCount, 0.0F);
  egress_prefixes_.clear();
}

}  // namespace flowstitch::router
