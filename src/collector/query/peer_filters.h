// Lets a replica that has no epoch filters yet use those of another replica of its shard.
#pragma once

#include <span>
#include <vector>

#include "collector/api/api_context.h"
#include "common/batch/numeric_key.h"

namespace flowstitch::collector {

// Implements PeerFilterSearch. The result is empty if no replica answers.
std::vector<EpochDigest> fetch_absent_epochs(const ApiContext& context, const EpochRange& range,
                                             std::span<const NumericAddress> addresses);

// /v1/shard/absent-epochs. `context` must outlive the route.
ApiRoute make_absent_epochs_route(const ApiContext& context);

}  // namespace flowstitch::collector
