#include "common/rows/estimate.h"

#include <cmath>

namespace flowstitch {
namespace {

constexpr double kTwoSidedQuantile = 2.576;
constexpr double kMinPacketBytes = 20;  // A sample with this threshold has every packet.
constexpr double kSmallPacketBytes = 40;

// The approximation of Wilson and Hilferty.
double compute_gamma_quantile(double mean, double variance, double normal_quantile) {
  if (mean == 0) return 0;
  const double ratio = variance / (9 * mean * mean);
  return mean * std::pow(std::max(0.0, 1 - ratio + normal_quantile * std::sqrt(ratio)), 3);
}

// The gamma interval of Fay and Feuer. Its upper limit allows for one more sample of the greatest
// weight, so it also holds for a group with few samples or none.
EstimateInterval compute_gamma_interval(uint64_t sum, double variance, double max_weight,
                                        const EstimateSpread& spread) {
  if (spread.max_threshold <= kMinPacketBytes) return {sum, sum};
  const auto mean = static_cast<double>(sum);
  const double low = compute_gamma_quantile(mean, variance, -kTwoSidedQuantile);
  // Packets that are certain to be sampled would hide the skew of the others' sum.
  const double random_part = std::min(mean, variance / max_weight);
  const double high = mean - random_part +
                      compute_gamma_quantile(random_part + max_weight,
                                             variance + max_weight * max_weight, kTwoSidedQuantile);
  return {std::min(static_cast<uint64_t>(low), sum),
          std::max(static_cast<uint64_t>(std::min(std::ceil(high), 0x1p63)), sum)};
}

}  // namespace

EstimateInterval compute_packet_interval(uint64_t packets, const EstimateSpread& spread) {
  return compute_gamma_interval(packets, spread.packet_variance,
                                std::max(1.0, spread.max_threshold / kSmallPacketBytes), spread);
}

EstimateInterval compute_byte_interval(uint64_t bytes, const EstimateSpread& spread) {
  return compute_gamma_interval(bytes, spread.byte_variance, spread.max_threshold, spread);
}

}  // namespace flowstitch
