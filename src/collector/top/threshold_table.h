#pragma once

#include <vector>

#include "collector/top/top_summary.h"

namespace flowstitch::collector {

// The addresses that a query selects, with their minimum rates.
class ThresholdTable {
 public:
  explicit ThresholdTable(const TopQuery& query);

  // The lowest ones among the prefixes that contain `address`. Null if there is no such prefix.
  const TopMinRates* find_min_rates(const NumericAddress& address) const;

 private:
  // Follows the parents of entry `index` to the first that contains `address`. -1 if none does.
  ptrdiff_t find_container(ptrdiff_t index, const NumericAddress& address) const;

  // Prefixes are nested or disjoint, and each precedes those that it contains.
  std::vector<TopThreshold> entries_;
  std::vector<ptrdiff_t> parent_indexes_;
};

}  // namespace flowstitch::collector
