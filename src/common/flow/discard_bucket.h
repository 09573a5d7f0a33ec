// Manifests name the flows with uncertain discards by this hash, so it must not change.
#pragma once

#include <xxhash.h>

#include <cstdint>

#include "common/flow/record.h"

namespace flowstitch {

inline uint32_t compute_discard_bucket(const FlowKey& key) {
  constexpr uint32_t kBucketCount = 1 << 14;  // Each takes at most 2 bytes of a manifest.
  return static_cast<uint32_t>(XXH3_64bits(&key, sizeof(key)) % kBucketCount);
}

}  // namespace flowstitch
