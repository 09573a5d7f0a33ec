#include "collector/query/groups/entry_table.h"

#include <algorithm>
#include <utility>

namespace flowstitch::collector {
namespace {

constexpr size_t kMinSlotCount = 16;
constexpr size_t kPrefetchEntryCount = 24;

bool have_equal_keys(const uint64_t* first, const uint64_t* second, size_t key_end) {
  uint64_t differences = 0;
  for (size_t word = kFirstKeyWord; word < key_end; ++word) {
    differences |= first[word] ^ second[word];
  }
  return differences == 0;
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

uint32_t EntryTable::add_entry(const uint64_t* entry) {
  if (entry_count_ == slots_.size() / 2) grow_table();
  const auto hash = static_cast<uint32_t>(entry[kHashWord]);
  size_t position = find_slot(hash, hash);
  for (; slots_[position].entry_number != 0; position = find_slot(position + 1, hash)) {
    const uint32_t index = slots_[position].entry_number - 1;
    uint64_t* total = &entries_[index * entry_size_];
    if (have_equal_keys(entry, total, key_end_)) {
      for (size_t word = kFlowCountWord; word < kFirstKeyWord; ++word) total[word] += entry[word];
      if (key_end_ < entry_size_) {
        EstimateSpread spread = load_spread(total + key_end_);
        spread.add_spread(load_spread(entry + key_end_));
        store_spread(spread, total + key_end_);
      }
      return index;
    }
  }
  entries_.insert(entries_.end(), entry, entry + entry_size_);
  slots_[position] = {hash, entry_count_ + 1};
  return entry_count_++;
}

[[gnu::flatten]] void EntryTable::add_entries(std::span<const uint64_t> entries,
                                              std::vector<uint32_t>& group_indexes) {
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
    if (offset >= 2 * lead) group_indexes.push_back(add_entry(&entries[offset - 2 * lead]));
  }
}

}  // namespace flowstitch::collector
