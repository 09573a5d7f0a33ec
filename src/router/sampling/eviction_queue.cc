#include "router/sampling/eviction_queue.h"

#include <algorithm>
#include <array>
#include <numeric>

namespace flowstitch::router {
namespace {

constexpr uint64_t kRecordsPerCandidate = 16;

}  // namespace

EvictionQueue::EvictionQueue(uint32_t record_budget) {
  sorted_.reserve(record_budget);
  added_.reserve(record_budget);
}

void EvictionQueue::restart_below(uint64_t threshold) {
  sorted_.clear();
  added_.clear();
  min_priority_ = threshold;
}

void EvictionQueue::add_record(uint32_t priority, SlotIndex slot) {
  if (priority < min_priority_) return;
  added_.push_back({priority, slot});
  std::push_heap(added_.begin(), added_.end());
}

void EvictionQueue::refill_from(const FlowTable& table, const FloodShedder& floods) {
  if (!is_empty()) return;
  const uint64_t end_priority = min_priority_;
  while (added_.empty()) {
    const uint64_t min_priority = min_priority_ * (kRecordsPerCandidate - 1) / kRecordsPerCandidate;
    min_priority_ = min_priority;
    table.visit_slots([&](SlotIndex slot) {
      const uint32_t priority = table.get_hash(slot).priority;
      // One branch tests both bounds.
      if (priority - min_priority < end_priority - min_priority && !floods.is_in_reserve(slot))
        added_.push_back({priority, slot});
    });
  }
  sort_candidates(end_priority);
}

// Priorities are uniform, so a counting sort by their leading bits leaves few inversions.
void EvictionQueue::sort_candidates(uint64_t end_priority) {
  constexpr uint64_t kBucketCount = 8192;
  const uint64_t scale = (kBucketCount << 32) / (end_priority - min_priority_);
  const auto get_bucket = [&](Candidate candidate) {
    return (candidate.priority - min_priority_) * scale >> 32;
  };
  std::array<uint32_t, kBucketCount> offsets{};
  for (const Candidate candidate : added_) ++offsets[get_bucket(candidate)];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  sorted_.resize(added_.size());
  for (const Candidate candidate : added_) sorted_[--offsets[get_bucket(candidate)]] = candidate;
  added_.clear();
  for (size_t end = 1; end < sorted_.size(); ++end) {
    for (size_t index = end; index > 0 && sorted_[index] < sorted_[index - 1]; --index) {
      std::swap(sorted_[index], sorted_[index - 1]);
    }
  }
}

SlotIndex EvictionQueue::pop_slot() {
  const bool is_added = is_top_added();
  if (is_added) std::pop_heap(added_.begin(), added_.end());
  std::vector<Candidate>& candidates = is_added ? added_ : sorted_;
  const SlotIndex slot = candidates.back().slot;
  candidates.pop_back();
  return slot;
}

}  // namespace flowstitch::router
