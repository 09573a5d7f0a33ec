// A fence excludes one router from one epoch. Its ObjectId says everything: `epoch` is the fenced
// epoch and `sequence` is the RouterId. See docs/formats/fence.md.
//
// A replica refuses the upload of a fence once its epoch may have begun, or long before it begins,
// unless it holds that object already. While it holds a fence it refuses the router's batches for
// that epoch. Neither rule applies to copies between replicas.
#pragma once

#include <string_view>

#include "common/base/context.h"
#include "common/protocol/object.h"

namespace flowstitch {

inline constexpr std::string_view kFenceContent = "flowstitch fence 1\n";
// A fence that is written more than this many epochs before its epoch comes from a wrong clock.
inline constexpr Epoch kMaxFenceLeadEpochCount = 3;

inline bool is_fence_for_router(const ObjectId& id, RouterId router) {
  return id.kind == ObjectKind::kFence && id.sequence == router;
}

}  // namespace flowstitch
