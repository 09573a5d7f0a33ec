// The client side of /v1/flows and /v1/records. Functions throw as ApiClient::stream does.
#pragma once

#include <string>

#include "common/api_client/client.h"
#include "common/flow/flow_row.h"

namespace flowstitch::client {

// Passes the result of `request` to `sink` in the requested format, and returns its summary.
std::string stream_query(const ApiClient& client, ApiRequest request, const ByteSink& sink);

// Passes the flows or records that `request` selects to `handle_rows`.
void stream_flow_rows(const ApiClient& client, ApiRequest request,
                      const FlowRowHandler& handle_rows);

}  // namespace flowstitch::client
