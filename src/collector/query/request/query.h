#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "collector/query/groups/grouping.h"
#include "collector/query/groups/top_rows.h"
#include "collector/query/scan/shard_scanner.h"
#include "common/rows/row_formatter.h"

namespace flowstitch::collector {

enum class ResultKind {
  kRows,
  kGroups,
  kTimeSeries,  // Groups whose first key is an interval.
  kIngressShares,
};

struct Query {
  RowSource source;
  ResultKind kind = ResultKind::kRows;
  Grouping grouping;
  std::optional<RowOrder> order;  // For a time series, this and `limit` apply to each interval.
  uint64_t offset = 0;            // Only with `order`.
  uint64_t limit = kNoLimit;
  bool has_row_count = false;  // Only with `order`.
  std::vector<Field> fields;
  ResultFormat format = ResultFormat::kJsonLines;
  bool has_summary = false;

  bool has_groups() const { return kind == ResultKind::kGroups || kind == ResultKind::kTimeSeries; }
};

}  // namespace flowstitch::collector
