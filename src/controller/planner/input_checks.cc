#include "controller/planner/input_checks.h"

#include <algorithm>
#include <cmath>

#include "common/base/error.h"

namespace flowstitch::controller {
namespace {

void check_count(double count, const char* name) {
  if (!std::isfinite(count) || count < 0) {
    throw InputError("{} is {}; it must be finite and not negative", name, count);
  }
}

void check_router(RouterId router, const Topology& topology) {
  if (router >= topology.get_router_count()) {
    throw InputError("router id {} is not below the router count {}", router,
                     topology.get_router_count());
  }
}

}  // namespace

void check_demands(std::span<const Demand> demands, const Topology& topology) {
  for (const Demand& demand : demands) {
    check_router(std::max(demand.source, demand.target), topology);
    check_count(demand.flow_count, "flow_count");
  }
}

void check_plan_input(const PlanInput& input) {
  if (input.routers.size() != input.topology.get_router_count()) {
    throw InputError("the input has {} router capacities for {} routers", input.routers.size(),
                     input.topology.get_router_count());
  }
  for (const RouterCapacity& capacity : input.routers) {
    check_count(capacity.record_budget, "record_budget");
  }
  for (const RouterId router : input.edge_routers) check_router(router, input.topology);
  for (const ContextLoad& load : input.loads) check_count(load.flow_count, "flow_count");
  check_demands(input.demands, input.topology);
}

}  // namespace flowstitch::controller
