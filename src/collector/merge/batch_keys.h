#pragma once

#include <span>
#include <vector>

#include "common/batch/batch_reader.h"

namespace flowstitch::collector {

// The addresses of one batch at a time, decoded in one sequential pass. Reuses its buffers.
class BatchKeys {
 public:
  // `batch` must have loaded all sections, and outlive the calls that follow.
  void decode_batch(const BatchReader& batch);

  // By row. Omits the protocol, which rarely distinguishes flows.
  std::vector<uint32_t> compute_key_hashes(uint64_t seed) const;

  // The first row from `begin` whose key is not less than `key`, or the record count.
  uint32_t find_lower_bound(uint32_t begin, const NumericKey& key) const;

 private:
  // Indexes into addresses_.
  struct Endpoints {
    uint32_t source = 0;
    uint32_t destination = 0;
  };

  const BatchReader* batch_ = nullptr;
  std::vector<NumericAddress> addresses_;
  std::vector<uint64_t> address_hashes_;
  std::vector<Endpoints> rows_;
};

}  // namespace flowstitch::collector
