#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>

#include "collector/coverage/flood_totals.h"

namespace flowstitch::collector {

// An object with `flood_prefix_count`, and the first 100 of `floods` as `flood_prefixes`.
nlohmann::ordered_json describe_floods(std::span<const FloodTotal> floods);

}  // namespace flowstitch::collector
