#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "common/base/context.h"

namespace flowstitch {

// Looks up routers by name in constant time.
class RouterIndex {
 public:
  explicit RouterIndex(const std::vector<std::string>& router_names);

  // Throws InputError for an unknown `name`.
  RouterId get_router_id(std::string_view name) const;

 private:
  struct NameHash : std::hash<std::string_view> {
    using is_transparent = void;
  };

  std::unordered_map<std::string, RouterId, NameHash, std::equal_to<>> router_ids_;
};

}  // namespace flowstitch
