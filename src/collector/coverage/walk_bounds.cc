#include "collector/coverage/walk_bounds.h"

#include <algorithm>
#include <array>
#include <deque>
#include <functional>

#include "collector/coverage/weight_profile.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

using VertexId = uint32_t;
using VertexProfiles = std::vector<WeightProfile>;  // Indexed by VertexId.

// Each router has a vertex for each of these. The other vertices are directed links.
enum class Terminal {
  kIngress,
  kEgress,
  kDiscard,
  kUnobservedExit,  // On a lossy link, or at a next hop that may have discarded anything.
};
constexpr size_t kTerminalCount = 4;

constexpr auto kExitTerminals = {Terminal::kEgress, Terminal::kDiscard, Terminal::kUnobservedExit};

enum class Direction { kForward, kBackward };

VertexId get_terminal_vertex(RouterId router, Terminal terminal) {
  return router * kTerminalCount + static_cast<VertexId>(terminal);
}

// Has an arc for each observed context. A router that did not observe all of its traffic may have
// received or passed on anything, so walks end before it and start after it.
class WalkGraph {
 public:
  WalkGraph(const WalkInputs& inputs, ProfileCalculator& calculator)
      : recordings_(inputs.recordings),
        calculator_(calculator),
        vertex_count_(recordings_.routers.size() * kTerminalCount) {
    for (RouterId router = 0; router < recordings_.routers.size(); ++router) {
      for (const uint32_t hops : recordings_.routers[router].observed_hops) {
        add_context(unpack_hops(router, hops));
      }
      if (recordings_.routers[router].is_active && !is_observing(router)) {
        add_unobserved_exit(get_terminal_vertex(router, Terminal::kIngress), router);
      }
    }
    for (const LinkLoss& loss : inputs.link_losses) {
      add_unobserved_exit(find_or_add_link(loss.source, loss.target), loss.source);
    }
  }

  VertexId get_link_vertex(RouterId source, RouterId target) const {
    return link_vertices_.at(pack_hops(source, target));
  }

  // For each vertex, the least weight of the walks between it and a terminal of one of the kinds
  // `roots`, which they start at (kForward) or end at (kBackward). Without a walk it is 1.
  VertexProfiles find_least_weights(std::initializer_list<Terminal> roots, Direction direction) {
    std::vector<std::vector<Arc>> arcs_by_tail(vertex_count_);
    for (Arc arc : arcs_) {
      if (direction == Direction::kBackward) std::swap(arc.tail, arc.head);
      arcs_by_tail[arc.tail].push_back(arc);
    }
    VertexProfiles profiles(vertex_count_, make_covered_profile());
    std::deque<VertexId> queue;
    for (RouterId router = 0; router < recordings_.routers.size(); ++router) {
      for (const Terminal terminal : roots) queue.push_back(get_terminal_vertex(router, terminal));
    }
    for (const VertexId root : queue) profiles[root] = calculator_.make_unowned_profile();

    std::vector<bool> is_queued(vertex_count_);
    WeightProfile lowered;
    for (; !queue.empty(); queue.pop_front()) {
      is_queued[queue.front()] = false;
      for (const Arc& arc : arcs_by_tail[queue.front()]) {
        calculator_.compute_min_max(profiles[arc.head], profiles[arc.tail], *arc.weights, lowered);
        if (lowered == profiles[arc.head]) continue;
        profiles[arc.head] = lowered;
        if (!is_queued[arc.head]) queue.push_back(arc.head);
        is_queued[arc.head] = true;
      }
    }
    return profiles;
  }

 private:
  struct Arc {
    VertexId tail;
    VertexId head;
    const WeightProfile* weights;
  };

  bool is_observing(RouterId hop) const {
    return hop < recordings_.routers.size() && recordings_.routers[hop].has_observed_all;
  }

  void add_context(const Context& context) {
    arcs_.push_back({find_tail(context.previous, context.router),
                     find_head(context.router, context.next),
                     &get_weights(recordings_.find_context(context))});
  }

  void add_unobserved_exit(VertexId tail, RouterId router) {
    arcs_.push_back(
        {tail, get_terminal_vertex(router, Terminal::kUnobservedExit), &get_weights(nullptr)});
  }

