// Sorts rows that fit in the processor's cache, by merging without branches.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "collector/runs/run_row.h"

namespace flowstitch::collector {

template <int kIpVersion>
struct SortEntry {
  RowKey<kIpVersion> key;
  const RowValues* values;
};

// Stable. The rows must outlive the result of sort_rows.
template <int kIpVersion>
class RowSorter {
 public:
  using Row = RunRow<kIpVersion>;
  using Entry = SortEntry<kIpVersion>;

  void add_sorted_rows(std::span<const Row> rows) {
    if (rows.empty()) return;
    Entry* output = append_entries(rows.size());
    for (const Row& row : rows) *output++ = {row.key, &row.values};
    ends_.push_back(size_);
  }

  void add_rows(std::span<const Row* const> rows) {
    Entry* const output = append_entries(rows.size());
    for (size_t index = 0; index < rows.size(); ++index) {
      if (index + kPrefetchDistance < rows.size()) {
        __builtin_prefetch(rows[index + kPrefetchDistance]);
        __builtin_prefetch(&rows[index + kPrefetchDistance]->values.batch_ordinal);
      }
      output[index] = {rows[index]->key, &rows[index]->values};
      ends_.push_back(size_ - rows.size() + index + 1);
    }
  }

  // Removes the rows. The result is valid until the next call of any function.
  std::span<const Entry> sort_rows() {
    while (ends_.size() > 1) {
      if (ends_.size() % 2 == 1) ends_.push_back(size_);
      for (size_t index = 0, begin = 0; index < ends_.size();
           begin = ends_[index + 1], index += 2) {
        merge_entries(entries_.data() + begin, entries_.data() + ends_[index],
                      entries_.data() + ends_[index + 1], buffer_.data() + begin);
        ends_[index / 2] = ends_[index + 1];
      }
      ends_.resize(ends_.size() / 2);
      entries_.swap(buffer_);
    }
    ends_.clear();
    return {entries_.data(), std::exchange(size_, 0)};
  }

 private:
  static constexpr size_t kPrefetchDistance = 16;

  Entry* append_entries(size_t count) {
    if (entries_.size() < size_ + count) {
      entries_.resize(size_ + count);
      buffer_.resize(size_ + count);
    }
    return entries_.data() + std::exchange(size_, size_ + count);
  }

  // Merges from both ends, which gives the processor two independent chains. Neither can exhaust
  // an input in as many steps as the shorter one has entries, so the loop checks no bounds.
  static void merge_entries(const Entry* left, const Entry* right, const Entry* right_end,
                            Entry* output) {
    const Entry* left_end = right;
    Entry* output_end = output + (right_end - left);
    while (auto step_count = std::min(left_end - left, right_end - right)) {
      for (; step_count > 0; --step_count) {
        const uintptr_t right_mask = make_opaque_mask(right->key < left->key);
        const uintptr_t left_mask = make_opaque_mask(right_end[-1].key < left_end[-1].key);
        *output++ = *add_bytes(left, count_bytes(left, right) & right_mask);
        *--output_end = add_bytes(right_end, count_bytes(right_end, left_end) & left_mask)[-1];
        right = add_bytes(right, sizeof(Entry) & right_mask);
        left = add_bytes(left, sizeof(Entry) & ~right_mask);
        left_end = add_bytes(left_end, -sizeof(Entry) & left_mask);
        right_end = add_bytes(right_end, -sizeof(Entry) & ~left_mask);
      }
    }
    if (output != output_end) std::copy(right, right_end, std::copy(left, left_end, output));
  }

  static uintptr_t count_bytes(const Entry* from, const Entry* to) {
    return reinterpret_cast<const char*>(to) - reinterpret_cast<const char*>(from);
  }
  static const Entry* add_bytes(const Entry* entry, uintptr_t count) {
    return reinterpret_cast<const Entry*>(reinterpret_cast<const char*>(entry) +
                                          static_cast<std::ptrdiff_t>(count));
  }

  std::vector<Entry> entries_;
  std::vector<Entry> buffer_;
  size_t size_ = 0;
  std::vector<size_t> ends_;  // Of the sorted sequences in entries_.
};

}  // namespace flowstitch::collector
