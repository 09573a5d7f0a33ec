// Enforces the budgets of the linear program by the exponential method of multipliers: each router
// has a price per record, which rises while its load exceeds its budget and falls otherwise.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

// The unit of prices and costs is the value of one recorded flow.
class BudgetPrices {
 public:
  explicit BudgetPrices(const PlanningProblem& problem) {
    for (size_t router = 0; router < problem.input.routers.size(); ++router) {
      routers_.push_back({std::max(problem.get_usable_budget(router), 1.0), kInitialPrice});
    }
  }

  // An excess of 1 / `stiffness` of a budget multiplies the marginal price by e.
  void set_stiffness(double stiffness) { stiffness_ = stiffness; }

  double compute_cost(size_t router, double load) const {
    const auto [budget, price] = routers_[router];
    const double exponent = stiffness_ * (load / budget - 1);
    const double limited = std::min(exponent, kMaxExponent);
    return price * budget / stiffness_ * std::exp(limited) * (1 + exponent - limited);
  }

  // With `step` 1, the price becomes the marginal price at `load`.
  void update_price(size_t router, double load, double step) {
    auto& [budget, price] = routers_[router];
    const double exponent =
        std::clamp(stiffness_ * (load / budget - 1), kMinExponent, kMaxExponent);
    price = std::clamp(price * std::exp(step * exponent), kMinPrice, kMaxPrice);
  }

  // What the router's whole budget is worth. 0 if it is not a limit.
  double get_budget_value(size_t router) const {
    return (routers_[router].price - kMinPrice) * routers_[router].budget;
  }

 private:
  struct Router {
    double budget;
    double price;
  };

  static constexpr double kInitialPrice = 0.5;
  static constexpr double kMinPrice = 0.02;  // From 0, no multiplication would recover.
  static constexpr double kMaxPrice = 1e5;
  static constexpr double kMinExponent = -3;
  static constexpr double kMaxExponent = 2;

  std::vector<Router> routers_;
  double stiffness_ = 1;
};

}  // namespace flowstitch::controller
