#pragma once

#include <random>
#include <span>
#include <string>

#include "common/protocol/top.pb.h"
#include "router/top/top_counter.h"

namespace flowstitch::router {

// Lists the pinned addresses, all with at least 1,000 packets/s or 10 Mbit/s, and a weighted sample
// of the others. A list of only the heaviest would never show an address that is light everywhere.
pb::TopReport build_top_report(const WindowCounts& counts, std::span<const std::string> port_names,
                               std::mt19937_64& random);

}  // namespace flowstitch::router
