// Divides the time limit of a solve among its stages, without reading a clock itself.
#pragma once

#include <algorithm>
#include <vector>

#include "controller/planner/planner.h"

namespace flowstitch::controller {

class SolveClock {
 public:
  // Starts the time limit. With an empty `start_timer`, all checks are empty.
  explicit SolveClock(const SolveTimer& start_timer) {
    for (int tick = 1; tick <= kTickCount; ++tick) {
      ticks_.push_back(start_timer ? start_timer(static_cast<double>(tick) / kTickCount)
                                   : DeadlineCheck());
    }
  }

  // Returns a clock whose deadline is after about `share` of the time that remains.
  SolveClock start_stage(double share) const {
    const auto next = std::ranges::partition_point(
        ticks_, [](const DeadlineCheck& is_expired) { return is_expired && is_expired(); });
    const auto count = static_cast<ptrdiff_t>(share * static_cast<double>(ticks_.end() - next));
    SolveClock stage = *this;
    stage.ticks_.resize(std::min(next - ticks_.begin() + count + 1, std::ssize(ticks_)));
    return stage;
  }

  bool is_expired() const { return ticks_.back() && ticks_.back()(); }
  const DeadlineCheck& get_deadline() const { return ticks_.back(); }

 private:
  static constexpr int kTickCount = 128;

  std::vector<DeadlineCheck> ticks_;
};

}  // namespace flowstitch::controller
