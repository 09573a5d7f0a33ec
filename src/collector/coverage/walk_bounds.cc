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
  struct Arc {
    VertexId tail;
    VertexId head;
    uint32_t recording_index;  // For get_recording.
  };

  explicit WalkGraph(const WalkInputs& inputs)
      : recordings_(inputs.recordings), vertex_count_(recordings_.routers.size() * kTerminalCount) {
    for (RouterId router = 0; router < recordings_.routers.size(); ++router) {
      add_contexts(router);
      if (recordings_.routers[router].is_active && !is_observing(router)) {
        add_unobserved_exit(get_terminal_vertex(router, Terminal::kIngress), router);
      }
    }
    for (const LinkLoss& loss : inputs.link_losses) {
      add_unobserved_exit(find_or_add_link(loss.source, loss.target), loss.source);
    }
  }

  size_t get_router_count() const { return recordings_.routers.size(); }
  size_t get_vertex_count() const { return vertex_count_; }
  VertexId get_link_vertex(RouterId source, RouterId target) const {
    return link_vertices_.at(pack_hops(source, target));
  }
  size_t get_recording_count() const { return arc_recordings_.size(); }
  const ContextRecording& get_recording(uint32_t index) const { return *arc_recordings_[index]; }

  // Indexed by tail. With kBackward, each arc has its ends exchanged.
  using Adjacency = std::vector<std::vector<Arc>>;
  Adjacency list_arcs(Direction direction) const {
    Adjacency arcs_by_tail(vertex_count_);
    for (Arc arc : arcs_) {
      if (direction == Direction::kBackward) std::swap(arc.tail, arc.head);
      arcs_by_tail[arc.tail].push_back(arc);
    }
    return arcs_by_tail;
  }

 private:
  static constexpr uint32_t kUnownedIndex = 0;

  bool is_observing(RouterId hop) const {
    return hop < recordings_.routers.size() && recordings_.routers[hop].has_observed_all;
  }

  void add_contexts(RouterId router) {
    const RouterRecording& recording = recordings_.routers[router];
    const size_t first_index = arc_recordings_.size();
    for (const ContextRecording& context : recording.recordings)
      arc_recordings_.push_back(&context);
    for (const uint32_t hops : recording.observed_hops) {
      const Context context = unpack_hops(router, hops);
      const ContextRecording* found = recordings_.find_context(context);
      arcs_.push_back(
          {find_tail(context.previous, router), find_head(router, context.next),
           found == nullptr
               ? kUnownedIndex
               : static_cast<uint32_t>(first_index + (found - recording.recordings.data()))});
    }
  }

  void add_unobserved_exit(VertexId tail, RouterId router) {
    arcs_.push_back({tail, get_terminal_vertex(router, Terminal::kUnobservedExit), kUnownedIndex});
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

  const EpochRecordings& recordings_;
  VertexId vertex_count_;
  std::vector<Arc> arcs_;
  absl::flat_hash_map<uint32_t, VertexId> link_vertices_;
  const ContextRecording unowned_{{{kHashSpaceSize}}};
  std::vector<const ContextRecording*> arc_recordings_ = {&unowned_};
};

// Propagates weights within one part of the hash space. Not thread-safe.
class WalkSearch {
 public:
  WalkSearch(const WalkGraph& graph, ProfileCalculator& calculator)
      : graph_(graph), calculator_(calculator), weights_(graph.get_recording_count()) {}

  // For each vertex, the least weight of the walks along `arcs` from a terminal of one of the kinds
  // `roots`. Without a walk it is 1.
  VertexProfiles find_least_weights(std::initializer_list<Terminal> roots,
                                    const WalkGraph::Adjacency& arcs) {
    const WeightProfile unowned = calculator_.make_unowned_profile();
    VertexProfiles profiles(graph_.get_vertex_count(), make_covered_profile());
    std::deque<VertexId> queue;
    for (RouterId router = 0; router < graph_.get_router_count(); ++router) {
      for (const Terminal terminal : roots) queue.push_back(get_terminal_vertex(router, terminal));
    }
    for (const VertexId root : queue) profiles[root] = unowned;

    std::vector<bool> is_queued(profiles.size());
    WeightProfile lowered;
    for (; !queue.empty(); queue.pop_front()) {
      is_queued[queue.front()] = false;
      for (const auto& [tail, head, recording_index] : arcs[queue.front()]) {
        if (profiles[head] == unowned || profiles[head] == profiles[tail]) continue;
        calculator_.compute_min_max(profiles[head], profiles[tail], get_weights(recording_index),
                                    lowered);
        if (lowered == profiles[head]) continue;
        profiles[head] = lowered;
        if (!is_queued[head]) queue.push_back(head);
        is_queued[head] = true;
      }
    }
    return profiles;
  }

