#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "common/base/context.h"

namespace flowstitch {

// Every router's next hops towards one target. They form no loop, and lead to the target from
// every router that has any. Immutable and thread-safe.
class TargetRoutes {
 public:
  // The next hops of 2^block_shift consecutive routers: one offset into the block for each router,
  // the block's size, and then the hops. Routes share the blocks in which they agree.
  using Block = std::shared_ptr<const uint16_t[]>;  // NOLINT(modernize-avoid-c-arrays)

  TargetRoutes(RouterId target, size_t router_count, int block_shift, std::vector<Block> blocks);

  RouterId get_target() const { return target_; }

  // Ascending by id. Empty if `router` is the target or cannot reach it.
  std::span<const RouterId> get_next_hops(RouterId router) const {
    const uint16_t* block = blocks_[router >> block_shift_].get();
    const uint16_t* offset = block + (router & ((1U << block_shift_) - 1));
    return {block + offset[0], block + offset[1]};
  }

  // The routers that reach the target, each after all of its next hops; the first is the target.
  // The order depends on the next hops alone. It is not by distance.
  std::vector<RouterId> compute_order() const;
  // compute_order, kept from the first call on.
  std::span<const RouterId> get_order() const;

  // The routers whose next hops differ in `other`, ascending. Skips shared blocks, so it is fast.
  // Both must have the same router count.
  std::vector<RouterId> find_changed_routers(const TargetRoutes& other) const;

  const std::vector<Block>& get_blocks() const { return blocks_; }

 private:
  RouterId target_;
  int block_shift_;
  size_t router_count_;
  std::vector<Block> blocks_;
  mutable std::once_flag order_once_;
  mutable std::vector<RouterId> order_;
};

}  // namespace flowstitch
