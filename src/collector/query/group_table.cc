#include "collector/query/group_table.h"

#include <algorithm>
#include <utility>

namespace flowstitch::collector {
namespace {

constexpr size_t kMinSlotCount = 16;
constexpr size_t kPrefetchEntryCount = 24;

std::optional<size_t> find_counter_word(Field field) {
  if (field == Field::kBytes) return kBytesWord;
  if (field == Field::kPackets) return kPacketsWord;
  return field == Field::kFlows ? std::optional(kFlowCountWord) : std::nullopt;
}

}  // namespace

size_t EntryTable::find_slot(size_t position, uint32_t hash) const {
  const size_t mask = slots_.size() - 1;
  position &= mask;
  while (slots_[position].entry_number != 0 && slots_[position].hash != hash) {
    position = (position + 1) & mask;
  }
  return position;
}

[[gnu::noinline]] void EntryTable::grow_table() {
  const size_t slot_count = std::max(kMinSlotCount, slots_.size() * 2);
  entries_.reserve(slot_count / 2 * entry_size_);
  std::vector<Slot> former_slots = std::exchange(slots_, std::vector<Slot>(slot_count));
  // Half of the slots are empty, so a branch on that would be mispredicted.
  for (size_t count = 0; const Slot slot : former_slots) {
    former_slots[count] = slot;
    count += slot.entry_number != 0;
  }
  for (const Slot& slot : std::span(former_slots).first(entry_count_)) {
    size_t position = slot.hash & (slot_count - 1);
    while (slots_[position].entry_number != 0) position = (position + 1) & (slot_count - 1);
    slots_[position] = slot;
  }
}

size_t EntryTable::add_entry(const uint64_t* entry) {
  if (entry_count_ == slots_.size() / 2) grow_table();
  const auto hash = static_cast<uint32_t>(entry[kHashWord]);
  size_t position = find_slot(hash, hash);
  for (; slots_[position].entry_number != 0; position = find_slot(position + 1, hash)) {
    const size_t index = slots_[position].entry_number - 1;
    uint64_t* total = &entries_[index * entry_size_];
    if (have_equal_keys(entry, total, entry_size_)) {
      add_entry_counters(entry, total);
      return index;
    }
  }
  entries_.insert(entries_.end(), entry, entry + entry_size_);
  slots_[position] = {hash, entry_count_ + 1};
  return entry_count_++;
}

[[gnu::flatten]] void EntryTable::add_entries(std::span<const uint64_t> entries) {
  if (slots_.empty()) grow_table();
  // A pipeline of three stages: prefetch the slot, prefetch its entry, and add.
  const size_t entry_size = entry_size_;
  const size_t lead = kPrefetchEntryCount * entry_size;
  const auto get_slot = [&](size_t offset) {
    return &slots_[entries[offset + kHashWord] & (slots_.size() - 1)];
  };
  for (size_t offset = 0; offset < entries.size() + 2 * lead; offset += entry_size) {
    if (offset < entries.size()) __builtin_prefetch(get_slot(offset));
    if (offset - lead < entries.size()) {
      const Slot* slot = get_slot(offset - lead);
      const bool has_next_slot = slot != &slots_.back();
      slot += slot->hash != static_cast<uint32_t>(entries[offset - lead]) && has_next_slot;
      const uint32_t number = slot->entry_number == 0 ? entry_count_ + 1 : slot->entry_number;
      __builtin_prefetch(entries_.data() + (number - 1) * entry_size);
      __builtin_prefetch(entries_.data() + number * entry_size - 1);
    }
    if (offset >= 2 * lead) add_entry(&entries[offset - 2 * lead]);
  }
}

void GroupTable::Writer::add_entries(std::span<const uint64_t> entries) {
  const size_t entry_size = table_.layout_.get_entry_size();
  const GroupPartition partition = table_.partition_;
  for (; entries.size() >= entry_size; entries = entries.subspan(entry_size)) {
    const uint64_t group_hash = entries[kHashWord] >> 32;
    if ((group_hash & (partition.count - 1)) != partition.index) continue;
    const size_t stripe = group_hash * kStripeCount >> 32;
    uint32_t& word_count = buffered_word_counts_[stripe];
    for (size_t word = 0; word < entry_size; ++word)
      buffers_[stripe][word_count + word] = entries[word];
    word_count += entry_size;
    if (word_count + entry_size > kBufferWordCount) flush_stripe(stripe);
  }
}

void GroupTable::Writer::flush_stripe(size_t stripe) {
  const size_t word_count = std::exchange(buffered_word_counts_[stripe], 0);
  table_.add_stripe_entries(stripe, {buffers_[stripe].data(), word_count});
}

void GroupTable::Writer::flush_entries() {
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe) flush_stripe(stripe);
}

GroupTable::GroupTable(const GroupLayout& layout, GroupPartition partition,
                       size_t memory_limit_bytes)
    : layout_(layout),
      partition_(partition),
      memory_limit_bytes_(memory_limit_bytes),
      stripes_(kStripeCount, EntryTable(layout.get_entry_size())) {}

void GroupTable::add_stripe_entries(size_t stripe, std::span<const uint64_t> entries) {
  const std::lock_guard lock(mutexes_[stripe]);
  if (has_overflowed()) return;
  EntryTable& table = stripes_[stripe];
  const size_t previous_bytes = table.get_allocated_bytes();
  table.add_entries(entries);
  allocated_bytes_ += table.get_allocated_bytes() - previous_bytes;
}

void GroupTable::visit_groups(size_t stripe, const TopRows* top_rows,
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
  const std::optional<size_t> order_word =
      top_rows ? find_counter_word(top_rows->get_field()) : std::nullopt;
  for (size_t index = 0; index * group_size < entries.size(); ++index) {
    if (order_word && entries[index * group_size + *order_word] < top_rows->get_threshold())
      continue;
    ResultRow result = layout_.make_result_row(&entries[index * group_size]);
    if (!distinct_counts.empty()) result.counts.distinct_count = distinct_counts[index];
    visit(result);
  }
}

}  // namespace flowstitch::collector