 private:
  const WeightProfile& get_weights(uint32_t recording_index) {
    WeightProfile& weights = weights_[recording_index];
    if (weights.empty())
      weights = calculator_.convert_recording(graph_.get_recording(recording_index));
    return weights;
  }

  const WalkGraph& graph_;
  ProfileCalculator& calculator_;
  std::vector<WeightProfile> weights_;  // By recording index. Empty until it is needed.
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

PartResult evaluate_hash_part(const WalkInputs& inputs, const WalkGraph& graph,
                              const WalkGraph::Adjacency& arcs, const HashRange& hashes) {
  ProfileCalculator calculator(inputs.timing, inputs.epoch, hashes);
  const VertexProfiles profiles =
      WalkSearch(graph, calculator).find_least_weights({Terminal::kIngress}, arcs);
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
PairMatrix compute_pair_losses(const WalkInputs& inputs, const WalkGraph& graph,
                               const HashRange& hashes, std::span<const RouterId> routers,
                               size_t group_size) {
  ProfileCalculator calculator(inputs.timing, inputs.epoch, hashes);
  WalkSearch search(graph, calculator);
  const auto find_router_weights = [&](std::initializer_list<Terminal> roots, Direction direction) {
    const VertexProfiles profiles = search.find_least_weights(roots, graph.list_arcs(direction));
    const Terminal end = direction == Direction::kForward ? Terminal::kEgress : Terminal::kIngress;
    std::vector<WeightProfile> weights;
    for (size_t index = 0; index < routers.size(); ++index) {
      if (index % group_size == 0) weights.push_back(make_covered_profile());
      const WeightProfile profile =
          calculator.remove_time(profiles[get_terminal_vertex(routers[index], end)]);
      const WeightProfile earlier = weights.back();
      calculator.compute_min_max(earlier, profile, profile, weights.back());
    }
    return weights;
  };
  const auto to_egress = find_router_weights({Terminal::kIngress}, Direction::kForward);
  const auto delivered = find_router_weights({Terminal::kEgress}, Direction::kBackward);
  const auto undelivered =
      find_router_weights({Terminal::kDiscard, Terminal::kUnobservedExit}, Direction::kBackward);

  PairMatrix losses(to_egress.size());
  WeightProfile weights;
  for (size_t ingress = 0; ingress < losses.size(); ++ingress) {
    for (const WeightProfile& egress_weights : to_egress) {
      calculator.compute_min_max(undelivered[ingress], delivered[ingress], egress_weights, weights);
      losses[ingress].push_back(1 - calculator.compute_coverage(weights));
    }
  }
  return losses;
}

// Returns the results of evaluate_part(HashRange) for equal parts of the hash space. Their count is
// fixed, so that all replicas round alike.
auto evaluate_all_parts(size_t thread_count, const auto& evaluate_part) {
  constexpr size_t kPartCount = 8;
  constexpr uint64_t kPartWidth = kHashSpaceSize / kPartCount;
  std::array<decltype(evaluate_part(HashRange())), kPartCount> results;
  run_tasks(kPartCount, {thread_count}, [&](size_t index, size_t /*thread_index*/) {
    results[index] = evaluate_part(HashRange{index * kPartWidth, (index + 1) * kPartWidth});
  });
  return results;
}

double subtract_loss(double coverage, double loss) { return std::max(coverage - loss, 0.0); }

}  // namespace

NetworkBound compute_network_bound(const WalkInputs& inputs) {
  const WalkGraph graph(inputs);
  const WalkGraph::Adjacency arcs = graph.list_arcs(Direction::kForward);
  const auto parts = evaluate_all_parts(inputs.thread_count, [&](const HashRange& hashes) {
    return evaluate_hash_part(inputs, graph, arcs, hashes);
  });
  NetworkBound bound{.coverage = 1};
  for (const PartResult& part : parts) bound.coverage = subtract_loss(bound.coverage, part.loss);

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

PairMatrix compute_pair_bounds(const WalkInputs& inputs, std::span<const RouterId> routers,
                               size_t group_size) {
  const WalkGraph graph(inputs);
  const auto compute_losses = [&](const HashRange& hashes) {
    return compute_pair_losses(inputs, graph, hashes, routers, group_size);
  };
  const size_t group_count = (routers.size() + group_size - 1) / group_size;
  PairMatrix bounds(group_count, std::vector<double>(group_count, 1));
  for (const PairMatrix& losses : evaluate_all_parts(inputs.thread_count, compute_losses)) {
    for (size_t ingress = 0; ingress < group_count; ++ingress) {
      std::ranges::transform(bounds[ingress], losses[ingress], bounds[ingress].begin(),
                             subtract_loss);
    }
  }
  return bounds;
}

}  // namespace flowstitch::collector
