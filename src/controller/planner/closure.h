// Maximum-weight closure, by a minimum cut (Dinic's algorithm).
#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

namespace flowstitch::controller {

// A set that contains `tail` and not `head` loses `penalty`.
struct ClosureArc {
  uint32_t tail = 0;
  uint32_t head = 0;
  double penalty = std::numeric_limits<double>::infinity();
};

// Keeps its buffers between calls, because a solve makes hundreds of them on small graphs.
class ClosureSolver {
 public:
  // Returns the smallest set of vertices that maximizes the sum of `weights` minus penalties.
  std::vector<uint32_t> find_closure(std::span<const double> weights,
                                     std::span<const ClosureArc> arcs);

 private:
  struct ResidualArc {
    uint32_t head = 0;
    uint32_t reverse_index = 0;
    double capacity = 0;
  };

  void build_residual_graph(std::span<const ClosureArc> arcs);
  // Searches from all vertices with excess. Returns true if it reaches a vertex with a deficit.
  bool compute_distances();
  // Sends up to `limit` from `vertex` to deficits, along arcs of ascending distance.
  double push_flow(uint32_t vertex, double limit);

  std::vector<double> excesses_;  // Negative for a deficit.
  std::vector<uint32_t> first_arcs_;
  std::vector<uint32_t> next_arcs_;
  std::vector<ResidualArc> residual_arcs_;
  std::vector<uint32_t> distances_;
  std::vector<uint32_t> reached_vertices_;
  double tolerance_ = 0;
};

}  // namespace flowstitch::controller
