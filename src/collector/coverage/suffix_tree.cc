#include "collector/coverage/suffix_tree.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

constexpr size_t kCacheLineBytes = 64;
constexpr size_t kPrefetchDistance = 4;  // In suffixes, for each indirection.
constexpr size_t kMaxPrefetchedTileBytes = 8 * kCacheLineBytes;

[[gnu::always_inline]] inline void prefetch_bytes(std::span<const std::byte> bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(bytes.data() + offset);
  }
}

}  // namespace

bool SuffixTree::build_tree(PathEnumerator& paths, size_t max_suffix_count) {
  max_suffix_count_ = max_suffix_count;
  suffixes_.clear();
  add_suffixes(paths, {.router = paths.get_egress(), .states = &paths.get_all_states()});
  return suffixes_.size() <= max_suffix_count_;
}

RoutedPath SuffixTree::get_path(uint32_t suffix_index) {
  path_routers_.resize(suffixes_[suffix_index].hop_count);
  uint32_t index = suffix_index;
  for (RouterId& router : path_routers_) {
    router = suffixes_[index].router;
    index = suffixes_[index].parent_index;
  }
  return {path_routers_, suffixes_[suffix_index].states->intervals};
}

void SuffixTree::add_suffixes(PathEnumerator& paths, const Suffix& suffix) {
  if (suffixes_.size() > max_suffix_count_) return;
  const auto index = static_cast<uint32_t>(suffixes_.size());
  suffixes_.emplace_back(suffix).is_path = paths.is_edge(suffix.router);
  paths.visit_previous_hops(
      suffix.router, *suffix.states, [&](RouterId previous, const StateGroup& states) {
        add_suffixes(paths, {.router = previous,
                             .next = suffix.router,
                             .hop_count = static_cast<uint16_t>(suffix.hop_count + 1),
                             .parent_index = index,
                             .states = &states});
      });
}

void SuffixTree::mark_suffixes(const std::vector<bool>& is_changed) {
  for (Suffix& suffix : suffixes_) {
    suffix.is_needed = suffix.is_changed =
        is_changed[suffix.router] || suffixes_[suffix.parent_index].is_changed;
  }
  for (auto suffix = suffixes_.rbegin(); suffix != suffixes_.rend(); ++suffix) {
    if (suffix->is_needed) suffixes_[suffix->parent_index].is_needed = true;
  }
}

void SuffixTree::find_contexts() {
  const auto get_next_context = [&](const Suffix& suffix) {
    return Context{suffix.router, suffix.next, suffixes_[suffix.parent_index].next};
  };
  for (size_t index = 0; index < suffixes_.size(); ++index) {
    const Suffix& later = suffixes_[std::min(index + 2 * kPrefetchDistance, suffixes_.size() - 1)];
    if (later.is_needed) {
      index_.prefetch_context(get_next_context(later));
      index_.prefetch_context({kNoRouter, later.router, later.next});
    }
    Suffix& suffix = suffixes_[index];
    if (!suffix.is_needed) continue;
    suffix.next_context = index_.find_context(get_next_context(suffix));
    suffix.ingress_context = index_.find_context({kNoRouter, suffix.router, suffix.next});
  }
}

// Without the attribute, GCC finds that the function has no effect and omits its calls.
[[gnu::noipa]] void SuffixTree::prefetch_suffixes_after(size_t index) const {
  if (index + 2 * kPrefetchDistance >= suffixes_.size()) return;
  const Suffix& far = suffixes_[index + 2 * kPrefetchDistance];
  for (const IndexedContext* context : {far.next_context, far.ingress_context}) {
    if (context != nullptr) prefetch_bytes(std::as_bytes(std::span(context, 1)));
  }
  const Suffix& near = suffixes_[index + kPrefetchDistance];
  for (const IndexedContext* context : {near.next_context, near.ingress_context}) {
    if (context == nullptr) continue;
    __builtin_prefetch(context->terms.data());
    const auto tiles = std::as_bytes(context->held_tiles);
    prefetch_bytes(tiles.first(std::min(tiles.size(), kMaxPrefetchedTileBytes)));
  }
}

}  // namespace flowstitch::collector
