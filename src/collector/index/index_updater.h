#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "collector/index/index_builder.h"

namespace flowstitch::collector {

// Runs `builders` on the epochs and the ended hours that have stopped changing, at a priority below
// queries. `store` must outlive the thread.
std::jthread start_index_updater(ObjectStore& store, const Timing& timing,
                                 std::function<int64_t()> get_time_us,
                                 std::vector<IndexBuilder> builders);

}  // namespace flowstitch::collector
