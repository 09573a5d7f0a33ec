#pragma once

#include <optional>
#include <vector>

#include "collector/query/scan/field_reader.h"

namespace flowstitch::collector {

struct Grouping {
  std::vector<KeyField> keys;        // Empty for one row of totals.
  std::optional<KeyField> distinct;  // The field whose distinct values each group counts.
  uint64_t min_distinct_count = 0;   // Groups with fewer values are omitted.
  bool has_estimates = false;  // The rows are sampled packets, so each group has an EstimateSpread.
};

}  // namespace flowstitch::collector
