#pragma once

#include "router/node/router_node.h"

namespace flowstitch::testbed {

// Runs a production router on the packets of the replay ring at `ring_path`. The router reports
// `clock_offset_us` as a known clock error, as a time service would.
void run_replay_router(const router::RouterNodeOptions& options, const std::string& ring_path,
                       int64_t clock_offset_us);

}  // namespace flowstitch::testbed
