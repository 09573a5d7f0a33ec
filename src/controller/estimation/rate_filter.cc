#include "controller/estimation/rate_filter.h"

#include <algorithm>
#include <cmath>

namespace flowstitch::controller {
namespace {

constexpr double kWindowEpochs = 0.5;
// Real arrivals are burstier than a Poisson process.
constexpr double kRelativeDeviation = 0.05;
// In standard deviations. A constant rate gives one false change in about 5,000 counts.
constexpr double kAllowedDeviation = 0.75;
constexpr double kChangeScore = 5;

}  // namespace

double RateFilter::compute_standard_deviation(double duration, double count_weight) const {
  const double expected = rate_ * duration;
  return std::sqrt(count_weight * (expected + count_weight) +
                   std::pow(kRelativeDeviation * expected, 2));
}

double RateFilter::compute_excess(double count, double duration, double count_weight) const {
  return std::max(count - rate_ * duration - compute_standard_deviation(duration, count_weight),
                  0.0);
}

void RateFilter::add_count(double count, double duration, double count_weight) {
  const double deviation =
      (count - rate_ * duration) / compute_standard_deviation(duration, count_weight);
  if (detect_change(rise_, deviation, count, duration) ||
      detect_change(fall_, -deviation, count, duration)) {
    return;
  }
  rate_ = (rate_ * duration_ + count) / (duration_ + duration);
  duration_ = std::min(duration_ + duration, kWindowEpochs);
}

bool RateFilter::detect_change(Change& change, double deviation, double count, double duration) {
  if (change.score <= 0) change = {.first_count = count, .first_duration = duration};
  change.score += deviation - kAllowedDeviation;
  change.count += count;
  change.duration += duration;
  if (change.score < kChangeScore) return false;
  // The first interval probably began before the change, so later ones replace it.
  const double later_duration = change.duration - change.first_duration;
  if (later_duration > 0) {
    reset_rate((change.count - change.first_count) / later_duration, later_duration);
  } else {
    reset_rate(count / duration, 0);
  }
  return true;
}

void RateFilter::reset_rate(double rate, double duration) {
  rate_ = std::max(rate, 0.0);
  duration_ = std::clamp(duration, 0.0, kWindowEpochs);
  rise_ = fall_ = {};
}

}  // namespace flowstitch::controller
