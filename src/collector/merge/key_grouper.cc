#include "collector/merge/key_grouper.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace flowstitch::collector {
namespace {

constexpr size_t kMinSlotsPerEntry = 4;
constexpr size_t kSlotPrefetchDistance = 16;
constexpr size_t kRecordPrefetchDistance = 4;
constexpr uint32_t kNoEntry = UINT32_MAX;

void split_by_key(std::span<LoadedRecord> records, const KeyGrouper::GroupHandler& handle_group) {
  const auto get_key = [](const LoadedRecord& loaded) -> auto& { return loaded.record->key; };
  if (std::ranges::adjacent_find(records, std::not_equal_to(), get_key) == records.end()) {
    return handle_group(records);
  }
  std::ranges::stable_sort(records, {}, get_key);
  while (!records.empty()) {
    const auto group = std::ranges::equal_range(records, get_key(records[0]), {}, get_key);
    handle_group(group);
    records = records.subspan(group.size());
  }
}

}  // namespace

KeyGrouper::KeyGrouper(std::span<const BatchReader> batches, size_t own_batch_count,
                       const KeyPartitions& partitions)
    : batches_(batches), own_batch_count_(own_batch_count), partitions_(partitions) {}

void KeyGrouper::find_groups(size_t partition, const GroupHandler& handle_group) {
  index_own_records(partition);
  match_previous_records(partition);
  list_members(partition);
  load_members();
  group_members(handle_group);
}

void KeyGrouper::visit_rows(size_t partition, size_t begin_batch, size_t end_batch,
                            const auto& visit) const {
  for (auto batch_index = static_cast<uint32_t>(begin_batch); batch_index < end_batch;
       ++batch_index) {
    const std::span hashes = partitions_.get_key_hashes(batch_index);
    const std::span classes = partitions_.get_ttl_classes(batch_index);
    const uint32_t end = partitions_.get_first_row(batch_index, partition + 1);
    for (uint32_t row = partitions_.get_first_row(batch_index, partition); row < end; ++row) {
      visit(RecordReference{batch_index, row}, hashes[row], classes[row]);
    }
  }
}

inline uint32_t& KeyGrouper::find_slot(uint32_t hash) {
  const size_t mask = slots_.size() - 1;
  size_t slot = hash & mask;
  while (slots_[slot] != kNoEntry && entries_[slots_[slot]].hash != hash) slot = (slot + 1) & mask;
  return slots_[slot];
}

void KeyGrouper::index_own_records(size_t partition) {
  entries_.clear();
  visit_rows(partition, 0, own_batch_count_,
             [&](RecordReference, uint32_t hash, TtlClass ttl_class) {
               entries_.push_back({hash, static_cast<uint32_t>(entries_.size()), ttl_class,
                                   ttl_class == kSelfConflictingClass});
             });
  slots_.assign(std::bit_ceil(entries_.size() * kMinSlotsPerEntry), kNoEntry);
  for (uint32_t index = 0; index < entries_.size(); ++index) {
    const Entry& upcoming = entries_[std::min(index + kSlotPrefetchDistance, entries_.size() - 1)];
    __builtin_prefetch(&slots_[upcoming.hash & (slots_.size() - 1)]);
    uint32_t& leader = find_slot(entries_[index].hash);
    if (leader == kNoEntry) {
      leader = index;
    } else {
      entries_[index].leader = leader;
      entries_[leader].is_marked = true;
    }
  }
}

void KeyGrouper::match_previous_records(size_t partition) {
  previous_matches_.clear();
  const auto match_record = [&](RecordReference reference, uint32_t hash, TtlClass ttl_class) {
    const std::span hashes = partitions_.get_key_hashes(reference.batch_index);
    const size_t upcoming_row = std::min(reference.row + kSlotPrefetchDistance, hashes.size() - 1);
    __builtin_prefetch(&slots_[hashes[upcoming_row] & (slots_.size() - 1)]);
    const uint32_t leader = find_slot(hash);
    if (leader == kNoEntry) return;
    previous_matches_.push_back({reference, leader, kNoEntry});
    entries_[leader].is_marked |= !are_classes_disjoint(entries_[leader].ttl_class, ttl_class);
  };
  visit_rows(partition, own_batch_count_, batches_.size(), match_record);
}

void KeyGrouper::list_members(size_t partition) {
  members_.clear();
  const Entry* entry = entries_.data();
  visit_rows(partition, 0, own_batch_count_, [&](RecordReference reference, uint32_t, TtlClass) {
    const uint32_t leader = entry++->leader;
    if (entries_[leader].is_marked) members_.push_back({reference, leader, kNoEntry});
  });
  for (const Member& match : previous_matches_) {
    if (entries_[match.leader].is_marked) members_.push_back(match);
  }
}

// Reading batch after batch, instead of flow after flow, keeps each batch's columns in the cache.
void KeyGrouper::load_members() {
  records_.resize(std::max(records_.size(), members_.size()));
  std::array<uint32_t, kBlockSize> rows;
  for (size_t begin = 0; begin < members_.size();) {
    const RecordReference first = members_[begin].reference;
    size_t count = 0;
    for (const Member& member : std::span(members_).subspan(begin)) {
      const auto [batch_index, row] = member.reference;
      if (batch_index != first.batch_index || row >= first.row + kBlockSize) break;
      rows[count++] = row;
    }
    batches_[first.batch_index].read_records({rows.data(), count}, &records_[begin]);
    begin += count;
  }
}

void KeyGrouper::group_members(const GroupHandler& handle_group) {
  first_members_.resize(entries_.size());
  for (const Member& member : members_) first_members_[member.leader] = kNoEntry;
  for (auto index = static_cast<uint32_t>(members_.size()); index-- > 0;) {
    members_[index].next_member = std::exchange(first_members_[members_[index].leader], index);
  }
  // The second record of an upcoming group, or any record if there is none.
  const auto get_upcoming_record = [&](size_t index) -> const FlowRecord& {
    const size_t last_index = members_.size() - 1;
    return records_[std::min<size_t>(members_[std::min(index, last_index)].next_member,
                                     last_index)];
  };
  std::vector<LoadedRecord> group;
  for (uint32_t first = 0; first < members_.size(); ++first) {
    __builtin_prefetch(&get_upcoming_record(first + 2 * kRecordPrefetchDistance).key);
    __builtin_prefetch(&get_upcoming_record(first + 2 * kRecordPrefetchDistance).parts);
    __builtin_prefetch(get_upcoming_record(first + kRecordPrefetchDistance).parts.data());
    if (first_members_[members_[first].leader] != first) continue;
    group.clear();
    for (uint32_t index = first; index != kNoEntry; index = members_[index].next_member) {
      group.push_back({members_[index].reference, &records_[index]});
    }
    split_by_key(group, handle_group);
  }
}

}  // namespace flowstitch::collector
