// Lets a fuzzer reach the code behind a format's checksums. One source file includes this.
#pragma once

#include <cstdint>
#include <string>

namespace flowstitch {

// Defined by the including file.
std::string generate_valid_input(unsigned int seed);

}  // namespace flowstitch

// Replaces the function of libxxhash for writer and reader, so that mutated bytes keep their
// checksum.
extern "C" uint64_t XXH3_64bits(const void* /*bytes*/, size_t /*size*/) { return 0; }

extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t max_size);

extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t max_size,
                                          unsigned int seed) {
  constexpr unsigned int kMutationsPerValidInput = 500;
  if (seed % kMutationsPerValidInput != 0) return LLVMFuzzerMutate(data, size, max_size);
  return flowstitch::generate_valid_input(seed).copy(reinterpret_cast<char*>(data), max_size);
}
