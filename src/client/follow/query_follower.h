#pragma once

#include "client/follow/epoch_follower.h"

namespace flowstitch::client {

// Prints each flow that `request` matches once per epoch, and then its corrections.
// Returns on SIGINT or SIGTERM. Throws InputError for a request that groups, orders or limits rows.
void follow_query(const ApiClient& client, ApiRequest request, const FollowOptions& options);

}  // namespace flowstitch::client
