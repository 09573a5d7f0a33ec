#include "collector/query/groups/top_rows.h"

#include <algorithm>
#include <tuple>

#include "common/base/error.h"

namespace flowstitch::collector {

bool RowOrder::operator()(const ResultRow& first, const ResultRow& second) const {
  if (get_rank(first) != get_rank(second)) return get_rank(first) > get_rank(second);
  const auto get_key = [](const ResultRow& result) {
    const FlowRow& row = result.row;
    return std::tie(row.epoch, row.key, row.context, row.tcp_flags, row.version,
                    row.counters.first_us, result.derived.source_route,
                    result.derived.destination_route, result.derived.ends);
  };
  return get_key(first) < get_key(second);
}

bool TopRows::add_row(const ResultRow& row) {
  if (order_.get_rank(row) < get_min_rank()) return false;
  const std::lock_guard lock(mutex_);
  const bool is_full = heap_.size() == limit_;
  if (is_full) {
    if (!order_(row, heap_.front())) return false;
    std::ranges::pop_heap(heap_, order_);
    heap_.pop_back();
  } else if (heap_.size() == kMaxOrderedRowCount) {
    throw InputError("order_by sorts at most {} rows; set top or narrow the filter",
                     kMaxOrderedRowCount);
  }
  heap_.push_back(row);
  std::ranges::push_heap(heap_, order_);
  if (heap_.size() == limit_) min_rank_ = order_.get_rank(heap_.front());
  return !is_full;
}

std::vector<ResultRow> TopRows::take_rows() {
  const std::lock_guard lock(mutex_);
  std::ranges::sort_heap(heap_, order_);
  return std::move(heap_);
}

}  // namespace flowstitch::collector
