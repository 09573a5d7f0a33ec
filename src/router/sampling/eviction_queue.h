#pragma once

#include <cstdint>
#include <vector>

#include "router/sampling/flood_shedder.h"

namespace flowstitch::router {

// Yields the records of a table by descending shedding priority. It holds only the top few percent
// at a time, which keeps it in the cache, and sorts them, so that a caller can prefetch them.
class EvictionQueue {
 public:
  struct Candidate {
    uint32_t priority;
    SlotIndex slot;

    bool operator<(const Candidate& other) const { return priority < other.priority; }
  };

  // No other function allocates.
  explicit EvictionQueue(uint32_t record_budget);

  // The next refill starts with the priorities just below `threshold`.
  void restart_below(uint64_t threshold);
  // Must be called for each new record below the threshold.
  void add_record(uint32_t priority, SlotIndex slot);
  // Refills an empty queue. `table` must have a record below the threshold that was not yet popped,
  // and is not in the reserve of `floods`.
  void refill_from(const FlowTable& table, const FloodShedder& floods);

  bool is_empty() const { return sorted_.empty() && added_.empty(); }
  // Both need a queue that is not empty.
  uint32_t get_top_priority() const {
    return (is_top_added() ? added_.front() : sorted_.back()).priority;
  }
  SlotIndex pop_slot();
  // A slot that is popped after about `distance` others, or kNoSlot.
  SlotIndex peek_slot(size_t distance) const {
    return distance < sorted_.size() ? sorted_[sorted_.size() - 1 - distance].slot : kNoSlot;
  }

 private:
  bool is_top_added() const {
    return !added_.empty() && (sorted_.empty() || sorted_.back() < added_.front());
  }
  // Moves `added_`, whose priorities are less than `end_priority`, to `sorted_`.
  void sort_candidates(uint64_t end_priority);

  uint64_t min_priority_ = kHashSpaceSize;  // Of the records that the queue holds.
  std::vector<Candidate> sorted_;           // Those of the last refill, ascending.
  std::vector<Candidate> added_;            // A max-heap of the later ones.
};

}  // namespace flowstitch::router
