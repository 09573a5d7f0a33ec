#pragma once

#include <vector>

#include "collector/coverage/path_evaluation.h"

namespace flowstitch::collector {

struct EvaluatedPath {
  uint32_t suffix_index = 0;  // For SuffixTree::get_path.
  RouterId ingress = 0;
  PathCoverage result;
};

// The suffixes of all paths to one egress router, in depth-first order. The contexts of an egress
// exceed the CPU's cache, and this array lets the evaluation prefetch them. Not thread-safe.
class SuffixTree {
 public:
  explicit SuffixTree(const ContextIndex& index) : index_(index), stack_(index) {}

  // For the selected egress of `paths`. Returns false if it has more than `max_suffix_count`.
  bool build_tree(PathEnumerator& paths, size_t max_suffix_count);

  // Calls `visit_path(const EvaluatedPath&)` for each path. It evaluates those that contain a
  // router with `is_changed`, and calls `get_former_result(path_index)` for the others.
  void evaluate_paths(const std::vector<bool>& is_changed, const auto& get_former_result,
                      const auto& visit_path) {
    mark_suffixes(is_changed);
    find_contexts();
    size_t path_index = 0;
    for (uint32_t index = 0; index < suffixes_.size(); ++index) {
      prefetch_suffixes_after(index);
      const Suffix& suffix = suffixes_[index];
      if (suffix.is_needed && index > 0) {
        stack_.push_hop(suffix.hop_count - 2, suffix.next_context, false);
      }
      if (!suffix.is_path) continue;
      if (suffix.is_changed) stack_.push_hop(suffix.hop_count - 1, suffix.ingress_context, true);
      visit_path(EvaluatedPath{index, suffix.router,
                               suffix.is_changed ? stack_.evaluate_hops(suffix.states->intervals)
                                                 : get_former_result(path_index)});
      ++path_index;
    }
  }

  // The result is valid until the next call.
  RoutedPath get_path(uint32_t suffix_index);

 private:
  struct Suffix {
    RouterId router = kNoRouter;  // Its first.
    RouterId next = kNoRouter;
    uint16_t hop_count = 1;
    bool is_path = false;       // `router` is an edge router.
    bool is_changed = false;    // It contains a changed router.
    bool is_needed = false;     // It, or a longer suffix that ends with it, is changed.
    uint32_t parent_index = 0;  // The suffix from `next` on.
    const StateGroup* states = nullptr;
    const IndexedContext* next_context = nullptr;     // Of `next`, for packets from `router`.
    const IndexedContext* ingress_context = nullptr;  // Of `router`.
  };

  void add_suffixes(PathEnumerator& paths, const Suffix& suffix);
  void mark_suffixes(const std::vector<bool>& is_changed);
  void find_contexts();
  void prefetch_suffixes_after(size_t index) const;

  const ContextIndex& index_;
  SuffixStack stack_;
  size_t max_suffix_count_ = 0;
  std::vector<Suffix> suffixes_;
  std::vector<RouterId> path_routers_;
};

}  // namespace flowstitch::collector
