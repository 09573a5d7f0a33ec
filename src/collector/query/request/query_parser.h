#pragma once

#include <vector>

#include "collector/query/request/query.h"
#include "common/api/route.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

// Every parameter except those of the time range and the body. `flowstitch query` has an option for
// each.
std::vector<ApiParameter> get_query_parameters();

// Throws InputError.
Query parse_query(const ApiRequest& request, RowKind kind, const Deployment& deployment,
                  int64_t now_us);

}  // namespace flowstitch::collector
