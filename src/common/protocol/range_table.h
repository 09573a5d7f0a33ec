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

}  // namespace flowstitch
