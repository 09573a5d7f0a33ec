// The identifier of a flow in the audit sample. It needs no hash key, so collectors can compute it
// for merged rows. Stored manifests depend on these functions.
#pragma once

#include <cstdint>

#include "common/batch/numeric_key.h"

namespace flowstitch {

// The two hashes are results of hash_address with seed 0, so a reader of a batch needs to compute
// them only once per dictionary entry.
inline uint64_t compute_flow_fingerprint(uint64_t source_hash, uint64_t destination_hash,
                                         uint64_t src_port, uint64_t dst_port, uint64_t protocol) {
  return mix_hash(mix_hash(source_hash, protocol << 32 | src_port << 16 | dst_port),
                  destination_hash);
}

inline uint64_t compute_flow_fingerprint(const FlowKey& key) {
  const NumericKey numeric = make_numeric_key(key);
  return compute_flow_fingerprint(hash_address(0, numeric.source),
                                  hash_address(0, numeric.destination), key.src_port, key.dst_port,
                                  key.protocol);
}

}  // namespace flowstitch
