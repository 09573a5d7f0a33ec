// Set arithmetic on sorted object ids.
#pragma once

#include <algorithm>
#include <iterator>
#include <span>
#include <vector>

#include "common/protocol/object.h"

namespace flowstitch::collector {

inline std::vector<ObjectId> unite_ids(std::span<const ObjectId> left,
                                       std::span<const ObjectId> right) {
  std::vector<ObjectId> ids;
  std::ranges::set_union(left, right, std::back_inserter(ids));
  return ids;
}

inline std::vector<ObjectId> intersect_ids(std::span<const ObjectId> left,
                                           std::span<const ObjectId> right) {
  std::vector<ObjectId> ids;
  std::ranges::set_intersection(left, right, std::back_inserter(ids));
  return ids;
}

inline std::vector<ObjectId> subtract_ids(std::span<const ObjectId> left,
                                          std::span<const ObjectId> right) {
  std::vector<ObjectId> ids;
  std::ranges::set_difference(left, right, std::back_inserter(ids));
  return ids;
}

}  // namespace flowstitch::collector
