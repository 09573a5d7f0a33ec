#pragma once

#include <functional>

#include "collector/merge/merged_batch.h"
#include "collector/query/query.h"

namespace flowstitch::collector {

// Passes the rows of `batch` that match `filter` to `handle_rows`, in non-empty blocks.
void filter_batch(MergedBatch& batch, const RowFilter& filter,
                  const std::function<void(RowSelection rows)>& handle_rows);

}  // namespace flowstitch::collector
