#include "common/formats/router_index.h"

#include "common/base/error.h"
#include "common/formats/text.h"

namespace flowstitch {

RouterIndex::RouterIndex(const std::vector<std::string>& router_names) {
  for (size_t index = 0; index < router_names.size(); ++index) {
    router_ids_.emplace(router_names[index], index);
  }
}

RouterId RouterIndex::get_router_id(std::string_view name) const {
  const auto position = router_ids_.find(name);
  if (position == router_ids_.end()) {
    throw InputError("router {} is not in the topology", quote_text(name));
  }
  return position->second;
}

}  // namespace flowstitch
