#include "collector/merge/key_joiner.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace flowstitch::collector {
namespace {

constexpr size_t kMinSlotsPerEntry = 4;
constexpr size_t kFilterBitsPerEntry = 8;
constexpr size_t kMinFilterBitCount = 1 << 16;
constexpr size_t kBatchPrefetchDistance = 2;
constexpr size_t kNodePrefetchDistance = 16;
constexpr size_t kCacheLineBytes = 64;
constexpr size_t kMaxPrefetchedBytes = 16 * kCacheLineBytes;
constexpr uint32_t kUnusedSlot = UINT32_MAX;
constexpr uint32_t kNoNode = UINT32_MAX - 1;

}  // namespace

KeyJoiner::KeyJoiner(std::span<const JoinedBatch> batches, size_t own_batch_count,
                     const Timing& timing, const PartProver& prover, size_t partition_size)
    : batches_(batches),
      step_shift_(get_time_step_shift(timing)),
      prover_(prover),
      partition_size_(partition_size) {
  for (uint32_t index = 0; index < batches.size(); ++index) {
    if (index < own_batch_count) {
      (batches[index].is_changed ? changed_own_ : unchanged_own_).push_back(index);
    } else {
      const bool is_changed = batches[index].is_changed && !unchanged_own_.empty();
      (is_changed ? changed_previous_ : unchanged_previous_).push_back(index);
    }
  }
}

void KeyJoiner::visit_batches(std::span<const uint32_t> batch_indexes, const auto& visit) const {
  for (size_t position = 0; position < batch_indexes.size(); ++position) {
    const auto upcoming = std::as_bytes(entries_[batch_indexes[std::min(
        position + kBatchPrefetchDistance, batch_indexes.size() - 1)]]);
    for (size_t offset = 0; offset < std::min(upcoming.size(), kMaxPrefetchedBytes);
         offset += kCacheLineBytes) {
      __builtin_prefetch(&upcoming[offset]);
    }
    visit(batch_indexes[position], entries_[batch_indexes[position]]);
  }
}

// By the upper bits of the hash, because the slots and the filter use the lower ones.
inline void KeyJoiner::add_node(std::span<Partition> partitions, const KeyEntry& entry,
                                uint32_t batch_index) {
  std::vector<Node>& nodes = partitions[uint64_t{entry.hash} * partitions.size() >> 32].nodes;
  Node& node = nodes.emplace_back();
  std::memcpy(&node.entry, &entry, sizeof entry);  // An assignment copies field by field.
  node.batch_index = batch_index;
  __builtin_prefetch(&node + std::min(kNodePrefetchDistance, nodes.capacity() - nodes.size()), 1);
}

void KeyJoiner::add_changed_entries(std::span<const uint32_t> batch_indexes) {
  visit_batches(batch_indexes, [&](uint32_t batch_index, std::span<const KeyEntry> entries) {
    const std::span filter(filter_);
    const std::span partitions(partitions_);
    for (const KeyEntry& entry : entries) {
      filter[entry.hash / 64 & (filter.size() - 1)] |= uint64_t{1} << entry.hash % 64;
      add_node(partitions, entry, batch_index);
    }
  });
}

void KeyJoiner::add_matching_entries(std::span<const uint32_t> batch_indexes) {
  const size_t word_mask = filter_.size() - 1;
  std::array<uint16_t, kMaxBatchRecordCount> selection;
  visit_batches(batch_indexes, [&](uint32_t batch_index, std::span<const KeyEntry> entries) {
    size_t count = 0;
    for (size_t index = 0; index < entries.size(); ++index) {
      const uint32_t hash = entries[index].hash;
      selection[count] = static_cast<uint16_t>(index);
      count += filter_[hash / 64 & word_mask] >> hash % 64 & 1;
    }
    const std::span partitions(partitions_);
    for (const uint16_t index : std::span(selection).first(count))
      add_node(partitions, entries[index], batch_index);
  });
}

void KeyJoiner::fill_partitions() {
  const auto end_range = [&](uint32_t Partition::*end) {
    for (Partition& partition : partitions_) partition.*end = partition.nodes.size();
  };
  for (Partition& partition : partitions_) partition.nodes.clear();
  add_changed_entries(changed_own_);
  end_range(&Partition::changed_own_end);
  add_changed_entries(changed_previous_);
  end_range(&Partition::changed_previous_end);
  add_matching_entries(unchanged_own_);
  end_range(&Partition::unchanged_own_end);
  add_matching_entries(unchanged_previous_);
}

inline KeyJoiner::Slot& KeyJoiner::find_slot(uint32_t hash) {
  const size_t mask = slots_.size() - 1;
  size_t index = hash & mask;
  while (slots_[index].first_node != kUnusedSlot && slots_[index].hash != hash)
    index = (index + 1) & mask;
  return slots_[index];
}

