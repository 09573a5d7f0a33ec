#pragma once

#include <vector>

#include "api/route.h"
#include "config/deployment.h"
#include "query/query.h"

namespace flowstitch {

// Every parameter except those of the time range. `flowstitch query` has an option for each.
std::vector<ApiParameter> get_query_parameters();

// Throws InputError.
Query parse_query(const ApiRequest& request, RowKind kind, const Deployment& deployment,
                  int64_t now_us);

}  // namespace flowstitch
