#pragma once

#include <array>
#include <cmath>

namespace flowstitch::collector {

// The Wilson score interval with a continuity correction, at a confidence of 99%.
inline double compute_lower_score_limit(double share, double sample_size) {
  constexpr double kNormalQuantile = 2.576;
  const double corrected = share - 0.5 / sample_size;
  if (corrected <= 0) return 0;
  const double ratio = kNormalQuantile * kNormalQuantile / sample_size;
  const double radius = std::sqrt(ratio * corrected * (1 - corrected) + ratio * ratio / 4);
  return (corrected + ratio / 2 - radius) / (1 + ratio);
}

inline std::array<double, 2> compute_score_interval(double share, double sample_size) {
  return {compute_lower_score_limit(share, sample_size),
          1 - compute_lower_score_limit(1 - share, sample_size)};
}

}  // namespace flowstitch::collector
