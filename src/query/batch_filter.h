#pragma once

#include <functional>

#include "merge/merged_batch.h"
#include "query/query.h"

namespace flowstitch {

// Passes the rows of `batch` that match `filter` to `handle_rows`, in non-empty blocks.
void filter_batch(MergedBatch& batch, const RowFilter& filter,
                  const std::function<void(RowSelection rows)>& handle_rows);

}  // namespace flowstitch
