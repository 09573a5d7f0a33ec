#include "testbed/oracle/sent_class_tables.h"

#include <algorithm>
#include <filesystem>

#include "common/base/file.h"
#include "controller/classes/class_learner.h"
#include "testbed/node/faulty_host.h"

namespace flowstitch::testbed {

SentClassTables::SentClassTables(const std::string& node_directory, const Deployment& deployment) {
  for (const auto& node : std::filesystem::directory_iterator(node_directory)) {
    const std::filesystem::path directory = node.path() / kClassTableDirectoryName;
    if (!std::filesystem::exists(directory)) continue;
    for (const auto& file : std::filesystem::directory_iterator(directory)) {
      if (!file.path().has_extension())
        tables_.push_back(ClassTable::decode_buckets(read_file(file.path())));
    }
  }
  if (tables_.empty()) return;
  std::vector<RouterId> edge_routers;
  for (RouterId router = 0; router < deployment.routers.size(); ++router) {
    if (deployment.routers[router].is_edge && !deployment.routers[router].retired_epoch)
      edge_routers.push_back(router);
  }
  router_classes_ =
      controller::cluster_egress_routers(load_initial_topology(deployment), edge_routers);
}

bool SentClassTables::is_misclassified(const FlowKey& key, RouterId egress) const {
  return std::ranges::any_of(tables_, [&](const ClassTable& table) {
    const AddressClass address_class = table.find_class(hash_destination_prefix(key));
    return address_class != kDefaultClass && address_class != router_classes_[egress];
  });
}

}  // namespace flowstitch::testbed
