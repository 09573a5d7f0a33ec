// The construction of a RouteHistory.
#include <algorithm>
#include <atomic>
#include <map>
#include <numeric>

#include "collector/bgp/route_history.h"
#include "common/base/error.h"
#include "common/base/huge_pages.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kPeakBytesPerRoute = 256;
constexpr size_t kMaxStepRouteCount = 100'000'000;  // Keeps all indexes below kHasChangesFlag.
constexpr size_t kMaxBuildThreadCount = 8;
constexpr size_t kMemoryBytesPerBuildThread = size_t{1} << 30;
constexpr int kBuildNiceIncrement = 5;  // Below ingest and merge.

// `prefix` is at `begin` or later, and usually near.
size_t find_prefix_index(const std::vector<RoutePrefix>& prefixes, size_t begin,
                         const RoutePrefix& prefix) {
  size_t step = 1;
  for (; begin + step < prefixes.size() && prefixes[begin + step] <= prefix; step *= 2)
    begin += step;
  const std::span candidates(&prefixes[begin], std::min(step, prefixes.size() - begin));
  return begin + (std::ranges::lower_bound(candidates, prefix) - candidates.begin());
}

}  // namespace

HistoryLimits compute_history_limits(size_t memory_bytes) {
  const size_t thread_count =
      std::clamp<size_t>(memory_bytes / kMemoryBytesPerBuildThread, 1, kMaxBuildThreadCount);
  return {std::min(memory_bytes / 2 / kPeakBytesPerRoute, kMaxStepRouteCount),
          {get_usable_core_count(thread_count), kBuildNiceIncrement}};
}

class RouteHistory::Builder {
 public:
  Builder(std::span<const RouteStep> steps, const HistoryLimits& limits, RouteHistory& history)
      : steps_(steps), limits_(limits), history_(history), decoded_steps_(steps.size()) {}

  void build_history() {
    const ThreadOptions& threads = limits_.threads;
    run_tasks(steps_.size(), threads, [&](size_t index, size_t /*thread_index*/) {
      decode_step(steps_[index], decoded_steps_[index]);
    });
    run_tasks(2, threads, [&](size_t index, size_t /*thread_index*/) {
      index == 0 ? unite_prefixes() : join_texts();
    });
    run_tasks(2, threads, [&](size_t index, size_t /*thread_index*/) {
      if (index == 0) return index_prefixes();
      run_tasks(steps_.size(), {threads.thread_count},
                [&](size_t step_index, size_t) { locate_prefixes(decoded_steps_[step_index]); });
      apply_steps();
    });
  }

 private:
  struct DecodedStep {
    // By route.
    std::vector<RoutePrefix> prefixes;
    std::vector<uint32_t> prefix_indexes;
    std::vector<Attributes> attributes;  // Into the step's own lists.

    TextList paths;
    std::vector<PathNumbers> path_numbers;
    TextList community_sets;
    Attributes first_indexes;  // Of those lists in the history's.
  };

  void decode_step(const RouteStep& step, DecodedStep& decoded) {
    const RouteTable table = decode_route_table(step.content.view());
    if ((route_count_ += table.routes.size()) > limits_.max_route_count) {
      throw InputError(
          "the period's route tables have more than {} stored routes, which is the limit for this "
          "collector's memory; narrow the period",
          limits_.max_route_count);
    }
    decoded.prefixes.reserve(table.routes.size());
    decoded.attributes.reserve(table.routes.size());
    for (const auto& [prefix, path_index, community_index] : table.routes) {
      decoded.prefixes.push_back(prefix);
      decoded.attributes.push_back({path_index, community_index});
    }
    for (const auto& [text, origin_as, neighbor_as] : table.paths) {
      decoded.paths.add_text(text, hash_route_text(text));
      decoded.path_numbers.push_back({origin_as, neighbor_as});
    }
    for (const std::string& text : table.community_sets)
      decoded.community_sets.add_text(text, hash_route_text(text));
  }

  // The two shortest lists are merged first. An unused element precedes all prefixes.
  void unite_prefixes() {
    std::multimap<size_t, std::vector<RoutePrefix>> lists = {{1, {{.ip_version = 0}}}};
    for (const DecodedStep& step : decoded_steps_)
      lists.emplace(step.prefixes.size(), step.prefixes);
    while (lists.size() > 1) {
      const auto left = lists.extract(lists.begin());
      const auto right = lists.extract(lists.begin());
      std::vector<RoutePrefix> united;
      united.reserve(left.key() + right.key());
      std::ranges::set_union(left.mapped(), right.mapped(), std::back_inserter(united));
      lists.emplace(united.size(), std::move(united));
    }
    history_.prefixes_ = std::move(lists.begin()->second);
    history_.prefixes_.shrink_to_fit();
  }

