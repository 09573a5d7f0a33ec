#include "collector/bgp/route_history.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>

#include "common/base/error.h"
#include "common/base/huge_pages.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kPrefetchedRouteCount = 128;

// The prefixes of all steps, ascending. An unused element precedes them.
std::vector<RoutePrefix> unite_step_prefixes(std::span<const RouteStep> steps) {
  std::vector<RoutePrefix> united = {{.ip_version = 0}};
  std::vector<RoutePrefix> pending;
  const auto add_prefixes = [](const std::vector<RoutePrefix>& added, auto& prefixes) {
    std::vector<RoutePrefix> result;
    result.reserve(added.size() + prefixes.size());
    std::ranges::set_union(prefixes, added, std::back_inserter(result));
    prefixes = std::move(result);
  };
  for (const RouteStep& step : steps) {
    add_prefixes(decode_route_prefixes(step.content.view()), pending);
    if (pending.size() > united.size() / 8) add_prefixes(std::exchange(pending, {}), united);
  }
  add_prefixes(pending, united);
  return {united.begin(), united.end()};
}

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

uint64_t hash_route_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

uint64_t hash_route_prefix(const RoutePrefix& prefix) {
  const std::array<uint64_t, 2> words = {prefix.high, prefix.low};
  return XXH3_64bits_withSeed(words.data(), sizeof(words), prefix.ip_version << 8 | prefix.length);
}

class RouteHistory::Builder {
 public:
  explicit Builder(RouteHistory& history)
      : history_(history), current_(history.prefixes_.size()), last_version_(current_.size()) {
    history_.paths_.emplace_back();
    history_.community_hashes_.push_back(kUnroutedValue);
  }

  void apply_step(const RouteStep& step) {
    RouteTable table = decode_route_table(step.content.view());
    std::vector<uint32_t> path_indexes;
    path_indexes_.reserve(table.paths.size());
    history_.path_texts_.reserve(table.paths.size());
    for (AsPath& path : table.paths) path_indexes.push_back(add_path(path));
    std::vector<uint32_t> community_indexes;
    for (std::string& text : table.community_sets)
      community_indexes.push_back(add_communities(text));
    if (step.is_whole) std::ranges::fill(current_, Attributes());
    size_t index = 0;
    for (const auto& [prefix, path_index, community_index] : table.routes) {
      index = find_prefix_index(history_.prefixes_, index, prefix);
      current_[index] =
          path_index == kWithdrawnPath
              ? Attributes()
              : Attributes{path_indexes[path_index], community_indexes[community_index]};
    }
    if (step.ends_version) end_version();
  }

  void finish_history() {
    group_changes();
    index_prefixes();
  }

 private:
  struct PrefixChange {
    uint32_t prefix_index = 0;
    Change change;
  };

  uint32_t add_path(AsPath& path) {
    const uint64_t hash = hash_route_text(path.text);
    const auto [entry, is_new] = path_indexes_.try_emplace(
        std::tuple(hash, path.origin_as, path.neighbor_as), history_.paths_.size());
    if (is_new) {
      history_.paths_.push_back({hash, path.origin_as, path.neighbor_as});
      history_.path_texts_.try_emplace(hash, std::move(path.text));
    }
    return entry->second;
  }

  uint32_t add_communities(std::string& text) {
    const uint64_t hash = hash_route_text(text);
    const auto [entry, is_new] =
        community_indexes_.try_emplace(hash, history_.community_hashes_.size());
    if (is_new) {
      history_.community_hashes_.push_back(hash);
      history_.community_texts_.emplace(hash, std::move(text));
    }
    return entry->second;
  }

  void end_version() {
    if (version_count_ == 0) {
      reserve_huge_pages(history_.attributes_, current_.size());
      history_.attributes_.assign(current_.begin(), current_.end());
    } else {
      for (uint32_t index = 0; index < current_.size(); ++index) {
        if (current_[index] != last_version_[index])
          changes_.push_back({index, {version_count_, current_[index]}});
      }
    }
    if (changes_.size() > kMaxRouteChangeCount) {
      throw InputError("the period's route tables have more than {} changes; narrow the period",
                       kMaxRouteChangeCount);
    }
    last_version_ = current_;
    ++version_count_;
  }

  // A prefix that no version has is given one change, so that a lookup continues at its parent.
  void group_changes() {
    std::vector<uint32_t> next_indexes(current_.size());
    for (const PrefixChange& change : changes_) ++next_indexes[change.prefix_index];
    reserve_huge_pages(history_.changes_, 2 * changes_.size());
    for (size_t index = 1; index < current_.size(); ++index) {
      Attributes& attributes = history_.attributes_[index];
      const uint32_t change_count = next_indexes[index] + 1;
      if (change_count == 1 && attributes.path_index != 0) continue;
      const auto begin = static_cast<uint32_t>(history_.changes_.size());
      history_.changes_.resize(begin + change_count, {0, attributes});
      attributes = {begin | kHasChangesFlag, change_count};
      next_indexes[index] = begin + 1;
    }
    for (const auto& [index, change] : changes_) history_.changes_[next_indexes[index]++] = change;
  }

