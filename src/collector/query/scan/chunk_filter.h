#pragma once

#include <functional>

#include "collector/query/scan/condition.h"
#include "collector/query/scan/field_reader.h"

namespace flowstitch::collector {

// Passes the rows of the reader's chunk that match `filter` to `handle_rows`, in non-empty blocks.
void filter_chunk(FieldReader& reader, const Condition& filter,
                  const std::function<void(RowSelection rows)>& handle_rows);

}  // namespace flowstitch::collector
