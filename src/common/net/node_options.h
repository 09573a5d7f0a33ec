#pragma once

#include <string>

#include "common/net/node_runtime.h"

namespace flowstitch {

// The options that routers, controllers, collectors and the feed share.
struct NodeOptions {
  std::string config_path;
  std::string data_directory;
  RuntimeOptions runtime;
};

}  // namespace flowstitch