  VertexId find_tail(RouterId previous, RouterId router) {
    if (is_observing(previous)) return find_or_add_link(previous, router);
    const bool is_known = previous < recordings_.routers.size();
    return get_terminal_vertex(is_known ? previous : router, Terminal::kIngress);
  }

  VertexId find_head(RouterId router, RouterId next) {
    if (is_observing(next)) return find_or_add_link(router, next);
    if (is_router(next)) return get_terminal_vertex(router, Terminal::kUnobservedExit);
    return get_terminal_vertex(router,
                               next == kDiscardHop ? Terminal::kDiscard : Terminal::kEgress);
  }

  VertexId find_or_add_link(RouterId source, RouterId target) {
    const auto [link, is_new] =
        link_vertices_.try_emplace(pack_hops(source, target), vertex_count_);
    vertex_count_ += is_new;
    return link->second;
  }

  const WeightProfile& get_weights(const ContextRecording* recording) {
    WeightProfile& weights = weights_[recording];
    if (weights.empty()) {
      weights = recording ? calculator_.convert_recording(*recording)
                          : calculator_.make_unowned_profile();
    }
    return weights;
  }

  const EpochRecordings& recordings_;
  ProfileCalculator& calculator_;
  VertexId vertex_count_;
  std::vector<Arc> arcs_;
  absl::flat_hash_map<uint32_t, VertexId> link_vertices_;
  absl::node_hash_map<const ContextRecording*, WeightProfile> weights_;
};

// The least weights at the `terminals` of all routers.
WeightProfile combine_terminals(const VertexProfiles& profiles, size_t router_count,
                                std::initializer_list<Terminal> terminals,
                                ProfileCalculator& calculator) {
  WeightProfile least = make_covered_profile();
  WeightProfile lowered;
  for (RouterId router = 0; router < router_count; ++router) {
    for (const Terminal terminal : terminals) {
      const WeightProfile& profile = profiles[get_terminal_vertex(router, terminal)];
      calculator.compute_min_max(least, profile, profile, lowered);
      least.swap(lowered);
    }
  }
  return least;
}

// What the walks lack within one part of the hash space.
struct PartResult {
  double loss = 0;
  // Whether an unowned hash reaches each kind of exit.
  std::vector<bool> is_unowned_at_link;  // Indexed like WalkInputs::link_losses.
  bool is_unowned_at_egress = false;
  bool is_unowned_at_discard = false;
  bool is_unowned_at_unobserved_exit = false;
};

PartResult evaluate_hash_part(const WalkInputs& inputs, const HashRange& hashes) {
  ProfileCalculator calculator(inputs.timing, inputs.epoch, hashes);
  WalkGraph graph(inputs, calculator);
  const VertexProfiles profiles =
      graph.find_least_weights({Terminal::kIngress}, Direction::kForward);
  const auto combine_exits = [&](std::initializer_list<Terminal> terminals) {
    return combine_terminals(profiles, inputs.recordings.routers.size(), terminals, calculator);
  };
  const auto is_unowned_at = [&](Terminal terminal) {
    return calculator.has_unowned_hash(combine_exits({terminal}));
  };
  PartResult result{.loss = 1 - calculator.compute_coverage(combine_exits(kExitTerminals)),
                    .is_unowned_at_egress = is_unowned_at(Terminal::kEgress),
                    .is_unowned_at_discard = is_unowned_at(Terminal::kDiscard),
                    .is_unowned_at_unobserved_exit = is_unowned_at(Terminal::kUnobservedExit)};
  for (const LinkLoss& loss : inputs.link_losses) {
    result.is_unowned_at_link.push_back(
        calculator.has_unowned_hash(profiles[graph.get_link_vertex(loss.source, loss.target)]));
  }
  return result;
}

