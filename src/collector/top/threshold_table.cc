#include "collector/top/threshold_table.h"

#include <algorithm>
#include <tuple>

namespace flowstitch::collector {

ThresholdTable::ThresholdTable(const TopQuery& query) {
  std::vector<TopThreshold> thresholds = query.thresholds;
  for (const AddressRange& prefix : query.prefixes) thresholds.push_back({prefix, query.min_rates});
  if (thresholds.empty()) {
    for (const uint64_t ip_version : {4, 6}) {
      thresholds.push_back({make_prefix_range({ip_version}, 0), query.min_rates});
    }
  }
  std::ranges::sort(thresholds, [](const TopThreshold& first, const TopThreshold& second) {
    return std::tie(first.prefix.first, second.prefix.last) <
           std::tie(second.prefix.first, first.prefix.last);
  });
  for (TopThreshold& threshold : thresholds) {
    const ptrdiff_t parent_index = find_container(std::ssize(entries_) - 1, threshold.prefix.first);
    for (size_t metric = 0; parent_index >= 0 && metric < kTopMetricCount; ++metric) {
      const std::optional<double>& inherited = entries_[parent_index].min_rates[metric];
      std::optional<double>& min_rate = threshold.min_rates[metric];
      if (inherited) min_rate = std::min(*inherited, min_rate.value_or(*inherited));
    }
    if (parent_index >= 0 && entries_[parent_index].prefix == threshold.prefix) {
      entries_[parent_index] = threshold;
    } else {
      entries_.push_back(threshold);
      parent_indexes_.push_back(parent_index);
    }
  }
}

ptrdiff_t ThresholdTable::find_container(ptrdiff_t index, const NumericAddress& address) const {
  while (index >= 0 && entries_[index].prefix.last < address) index = parent_indexes_[index];
  return index;
}

const TopMinRates* ThresholdTable::find_min_rates(const NumericAddress& address) const {
  const auto next = std::ranges::upper_bound(
      entries_, address, {}, [](const TopThreshold& entry) { return entry.prefix.first; });
  const ptrdiff_t index = find_container(next - entries_.begin() - 1, address);
  return index < 0 ? nullptr : &entries_[index].min_rates;
}

}  // namespace flowstitch::collector
