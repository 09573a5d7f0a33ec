#pragma once

#include <set>
#include <vector>

#include "common/protocol/manifest.pb.h"
#include "common/upload/uploader.h"

namespace flowstitch {

void replace_batch_references(const std::set<uint32_t>& replaced_sequences,
                              const std::vector<UploadObject>& batches, pb::Manifest& manifest);

// Divides the batches among `objects`, which belong to one epoch of one router process, between the
// shards of `options`. A manifest, which must come last, then lists the new batches instead. Their
// sequences are at least `first_sequence`, and depend only on the original batch and the shard.
// Throws Error if an object is malformed.
std::vector<UploadObject> split_batches(const std::vector<StoredObject>& objects,
                                        uint32_t first_sequence, const UploaderOptions& options);

}  // namespace flowstitch
