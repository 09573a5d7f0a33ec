#pragma once

#include "collector/query/cluster_scanner.h"
#include "collector/query/groups/time_series.h"

namespace flowstitch::collector {

// Adds at least the first groups of each interval of the scanner's time series to `series`. Throws
// as Aggregator does.
void add_series_groups(const ClusterScanner& scanner, TimeSeries& series);

}  // namespace flowstitch::collector
