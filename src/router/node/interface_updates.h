#pragma once

#include <optional>
#include <string>
#include <utility>

#include "common/base/error.h"
#include "common/config/deployment.h"
#include "router/live/interface_map.h"

namespace flowstitch::router {

// Rereads a router's interfaces.csv for each revision, and holds the result for its live source.
class InterfaceUpdates {
 public:
  InterfaceUpdates(std::string path, RouterId router) : path_(std::move(path)), router_(router) {}

  // Throws InputError.
  void apply_deployment(const Deployment& deployment) {
    update_ = read_interface_map(path_, deployment.get_router_names(), router_);
  }

  std::optional<InterfaceMap> take_update() { return std::exchange(update_, std::nullopt); }

 private:
  const std::string path_;
  const RouterId router_;
  std::optional<InterfaceMap> update_;
};

}  // namespace flowstitch::router
