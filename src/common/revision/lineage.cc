#include "common/revision/lineage.h"

#include <algorithm>

#include "common/config/certificate.h"
#include "common/protocol/message.h"

namespace flowstitch {

RevisionId compute_revision_id(const pb::Revision& revision) {
  const auto index = parse_proto<pb::RevisionIndex>(revision.index());
  return {index.number(), index.has_lineage() ? compute_digest(revision.index()) : ""};
}

bool is_successor(const pb::RevisionIndex& next, const RevisionId& current) {
  if (next.number() <= current.number) return false;
  if (current.digest.empty()) return true;
  if (!next.has_lineage()) return false;
  const auto& ancestors = next.lineage().ancestors();
  if (ancestors.contains(current.number)) return ancestors.at(current.number) == current.digest;
  return std::all_of(ancestors.begin(), ancestors.end(),
                     [&](const auto& ancestor) { return ancestor.first > current.number; });
}

void set_parent(const pb::Revision& parent, pb::RevisionIndex& child) {
  constexpr uint64_t kMaxAncestorCount = 1000;
  const auto index = parse_proto<pb::RevisionIndex>(parent.index());
  auto& ancestors = *child.mutable_lineage()->mutable_ancestors();
  ancestors[index.number()] = compute_digest(parent.index());
  for (const auto& [number, digest] : index.lineage().ancestors()) {
    if (child.number() - number <= kMaxAncestorCount) ancestors[number] = digest;
  }
}

}  // namespace flowstitch
