#pragma once

#include <span>
#include <vector>

#include "common/base/context.h"
#include "common/protocol/range_table.pb.h"

namespace flowstitch {

// All of `contexts` must belong to one router.
pb::RangeTable encode_range_table(std::span<const ContextRanges> contexts);

// Throws InputError if the columns of `table` disagree or its ranges are unordered.
std::vector<ContextRanges> decode_range_table(RouterId router, const pb::RangeTable& table);

bool are_range_tables_equal(const pb::RangeTable& left, const pb::RangeTable& right);

inline bool is_range_table_empty(const pb::RangeTable& table) {
  return table.bounds().empty() && table.extension().bounds().empty();
}

// The ranges of `context`, which may be none. `contexts` is ascending by Context::pack().
const HashRanges& find_context_ranges(std::span<const ContextRanges> contexts,
                                      const Context& context);
// The hashes of `left` that their context lacks in `right`, which is ascending by Context::pack().
// Omits the contexts that have none.
std::vector<ContextRanges> subtract_contexts(std::span<const ContextRanges> left,
                                             std::span<const ContextRanges> right);

}  // namespace flowstitch
