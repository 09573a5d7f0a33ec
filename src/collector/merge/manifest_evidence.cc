#include "collector/merge/manifest_evidence.h"

#include <algorithm>

#include "common/flow/discard_bucket.h"
#include "common/flow/translation.h"

namespace flowstitch::collector {

void ManifestEvidence::add_manifest(const ObjectId& id, const pb::Manifest& manifest) {
  has_raised_ttls_ = has_raised_ttls_ || std::ranges::any_of(manifest.key_changes().translators(),
                                                             &pb::Translator::raises_ttls);
  if (!manifest.has_discards()) return;
  pb::Discards& discards = discards_[{id.source, id.incarnation}] = manifest.discards();
  auto& buckets = *discards.mutable_uncertain_buckets();
  std::sort(buckets.begin(), buckets.end());
}

void ManifestEvidence::mark_discards(const FlowKey& key, bool is_previous_epoch,
                                     MergePart& part) const {
  const auto process = discards_.find({part.context.router, part.incarnation});
  if (process == discards_.end() ||
      (is_previous_epoch && !process->second.includes_previous_epoch())) {
    return;
  }
  const auto& buckets = process->second.uncertain_buckets();
  part.has_single_arrivals = true;
  part.is_dropped =
      part.context.next == kDiscardHop && !is_translation(part.context) &&
      !std::binary_search(buckets.begin(), buckets.end(), compute_discard_bucket(key));
}

}  // namespace flowstitch::collector
