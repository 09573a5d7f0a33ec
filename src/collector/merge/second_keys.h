#pragma once

#include <set>
#include <span>
#include <vector>

#include "collector/merge/manifest_evidence.h"
#include "collector/merge/merge_input.h"
#include "collector/merge/ttl_classes.h"
#include "common/base/time.h"
#include "common/protocol/translated_prefixes.h"

namespace flowstitch::collector {

// Recognizes records whose packets may also count under another flow key: the outer headers of the
// tunnels that end at routers, and the output of a NAT router whose translation records are
// incomplete.
class SecondKeys {
 public:
  // Reads the manifests of `input`, whose batches are those of `shard`.
  SecondKeys(const MergeInput& input, const Timing& timing, uint16_t shard);

  // What the same manifests state about records with one key.
  const ManifestEvidence& get_evidence() const { return evidence_; }

  bool matches_part(const FlowKey& key, const Context& context, int64_t first_us) const;
  // Sets the class of each row that may match to kSelfConflictingClass, and removes the classes
  // that rely on TTLs if a router raises those.
  void mark_rows(const BatchReader& batch, std::span<TtlClass> classes) const;

 private:
  struct UnrecordedTranslations {
    TranslatedPrefixes prefixes;
    int64_t since_us;
  };

  bool is_outer_key(const FlowKey& key, bool follows_router) const;
  std::vector<bool> find_local_ends(const AddressDictionary& addresses) const;

  ManifestEvidence evidence_;
  std::set<NumericAddress> tunnel_endpoints_;
  std::set<NumericAddress> local_ends_;           // Also the routers' addresses in `tunnel_peers_`.
  std::vector<TranslatedPrefixes> tunnel_peers_;  // Of each router that has any.
  std::vector<UnrecordedTranslations> unrecorded_translations_;
  int64_t earliest_unrecorded_us_ = INT64_MAX;
};

}  // namespace flowstitch::collector
