#include "testbed/traffic/route_table.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

#include "common/base/huge_pages.h"
#include "common/base/parallel.h"
#include "common/topology/routing.h"

namespace flowstitch::testbed {

// Applies each period's changed next hops to a tree of histories, in which a node is its parent's
// history and one more change.
class RouteTable::Builder {
 public:
  explicit Builder(RouteTable& table) : table_(table), path_lengths_(table.histories_.size()) {}

  // `previous` is null for the first period.
  void add_period(uint32_t period, const Routing& routing, const Routing* previous) {
    children_.clear();
    std::vector<RouterId> routers(table_.router_count_);
    std::iota(routers.begin(), routers.end(), 0);
    for (RouterId target = 0; target < table_.router_count_; ++target) {
      const TargetRoutes& routes = routing.get_routes(target);
      if (previous != nullptr) routers = routes.find_changed_routers(previous->get_routes(target));
      for (const RouterId router : routers) {
        uint32_t& node = table_.histories_[router * table_.router_count_ + target];
        node = find_child(node, period, routes.get_next_hops(router));
      }
      update_path_lengths(routes, routers);
    }
  }

  // Replaces the table's nodes with the numbers of histories, and writes their segments.
  void write_segments(uint32_t last_period) {
    constexpr uint32_t kUnnumbered = UINT32_MAX;
    std::vector<uint32_t> numbers(nodes_.size(), kUnnumbered);
    std::vector<Segment>& segments = table_.segments_;
    table_.segment_offsets_ = {0};
    for (uint32_t& entry : table_.histories_) {
      if (numbers[entry] == kUnnumbered) {
        numbers[entry] = static_cast<uint32_t>(table_.segment_offsets_.size() - 1);
        uint32_t end_period = last_period + 1;
        for (uint32_t index = entry; index != kRootNode; index = nodes_[index].parent) {
          const Node& node = nodes_[index];
          segments.push_back({end_period - 1, node.hop_offset, node.hop_count});
          end_period = node.first_period;
        }
        std::reverse(segments.begin() + table_.segment_offsets_.back(), segments.end());
        table_.segment_offsets_.push_back(static_cast<uint32_t>(segments.size()));
      }
      entry = numbers[entry];
    }
  }

 private:
  static constexpr uint32_t kRootNode = 0;

  struct Node {
    uint32_t parent = kRootNode;
    uint32_t first_period = 0;
    uint32_t hop_offset = 0;
    uint32_t hop_count = 0;
  };

  uint32_t find_child(uint32_t parent, uint32_t period, std::span<const RouterId> hops) {
    const absl::string_view key(reinterpret_cast<const char*>(hops.data()), hops.size_bytes());
    const auto [offset, is_new_set] = hop_offsets_.try_emplace(key, table_.hops_.size());
    if (is_new_set) table_.hops_.insert(table_.hops_.end(), hops.begin(), hops.end());
    const uint32_t hop_offset = hops.empty() ? 0 : offset->second;
    const auto [child, is_new] = children_.try_emplace({parent, hop_offset}, nodes_.size());
    if (is_new) nodes_.push_back({parent, period, hop_offset, static_cast<uint32_t>(hops.size())});
    return child->second;
  }

  // The lengths are the only solution of their equations, so they stay if those of the changed
  // routers do.
  void update_path_lengths(const TargetRoutes& routes, std::span<const RouterId> changed_routers) {
    const std::span<uint16_t> lengths =
        std::span(path_lengths_)
            .subspan(routes.get_target() * table_.router_count_, table_.router_count_);
    const auto compute_length = [&](RouterId router) {
      uint16_t length = 0;
      for (const RouterId next : routes.get_next_hops(router)) {
        length = std::max(length, lengths[next]);
      }
      return static_cast<uint16_t>(length + 1);
    };
    const auto is_unchanged = [&](RouterId id) { return compute_length(id) == lengths[id]; };
    if (std::ranges::all_of(changed_routers, is_unchanged)) return;
    std::ranges::fill(lengths, 1);
    for (const RouterId router : routes.compute_order()) lengths[router] = compute_length(router);
    table_.max_path_length_ = std::max<size_t>(table_.max_path_length_, std::ranges::max(lengths));
  }

  RouteTable& table_;
  std::vector<Node> nodes_ = {{}};
  absl::flat_hash_map<std::string, uint32_t> hop_offsets_;  // By the bytes of a set of next hops.
  // The nodes of the current period, by their parent and hop_offset.
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, uint32_t> children_;
  std::vector<uint16_t> path_lengths_;  // Of the longest route, in routers; by target and router.
};

RouteTable::RouteTable(const Scenario& scenario)
    : router_count_(scenario.topology.get_router_count()) {
  reserve_huge_pages(histories_, router_count_ * router_count_);
  histories_.resize(router_count_ * router_count_);
  constexpr size_t kMaxThreadCount = 8;
  constexpr size_t kRoutersPerThread = 128;
  const ThreadOptions threads{
      get_usable_core_count(std::min(kMaxThreadCount, 1 + router_count_ / kRoutersPerThread))};
  Builder builder(*this);
  Topology topology = scenario.topology;
  Routing previous(topology);
  previous.compute_all_routes(threads);
  builder.add_period(0, previous, nullptr);
  uint32_t period = 0;
  for (const Scenario::LinkChange& change : scenario.link_changes) {
    change.apply_to(topology);
    const Routing routing(topology, previous);
    routing.compute_all_routes(threads);
    builder.add_period(++period, routing, &previous);
    previous = routing;
  }
  builder.write_segments(period);
}

void StableRoutes::set_periods(PeriodRange periods) {
  if (periods == periods_ && !hop_sets_.empty()) return;
  periods_ = periods;
  hop_sets_.resize(table_.segment_offsets_.size() - 1);
  for (uint32_t history = 0; history < hop_sets_.size(); ++history) {
    const RouteTable::Segment& segment = *table_.find_segment(history, periods.first);
    const bool is_stable = segment.last_period >= periods.last && segment.hop_count > 0;
    hop_sets_[history] = is_stable ? HopSet{segment.hop_offset, segment.hop_count} : HopSet{};
  }
}

}  // namespace flowstitch::testbed
