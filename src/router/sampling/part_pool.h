#pragma once

#include <algorithm>
#include <cstdint>

#include "router/sampling/zeroed_array.h"

namespace flowstitch::router {

// Counters whose times are microseconds from the epoch's start.
struct Part {
  uint64_t packets;
  uint64_t bytes;
  uint32_t first_us;
  uint32_t last_us;
};

// Fixed storage for one stack of closed parts per record. Most records have none.
class PartPool {
 public:
  using Stack = uint32_t;  // The index of the top node; 0 is the empty stack.

  explicit PartPool(uint32_t capacity) : nodes_(std::min(capacity, kMaxCapacity) + 1) {}

  bool is_full() const { return free_nodes_ == 0 && used_count_ + 1 == nodes_.size(); }

  // The pool must not be full.
  void push_part(Stack& stack, const Part& part) {
    const Stack top = free_nodes_ != 0 ? free_nodes_ : ++used_count_;
    if (free_nodes_ != 0) free_nodes_ = nodes_[top].below;
    nodes_[top] = {part.packets, stack, part.bytes, part.first_us, part.last_us};
    stack = top;
  }

  // Returns the top part of a non-empty stack, and moves `stack` below it without freeing it.
  Part read_part(Stack& stack) const {
    const Node& node = nodes_[stack];
    stack = node.below;
    return {node.packets, node.bytes, node.first_us, node.last_us};
  }

  Part pop_part(Stack& stack) {
    const Stack top = stack;
    const Part part = read_part(stack);
    nodes_[top].below = free_nodes_;
    free_nodes_ = top;
    return part;
  }

  void clear() { used_count_ = free_nodes_ = 0; }

 private:
  static constexpr uint32_t kMaxCapacity = (uint32_t{1} << 24) - 1;

  struct Node {
    uint64_t packets : 40;
    uint64_t below : 24;
    uint64_t bytes;
    uint32_t first_us;
    uint32_t last_us;
  };

  ZeroedArray<Node> nodes_;
  uint32_t used_count_ = 0;
  Stack free_nodes_ = 0;
};

}  // namespace flowstitch::router
