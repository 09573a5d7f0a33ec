#pragma once

#include <optional>

#include "collector/api/api_context.h"

namespace flowstitch::collector {

// If `next` adds shards, saves their announcement on two replicas of every existing shard. Any two
// replicas then include one that knows of the addition. Throws if a shard cannot save it in time.
void announce_added_shards(const ApiContext& context, const Deployment& next,
                           uint32_t revision_number);

ApiRoutes make_shard_announcement_routes(const ApiContext& context);

}  // namespace flowstitch::collector
