// Three production controllers and the collectors' version services in simulated time, with model
// routers.
#pragma once

#include <functional>
#include <map>
#include <random>
#include <set>

#include "collector/versions/version_service.h"
#include "controller/node/controller.h"
#include "tests/controller/model/model_router.h"
#include "tests/support/memory_etcd.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::controller {

// Replaces the expected flow counts of the model routers with another model of their tables.
class LoadSource {
 public:
  virtual ~LoadSource() = default;
  virtual void advance_time(int64_t now_us) = 0;
  virtual void accept_assignment(RouterId router, const pb::Assignment& assignment) = 0;
  virtual pb::RouterLoad make_load(RouterId router) const = 0;
};

struct ModelOptions {
  uint64_t seed = 1;
  uint16_t controller_count = 3;
  // Each message from a controller to a router has a uniform delay, and passes no earlier one.
  int64_t min_delivery_us = kSecondUs;
  int64_t max_delivery_us = 8 * kSecondUs;
  // If set, solves have deadlines, and the time that a task takes passes in the simulation too.
  bool uses_real_time = false;
  LoadSource* load_source = nullptr;
};

class ModelCluster {
 public:
  // Runs one epoch without traffic, which ends at get_traffic_start_us().
  ModelCluster(const ControllerConfig& config, std::vector<Demand> demands,
               const ModelOptions& options = {});
  ~ModelCluster();

  static int64_t get_traffic_start_us(const Timing& timing);

  // Returns the time that has passed.
  int64_t run_step();
  // Calls `check_state` after every step.
  void run_epochs(double epoch_count, const std::function<void()>& check_state = {});

  void set_topology(const Topology& topology);
  // The feed restarts and then reports `incarnation`.
  void restart_feed(uint64_t incarnation);
  void set_controller_clock_offset(int64_t offset_us) { controller_offset_us_ = offset_us; }
  // Applies to the writes that leaders start from now on, and not to their leases.
  void set_etcd_write_delay(int64_t delay_us) { etcd_write_delay_us_ = delay_us; }
  void set_surge(std::vector<Demand> added_demands);
  void set_partitioned(NodeId node, bool is_partitioned);
  // Like a partition, but the node's connections close.
  void stop_node(NodeId node) {
    stopped_nodes_.insert(node);
    set_partitioned(node, true);
  }
  // Only the handshakes change.
  void set_former_release(NodeId node) { former_release_nodes_.insert(node); }
  // Partitions two of its replicas, and makes its quorum reads fail.
  void set_shard_quorum(uint16_t shard, bool has_quorum);
  void restart_controller(uint16_t index);
  void restart_router(RouterId router);
  void deliver_message(NodeId source, NodeId destination, const Message& message);

  ModelRouter& get_router(RouterId router) { return routers_[router]; }
  EtcdClient& get_etcd() { return etcd_; }
  MemoryObjectStore& get_store(uint16_t shard = 0) { return stores_[shard]; }
  int64_t get_time_us() const { return now_us_; }
  Epoch get_epoch() const { return config_.timing.get_epoch(now_us_); }
  pb::ControllerStatus get_status() const { return services_[0]->get_leader_status()->status; }
  double sum_shed_counts() const;
  NodeId get_leader() const;
  std::vector<pb::VersionInfo> list_versions() const;

  // The share of hashes that the routers of `path` record at this moment.
  double compute_coverage(const std::vector<RouterId>& path) const;

 private:
  class Node;

  void store_upload(NodeId source, NodeId collector, const Message& message);
  void send_report(RouterId router, bool has_load);
  void send_feed_update();
  void advance_routers();
  void update_loads();
  std::unique_ptr<Controller> make_controller(uint16_t index);
  Node& get_node(NodeId id);

  ControllerConfig config_;
  ModelOptions options_;
  std::mt19937_64 random_;
  int64_t now_us_;
  int64_t controller_offset_us_ = 0;
  int64_t etcd_write_delay_us_ = 0;
  std::multimap<int64_t, std::function<void()>> events_;
  std::set<NodeId> partitioned_nodes_;
  std::set<NodeId> stopped_nodes_;
  std::set<NodeId> former_release_nodes_;
  std::map<NodeId, std::unique_ptr<Node>> nodes_;
  MemoryEtcd etcd_;
  std::map<uint16_t, MemoryObjectStore> stores_;                      // By shard.
  std::vector<std::unique_ptr<collector::VersionService>> services_;  // By collector.
  std::vector<std::unique_ptr<Controller>> controllers_;
  std::vector<ModelRouter> routers_;

  Planner planner_;
  pb::TopologyUpdate feed_update_;
  std::vector<Demand> demands_;
  std::vector<Demand> surge_demands_;
  std::vector<ContextLoad> steady_loads_;
  std::vector<ContextLoad> surge_loads_;
};

}  // namespace flowstitch::controller
