#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "common/rows/field.h"

namespace flowstitch::collector {

inline constexpr uint64_t kNoLimit = INT64_MAX;
// An ordered result is held in memory.
inline constexpr uint64_t kMaxOrderedRowCount = 100'000;

// Ties go to the lower key, so a result does not depend on the order of arrival.
struct RowOrder {
  Field field = Field::kBytes;
  bool is_ascending = false;

  // Rows with a greater rank come first.
  uint64_t get_rank(uint64_t value) const { return is_ascending ? ~value : value; }
  uint64_t get_rank(const ResultRow& result) const {
    return get_rank(get_field_value(field, result.row, result.derived));
  }
  bool operator()(const ResultRow& first, const ResultRow& second) const;
};

// Keeps the first `limit` rows of an order. Thread-safe.
class TopRows {
 public:
  TopRows(RowOrder order, uint64_t limit) : order_(order), limit_(limit) {}

  const RowOrder& get_order() const { return order_; }

  // No row with a lower rank will be kept.
  uint64_t get_min_rank() const { return min_rank_.load(std::memory_order_relaxed); }

  // Returns whether the number of kept rows has grown. Throws InputError once that exceeds
  // kMaxOrderedRowCount.
  bool add_row(const ResultRow& row);

  // In order.
  std::vector<ResultRow> take_rows();

 private:
  const RowOrder order_;
  const uint64_t limit_;
  std::atomic<uint64_t> min_rank_ = 0;
  std::mutex mutex_;
  std::vector<ResultRow> heap_;  // Its front is the last row of the result.
};

}  // namespace flowstitch::collector
