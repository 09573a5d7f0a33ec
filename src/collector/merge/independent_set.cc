#include "collector/merge/independent_set.h"

#include <algorithm>
#include <functional>
#include <tuple>

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxChoiceCount = 256;

}  // namespace

IndependentSetSolver::VertexSet IndependentSetSolver::find_best_set(
    std::span<const Vertex> vertices) {
  choices_.assign(1, {});
  for (const Vertex& vertex : vertices) {
    for (size_t index = choices_.size(); index-- > 0;) {
      const Choice choice = choices_[index];
      choices_[index].excluded &= ~vertex.bit;
      if ((choice.excluded & vertex.bit) != 0) continue;
      choices_.push_back({choice.excluded | vertex.later_neighbors, choice.weight + vertex.weight,
                          choice.members | vertex.bit});
    }
    remove_inferior_choices();
  }
  return choices_.front().members;
}

void IndependentSetSolver::remove_inferior_choices() {
  std::ranges::sort(choices_, std::greater<>(), [](const Choice& choice) {
    return std::tuple(choice.excluded, choice.weight, choice.members);
  });
  choices_.erase(std::ranges::unique(choices_, {}, &Choice::excluded).begin(), choices_.end());
  if (choices_.size() <= kMaxChoiceCount) return;
  std::ranges::sort(choices_, std::greater<>(),
                    [](const Choice& choice) { return std::pair(choice.weight, choice.members); });
  choices_.resize(kMaxChoiceCount);
}

}  // namespace flowstitch::collector
