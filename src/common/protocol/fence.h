// A fence states that one router's ranges are with other routers in one epoch. Its ObjectId says
// everything: `epoch` is the fenced epoch and `sequence` is the RouterId. See
// docs/formats/fence.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/base/context.h"
#include "common/protocol/object.h"

namespace flowstitch {

inline constexpr std::string_view kFenceContent = "flowstitch fence 1\n";

// Set in the sequence of a batch that no fence refuses.
inline constexpr uint32_t kExemptBatchFlag = uint32_t{1} << 31;

// Whether other routers cannot take over the records of `context`: its packets pass no other
// router, or end here. That includes translation records.
inline bool is_exempt_from_fences(const Context& context) {
  return context.next == kDiscardHop || !(is_router(context.previous) || is_router(context.next));
}

// `is_complete` states that other routers hold all of the router's ranges for the whole epoch.
// Every collector chooses the same id, so concurrent writes are one object.
inline ObjectId make_fence_id(Epoch epoch, RouterId router, bool is_complete) {
  return {.epoch = epoch,
          .kind = ObjectKind::kFence,
          .source = static_cast<uint16_t>(is_complete ? 0 : 1),
          .sequence = router};
}

inline bool is_leader_fence(const ObjectId& id) { return id.incarnation != 0; }

// Only a complete fence refuses batches.
inline bool is_complete_fence(const ObjectId& id) { return is_leader_fence(id) || id.source == 0; }

inline bool is_fence_for_router(const ObjectId& id, RouterId router) {
  return id.kind == ObjectKind::kFence && id.sequence == router;
}

}  // namespace flowstitch
