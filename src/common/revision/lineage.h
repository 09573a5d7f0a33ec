// The order of revisions. These functions verify no signature.
#pragma once

#include "common/config/revision_marker.h"
#include "common/revision/revision.pb.h"

namespace flowstitch {

RevisionId compute_revision_id(const pb::Revision& revision);

// Whether `next` may replace the revision `current`: its number is greater, and its ancestors, as
// far back as it lists them, include `current`. A `current` of release 0.6.0 counts by its number.
bool is_successor(const pb::RevisionIndex& next, const RevisionId& current);

// Makes `parent` and its ancestors those of `child`, whose number is set already.
void set_parent(const pb::Revision& parent, pb::RevisionIndex& child);

}  // namespace flowstitch
