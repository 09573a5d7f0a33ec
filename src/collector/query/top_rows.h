#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "collector/query/query.h"

namespace flowstitch::collector {

// Keeps the rows with the greatest values of one field. Ties go to the lower key, so the result
// does not depend on the order of arrival. Thread-safe.
class TopRows {
 public:
  TopRows(Field order_by, uint64_t limit) : order_{order_by}, limit_(limit) {}

  Field get_field() const { return order_.field; }

  // No row with a lower value will be kept.
  uint64_t get_threshold() const { return threshold_.load(std::memory_order_relaxed); }

  // Throws InputError once it would keep more than kMaxOrderedRowCount rows.
  void add_row(const ResultRow& row);

  // Descending.
  std::vector<ResultRow> take_rows();

 private:
  struct RowOrder {
    Field field;

    bool operator()(const ResultRow& first, const ResultRow& second) const;
  };

  const RowOrder order_;
  const uint64_t limit_;
  std::atomic<uint64_t> threshold_ = 0;
  std::mutex mutex_;
  std::vector<ResultRow> heap_;  // Its front is the last row of the result.
};

}  // namespace flowstitch::collector
