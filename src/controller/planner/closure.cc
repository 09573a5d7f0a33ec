#include "controller/planner/closure.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace flowstitch::controller {
namespace {

constexpr uint32_t kUnreached = UINT32_MAX;
constexpr double kRelativeTolerance = 1e-12;

}  // namespace

std::vector<uint32_t> ClosureSolver::find_closure(std::span<const double> weights,
                                                  std::span<const ClosureArc> arcs) {
  excesses_.assign(weights.begin(), weights.end());
  tolerance_ = 0;
  for (const double weight : weights) tolerance_ += kRelativeTolerance * std::max(weight, 0.0);
  if (tolerance_ == 0) return {};
  build_residual_graph(arcs);
  while (compute_distances()) {
    next_arcs_ = first_arcs_;
    for (const uint32_t vertex : reached_vertices_) {
      if (distances_[vertex] != 0) break;
      excesses_[vertex] -= push_flow(vertex, excesses_[vertex]);
    }
  }
  return reached_vertices_;
}

void ClosureSolver::build_residual_graph(std::span<const ClosureArc> arcs) {
  first_arcs_.assign(excesses_.size() + 1, 0);
  for (const ClosureArc& arc : arcs) {
    ++first_arcs_[arc.tail + 1];
    ++first_arcs_[arc.head + 1];
  }
  std::partial_sum(first_arcs_.begin(), first_arcs_.end(), first_arcs_.begin());
  next_arcs_ = first_arcs_;
  residual_arcs_.resize(2 * arcs.size());
  for (const ClosureArc& arc : arcs) {
    const uint32_t forward_index = next_arcs_[arc.tail]++;
    const uint32_t reverse_index = next_arcs_[arc.head]++;
    residual_arcs_[forward_index] = {arc.head, reverse_index, arc.penalty};
    residual_arcs_[reverse_index] = {arc.tail, forward_index, 0};
  }
}

bool ClosureSolver::compute_distances() {
  distances_.assign(excesses_.size(), kUnreached);
  reached_vertices_.clear();
  for (uint32_t vertex = 0; vertex < excesses_.size(); ++vertex) {
    if (excesses_[vertex] <= tolerance_) continue;
    distances_[vertex] = 0;
    reached_vertices_.push_back(vertex);
  }
  bool has_reached_deficit = false;
  for (size_t position = 0; position < reached_vertices_.size(); ++position) {
    const uint32_t vertex = reached_vertices_[position];
    has_reached_deficit |= excesses_[vertex] < -tolerance_;
    for (uint32_t index = first_arcs_[vertex]; index < first_arcs_[vertex + 1]; ++index) {
      const ResidualArc& arc = residual_arcs_[index];
      if (arc.capacity <= tolerance_ || distances_[arc.head] != kUnreached) continue;
      distances_[arc.head] = distances_[vertex] + 1;
      reached_vertices_.push_back(arc.head);
    }
  }
  return has_reached_deficit;
}

double ClosureSolver::push_flow(uint32_t vertex, double limit) {
  double sent = std::clamp(-excesses_[vertex], 0.0, limit);
  excesses_[vertex] += sent;
  for (uint32_t& index = next_arcs_[vertex];
       limit - sent > tolerance_ && index < first_arcs_[vertex + 1]; ++index) {
    ResidualArc& arc = residual_arcs_[index];
    if (arc.capacity <= tolerance_ || distances_[arc.head] != distances_[vertex] + 1) continue;
    const double flow = push_flow(arc.head, std::min(limit - sent, arc.capacity));
    arc.capacity -= flow;
    residual_arcs_[arc.reverse_index].capacity += flow;
    sent += flow;
    if (limit - sent <= tolerance_) break;  // This arc may have capacity left for the next call.
  }
  return sent;
}

}  // namespace flowstitch::controller
