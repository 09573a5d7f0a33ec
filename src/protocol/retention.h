#pragma once

#include "base/time.h"

namespace flowstitch {

// The ended epochs that retention never deletes: the last one, and the one that its merge reads.
inline constexpr Epoch kProtectedEpochCount = 2;

}  // namespace flowstitch
