// The proof by routes with which releases up to 0.3.0 merged records. It is wrong if packets leave
// the shortest paths, so only epochs that those releases stored use it, to keep their rows.
#pragma once

#include <vector>

#include "collector/history/epoch_history.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Immutable and thread-safe.
class RouteProof {
 public:
  // `history` must be that of `snapshot`.
  RouteProof(const Timing& timing, const EpochSnapshot& snapshot,
             const EpochHistoryPointer& history);

  // False only if the history is complete, its routes explain every context on which a manifest
  // shows traffic, and none of them has both contexts.
  bool may_share_path(const Context& first, const Context& second) const;

 private:
  bool explains_manifest(const StoredObject& object) const;
  bool explains_context(const Context& context) const;

  // One for all states if a packet can meet several of them, and otherwise one for each.
  std::vector<RouteIndex> indexes_;
  bool is_valid_ = false;
};

}  // namespace flowstitch::collector
