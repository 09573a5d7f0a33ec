// Sets of bits in arrays of 64-bit words.
#pragma once

#include <cstddef>
#include <cstdint>

namespace flowstitch::collector {

inline constexpr size_t kWordBits = 64;

inline size_t count_words(size_t bit_count) { return (bit_count + kWordBits - 1) / kWordBits; }

// Sets the bits [first_bit, last_bit].
inline void set_bit_range(size_t first_bit, size_t last_bit, uint64_t* words) {
  uint64_t bits = UINT64_MAX << first_bit % kWordBits;
  for (size_t word = first_bit / kWordBits; word < last_bit / kWordBits; ++word) {
    words[word] |= bits;
    bits = UINT64_MAX;
  }
  words[last_bit / kWordBits] |= bits & UINT64_MAX >> (kWordBits - 1 - last_bit % kWordBits);
}

}  // namespace flowstitch::collector
