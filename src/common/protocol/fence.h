// A fence states that one router's ranges, or some of them, are with other routers in one epoch. In
// its ObjectId, `epoch` is the fenced epoch and `sequence` is the RouterId. See
// docs/formats/fence.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/base/context.h"
#include "common/protocol/object.h"
#include "common/protocol/range_table.pb.h"

namespace flowstitch {

inline constexpr std::string_view kFenceContent = "flowstitch fence 1\n";

inline constexpr uint16_t kPartialFenceSource = UINT16_MAX;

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

inline StoredObject make_fence(Epoch epoch, RouterId router, bool is_complete) {
  return {make_fence_id(epoch, router, is_complete), SharedBytes(std::string(kFenceContent))};
}

// States that other routers hold `moved_ranges` for the whole epoch. Equal ranges give equal ids.
StoredObject make_partial_fence(Epoch epoch, RouterId router, const pb::RangeTable& moved_ranges);
// Returns the moved ranges. Throws InputError.
pb::RangeTable decode_partial_fence(std::string_view content);

// A partial fence refuses batches until the router has removed the records of the moved ranges.
inline bool is_partial_fence(const ObjectId& id) { return id.source == kPartialFenceSource; }

// A complete fence refuses batches. Those of the leaders up to release 0.5.0 have an incarnation.
inline bool is_complete_fence(const ObjectId& id) {
  return !is_partial_fence(id) && (id.incarnation != 0 || id.source == 0);
}

inline bool is_fence_for_router(const ObjectId& id, RouterId router) {
  return id.kind == ObjectKind::kFence && id.sequence == router;
}

}  // namespace flowstitch
