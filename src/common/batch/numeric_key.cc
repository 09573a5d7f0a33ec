#include "common/batch/numeric_key.h"

#include <random>

namespace flowstitch {

uint64_t generate_hash_seed() {
  thread_local std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace flowstitch