  void index_prefixes() {
    AddressMapBuilder builder;
    history_.parent_indexes_.resize(current_.size());
    std::vector<std::pair<uint32_t, NumericAddress>> ancestors;  // With their last addresses.
    for (uint32_t index = 1; index < current_.size(); ++index) {
      const AddressRange range = history_.prefixes_[index].get_range();
      while (!ancestors.empty() && ancestors.back().second < range.first) ancestors.pop_back();
      if (!ancestors.empty()) history_.parent_indexes_[index] = ancestors.back().first;
      ancestors.emplace_back(index, range.last);
      builder.add_range(range, index);
    }
    history_.prefix_indexes_ = builder.build_map();
  }

  RouteHistory& history_;
  // By prefix index.
  std::vector<Attributes> current_;
  std::vector<Attributes> last_version_;
  uint32_t version_count_ = 0;
  std::vector<PrefixChange> changes_;  // Ascending by version.
  absl::flat_hash_map<std::tuple<uint64_t, uint32_t, uint32_t>, uint32_t> path_indexes_;
  absl::flat_hash_map<uint64_t, uint32_t> community_indexes_;
};

RouteHistory::RouteHistory(std::span<const RouteStep> steps)
    : prefixes_(unite_step_prefixes(steps)), attributes_(1) {
  Builder builder(*this);
  for (const RouteStep& step : steps) builder.apply_step(step);
  builder.finish_history();
}

RouteHistory::Attributes RouteHistory::resolve_changes(uint64_t& prefix_index,
                                                       uint32_t version) const {
  for (;; prefix_index = parent_indexes_[prefix_index]) {
    const Attributes stored = attributes_[prefix_index];
    if ((stored.path_index & kHasChangesFlag) == 0) return stored;
    const Change* change = &changes_[stored.path_index & ~kHasChangesFlag];
    for (uint32_t count = stored.community_index; count > 1; count -= count / 2) {
      change += change[count / 2].first_version <= version ? count / 2 : 0;
    }
    if (change->attributes.path_index != 0) return change->attributes;
  }
}

void RouteHistory::find_values(Field field, std::span<const NumericAddress> addresses,
                               const uint32_t* versions, uint64_t* values) const {
  const RouteAttribute attribute = get_route_attribute(field);
  const auto get_source = [&](uint64_t prefix_index, Attributes attributes) -> const void* {
    if (attribute == RouteAttribute::kPrefix) return &prefixes_[prefix_index];
    if (attribute == RouteAttribute::kCommunities)
      return &community_hashes_[attributes.community_index];
    return &paths_[attributes.path_index];
  };
  const auto get_value = [&](uint64_t prefix_index, Attributes attributes) -> uint64_t {
    switch (attribute) {
      case RouteAttribute::kOriginAs:
        return paths_[attributes.path_index].origin_as;
      case RouteAttribute::kNeighborAs:
        return paths_[attributes.path_index].neighbor_as;
      case RouteAttribute::kPrefix:
        return prefix_index == 0 ? kUnroutedValue : hash_route_prefix(prefixes_[prefix_index]);
      case RouteAttribute::kAsPath:
        return paths_[attributes.path_index].hash;
      default:
        return community_hashes_[attributes.community_index];
    }
  };
  // Each loop requests the cache lines that the next one reads.
  while (!addresses.empty()) {
    const size_t count = std::min(addresses.size(), kPrefetchedRouteCount);
    prefix_indexes_.find_values(addresses.first(count), values);
    for (size_t index = 0; index < count; ++index) __builtin_prefetch(&attributes_[values[index]]);
    for (size_t index = 0; index < count && !changes_.empty(); ++index) {
      const uint32_t path_index = attributes_[values[index]].path_index;
      __builtin_prefetch(
          &changes_[path_index >= kHasChangesFlag ? path_index - kHasChangesFlag : 0]);
    }
    std::array<uint32_t, kPrefetchedRouteCount> path_indexes;
    std::array<uint32_t, kPrefetchedRouteCount> community_indexes;
    for (size_t index = 0; index < count; ++index) {
      const Attributes attributes = resolve_changes(values[index], versions[index]);
      path_indexes[index] = attributes.path_index;
      community_indexes[index] = attributes.community_index;
      __builtin_prefetch(get_source(values[index], attributes));
    }
    for (size_t index = 0; index < count; ++index) {
      values[index] =
          versions[index] == kNoVersion
              ? get_unknown_value(field)
              : get_value(values[index], {path_indexes[index], community_indexes[index]});
    }
    addresses = addresses.subspan(count);
    versions += count;
    values += count;
  }
}

const RouteHistory::TextMap& RouteHistory::get_texts(Field field) const {
  return get_route_attribute(field) == RouteAttribute::kAsPath ? path_texts_ : community_texts_;
}

std::string_view RouteHistory::find_text(Field field, uint64_t value, std::string& buffer) const {
  if (value == kUnroutedValue) return kUnroutedText;
  if (get_route_attribute(field) != RouteAttribute::kPrefix) return get_texts(field).at(value);
  std::call_once(prefix_hash_flag_, [&] {
    prefix_indexes_by_hash_.reserve(prefixes_.size());
    for (uint32_t index = 1; index < prefixes_.size(); ++index) {
      prefix_indexes_by_hash_.emplace(hash_route_prefix(prefixes_[index]), index);
    }
  });
  return buffer = prefixes_[prefix_indexes_by_hash_.at(value)].format_prefix();
}

std::vector<uint64_t> RouteHistory::find_matching_values(
    Field field, const std::function<bool(std::string_view text)>& is_match) const {
  std::vector<uint64_t> values;
  for (const auto& [value, text] : get_texts(field)) {
    if (is_match(text)) values.push_back(value);
  }
  return values;
}

}  // namespace flowstitch::collector
