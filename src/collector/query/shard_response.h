// A shard's share of a query, for the collector that combines the shards.
#pragma once

#include <memory>
#include <vector>

#include "collector/query/cluster_scanner.h"

namespace flowstitch::collector {

// Those that a request to a shard has besides the parameters of the client's request.
std::vector<ApiParameter> get_shard_parameters();

// `scanner` runs the parsed `request` on the local shard. Returns a writer of a binary row stream.
// Throws as ApiRoute::handle does.
std::function<void(const ByteSink&)> make_shard_body_writer(
    const ApiRequest& request, const std::shared_ptr<const ClusterScanner>& scanner);

}  // namespace flowstitch::collector
