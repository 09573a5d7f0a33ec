#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace flowstitch::collector {

// Finds a maximum-weight independent set by dynamic programming. Reuses its buffer.
class IndependentSetSolver {
 public:
  using VertexSet = uint64_t;
  static constexpr size_t kMaxVertexCount = 64;

  struct Vertex {
    VertexSet bit = 0;  // Identifies the vertex.
    VertexSet later_neighbors = 0;
    uint64_t weight = 0;
  };

  // Of the sets with the greatest weight, returns the numerically greatest. It is fast, and exact,
  // if neighbors are close in `vertices`, as for time windows in order. Otherwise the result is
  // still independent, but may weigh less.
  VertexSet find_best_set(std::span<const Vertex> vertices);

 private:
  // The best choice so far among those that exclude the same remaining vertices.
  struct Choice {
    VertexSet excluded = 0;
    uint64_t weight = 0;
    VertexSet members = 0;
  };

  void remove_inferior_choices();

  std::vector<Choice> choices_;
};

}  // namespace flowstitch::collector
