#include "collector/bgp/route_history.h"

#include <xxhash.h>

#include <algorithm>

namespace flowstitch::collector {
namespace {

constexpr size_t kPrefetchedRouteCount = 128;
constexpr size_t kPrefetchedHashCount = 16;

}  // namespace

uint64_t hash_route_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

uint64_t hash_route_prefix(const RoutePrefix& prefix) {
  const std::array<uint64_t, 2> words = {prefix.high, prefix.low};
  return XXH3_64bits_withSeed(words.data(), sizeof(words), prefix.ip_version << 8 | prefix.length);
}

void RouteHistory::TextList::add_text(std::string_view text, uint64_t hash) {
  hashes.push_back(hash);
  ends.push_back(characters.append(text).size());
}

void RouteHistory::TextList::add_texts(const TextList& other) {
  hashes.insert(hashes.end(), other.hashes.begin(), other.hashes.end());
  for (const size_t end : other.ends) ends.push_back(characters.size() + end);
  characters += other.characters;
}

std::string_view RouteHistory::TextList::get_text(size_t index) const {
  const size_t begin = index == 0 ? 0 : ends[index - 1];
  return std::string_view(characters).substr(begin, ends[index] - begin);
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
      return &community_sets_.hashes[attributes.community_index];
    if (attribute == RouteAttribute::kAsPath) return &paths_.hashes[attributes.path_index];
    return &path_numbers_[attributes.path_index];
  };
  const auto get_value = [&](uint64_t prefix_index, Attributes attributes) -> uint64_t {
    switch (attribute) {
      case RouteAttribute::kOriginAs:
        return path_numbers_[attributes.path_index].origin_as;
      case RouteAttribute::kNeighborAs:
        return path_numbers_[attributes.path_index].neighbor_as;
      case RouteAttribute::kPrefix:
        return prefix_index == 0 ? kUnroutedValue : hash_route_prefix(prefixes_[prefix_index]);
      case RouteAttribute::kAsPath:
        return paths_.hashes[attributes.path_index];
      default:
        return community_sets_.hashes[attributes.community_index];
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

const RouteHistory::TextList& RouteHistory::get_texts(Field field) const {
  return get_route_attribute(field) == RouteAttribute::kAsPath ? paths_ : community_sets_;
}

std::string_view RouteHistory::find_text(Field field, uint64_t value, std::string& buffer) const {
  if (value == kUnroutedValue) return kUnroutedText;
  const bool is_prefix = get_route_attribute(field) == RouteAttribute::kPrefix;
  const TextList& texts = get_texts(field);
  HashIndex& hash_index = hash_indexes_[static_cast<size_t>(get_route_attribute(field))];
  std::call_once(hash_index.flag, [&] {
    const size_t count = is_prefix ? prefixes_.size() : texts.hashes.size();
    const auto get_hash = [&](size_t index) {
      return is_prefix ? hash_route_prefix(prefixes_[index]) : texts.hashes[index];
    };
    hash_index.indexes.reserve(count);
    for (uint32_t index = 1; index < count; ++index) {
      hash_index.indexes.prefetch(get_hash(std::min(index + kPrefetchedHashCount, count - 1)));
      hash_index.indexes.emplace(get_hash(index), index);
    }
  });
  const uint32_t index = hash_index.indexes.at(value);
  if (!is_prefix) return texts.get_text(index);
  return buffer = prefixes_[index].format_prefix();
}

std::vector<uint64_t> RouteHistory::find_matching_values(
    Field field, const std::function<bool(std::string_view text)>& is_match) const {
  const TextList& texts = get_texts(field);
  std::vector<uint64_t> values;
  for (size_t index = 1; index < texts.hashes.size(); ++index) {
    if (is_match(texts.get_text(index))) values.push_back(texts.hashes[index]);
  }
  return values;
}

}  // namespace flowstitch::collector
