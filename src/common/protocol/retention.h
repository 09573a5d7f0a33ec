#pragma once

#include "common/protocol/object.h"

namespace flowstitch {

// The ended epochs that retention never deletes: the last two, and the one that their merge reads.
inline constexpr Epoch kProtectedEpochCount = 3;

inline bool is_expired(Epoch epoch, Epoch first_retained_epoch) {
  return epoch >= kFirstTimedEpoch && epoch < first_retained_epoch;
}

}  // namespace flowstitch
