#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "collector/merge/part_prover.h"
#include "common/protocol/manifest.pb.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// What the manifests of one epoch state about the forwarding of its packets. Without a manifest,
// no discard is certain.
class ManifestEvidence {
 public:
  void add_manifest(const ObjectId& id, const pb::Manifest& manifest);

  bool has_raised_ttls() const { return has_raised_ttls_; }
  // Sets has_single_arrivals and is_dropped in a part of the flow with `key`.
  void mark_discards(const FlowKey& key, bool is_previous_epoch, MergePart& part) const;

 private:
  // By router and incarnation. The buckets are sorted.
  std::map<std::pair<uint32_t, uint64_t>, pb::Discards> discards_;
  bool has_raised_ttls_ = false;
};

}  // namespace flowstitch::collector
