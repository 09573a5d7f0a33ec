#include "common/topology/target_routes.h"

#include <algorithm>
#include <utility>

namespace flowstitch {

TargetRoutes::TargetRoutes(RouterId target, size_t router_count, int block_shift,
                           std::vector<Block> blocks)
    : target_(target),
      block_shift_(block_shift),
      router_count_(router_count),
      blocks_(std::move(blocks)) {}

// A depth-first search from each router, in post-order.
std::vector<RouterId> TargetRoutes::compute_order() const {
  std::vector<RouterId> order = {target_};
  order.reserve(router_count_);
  std::vector<uint8_t> is_listed(router_count_);
  is_listed[target_] = 1;
  std::vector<std::pair<RouterId, std::span<const RouterId>>> stack;
  for (RouterId first = 0; first < router_count_; ++first) {
    if (is_listed[first] != 0) continue;
    RouterId router = first;
    std::span<const RouterId> hops = get_next_hops(router);
    if (hops.empty()) continue;
    while (true) {
      while (!hops.empty() && is_listed[hops.front()] != 0) hops = hops.subspan(1);
      if (!hops.empty()) {
        stack.emplace_back(router, hops.subspan(1));
        router = hops.front();
        hops = get_next_hops(router);
        continue;
      }
      is_listed[router] = 1;
      order.push_back(router);
      if (stack.empty()) break;
      std::tie(router, hops) = stack.back();
      stack.pop_back();
    }
  }
  return order;
}

std::span<const RouterId> TargetRoutes::get_order() const {
  std::call_once(order_once_, [this] { order_ = compute_order(); });
  return order_;
}

std::vector<RouterId> TargetRoutes::find_changed_routers(const TargetRoutes& other) const {
  std::vector<RouterId> routers;
  for (size_t index = 0; index < blocks_.size() && this != &other; ++index) {
    if (block_shift_ == other.block_shift_ && blocks_[index] == other.blocks_[index]) continue;
    const size_t end = std::min((index + 1) << block_shift_, router_count_);
    for (auto router = static_cast<RouterId>(index << block_shift_); router < end; ++router) {
      if (!std::ranges::equal(get_next_hops(router), other.get_next_hops(router))) {
        routers.push_back(router);
      }
    }
  }
  return routers;
}

}  // namespace flowstitch
