#pragma once

#include "collector/totals/series_reader.h"

namespace flowstitch::collector {

// /v1/totals, and its route for other shards. See docs/capacity.md. The arguments must outlive
// them.
ApiRoutes make_totals_routes(const ApiContext& context, const SeriesReader& reader);

}  // namespace flowstitch::collector