inline TtlClass KeyJoiner::get_ttl_class(const Node& node) const {
  const JoinedBatch& batch = batches_[node.batch_index];
  if (batch.marked_rows != nullptr && (*batch.marked_rows)[node.entry.row])
    return kSelfConflictingClass;
  return std::min(node.entry.ttl_class, batch.max_class);
}

inline bool KeyJoiner::are_disjoint(const Node& previous, const Node& own) const {
  const TtlClass previous_class = get_ttl_class(previous);
  const TtlClass own_class = get_ttl_class(own);
  if (are_classes_disjoint(previous_class, own_class)) return true;
  if (previous_class == kSelfConflictingClass || previous.entry.trailing_steps == 0 ||
      own_class == kSelfConflictingClass || own.entry.leading_steps == 0) {
    return false;
  }
  const int64_t min_gap_us = int64_t{previous.entry.trailing_steps + own.entry.leading_steps - 2}
                             << step_shift_;
  return min_gap_us > prover_.get_max_transit_us(previous.entry.ttl, own.entry.ttl,
                                                 batches_[previous.batch_index].clock_error_us,
                                                 batches_[own.batch_index].clock_error_us);
}

inline void KeyJoiner::link_own_node(std::span<const Node> nodes, uint32_t index, Slot& slot) {
  links_[index] = {kNoNode, false, false};
  if (slot.first_node >= kNoNode) {
    slot = {nodes[index].entry.hash, index};
    if (get_ttl_class(nodes[index]) != kSelfConflictingClass) return;
  } else {
    links_[index].next_node = std::exchange(links_[slot.first_node].next_node, index);
  }
  if (!std::exchange(links_[slot.first_node].needs_resolution, true))
    resolved_nodes_.push_back(slot.first_node);
}

inline void KeyJoiner::match_previous_node(std::span<const Node> nodes, uint32_t index) {
  const uint32_t first_node = find_slot(nodes[index].entry.hash).first_node;
  if (first_node >= kNoNode) return;
  matches_.emplace_back(index, first_node);
  Link& first = links_[first_node];
  for (uint32_t own = first_node; own != kNoNode && !first.needs_previous;
       own = links_[own].next_node) {
    first.needs_previous = !are_disjoint(nodes[index], nodes[own]);
  }
  if (first.needs_previous && !std::exchange(first.needs_resolution, true))
    resolved_nodes_.push_back(first_node);
}

void KeyJoiner::join_partition(const Partition& partition, RecordGroups& groups) {
  const std::span<const Node> nodes = partition.nodes;
  slots_.assign(std::bit_ceil(partition.changed_previous_end * kMinSlotsPerEntry),
                {kUnusedSlot, kUnusedSlot});
  links_.resize(std::max(links_.size(), nodes.size()));
  resolved_nodes_.clear();
  matches_.clear();
  uint32_t index = 0;
  for (; index < partition.changed_own_end; ++index)
    link_own_node(nodes, index, find_slot(nodes[index].entry.hash));
  for (; index < partition.changed_previous_end; ++index) {
    Slot& slot = find_slot(nodes[index].entry.hash);
    slot = {nodes[index].entry.hash, std::min(slot.first_node, kNoNode)};
  }
  for (; index < partition.unchanged_own_end; ++index) {
    Slot& slot = find_slot(nodes[index].entry.hash);
    if (slot.first_node != kUnusedSlot) link_own_node(nodes, index, slot);
  }
  for (; index < nodes.size(); ++index) match_previous_node(nodes, index);
  for (index = partition.changed_own_end; index < partition.changed_previous_end; ++index)
    match_previous_node(nodes, index);

  for (const auto& [previous_node, first_node] : matches_) {
    Link& first = links_[first_node];
    if (first.needs_previous)
      links_[previous_node].next_node = std::exchange(first.next_node, previous_node);
  }
  for (const uint32_t first_node : resolved_nodes_) {
    const auto begin = std::ssize(groups.members);
    for (index = first_node; index != kNoNode; index = links_[index].next_node)
      groups.members.push_back({nodes[index].batch_index, nodes[index].entry.row});
    std::sort(groups.members.begin() + begin, groups.members.end());
    groups.group_ends.push_back(static_cast<uint32_t>(groups.members.size()));
  }
}

RecordGroups KeyJoiner::find_groups(size_t bucket) {
  entries_.clear();
  for (const JoinedBatch& batch : batches_) entries_.push_back(batch.keys->get_entries(bucket));
  size_t changed_count = 0;
  for (const auto* indexes : {&changed_own_, &changed_previous_}) {
    for (const uint32_t index : *indexes) changed_count += entries_[index].size();
  }
  RecordGroups groups;
  if (changed_count == 0) return groups;
  filter_.assign(
      std::bit_ceil(std::max(changed_count * kFilterBitsPerEntry, kMinFilterBitCount)) / 64, 0);
  partitions_.resize(changed_count / partition_size_ + 1);
  fill_partitions();
  for (const Partition& partition : partitions_) join_partition(partition, groups);
  return groups;
}

}  // namespace flowstitch::collector
