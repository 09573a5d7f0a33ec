#pragma once

#include <cstddef>

#include "common/base/time.h"
#include "common/storage/disk.h"

namespace flowstitch::collector {

// Both concern a stopped replica's billing totals of the day of `now_us`, for the epochs that have
// not ended by then. They throw Error.
size_t count_future_totals(Disk& disk, const Timing& timing, int64_t now_us);
void remove_future_totals(Disk& disk, const Timing& timing, int64_t now_us);

}  // namespace flowstitch::collector
