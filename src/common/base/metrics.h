#pragma once

#include <string>
#include <utility>
#include <vector>

namespace flowstitch {

// One Prometheus sample. `name` omits the `flowstitch_` prefix. A name that ends in `_total` is a
// counter; every other one is a gauge.
struct Metric {
  std::string name;
  std::string help;
  double value = 0;
  std::vector<std::pair<std::string, std::string>> labels;
};

using Metrics = std::vector<Metric>;

}  // namespace flowstitch
