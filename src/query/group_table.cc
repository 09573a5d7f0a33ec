#include "query/group_table.h"

#include <algorithm>

namespace flowstitch {
namespace {

constexpr size_t kMinSlotCount = 16;
constexpr size_t kBufferWordCount = 1024;

}  // namespace

void EntryTable::grow_table() {
  slots_.assign(std::max(kMinSlotCount, slots_.size() * 2), 0);
  entries_.reserve(slots_.size() / 2 * entry_size_);
  const size_t mask = slots_.size() - 1;
  for (uint32_t index = 0; index < entry_count_; ++index) {
    size_t slot = entries_[index * entry_size_ + kHashWord] & mask;
    while (slots_[slot] != 0) slot = (slot + 1) & mask;
    slots_[slot] = index + 1;
  }
}

size_t EntryTable::add_entry(const uint64_t* entry) {
  if (entry_count_ == slots_.size() / 2) grow_table();
  const size_t mask = slots_.size() - 1;
  size_t slot = entry[kHashWord] & mask;
  for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
    const size_t index = slots_[slot] - 1;
    uint64_t* total = &entries_[index * entry_size_];
    if (have_equal_keys(entry, total, entry_size_)) {
      add_entry_counters(entry, total);
      return index;
    }
  }
  entries_.insert(entries_.end(), entry, entry + entry_size_);
  slots_[slot] = entry_count_ + 1;
  return entry_count_++;
}

void GroupTable::Writer::add_entries(std::span<const uint64_t> entries) {
  const size_t entry_size = table_.layout_.get_entry_size();
  const GroupPartition partition = table_.partition_;
  for (; entries.size() >= entry_size; entries = entries.subspan(entry_size)) {
    const uint64_t group_hash = entries[kHashWord] >> 32;
    if ((group_hash & (partition.count - 1)) != partition.index) continue;
    const size_t stripe = group_hash * kStripeCount >> 32;
    std::vector<uint64_t>& buffer = buffers_[stripe];
    buffer.insert(buffer.end(), entries.data(), entries.data() + entry_size);
    if (buffer.size() + entry_size > kBufferWordCount) table_.add_stripe_entries(stripe, buffer);
  }
}

void GroupTable::Writer::flush_entries() {
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
    table_.add_stripe_entries(stripe, buffers_[stripe]);
  }
}

GroupTable::GroupTable(const GroupLayout& layout, GroupPartition partition,
                       size_t memory_limit_bytes)
    : layout_(layout),
      partition_(partition),
      memory_limit_bytes_(memory_limit_bytes),
      stripes_(kStripeCount, EntryTable(layout.get_entry_size())) {}

void GroupTable::add_stripe_entries(size_t stripe, std::vector<uint64_t>& entries) {
  const std::lock_guard lock(mutexes_[stripe]);
  if (!has_overflowed()) {
    EntryTable& table = stripes_[stripe];
    const size_t previous_bytes = table.get_allocated_bytes();
    for (size_t offset = 0; offset < entries.size(); offset += layout_.get_entry_size()) {
      table.add_entry(&entries[offset]);
    }
    allocated_bytes_ += table.get_allocated_bytes() - previous_bytes;
  }
  entries.clear();
}

void GroupTable::visit_groups(size_t stripe,
                              const std::function<void(const ResultRow&)>& visit) const {
  std::span<const uint64_t> entries = get_entries(stripe);
  const size_t group_size = layout_.get_group_size();
  EntryTable groups(group_size);
  std::vector<uint32_t> distinct_counts;
  if (group_size < layout_.get_entry_size()) {
    std::vector<uint64_t> group(group_size);
    for (size_t offset = 0; offset < entries.size(); offset += layout_.get_entry_size()) {
      std::copy_n(&entries[offset], group_size, group.begin());
      group[kHashWord] = mix_hash(0, group[kHashWord] >> 32);
      const size_t index = groups.add_entry(group.data());
      if (index == distinct_counts.size()) distinct_counts.push_back(0);
      ++distinct_counts[index];
    }
    entries = groups.get_entries();
  }
  for (size_t index = 0; index * group_size < entries.size(); ++index) {
    ResultRow result = layout_.make_result_row(&entries[index * group_size]);
    if (!distinct_counts.empty()) result.counts.distinct_count = distinct_counts[index];
    visit(result);
  }
}

}  // namespace flowstitch
