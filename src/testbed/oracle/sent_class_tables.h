// The class tables of a run, which tell for which egress routers a flow's ranges were planned.
#pragma once

#include <string>
#include <vector>

#include "common/config/deployment.h"
#include "common/flow/class_table.h"

namespace flowstitch::testbed {

class SentClassTables {
 public:
  SentClassTables() = default;
  // `node_directory` has the working directory of each node.
  SentClassTables(const std::string& node_directory, const Deployment& deployment);

  // True if some table gives the destination of `key` a class to which `egress` does not belong.
  bool is_misclassified(const FlowKey& key, RouterId egress) const;

 private:
  std::vector<ClassTable> tables_;
  std::vector<AddressClass> router_classes_;
};

}  // namespace flowstitch::testbed
