#pragma once

#include "protocol/object.h"

namespace flowstitch {

// The ended epochs that retention never deletes: the last one, and the one that its merge reads.
inline constexpr Epoch kProtectedEpochCount = 2;

inline bool is_expired(Epoch epoch, Epoch first_retained_epoch) {
  return epoch >= kFirstTimedEpoch && epoch < first_retained_epoch;
}

}  // namespace flowstitch
