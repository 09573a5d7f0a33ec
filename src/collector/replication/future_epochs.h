#pragma once

#include <string>
#include <vector>

#include "common/base/time.h"
#include "common/storage/disk.h"

namespace flowstitch::collector {

// What a stopped replica's directory holds for the time after `now_us`: later epochs, the billing
// totals of later days, and a retention marker that has passed the present. Throws Error.
std::vector<std::string> list_future_store_paths(Disk& disk, const Timing& timing, int64_t now_us);

}  // namespace flowstitch::collector
