#include "collector/query/ordered_result.h"

#include <algorithm>

#include "collector/query/aggregator.h"
#include "collector/query/groups/time_series.h"
#include "collector/query/row_search.h"
#include "collector/query/top_series.h"

namespace flowstitch::collector {
namespace {

std::vector<ResultRow> compute_time_series(const ClusterScanner& scanner) {
  const Query& query = scanner.get_query();
  TimeSeries series(*query.order, query.limit);
  add_series_groups(scanner, series);
  return series.take_rows(query.grouping, query.source.range, scanner.get_deployment().timing);
}

OrderedResult compute_first_rows(const ClusterScanner& scanner, uint64_t limit) {
  const Query& query = scanner.get_query();
  if (query.has_groups() && !query.has_row_count) {
    return {Aggregator(scanner).find_top_groups(*query.order, limit)};
  }
  TopRows top_rows(*query.order, limit);
  const uint64_t row_count = query.has_groups() ? Aggregator(scanner).add_all_groups(top_rows)
                                                : find_top_rows(scanner, top_rows);
  return {top_rows.take_rows(), query.has_row_count ? std::optional(row_count) : std::nullopt};
}

}  // namespace

OrderedResult compute_ordered_result(const ClusterScanner& scanner) {
  const Query& query = scanner.get_query();
  if (query.kind == ResultKind::kTimeSeries) return {compute_time_series(scanner)};
  OrderedResult result = compute_first_rows(scanner, query.offset + query.limit);
  const auto skipped_count = static_cast<ptrdiff_t>(std::min(query.offset, result.rows.size()));
  result.rows.erase(result.rows.begin(), result.rows.begin() + skipped_count);
  return result;
}

}  // namespace flowstitch::collector
