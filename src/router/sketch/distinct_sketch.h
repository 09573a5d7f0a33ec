#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "router/memory/zeroed_array.h"

namespace flowstitch::router {

// Counts distinct items in fixed memory: HyperLogLog registers with the martingale (historic
// inverse probability) estimator. An item that changes a register is worth the inverse of the
// probability of such a change, so the sum of the results of add_item over any subset of the items
// is an unbiased estimate of the size of that subset. All contexts can therefore share one sketch.
// The relative standard error over all items is below 0.83 / sqrt(register count).
class DistinctSketch {
 public:
  // `register_count` is rounded up to a power of two, and must not exceed 2^24.
  explicit DistinctSketch(size_t register_count)
      : registers_(std::bit_ceil(register_count)), change_weight_(get_total_weight()) {}

  // `hash` must be uniform. Returns the increase of the estimate, which is 0 for a repeated item.
  double add_item(uint64_t hash) {
    uint8_t& current_rank = registers_[get_index(hash)];
    const int rank = get_rank(hash);
    if (rank <= current_rank) return 0;
    const double increase = get_next_increase();
    change_weight_ -= get_weight(current_rank) - get_weight(rank);
    current_rank = static_cast<uint8_t>(rank);
    return increase;
  }

  [[gnu::always_inline]] void prefetch_register(uint64_t hash) const {
    __builtin_prefetch(&registers_[get_index(hash)]);
  }
  // False only if add_item would return 0.
  bool may_be_changed_by(uint64_t hash) const {
    return hash <= UINT64_MAX >> registers_[get_index(hash)];
  }

  // The next non-zero result of add_item: the number of items that one change stands for.
  double get_next_increase() const {
    return static_cast<double>(get_total_weight()) / static_cast<double>(change_weight_);
  }

  void clear() {
    if (change_weight_ == get_total_weight()) return;
    std::fill(registers_.begin(), registers_.end(), 0);
    change_weight_ = get_total_weight();
  }

 private:
  static constexpr int kMaxRank = 36;

  size_t get_index(uint64_t hash) const { return hash & (registers_.size() - 1); }
  static int get_rank(uint64_t hash) { return std::min(std::countl_zero(hash) + 1, kMaxRank); }
  // Proportional to the probability that a new item exceeds `rank`.
  static int64_t get_weight(int rank) { return int64_t{1} << (kMaxRank - rank); }
  int64_t get_total_weight() const {
    return static_cast<int64_t>(registers_.size()) * get_weight(0);
  }

  ZeroedArray<uint8_t> registers_;
  int64_t change_weight_;  // The sum of get_weight over the registers.
};

}  // namespace flowstitch::router
