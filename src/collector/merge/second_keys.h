#pragma once

#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "collector/merge/manifest_evidence.h"
#include "collector/merge/merge_input.h"
#include "collector/merge/ttl_classes.h"
#include "common/base/time.h"
#include "common/protocol/translated_prefixes.h"

namespace flowstitch::collector {

// The valid manifests of an epoch, each a result of decode_merged_fields.
using MergedManifests = std::vector<std::pair<ObjectId, const pb::Manifest*>>;

// The fields of a manifest that merge reads. Empty if it is invalid, for which the coverage report
// has a gap.
std::optional<pb::Manifest> decode_merged_fields(std::string_view content);

// Whether `batches` include all those in `shard` that `manifest` names.
bool has_all_batches(const ObjectId& manifest_id, const pb::Manifest& manifest,
                     std::span<const StoredObject> batches, uint16_t shard);

// Recognizes records whose packets may also count under another flow key: the outer headers of the
// tunnels that end at routers, and the output of a NAT router whose translation records are
// incomplete.
class SecondKeys {
 public:
  SecondKeys() = default;
  // `batches` are the epoch's in `shard`. Only their ids are read.
  SecondKeys(const MergedManifests& manifests, std::span<const StoredObject> batches,
             const Timing& timing, uint16_t shard);

  // Whether both treat all records alike, apart from the discards in get_evidence.
  bool has_equal_rules(const SecondKeys& other) const;

  // What the same manifests state about records with one key.
  const ManifestEvidence& get_evidence() const { return evidence_; }

  bool matches_part(const FlowKey& key, const Context& context, int64_t first_us) const;
  // Whether a part that begins at `first_us` matches on some context.
  bool may_match_record(const FlowKey& key, int64_t first_us) const {
    return !is_empty() && matches_part(key, {.previous = 0}, first_us);
  }
  bool is_empty() const { return unrecorded_translations_.empty() && local_ends_.empty(); }
  // By row, whether a part of the record may match. Empty if none does.
  std::vector<bool> mark_rows(const BatchReader& batch) const;
  // Of the epoch's records. Equal TTLs prove nothing if a router raises TTLs.
  TtlClass get_max_class() const {
    return evidence_.has_raised_ttls() ? kUnprovenClass : UINT8_MAX;
  }

 private:
  struct UnrecordedTranslations {
    TranslatedPrefixes prefixes;
    int64_t since_us;

    bool operator==(const UnrecordedTranslations&) const = default;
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
