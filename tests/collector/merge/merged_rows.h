#pragma once

#include <vector>

#include "collector/merge/merged_epoch.h"

namespace flowstitch::collector {

inline std::vector<FlowRow> read_rows(const MergedEpoch& epoch, RowKind kind) {
  std::vector<FlowRow> rows;
  epoch.scan_rows(kind, [&](auto block) { rows.insert(rows.end(), block.begin(), block.end()); });
  return rows;
}

}  // namespace flowstitch::collector
