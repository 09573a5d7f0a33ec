#include "controller/estimation/flow_conservation.h"

#include <absl/container/flat_hash_map.h>

namespace flowstitch::controller {
namespace {

// Of an access link's flows, at least this share enters or leaves the network at one of its ends.
constexpr double kMinEdgeShare = 0.9;

struct LinkRates {
  double edge_rate = 0;  // At the link's outer router, the part of outer_rate that ends there.
  double outer_rate = 0;
  double inner_rate = 0;
};

// `outward` is the hop toward the edge: `previous` for ingress links and `next` for egress links.
void reconcile_direction(std::span<TrafficEstimate> traffic, RouterId Context::*outward,
                         RouterId Context::*inward) {
  absl::flat_hash_map<uint32_t, LinkRates> links;  // By outer and inner router.
  for (const TrafficEstimate& entry : traffic) {
    const Context& context = entry.context;
    links[pack_hops(context.*outward, context.router)].inner_rate += entry.new_flow_rate;
    LinkRates& rates = links[pack_hops(context.router, context.*inward)];
    rates.outer_rate += entry.new_flow_rate;
    if (context.*outward == kNoRouter) rates.edge_rate += entry.new_flow_rate;
  }
  for (TrafficEstimate& entry : traffic) {
    const Context& context = entry.context;
    const LinkRates& rates = links[pack_hops(context.*outward, context.router)];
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
