#include "collector/query/flood_statement.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

// Whether `condition` may have the result `expected` for a flow of `prefix`, which is `range`.
bool may_have_result(const Condition& condition, bool expected, const FloodPrefix& prefix,
                     const AddressRange& range) {
  const bool must_hold = expected != condition.is_negated;
  if (const auto* operands = std::get_if<Conjunction>(&condition.test)) {
    const auto may_agree = [&](const Condition& operand) {
      return may_have_result(operand, must_hold, prefix, range);
    };
    return must_hold ? std::ranges::all_of(*operands, may_agree)
                     : std::ranges::any_of(*operands, may_agree);
  }
  const auto* test = std::get_if<AddressTest>(&condition.test);
  if (test == nullptr) return true;
  const bool tests_prefix = prefix.is_source ? test->matches_source : test->matches_destination;
  const bool tests_other_side = prefix.is_source ? test->matches_destination : test->matches_source;
  const std::vector<AddressRange>& ranges = test->prefixes.get_ranges();
  const auto next = std::ranges::lower_bound(ranges, range.first, {}, &AddressRange::last);
  const bool overlaps = tests_prefix && next != ranges.end() && next->first <= range.last;
  if (!must_hold) return !overlaps || range.first < next->first || next->last < range.last;
  // The other address has the same IP version.
  const bool has_ip_version =
      !ranges.empty() && (ranges.front().first.ip_version == prefix.ip_version ||
                          ranges.back().first.ip_version == prefix.ip_version);
  return overlaps || (tests_other_side && has_ip_version);
}

}  // namespace

std::vector<FloodTotal> select_matching_floods(std::vector<FloodTotal> floods,
                                               const Condition& filter) {
  std::erase_if(floods, [&](const FloodTotal& flood) {
    const FloodPrefix& prefix = flood.prefix;
    const NumericAddress address = make_numeric_address(prefix.address, prefix.ip_version);
    return !may_have_result(filter, true, prefix, make_prefix_range(address, prefix.length));
  });
  return floods;
}

}  // namespace flowstitch::collector
