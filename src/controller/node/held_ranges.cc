#include "controller/node/held_ranges.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "common/protocol/range_table.h"

namespace flowstitch::controller {

pb::RangeTables encode_assignment(RangeAssignment assignment, RouterId router_count,
                                  RangeLayout layout) {
  if (layout == RangeLayout::kDefaultClass) {
    for (auto& [context, ranges] : assignment)
      append_class_ranges(std::exchange(ranges, {}), kDefaultClass, ranges);
    std::erase_if(assignment, [](const ContextRanges& entry) { return entry.ranges.empty(); });
  }
  pb::RangeTables tables;
  for (RouterId router = 0; router < router_count; ++router) {
    *tables.add_routers() = encode_range_table(std::ranges::equal_range(
        assignment, router, {}, [](const ContextRanges& entry) { return entry.context.router; }));
  }
  return tables;
}

const RangeAssignment& HeldRanges::get_assignment(const VersionPointer& version) {
  const auto [entry, is_new] = assignments_.try_emplace(version);
  for (RouterId router = 0; is_new && router < router_count_; ++router) {
    std::ranges::move(decode_range_table(router, version->get_table(router)),
                      std::back_inserter(entry->second));
  }
  if (is_new && get_range_layout(version->get_info()) != RangeLayout::kPlain)
    entry->second = extract_class_ranges(std::move(entry->second), kDefaultClass);
  return entry->second;
}

void HeldRanges::set_versions(const std::vector<VersionPointer>& versions) {
  if (versions == versions_) return;
  versions_ = versions;
  std::erase_if(assignments_,
                [&](const auto& entry) { return std::ranges::count(versions, entry.first) == 0; });
  moves_.clear();
  const RangeAssignment* previous = &get_assignment(versions.front());
  moves_.push_back({.changes = list_range_changes({}, *previous)});
  union_ = *previous;
  for (const VersionPointer& version : std::span(versions).subspan(1)) {
    const RangeAssignment& assignment = get_assignment(version);
    const pb::VersionInfo& info = version->get_info();
    moves_.push_back(
        {info.commit_us(), info.cutover_us(), list_range_changes(*previous, assignment)});
    if (!moves_.back().changes.empty()) union_ = unite_assignments(union_, assignment);
    previous = &assignment;
  }
}

}  // namespace flowstitch::controller
