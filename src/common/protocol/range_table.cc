#include "common/protocol/range_table.h"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "common/base/error.h"
#include "common/base/hash_ranges.h"

namespace flowstitch {

namespace {

bool belongs_in_extension(const Context& context) {
  return context.next == kDiscardHop ||
         (is_router(context.next) && context.next == context.previous);
}

std::vector<ContextRanges> decode_range_columns(RouterId router, const pb::RangeTable& table) {
  const int64_t range_count =
      std::accumulate(table.range_counts().begin(), table.range_counts().end(), int64_t{0});
  if (table.hops_size() != table.range_counts_size() || table.bounds_size() != 2 * range_count) {
    throw InputError("range table has {} contexts, {} range counts and {} bounds for {} ranges",
                     table.hops_size(), table.range_counts_size(), table.bounds_size(),
                     range_count);
  }
  std::vector<ContextRanges> contexts(table.hops_size());
  int bound_index = 0;
  for (int index = 0; index < table.hops_size(); ++index) {
    contexts[index].context = unpack_hops(router, table.hops(index));
    HashRanges& ranges = contexts[index].ranges;
    ranges.reserve(table.range_counts(index));
    for (; ranges.size() < table.range_counts(index); bound_index += 2) {
      const HashRange range{table.bounds(bound_index), uint64_t{table.bounds(bound_index + 1)} + 1};
      if (range.begin >= range.end || (!ranges.empty() && range.begin < ranges.back().end)) {
        throw InputError("range table has the unordered range [{}, {})", range.begin, range.end);
      }
      ranges.push_back(range);
    }
  }
  return contexts;
}

bool have_equal_columns(const pb::RangeTable& left, const pb::RangeTable& right) {
  return std::ranges::equal(left.hops(), right.hops()) &&
         std::ranges::equal(left.range_counts(), right.range_counts()) &&
         std::ranges::equal(left.bounds(), right.bounds());
}

}  // namespace

pb::RangeTable encode_range_table(std::span<const ContextRanges> contexts) {
  pb::RangeTable table;
  for (const auto& [context, ranges] : contexts) {
    pb::RangeTable& columns = belongs_in_extension(context) ? *table.mutable_extension() : table;
    columns.add_hops(pack_hops(context.previous, context.next));
    columns.add_range_counts(static_cast<uint32_t>(ranges.size()));
    for (const HashRange& range : ranges) {
      columns.add_bounds(static_cast<uint32_t>(range.begin));
      columns.add_bounds(static_cast<uint32_t>(range.end - 1));
    }
  }
  return table;
}

std::vector<ContextRanges> decode_range_table(RouterId router, const pb::RangeTable& table) {
  std::vector<ContextRanges> contexts = decode_range_columns(router, table);
  if (!table.has_extension()) return contexts;
  std::ranges::move(decode_range_columns(router, table.extension()), std::back_inserter(contexts));
  std::ranges::stable_sort(contexts, {},
                           [](const ContextRanges& entry) { return entry.context.pack(); });
  return contexts;
}

const HashRanges& find_context_ranges(std::span<const ContextRanges> contexts,
                                      const Context& context) {
  static const HashRanges kNoRanges;
  const auto entry =
      std::ranges::lower_bound(contexts, context.pack(), {},
                               [](const ContextRanges& other) { return other.context.pack(); });
  return entry != contexts.end() && entry->context == context ? entry->ranges : kNoRanges;
}

std::vector<ContextRanges> subtract_contexts(std::span<const ContextRanges> left,
                                             std::span<const ContextRanges> right) {
  std::vector<ContextRanges> difference;
  for (const auto& [context, ranges] : left) {
    HashRanges remainder = subtract_ranges(ranges, find_context_ranges(right, context));
    if (!remainder.empty()) difference.push_back({context, std::move(remainder)});
  }
  return difference;
}

bool are_range_tables_equal(const pb::RangeTable& left, const pb::RangeTable& right) {
  return have_equal_columns(left, right) && have_equal_columns(left.extension(), right.extension());
}

}  // namespace flowstitch
