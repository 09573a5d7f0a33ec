#pragma once

#include <vector>

#include "protocol/manifest.pb.h"
#include "protocol/object.h"
#include "router/sampler.h"

namespace flowstitch {

struct ExportOptions {
  RouterId router = 0;
  uint64_t incarnation = 0;
  uint64_t shard_seed = 0;
  uint16_t shard_count = 1;
};

struct EncodedBatch {
  uint16_t shard = 0;
  uint32_t record_count = 0;
  StoredObject object;
};

struct EncodedEpoch {
  std::vector<EncodedBatch> batches;
  StoredObject manifest;
};

// Encodes the records of `sampler` as batches, and `manifest` with references to them.
EncodedEpoch encode_epoch(const ExportOptions& options, Epoch epoch, const Sampler& sampler,
                          pb::Manifest manifest);

}  // namespace flowstitch
