#pragma once

#include <span>
#include <vector>

#include "testbed/traffic/ground_truth.h"

namespace flowstitch::testbed {

struct ReplaySizing {
  size_t thread_count = 1;
  std::vector<size_t> ring_sizes;  // In bytes, by RouterId.
};

// For the worker that runs `routers`, from a sample of the flows.
ReplaySizing compute_replay_sizing(const GroundTruth& truth, std::span<const RouterId> routers);

}  // namespace flowstitch::testbed
