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
  // `port_names` are those with which the source was opened.
  InterfaceUpdates(std::string path, RouterId router, std::vector<std::string> port_names)
      : path_(std::move(path)), router_(router), port_names_(std::move(port_names)) {}

  // Throws InputError.
  void apply_deployment(const Deployment& deployment) {
    InterfaceMap map = read_interface_map(path_, deployment.get_router_names(), router_);
    if (map.port_names != port_names_) {
      throw InputError("{} names other ports, which apply only after a restart", path_);
    }
    update_ = std::move(map);
  }

  std::optional<InterfaceMap> take_update() { return std::exchange(update_, std::nullopt); }

 private:
  const std::string path_;
  const RouterId router_;
  const std::vector<std::string> port_names_;
  std::optional<InterfaceMap> update_;
};

}  // namespace flowstitch::router
