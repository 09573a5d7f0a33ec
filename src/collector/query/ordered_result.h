#pragma once

#include <optional>
#include <vector>

#include "collector/query/cluster_scanner.h"

namespace flowstitch::collector {

struct OrderedResult {
  std::vector<ResultRow> rows;
  // The number of matching rows or groups, whatever the offset and limit. Set if the query asks.
  std::optional<uint64_t> row_count;
};

// For a query with an order. Throws UnavailableError, or InputError if it exceeds a limit.
OrderedResult compute_ordered_result(const ClusterScanner& scanner);

}  // namespace flowstitch::collector
