#pragma once

#include <vector>

#include "common/protocol/manifest.pb.h"
#include "common/upload/uploader.h"
#include "router/sampling/sampler.h"

namespace flowstitch::router {

struct ExportOptions {
  RouterId router = 0;
  uint64_t incarnation = 0;
  uint64_t shard_seed = 0;
  ShardLayout shards;
};

// Encodes the records of `sampler` as batches, followed by `manifest` with references to them.
// Consumes the records: `sampler` must start a new epoch before it processes another packet.
std::vector<UploadObject> encode_epoch(const ExportOptions& options, Epoch epoch, Sampler& sampler,
                                       pb::Manifest manifest);

// Adds Measurement.following_byte_count to the last result of encode_epoch.
void add_following_byte_count(uint64_t byte_count, UploadObject& manifest);

}  // namespace flowstitch::router