// A pass per ingress would be exact. Three passes suffice for a bound, because a pair's walks are
// among those from its ingress, and also among those to its egress.
PairMatrix compute_pair_losses(const WalkInputs& inputs, const HashRange& hashes,
                               std::span<const RouterId> routers) {
  ProfileCalculator calculator(inputs.timing, inputs.epoch, hashes);
  WalkGraph graph(inputs, calculator);
  const auto find_router_weights = [&](std::initializer_list<Terminal> roots, Direction direction) {
    const VertexProfiles profiles = graph.find_least_weights(roots, direction);
    const Terminal end = direction == Direction::kForward ? Terminal::kEgress : Terminal::kIngress;
    std::vector<WeightProfile> weights;
    for (const RouterId router : routers) {
      weights.push_back(calculator.remove_time(profiles[get_terminal_vertex(router, end)]));
    }
    return weights;
  };
  const auto to_egress = find_router_weights({Terminal::kIngress}, Direction::kForward);
  const auto delivered = find_router_weights({Terminal::kEgress}, Direction::kBackward);
  const auto undelivered =
      find_router_weights({Terminal::kDiscard, Terminal::kUnobservedExit}, Direction::kBackward);

  PairMatrix losses(routers.size());
  WeightProfile weights;
  for (size_t ingress = 0; ingress < routers.size(); ++ingress) {
    for (const WeightProfile& egress_weights : to_egress) {
      calculator.compute_min_max(undelivered[ingress], delivered[ingress], egress_weights, weights);
      losses[ingress].push_back(1 - calculator.compute_coverage(weights));
    }
  }
  return losses;
}

// Returns the results of evaluate_part(HashRange) for equal parts of the hash space. Their count is
// fixed, so that all replicas round alike.
auto evaluate_all_parts(const WalkInputs& inputs, const auto& evaluate_part) {
  constexpr size_t kMinPartCount = 8;
  std::vector<decltype(evaluate_part(HashRange()))> results(
      std::max(kMinPartCount, inputs.recordings.class_count));
  const uint64_t width = kHashSpaceSize / results.size();
  run_tasks(results.size(), {inputs.thread_count}, [&](size_t index, size_t /*thread_index*/) {
    results[index] = evaluate_part(HashRange{index * width, (index + 1) * width});
  });
  return results;
}

// With several classes, each part is one of them.
double subtract_loss(size_t class_count, double coverage, double loss) {
  if (class_count == 1) return std::max(coverage - loss, 0.0);
  return std::clamp(1 - loss * static_cast<double>(class_count), 0.0, coverage);
}

}  // namespace

NetworkBound compute_network_bound(const WalkInputs& inputs) {
  const auto parts = evaluate_all_parts(inputs, std::bind_front(evaluate_hash_part, inputs));
  NetworkBound bound{.coverage = 1};
  for (const PartResult& part : parts)
    bound.coverage = subtract_loss(inputs.recordings.class_count, bound.coverage, part.loss);

  for (size_t index = 0; index < inputs.link_losses.size(); ++index) {
    const auto is_unowned = [&](const PartResult& part) { return part.is_unowned_at_link[index]; };
    if (std::ranges::none_of(parts, is_unowned)) continue;
    const LinkLoss& loss = inputs.link_losses[index];
    pb::Gap& gap = bound.gaps.emplace_back(make_gap(loss.source, pb::Gap::LINK_LOSS));
    gap.set_next_router(loss.target);
    gap.set_packet_count(loss.packet_count);
  }
  // Any other gap of a router explains unowned hashes by itself.
  const auto is_overflow = [](const pb::Gap& gap) { return gap.reason() == pb::Gap::OVERFLOW; };
  if (!std::ranges::all_of(inputs.recordings.gaps, is_overflow)) return bound;
  const bool lacks_discards = std::ranges::any_of(parts, &PartResult::is_unowned_at_discard);
  bound.has_unassigned_hash =
      lacks_discards || std::ranges::any_of(parts, &PartResult::is_unowned_at_egress) ||
      (bound.gaps.empty() &&
       std::ranges::any_of(parts, &PartResult::is_unowned_at_unobserved_exit));
  if (lacks_discards) bound.gaps.push_back(make_gap(kNoRouter, pb::Gap::DISCARD));
  return bound;
}

PairMatrix compute_pair_bounds(const WalkInputs& inputs, std::span<const RouterId> routers) {
  const auto compute_losses = [&](const HashRange& hashes) {
    return compute_pair_losses(inputs, hashes, routers);
  };
  PairMatrix bounds(routers.size(), std::vector<double>(routers.size(), 1));
  for (const PairMatrix& losses : evaluate_all_parts(inputs, compute_losses)) {
    for (size_t ingress = 0; ingress < routers.size(); ++ingress) {
      std::ranges::transform(bounds[ingress], losses[ingress], bounds[ingress].begin(),
                             std::bind_front(subtract_loss, inputs.recordings.class_count));
    }
  }
  return bounds;
}

}  // namespace flowstitch::collector