  void join_texts() {
    history_.paths_.add_text(kUnroutedText, kUnroutedValue);
    history_.path_numbers_.emplace_back();
    history_.community_sets_.add_text(kUnroutedText, kUnroutedValue);
    for (DecodedStep& step : decoded_steps_) {
      step.first_indexes = {static_cast<uint32_t>(history_.paths_.hashes.size()),
                            static_cast<uint32_t>(history_.community_sets_.hashes.size())};
      history_.paths_.add_texts(std::exchange(step.paths, {}));
      history_.community_sets_.add_texts(std::exchange(step.community_sets, {}));
      std::ranges::copy(std::exchange(step.path_numbers, {}),
                        std::back_inserter(history_.path_numbers_));
    }
  }

  void locate_prefixes(DecodedStep& step) const {
    step.prefix_indexes.reserve(step.prefixes.size());
    size_t index = 0;
    for (const RoutePrefix& prefix : std::exchange(step.prefixes, {})) {
      step.prefix_indexes.push_back(index = find_prefix_index(history_.prefixes_, index, prefix));
    }
  }

  void apply_steps() {
    std::vector<Attributes> current(history_.prefixes_.size());
    std::vector<Attributes> last_version(current.size());
    std::vector<uint32_t> touched_indexes;  // Of the prefixes that may differ between those two.
    std::vector<std::pair<uint32_t, Change>> changes;  // With their prefix indexes.
    reserve_huge_pages(history_.attributes_, current.size());
    history_.attributes_.resize(current.size());
    uint32_t version = 0;
    for (size_t step_index = 0; step_index < steps_.size(); ++step_index) {
      const DecodedStep& step = decoded_steps_[step_index];
      if (steps_[step_index].is_whole) {
        std::ranges::fill(current, Attributes());
        touched_indexes.resize(current.size());
        std::iota(touched_indexes.begin(), touched_indexes.end(), 0);
      } else {
        std::ranges::copy(step.prefix_indexes, std::back_inserter(touched_indexes));
      }
      apply_step(step, current);
      if (!steps_[step_index].ends_version) continue;
      for (const uint32_t index : touched_indexes) {
        const Attributes former = std::exchange(last_version[index], current[index]);
        if (version == 0) {
          history_.attributes_[index] = current[index];
        } else if (!have_equal_values(former, current[index])) {
          changes.emplace_back(index, Change{version, current[index]});
        }
      }
      touched_indexes.clear();
      ++version;
    }
    group_changes(changes);
  }

  static void apply_step(const DecodedStep& step, std::vector<Attributes>& attributes) {
    for (size_t route = 0; const auto& [path_index, community_index] : step.attributes) {
      attributes[step.prefix_indexes[route++]] =
          path_index == kWithdrawnPath
              ? Attributes()
              : Attributes{step.first_indexes.path_index + path_index,
                           step.first_indexes.community_index + community_index};
    }
  }

  bool have_equal_values(Attributes left, Attributes right) const {
    const auto get_values = [&](Attributes attributes) {
      return std::tuple(history_.paths_.hashes[attributes.path_index],
                        history_.path_numbers_[attributes.path_index],
                        history_.community_sets_.hashes[attributes.community_index]);
    };
    return get_values(left) == get_values(right);
  }

  // A prefix that no version has is given one change, so that a lookup continues at its parent.
  void group_changes(const std::vector<std::pair<uint32_t, Change>>& changes) {
    std::vector<uint32_t> next_indexes(history_.attributes_.size());
    for (const auto& [index, change] : changes) ++next_indexes[index];
    reserve_huge_pages(history_.changes_, 2 * changes.size());
    for (size_t index = 1; index < next_indexes.size(); ++index) {
      Attributes& attributes = history_.attributes_[index];
      const uint32_t change_count = next_indexes[index] + 1;
      if (change_count == 1 && attributes.path_index != 0) continue;
      const auto begin = static_cast<uint32_t>(history_.changes_.size());
      history_.changes_.resize(begin + change_count, {0, attributes});
      attributes = {begin | kHasChangesFlag, change_count};
      next_indexes[index] = begin + 1;
    }
    for (const auto& [index, change] : changes) history_.changes_[next_indexes[index]++] = change;
  }

  void index_prefixes() {
    AddressMapBuilder builder;
    history_.parent_indexes_.resize(history_.prefixes_.size());
    std::vector<std::pair<uint32_t, NumericAddress>> ancestors;  // With their last addresses.
    for (uint32_t index = 1; index < history_.prefixes_.size(); ++index) {
      const AddressRange range = history_.prefixes_[index].get_range();
      while (!ancestors.empty() && ancestors.back().second < range.first) ancestors.pop_back();
      if (!ancestors.empty()) history_.parent_indexes_[index] = ancestors.back().first;
      ancestors.emplace_back(index, range.last);
      builder.add_range(range, index);
    }
    history_.prefix_indexes_ = builder.build_map();
  }

  const std::span<const RouteStep> steps_;
  const HistoryLimits& limits_;
  RouteHistory& history_;
  std::vector<DecodedStep> decoded_steps_;
  std::atomic<size_t> route_count_ = 0;
};

RouteHistory::RouteHistory(std::span<const RouteStep> steps, const HistoryLimits& limits) {
  Builder(steps, limits, *this).build_history();
}

}  // namespace flowstitch::collector
