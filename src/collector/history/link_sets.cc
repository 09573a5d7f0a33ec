#include "collector/history/link_sets.h"

#include <algorithm>
#include <numeric>

namespace flowstitch::collector {

LinkSets::LinkSets(size_t router_count, std::vector<Ends> links)
    : links_(std::move(links)), offsets_(router_count + 1), word_count_(router_count / 64 + 1) {
  std::ranges::sort(links_);
  links_.erase(std::unique(links_.begin(), links_.end()), links_.end());
  for (const Ends& ends : links_) ++offsets_[ends.first + 1];
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  words_.resize(links_.size() * word_count_);
}

std::optional<size_t> LinkSets::find_link(RouterId source, RouterId target) const {
  if (source >= offsets_.size() - 1) return std::nullopt;
  const auto end = links_.begin() + offsets_[source + 1];
  const auto link =
      std::ranges::lower_bound(links_.begin() + offsets_[source], end, target, {}, &Ends::second);
  if (link == end || link->second != target) return std::nullopt;
  return link - links_.begin();
}

}  // namespace flowstitch::collector
