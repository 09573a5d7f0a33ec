#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "collector/misdating/arrival_log.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// The epochs in which the shard has batches of a process, whether or not they are listed.
struct RecordedSpan {
  Epoch first_epoch = 0;
  Epoch last_epoch = 0;
  Epoch epoch_count = 0;
};

using RecordedSpans = std::map<RouterProcess, RecordedSpan>;

struct ListReview {
  StoredObject replacement;
  bool has_restored_records = false;
};

// Returns the replacement of the misdated lists of an ended epoch, if they hide a recording without
// sufficient evidence, or if release 0.5.0 or an earlier one wrote them. `snapshot` includes the
// listed objects. `continuing_processes` have unlisted objects in the next epoch.
std::optional<ListReview> review_misdated_lists(
    const EpochSnapshot& snapshot, const std::set<RouterProcess>& continuing_processes,
    const std::function<const RecordedSpans&()>& read_spans);

}  // namespace flowstitch::collector
