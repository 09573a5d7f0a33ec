#pragma once

#include "collector/api/api_context.h"
#include "collector/merge/merge_service.h"

namespace flowstitch::collector {

// GET /v1/epochs: the revision and the record and flow counts of each epoch, over all shards.
ApiRoute make_epoch_route(const ApiContext& context, MergeService& merge_service);

}  // namespace flowstitch::collector
