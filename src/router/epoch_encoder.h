#pragma once

#include <vector>

#include "protocol/manifest.pb.h"
#include "router/sampler.h"
#include "upload/uploader.h"

namespace flowstitch {

struct ExportOptions {
  RouterId router = 0;
  uint64_t incarnation = 0;
  uint64_t shard_seed = 0;
  uint16_t shard_count = 1;
};

// Encodes the records of `sampler` as batches, followed by `manifest` with references to them.
// Consumes the records: `sampler` must start a new epoch before it processes another packet.
std::vector<UploadObject> encode_epoch(const ExportOptions& options, Epoch epoch, Sampler& sampler,
                                       pb::Manifest manifest);

}  // namespace flowstitch
