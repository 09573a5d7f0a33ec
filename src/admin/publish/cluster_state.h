// What the collectors know of revisions and of the nodes' files.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "admin/publish/working_copy.h"
#include "common/api_client/client.h"

namespace flowstitch::admin {

inline constexpr const char* kRevisionPath = "/v1/revision";

struct ClusterState {
  // The result of select_collectors. Empty if none has answered.
  std::vector<std::shared_ptr<ApiClient>> clients;
  KnownRevisions known;
  std::map<std::string, pb::NodeReport> reports;  // By node: the one with the greatest number.
  std::string failures;  // A line for each collector that has not answered.
};

// Returns the collectors of shard 0, beginning with the one to which most nodes report.
// `node_counts` has the reporting nodes by the index of each collector that has answered.
std::vector<size_t> select_collectors(const std::map<size_t, size_t>& node_counts);

// Asks all collectors. Once most have answered, it waits only briefly for the others.
ClusterState fetch_cluster_state(const Deployment& deployment);

// The greatest id among the routers' keys, or the time in Unix seconds if some active router's keys
// are unknown.
uint32_t find_max_used_key_id(const Deployment& deployment, const ClusterState& cluster,
                              int64_t now_us);

// Adds the published hash keys to the directory. Returns the result of find_max_used_key_id.
uint32_t synchronize_hash_keys(const std::string& config_path);

}  // namespace flowstitch::admin
