// Seekable pseudo-random numbers, which let the generator and the oracle derive the same flow.
#pragma once

#include <bit>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <numbers>

namespace flowstitch::testbed {

inline constexpr uint64_t kGoldenRatioFraction = 0x9E37'79B9'7F4A'7C15;

// The SplitMix64 finalizer, a bijection.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xBF58'476D'1CE4'E5B9;
  value = (value ^ value >> 27) * 0x94D0'49BB'1331'11EB;
  return value ^ value >> 31;
}

// Element `index` of the sequence that `seed` selects.
constexpr uint64_t derive_random(uint64_t seed, uint64_t index) {
  return mix_bits(seed + (index + 1) * kGoldenRatioFraction);
}

// Maps `fraction` / 2^64 to [0, limit).
constexpr uint64_t scale_fraction(uint64_t fraction, uint64_t limit) {
  return static_cast<uint64_t>(static_cast<unsigned __int128>(fraction) * limit >> 64);
}

// Maps `fraction` / 2^64 to [0, 1).
constexpr double convert_to_share(uint64_t fraction) {
  return static_cast<double>(static_cast<int64_t>(fraction >> 11)) * 0x1p-53;
}

// Maps `random` to a log-uniform rank in [0, size), which approximates Zipf's law.
constexpr uint32_t select_zipf_rank(uint64_t random, uint32_t size) {
  const uint64_t first_rank = uint64_t{1} << scale_fraction(random, std::bit_width(size));
  return static_cast<uint32_t>((first_rank | (random & (first_rank - 1))) - 1) % size;
}

// Unlike the standard distributions, gives the same draws with every standard library.
class RandomSequence {
 public:
  explicit RandomSequence(uint64_t seed) : seed_(mix_bits(seed)) {}

  size_t draw_index(size_t count) { return scale_fraction(derive_random(seed_, index_++), count); }
  double draw_number(double minimum = 0, double maximum = 1) {
    return minimum + (maximum - minimum) * convert_to_share(derive_random(seed_, index_++));
  }
  // Box-Muller, with a mean of 0.
  double draw_normal(double standard_deviation) {
    const double radius = std::sqrt(-2 * std::log(1 - draw_number()));
    return standard_deviation * radius * std::cos(draw_number(0, std::numbers::pi));
  }

 private:
  uint64_t seed_;
  uint64_t index_ = 0;
};

}  // namespace flowstitch::testbed
