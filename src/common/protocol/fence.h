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

// The values are stored, as the `source` of the fence's id.
enum class FenceKind : uint16_t {
  kComplete = 0,          // Other routers hold all ranges for the whole epoch. Refuses batches.
  kIncomplete = 1,        // Refuses nothing.
  kPartial = UINT16_MAX,  // Refuses batches until the router has removed the moved ranges' records.
};

// The `sequence` of a batch's id.
struct BatchSequence {
  static constexpr uint32_t kExemptBit = uint32_t{1} << 31;

  uint32_t index = 0;      // Among the batches of its router, process and epoch.
  bool is_exempt = false;  // No fence refuses the batch.

  static constexpr BatchSequence decode(uint32_t sequence) {
    return {sequence & ~kExemptBit, (sequence & kExemptBit) != 0};
  }
  constexpr uint32_t encode() const { return index | (is_exempt ? kExemptBit : 0); }
};

inline bool is_fenceable_batch(const ObjectId& id) {
  return id.kind == ObjectKind::kBatch && !BatchSequence::decode(id.sequence).is_exempt;
}

// Whether other routers cannot take over the records of `context`: its packets pass no other
// router, or end here. That includes translation records.
inline bool is_exempt_from_fences(const Context& context) {
  return context.next == kDiscardHop || !(is_router(context.previous) || is_router(context.next));
}

// Every collector chooses the same id, so concurrent writes are one object.
inline ObjectId make_fence_id(Epoch epoch, RouterId router, FenceKind kind) {
  return {.epoch = epoch,
          .kind = ObjectKind::kFence,
          .source = static_cast<uint16_t>(kind),
          .sequence = router};
}

// `kind` is not kPartial.
inline StoredObject make_fence(Epoch epoch, RouterId router, FenceKind kind) {
  return {make_fence_id(epoch, router, kind), SharedBytes(std::string(kFenceContent))};
}

// States that other routers hold `moved_ranges` for the whole epoch. Equal ranges give equal ids.
StoredObject make_partial_fence(Epoch epoch, RouterId router, const pb::RangeTable& moved_ranges);
// Returns the moved ranges. Throws InputError.
pb::RangeTable decode_partial_fence(std::string_view content);

// The leaders up to release 0.5.0 wrote complete fences, with their own index and incarnation.
inline FenceKind get_fence_kind(const ObjectId& id) {
  const auto kind = static_cast<FenceKind>(id.source);
  return kind != FenceKind::kPartial && id.incarnation != 0 ? FenceKind::kComplete : kind;
}

inline bool is_partial_fence(const ObjectId& id) {
  return get_fence_kind(id) == FenceKind::kPartial;
}
inline bool is_complete_fence(const ObjectId& id) {
  return get_fence_kind(id) == FenceKind::kComplete;
}

inline bool is_fence_for_router(const ObjectId& id, RouterId router) {
  return id.kind == ObjectKind::kFence && id.sequence == router;
}

}  // namespace flowstitch
