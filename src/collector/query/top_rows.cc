#include "collector/query/top_rows.h"

#include <algorithm>
#include <tuple>

#include "common/base/error.h"

namespace flowstitch::collector {

bool TopRows::RowOrder::operator()(const ResultRow& first, const ResultRow& second) const {
  const uint64_t first_value = get_field_value(field, first.row, first.counts);
  const uint64_t second_value = get_field_value(field, second.row, second.counts);
  if (first_value != second_value) return first_value > second_value;
  const auto get_key = [](const FlowRow& row) {
    return std::tie(row.epoch, row.key, row.context, row.tcp_flags, row.version,
                    row.counters.first_us);
  };
  return get_key(first.row) < get_key(second.row);
}

void TopRows::add_row(const ResultRow& row) {
  if (get_field_value(order_.field, row.row, row.counts) < get_threshold()) return;
  const std::lock_guard lock(mutex_);
  heap_.push_back(row);
  std::ranges::push_heap(heap_, order_);
  if (heap_.size() > limit_) {
    std::ranges::pop_heap(heap_, order_);
    heap_.pop_back();
    threshold_ = get_field_value(order_.field, heap_.front().row, heap_.front().counts);
  } else if (heap_.size() > kMaxOrderedRowCount) {
    throw InputError("order_by sorts at most {} rows; set top or narrow the filter",
                     kMaxOrderedRowCount);
  }
}

std::vector<ResultRow> TopRows::take_rows() {
  const std::lock_guard lock(mutex_);
  std::ranges::sort_heap(heap_, order_);
  return std::move(heap_);
}

}  // namespace flowstitch::collector
