#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "common/base/context.h"

namespace flowstitch::collector {

// A set of routers for each of a fixed list of links, as rows of bits.
class LinkSets {
 public:
  using Ends = std::pair<RouterId, RouterId>;  // Source and target.

  // `links` may repeat. All sets start empty.
  LinkSets(size_t router_count, std::vector<Ends> links);

  size_t get_link_count() const { return links_.size(); }
  size_t get_word_count() const { return word_count_; }
  const Ends& get_ends(size_t link) const { return links_[link]; }
  // Accepts any ids.
  std::optional<size_t> find_link(RouterId source, RouterId target) const;
  // The links of a source have consecutive indexes, from this one on. `source` may be router_count.
  size_t get_first_link(size_t source) const { return offsets_[source]; }

  std::span<uint64_t> get_set(size_t link) { return {&words_[link * word_count_], word_count_}; }
  std::span<const uint64_t> get_set(size_t link) const {
    return {&words_[link * word_count_], word_count_};
  }

 private:
  std::vector<Ends> links_;  // Ascending.
  std::vector<uint32_t> offsets_;
  size_t word_count_;
  std::vector<uint64_t> words_;
};

inline void add_to_set(std::span<uint64_t> set, RouterId router) {
  set[router / 64] |= uint64_t{1} << router % 64;
}

inline bool is_in_set(std::span<const uint64_t> set, RouterId router) {
  return (set[router / 64] >> router % 64 & 1) != 0;
}

// Adds the intersection of `first` and `second` to `set`, and returns whether it has grown.
inline bool add_intersection(std::span<uint64_t> set, std::span<const uint64_t> first,
                             std::span<const uint64_t> second) {
  uint64_t added_bits = 0;
  for (size_t word = 0; word < set.size(); ++word) {
    added_bits |= first[word] & second[word] & ~set[word];
    set[word] |= first[word] & second[word];
  }
  return added_bits != 0;
}

// Calls `visit(item, enqueue)` for each of `items` and for each item that is passed to `enqueue`,
// unless it is already waiting. Items are below `item_count`.
template <typename Visit>
void run_worklist(size_t item_count, std::vector<uint32_t> items, const Visit& visit) {
  std::vector<bool> is_waiting(item_count);
  for (const uint32_t item : items) is_waiting[item] = true;
  const auto enqueue = [&](size_t item) {
    if (!is_waiting[item]) items.push_back(static_cast<uint32_t>(item));
    is_waiting[item] = true;
  };
  while (!items.empty()) {
    for (const uint32_t item : std::exchange(items, {})) {
      is_waiting[item] = false;
      visit(item, enqueue);
    }
  }
}

}  // namespace flowstitch::collector
