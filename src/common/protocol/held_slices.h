// The encoding of RouterLoad.held_slices.
#pragma once

#include <array>
#include <cstdint>

#include "common/base/context.h"
#include "common/protocol/control.pb.h"

namespace flowstitch {

inline constexpr int kHeldSliceCount = 256;

using HeldSlices = std::array<uint64_t, kHeldSliceCount / 64>;  // One bit per slice.

// For the next context of `load`.
void append_held_slices(const HashRanges& ranges, pb::RouterLoad& load);
// True if `load` has the fields on held ranges for each of its contexts.
bool has_held_slices(const pb::RouterLoad& load);
HeldSlices read_held_slices(const pb::RouterLoad& load, int context_index);

}  // namespace flowstitch
