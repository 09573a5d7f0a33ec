// Builds flow records and saves them as batches.
#pragma once

#include <map>
#include <vector>

#include "common/batch/batch_encoder.h"
#include "common/batch/numeric_key.h"
#include "common/protocol/object_store.h"

namespace flowstitch {

// Distinct for each `index`. Every fifth key is IPv6, and many keys share an address.
inline FlowKey make_flow_key(uint32_t index) {
  const uint64_t ip_version = index % 5 == 4 ? 6 : 4;
  const auto make_address = [&](uint64_t host) -> NumericAddress {
    if (ip_version == 4) return {4, (0x0A000000 + host) << 32, 0};  // 10.0.0.0/8
    return {6, 0x20010DB8ULL << 32, host};                          // 2001:db8::/64
  };
  return NumericKey{make_address(index % 97), make_address(index % 1009),
                    static_cast<uint16_t>(index),
                    static_cast<uint16_t>(index % 7 + (index >> 16) * 7),
                    static_cast<uint8_t>(index % 3 == 0 ? 17 : 6)}
      .get_flow_key();
}

// Saves one batch per router of `records`. `info` supplies everything except the router.
inline void save_batches(ObjectStore& store, BatchInfo info,
                         const std::vector<FlowRecord>& records) {
  std::map<RouterId, std::vector<FlowRecord>> batches;
  for (const FlowRecord& record : records) batches[record.context.router].push_back(record);
  for (const auto& [router, batch] : batches) {
    info.router = router;
    store.write_quorum({{info.epoch, ObjectKind::kBatch, router, info.incarnation, info.sequence},
                        SharedBytes(encode_batch(info, batch))});
  }
}

}  // namespace flowstitch
