// What the collectors know of revisions and of the nodes' files.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/api_client/client.h"
#include "common/revision/revision.pb.h"

namespace flowstitch::admin {

inline constexpr const char* kRevisionPath = "/v1/revision";

struct ClusterState {
  // The result of select_collectors. Empty if none has answered.
  std::vector<std::shared_ptr<ApiClient>> clients;
  uint64_t newest_number = 0;  // Among all collectors that answered, and the nodes that they know.
  pb::NodeReports reports;     // The revision and each node's report with the greatest number.
  std::string failures;        // A line for each collector that has not answered.
};

// Returns the collectors that are neither cut off nor part of a new shard, best first: those to
// which most nodes report, then those of shard 0 to which more than half as many do.
// `node_counts` has the reporting nodes by the index of each collector that has answered.
std::vector<size_t> select_collectors(const std::map<size_t, size_t>& node_counts);

// Asks all collectors. Once most have answered, it waits only briefly for the others.
ClusterState fetch_cluster_state(const Deployment& deployment);

// Adds the routers' hash keys to the directory. Returns the result of prepare_key_rotation.
uint32_t synchronize_hash_keys(const std::string& config_path);

}  // namespace flowstitch::admin
