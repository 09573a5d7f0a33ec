#include "controller/node/held_ranges.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>

#include "common/base/hash_ranges.h"
#include "common/protocol/range_table.h"
#include "controller/estimation/context_join.h"
#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

template <typename Assignment>
auto select_router_entries(Assignment& assignment, size_t router) {
  return std::span(std::ranges::equal_range(
      assignment, router, {}, [](const ContextRanges& entry) { return entry.context.router; }));
}

}  // namespace

pb::RangeTables encode_assignment(const RangeAssignment& assignment, RouterId router_count,
                                  const ThreadOptions& threads) {
  pb::RangeTables tables;
  for (RouterId router = 0; router < router_count; ++router) tables.add_routers();
  run_pooled_tasks(router_count, threads, [&](size_t router, size_t) {
    *tables.mutable_routers(static_cast<int>(router)) =
        encode_range_table(select_router_entries(assignment, router));
  });
  return tables;
}

const RangeAssignment& HeldRanges::get_assignment(const VersionPointer& version) {
  if (version == decoded_version_) return assignment_;
  const VersionPointer former = std::exchange(decoded_version_, version);
  std::vector<std::optional<RangeAssignment>> changed_tables(router_count_);
  run_pooled_tasks(router_count_, threads_, [&](size_t router, size_t) {
    const pb::RangeTable& table = version->get_table(router);
    if (former && are_range_tables_equal(former->get_table(router), table)) return;
    changed_tables[router] = decode_range_table(router, table);
    for (ContextRanges& entry : select_router_entries(assignment_, router))
      entry.ranges = HashRanges();
  });
  if (std::ranges::none_of(changed_tables, [](const auto& table) { return table.has_value(); }))
    return assignment_;
  RangeAssignment former_assignment = std::exchange(assignment_, {});
  assignment_.reserve(former_assignment.size());
  for (RouterId router = 0; router < router_count_; ++router) {
    std::ranges::move(changed_tables[router] ? std::span(*changed_tables[router])
                                             : select_router_entries(former_assignment, router),
                      std::back_inserter(assignment_));
  }
  return assignment_;
}

HeldRanges::Difference HeldRanges::compare_versions(const Version& before,
                                                    const Version& after) const {
  std::vector<Difference> parts(router_count_);
  run_pooled_tasks(router_count_, threads_, [&](size_t router, size_t) {
    if (are_range_tables_equal(before.get_table(router), after.get_table(router))) return;
    Difference& difference = parts[router];
    const RangeAssignment former = decode_range_table(router, before.get_table(router));
    const RangeAssignment present = decode_range_table(router, after.get_table(router));
    join_by_context(
        std::span(former), std::span(present),
        [&](const ContextRanges& first, const ContextRanges& second) {
          if (first.ranges == second.ranges) return;
          HashRanges lost = subtract_ranges(first.ranges, second.ranges);
          difference.changes.push_back(
              {first.context, compute_hash_share(subtract_ranges(second.ranges, first.ranges)),
               compute_hash_share(lost)});
          if (!lost.empty()) difference.lost.push_back({first.context, std::move(lost)});
        });
  });
  Difference difference;
  for (Difference& part : parts) {
    std::ranges::move(part.changes, std::back_inserter(difference.changes));
    std::ranges::move(part.lost, std::back_inserter(difference.lost));
  }
  return difference;
}

// Reuses the memory of the former union, which mostly has the same ranges.
void HeldRanges::update_union(const RangeAssignment& newest, const RangeAssignment& lost) {
  RangeAssignment former = std::exchange(union_, {});
  union_.reserve(former.size());
  auto reused = former.begin();
  join_by_context(std::span(newest), std::span(lost),
                  [&](const ContextRanges& entry, const ContextRanges& /*lost_entry*/) {
                    const uint64_t key = entry.context.pack();
                    while (reused != former.end() && reused->context.pack() < key) ++reused;
                    union_.push_back({entry.context});
                    if (reused != former.end() && reused->context == entry.context)
                      union_.back().ranges = std::move(reused->ranges);
                  });
  run_pooled_tasks(router_count_, threads_, [&](size_t router, size_t) {
    auto united = select_router_entries(union_, router).begin();
    join_by_context(select_router_entries(newest, router), select_router_entries(lost, router),
                    [&](const ContextRanges& entry, const ContextRanges& lost_entry) {
                      HashRanges& ranges = (united++)->ranges;
                      ranges = entry.ranges;
                      if (!lost_entry.ranges.empty())
                        ranges = unite_ranges(ranges, lost_entry.ranges);
                    });
  });
}

void HeldRanges::set_versions(const std::vector<VersionPointer>& versions) {
  if (versions == versions_) return;
  // Versions that keep the ranges leave the results as they are.
  const auto list_movers = [](std::span<const VersionPointer> active) {
    std::vector<VersionPointer> movers;
    std::ranges::copy_if(active.subspan(1), std::back_inserter(movers),
                         [](const auto& version) { return !version->get_info().keeps_ranges(); });
    return movers;
  };
  const bool has_same_ranges = !versions_.empty() &&
                               std::ranges::count(versions, versions_.back()) > 0 &&
                               std::ranges::count(versions_, versions.front()) > 0 &&
                               list_movers(versions) == list_movers(versions_);
  versions_ = versions;
  std::erase_if(differences_,
                [&](const auto& entry) { return std::ranges::count(versions, entry.first) == 0; });
  if (has_same_ranges) return;
  moves_.assign(1, {});
  RangeAssignment lost;
  for (size_t index = 1; index < versions.size(); ++index) {
    const auto [entry, is_new] = differences_.try_emplace(versions[index]);
    if (is_new) entry->second = compare_versions(*versions[index - 1], *versions[index]);
    if (entry->second.changes.empty()) continue;
    const pb::VersionInfo& info = versions[index]->get_info();
    moves_.push_back({info.commit_us(), info.cutover_us(), entry->second.changes});
    lost = unite_assignments(lost, entry->second.lost);
  }
  const RangeAssignment& newest = get_assignment(versions.back());
  update_union(newest, lost);
  moves_[0].changes = list_oldest_shares(newest);
}

// Undoes the moves, which is cheaper than decoding the oldest version.
std::vector<RangeChange> HeldRanges::list_oldest_shares(const RangeAssignment& newest) const {
  std::vector<RangeChange> shares;
  shares.reserve(union_.size());
  join_by_context(std::span(union_), std::span(newest),
                  [&](const ContextRanges& /*held*/, const ContextRanges& entry) {
                    shares.push_back({entry.context, compute_hash_share(entry.ranges)});
                  });
  for (const VersionMove& move : std::span(moves_).subspan(1)) {
    auto share = shares.begin();
    for (const RangeChange& change : move.changes) {
      while (share->context != change.context) ++share;
      share->gained_share += change.lost_share - change.gained_share;
    }
  }
  return shares;
}

}  // namespace flowstitch::controller
