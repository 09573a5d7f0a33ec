#pragma once

#include "client/follow/epoch_follower.h"

namespace flowstitch::client {

// Passes each flow that `request` matches to `sink` once per epoch, and then its corrections.
// Returns on SIGINT or SIGTERM. Throws InputError for a request that groups, orders or limits rows.
void follow_query(const ApiClient& client, ApiRequest request, const FollowOptions& options,
                  const ByteSink& sink);

}  // namespace flowstitch::client
