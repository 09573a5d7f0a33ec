#pragma once

#include <span>

#include "common/base/context.h"

namespace flowstitch::controller {

// Calls visit(left_entry, right_entry) once for each context of either list. Both are ascending by
// Context::pack(). A list that lacks the context contributes an entry with default values.
template <typename Left, typename Right, typename Visitor>
void join_by_context(std::span<const Left> left, std::span<const Right> right,
                     const Visitor& visit) {
  const Left* first = left.data();
  const Right* second = right.data();
  const Left* const first_end = first + left.size();
  const Right* const second_end = second + right.size();
  while (first != first_end || second != second_end) {
    const uint64_t first_key = first == first_end ? UINT64_MAX : first->context.pack();
    const uint64_t second_key = second == second_end ? UINT64_MAX : second->context.pack();
    if (first_key < second_key) {
      visit(*first, Right{first->context});
    } else if (second_key < first_key) {
      visit(Left{second->context}, *second);
    } else {
      visit(*first, *second);
    }
    first += first_key <= second_key;
    second += second_key <= first_key;
  }
}

}  // namespace flowstitch::controller
