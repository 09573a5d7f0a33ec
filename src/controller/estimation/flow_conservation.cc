#include "controller/estimation/flow_conservation.h"

#include <absl/container/node_hash_map.h>

#include <vector>

namespace flowstitch::controller {
namespace {

// Of an access link's flows, at least this share enters or leaves the network at one of its ends.
constexpr double kMinEdgeShare = 0.9;

struct LinkRates {
  double edge_rate = 0;  // At the link's outer router, the part of outer_rate that ends there.
  double outer_rate = 0;
  double inner_rate = 0;
};

// Consecutive contexts have the same router and few distinct hops, so a small cache serves most.
class LinkRateTable {
 public:
  LinkRates& get_rates(RouterId outer_router, RouterId inner_router) {
    const uint32_t key = pack_hops(outer_router, inner_router);
    auto& [cached_key, rates] = cache_[(outer_router + 2047U * inner_router) % kCacheSize];
    if (rates == nullptr || cached_key != key) {
      cached_key = key;
      rates = &rates_[key];
    }
    return *rates;
  }

 private:
  static constexpr size_t kCacheSize = 8192;

  absl::node_hash_map<uint32_t, LinkRates> rates_;
  std::vector<std::pair<uint32_t, LinkRates*>> cache_{kCacheSize};
};

// `outward` is the hop toward the edge: `previous` for ingress links and `next` for egress links.
void reconcile_direction(std::span<TrafficEstimate> traffic, RouterId Context::*outward,
                         RouterId Context::*inward) {
  LinkRateTable links;
  for (const TrafficEstimate& entry : traffic) {
    const Context& context = entry.context;
    links.get_rates(context.*outward, context.router).inner_rate += entry.new_flow_rate;
    LinkRates& rates = links.get_rates(context.router, context.*inward);
    rates.outer_rate += entry.new_flow_rate;
    if (context.*outward == kNoRouter) rates.edge_rate += entry.new_flow_rate;
  }
  for (TrafficEstimate& entry : traffic) {
    const Context& context = entry.context;
    const LinkRates& rates = links.get_rates(context.*outward, context.router);
    if (rates.inner_rate > 0 && rates.edge_rate > kMinEdgeShare * rates.outer_rate) {
      // An idle link's inner_rate decays toward 0, so outer_rate / inner_rate could overflow.
      entry.new_flow_rate = entry.new_flow_rate / rates.inner_rate * rates.outer_rate;
    }
  }
}

}  // namespace

void reconcile_access_links(std::span<TrafficEstimate> traffic) {
  reconcile_direction(traffic, &Context::next, &Context::previous);
  reconcile_direction(traffic, &Context::previous, &Context::next);
}

}  // namespace flowstitch::controller
