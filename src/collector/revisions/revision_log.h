// The revisions that shard 0 has agreed on, each a successor of the one before. Each function uses
// a quorum and throws UnavailableError.
#pragma once

#include <cstdint>

#include "common/protocol/object_store.h"
#include "common/revision/lineage.h"

namespace flowstitch::collector {

struct RevisionLogHead {
  uint32_t next_index = 0;
  RevisionId id;  // Has number 0 while the log is empty.
};

RevisionLogHead read_revision_log_head(ObjectStore& store);

// `id` is that of an entry. The result has all contents, and the caller verifies them.
pb::Revision read_logged_revision(ObjectStore& store, const RevisionId& id);

// Proposes `revision` as the entry after `head`, and returns the id of the revision that has become
// that entry. `previous` may be null; if it is the revision of `head`, only the files that differ
// from it are stored. `proposer_id` must differ between all calls. Throws InputError unless
// `revision` follows `head`.
RevisionId append_revision(ObjectStore& store, const RevisionLogHead& head,
                           const pb::Revision& revision, const pb::Revision* previous,
                           uint64_t proposer_id);

}  // namespace flowstitch::collector
