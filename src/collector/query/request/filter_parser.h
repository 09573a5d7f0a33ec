#pragma once

#include <string>
#include <vector>

#include "collector/query/scan/condition.h"
#include "common/api/route.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

std::vector<ApiParameter> get_filter_parameters();

// Reads those parameters, and an address list from the body of a POST request. Throws InputError.
Condition parse_row_filter(const ApiRequest& request, const Deployment& deployment);

// The comma-separated items of every value of the parameter `name`, trimmed and in lower case.
std::vector<std::string> get_list_items(const ApiRequest& request, const std::string& name);

}  // namespace flowstitch::collector
