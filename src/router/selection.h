#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "router/assignment.h"
#include "router/context_table.h"

namespace flowstitch {

// The union of a router's versions, arranged for the per-packet test.
class Selection {
 public:
  Selection() = default;
  // `versions` is ascending. Adds the contexts that own ranges to `contexts`.
  Selection(std::span<const RouterVersionPointer> versions, ContextTable& contexts);

  // Returns the newest version that grants `position` to `context`, or 0 if none does.
  uint32_t find_version(ContextIndex context, uint32_t position) const {
    if (context >= grants_.size()) return 0;
    const std::vector<Grant>& grants = grants_[context];
    const auto grant = std::ranges::lower_bound(grants, position, {}, &Grant::last);
    return grant != grants.end() && grant->first <= position ? grant->version : 0;
  }

 private:
  struct Grant {
    uint32_t first;
    uint32_t last;  // Inclusive.
    uint32_t version;
  };

  std::vector<std::vector<Grant>> grants_;  // By ContextIndex; sorted and disjoint.
};

}  // namespace flowstitch
