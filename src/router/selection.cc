#include "router/selection.h"

#include "base/hash_ranges.h"

namespace flowstitch {

Selection::Selection(std::span<const RouterVersionPointer> versions, ContextTable& contexts) {
  RangesByHops granted;
  for (auto version = versions.rbegin(); version != versions.rend(); ++version) {
    for (const auto& [hops, ranges] : subtract_context_ranges((*version)->ranges, granted)) {
      const ContextIndex context = contexts.find_or_add_context(hops);
      if (context == kNoContext) continue;
      grants_.resize(contexts.get_context_count());
      for (const HashRange& range : ranges) {
        grants_[context].push_back({static_cast<uint32_t>(range.begin),
                                    static_cast<uint32_t>(range.end - 1), (*version)->number});
      }
      granted[hops] = unite_ranges(granted[hops], ranges);
    }
  }
  for (std::vector<Grant>& grants : grants_) std::ranges::sort(grants, {}, &Grant::first);
}

}  // namespace flowstitch
