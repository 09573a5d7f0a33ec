#pragma once

#include <span>
#include <vector>

#include "controller/config/controller_config.h"

namespace flowstitch::controller {

// The demands file, or equal demands between all edge routers that fill a fifth of the budgets.
std::vector<Demand> make_prior_demands(const ControllerConfig& config);

// Returns the matrix closest to `prior`, in relative entropy, in which each router sends and
// receives as many flows as its ingress and egress contexts carry in `loads`. For a uniform prior
// that is the gravity model.
std::vector<Demand> fit_demands(std::vector<Demand> prior, std::span<const ContextLoad> loads,
                                size_t router_count);

}  // namespace flowstitch::controller
