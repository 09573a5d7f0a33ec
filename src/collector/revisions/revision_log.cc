#include "collector/revisions/revision_log.h"

#include <map>
#include <optional>
#include <string>

#include "collector/billing/billing_object.h"
#include "collector/billing/log_consensus.h"
#include "collector/revisions/revision_log.pb.h"
#include "common/config/certificate.h"

namespace flowstitch::collector {
namespace {

constexpr uint32_t kEntryFormatVersion = 1;
constexpr LogKinds kRevisionLogKinds{ObjectKind::kRevisionEntry, ObjectKind::kRevisionBallot};

RevisionId decode_entry(const StoredObject& object) {
  const auto entry = parse_proto<pb::RevisionEntry>(object.content.view());
  if (entry.format_version() != kEntryFormatVersion) {
    throw Error("revision log entry {} has format version {}, expected {}", object.id.sequence,
                entry.format_version(), kEntryFormatVersion);
  }
  return {entry.number(), entry.digest()};
}

pb::Revision remove_unchanged_files(pb::Revision revision, const pb::Revision& previous) {
  auto& contents = *revision.mutable_contents();
  for (const auto& [path, content] : previous.contents()) {
    if (contents.contains(path) && contents.at(path) == content) contents.erase(path);
  }
  return revision;
}

}  // namespace

RevisionLogHead read_revision_log_head(ObjectStore& store) {
  RevisionLogHead head;
  for (const StoredObject& object :
       store.read_quorum_objects(kPermanentEpoch, {ObjectKind::kRevisionEntry})) {
    if (object.id.sequence >= head.next_index)
      head = {object.id.sequence + 1, decode_entry(object)};
  }
  return head;
}

pb::Revision read_logged_revision(ObjectStore& store, const RevisionId& id) {
  const auto objects = store.read_quorum_objects(kPermanentEpoch, {ObjectKind::kRevisionContent});
  std::optional<pb::Revision> revision;
  for (const StoredObject& object : objects) {
    auto stored = parse_proto<pb::Revision>(object.content.view());
    if (compute_digest(stored.index()) == id.digest) revision = std::move(stored);
  }
  if (!revision) throw UnavailableError("the content of revision {} is missing", id.number);
  const auto digests = parse_proto<pb::RevisionIndex>(revision->index()).digests();
  auto& contents = *revision->mutable_contents();
  for (const StoredObject& object : objects) {
    const auto stored = parse_proto<pb::Revision>(object.content.view());
    for (const auto& [path, content] : stored.contents()) {
      if (!contents.contains(path) && digests.contains(path) &&
          digests.at(path) == compute_digest(content))
        contents[path] = content;
    }
  }
  return *revision;
}

// The content is saved first, so whoever completes the proposal can read it.
RevisionId append_revision(ObjectStore& store, const RevisionLogHead& head,
                           const pb::Revision& revision, const pb::Revision* previous,
                           uint64_t proposer_id) {
  const RevisionId id = compute_revision_id(revision);
  if (!is_successor(parse_proto<pb::RevisionIndex>(revision.index()), head.id)) {
    throw InputError("revision {} does not descend from the cluster's revision {}", id.number,
                     head.id.number);
  }
  const bool has_previous =
      previous != nullptr && head.next_index > 0 && compute_revision_id(*previous) == head.id;
  store.write_quorum(make_billing_object(
      kPermanentEpoch, ObjectKind::kRevisionContent, head.next_index,
      (has_previous ? remove_unchanged_files(revision, *previous) : revision).SerializeAsString()));
  pb::RevisionEntry entry;
  entry.set_format_version(kEntryFormatVersion);
  entry.set_number(id.number);
  entry.set_digest(id.digest);
  return decode_entry(decide_log_entry(store, head.next_index, proposer_id,
                                       entry.SerializeAsString(), kRevisionLogKinds));
}

}  // namespace flowstitch::collector
