#include "tests/controller/model/model_cluster.h"

#include "common/base/deadline.h"
#include "common/base/hash_ranges.h"
#include "common/protocol/link_states.h"
#include "common/protocol/upload.pb.h"

namespace flowstitch::controller {
namespace {

constexpr int64_t kTicksPerReport = 20;
constexpr NodeId kServiceNode{Role::kCollector, 0};

}  // namespace

// One node's view of the network, of etcd and of its worker threads.
class ModelCluster::Node : public Transport, public TaskExecutor, public EtcdClient {
 public:
  // Starts each task after ModelCluster::etcd_write_delay_us_, and keeps their order.
  struct WriteExecutor : TaskExecutor {
    explicit WriteExecutor(Node& owner) : node(owner) {}
    void submit_task(std::function<void()> task,
                     std::function<void(int64_t)> handle_completion) override {
      start_us = std::max(start_us, node.cluster_.now_us_ + node.cluster_.etcd_write_delay_us_);
      node.schedule_task(start_us, task, handle_completion);
    }

    Node& node;
    int64_t start_us = 0;
  };

  Node(ModelCluster& cluster, NodeId id) : cluster_(cluster), id_(id) {}

  TaskExecutor& get_write_executor() { return write_executor_; }

  void send_message(NodeId destination, Message message) override {
    if (cluster_.partitioned_nodes_.contains(id_)) return;
    std::uniform_int_distribution delay_us(cluster_.options_.min_delivery_us,
                                           cluster_.options_.max_delivery_us);
    const bool is_delayed = id_.role == Role::kController && destination.role == Role::kRouter;
    // Model routers have no clock.
    if (is_delayed && parse_proto<pb::Assignment>(message.header.view()).has_clock_probe()) return;
    int64_t& arrival_us = last_arrivals_us_[destination];
    arrival_us = std::max(arrival_us, cluster_.now_us_ + 1);
    std::string& last_header = last_headers_[destination];
    // A repeat of the preceding message arrives with it.
    if (is_delayed && last_header != message.header.view()) {
      last_header = message.header.view();
      arrival_us = std::max(arrival_us, cluster_.now_us_ + delay_us(cluster_.random_));
    }
    cluster_.events_.emplace(arrival_us, [this, destination, message] {
      cluster_.deliver_message(id_, destination, message);
    });
  }
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }
  std::optional<Release> get_peer_release(NodeId peer) const override {
    return cluster_.former_release_nodes_.contains(peer) ? Release::kVersion6 : kCurrentRelease;
  }
  bool has_peer_closed(NodeId peer) const override {
    return cluster_.stopped_nodes_.contains(peer);
  }

  void submit_task(std::function<void()> task,
                   std::function<void(int64_t)> handle_completion) override {
    schedule_task(cluster_.now_us_, task, handle_completion);
  }

  void schedule_task(int64_t due_us, const std::function<void()>& task,
                     const std::function<void(int64_t)>& handle_completion) {
    cluster_.events_.emplace(due_us + 1, [this, task, handle_completion, generation = generation_] {
      if (generation != generation_) return;
      const auto read_time_us = [this] {
        return cluster_.options_.uses_real_time ? read_clock_us(CLOCK_MONOTONIC) : 0;
      };
      const int64_t start_us = read_time_us();
      task();
      cluster_.events_.emplace(
          cluster_.now_us_ + read_time_us() - start_us, [this, handle_completion, generation] {
            if (generation != generation_) return;
            handle_completion(cluster_.now_us_ +
                              (id_.role == Role::kController ? cluster_.controller_offset_us_ : 0));
          });
    });
  }

  void cancel_tasks() { ++generation_; }

  EtcdResult run_transaction(const EtcdTransaction& transaction) override {
    return get_etcd().run_transaction(transaction);
  }
  int64_t grant_lease(int64_t ttl_seconds) override { return get_etcd().grant_lease(ttl_seconds); }
  void renew_lease(int64_t lease) override { get_etcd().renew_lease(lease); }
  void revoke_lease(int64_t lease) override { get_etcd().revoke_lease(lease); }
  std::optional<EtcdLeaseTime> read_lease_time(int64_t lease) override {
    return get_etcd().read_lease_time(lease);
  }

 private:
  EtcdClient& get_etcd() {
    if (cluster_.partitioned_nodes_.contains(id_)) throw UnavailableError("partitioned");
    return cluster_.etcd_;
  }

  ModelCluster& cluster_;
  NodeId id_;
  WriteExecutor write_executor_{*this};
  uint64_t generation_ = 0;
  std::map<NodeId, int64_t> last_arrivals_us_;
  std::map<NodeId, std::string> last_headers_;
};

ModelCluster::ModelCluster(const ControllerConfig& config, std::vector<Demand> demands,
                           const ModelOptions& options)
    : config_(config),
      options_(options),
      random_(options.seed),
      now_us_(get_traffic_start_us(config.timing) - config.timing.epoch_us),
      etcd_([this] { return now_us_; }),
      demands_(std::move(demands)) {
  for (NodeId id{Role::kCollector, 0}; id.index < config.shards.get_shard_count() * kReplicaCount;
       ++id.index) {
    Node& node = get_node(id);
    services_.push_back(std::make_unique<collector::VersionService>(
        config.timing, node, get_store(id.index / kReplicaCount), node));
    services_.back()->set_shards(id.index, config.shards);
  }
  restart_feed(1);
  for (uint16_t index = 0; index < options.controller_count; ++index) {
    controllers_.push_back(make_controller(index));
  }
  for (RouterId router = 0; router < config.get_router_count(); ++router) {
    routers_.emplace_back(config.timing, router, config.record_budgets[router], now_us_);
  }
  run_epochs(1);  // Traffic starts once every router has the first version.
  update_loads();
}

ModelCluster::~ModelCluster() = default;

std::unique_ptr<Controller> ModelCluster::make_controller(uint16_t index) {
  DeadlineFactory start_deadline;
  if (options_.uses_real_time)
    start_deadline = std::bind_front(make_deadline_check, CLOCK_MONOTONIC);
  ControllerConfig config = config_;
  config.index = index;
  config.incarnation = now_us_;
  Node& node = get_node({Role::kController, index});
  return std::make_unique<Controller>(
      config,
      ControllerEnvironment{
          node, {node, node}, {node, node.get_write_executor()}, node, node, start_deadline});
}

void ModelCluster::restart_controller(uint16_t index) {
  get_node({Role::kController, index}).cancel_tasks();
  controllers_[index] = make_controller(index);
}

void ModelCluster::set_shard_quorum(uint16_t shard, bool has_quorum) {
  for (uint16_t replica = 1; replica < kReplicaCount; ++replica) {
    set_partitioned({Role::kCollector, static_cast<uint16_t>(shard * kReplicaCount + replica)},
                    !has_quorum);
  }
  get_store(shard).set_first_shared_epoch(has_quorum ? kFirstTimedEpoch : UINT64_MAX);
}

int64_t ModelCluster::get_traffic_start_us(const Timing& timing) {
  return timing.get_start_us(2 * kFirstTimedEpoch + 1);
}

ModelCluster::Node& ModelCluster::get_node(NodeId id) {
  std::unique_ptr<Node>& node = nodes_[id];
  if (!node) node = std::make_unique<Node>(*this, id);
  return *node;
}

int64_t ModelCluster::run_step() {
  const int64_t report_interval_us = get_report_interval_us(config_.timing);
  const int64_t step_us = report_interval_us / kTicksPerReport;
  now_us_ += step_us;
  if (options_.load_source != nullptr) options_.load_source->advance_time(now_us_);
  while (!events_.empty() && events_.begin()->first <= now_us_) {
    events_.extract(events_.begin()).mapped()();
  }
  if (now_us_ % report_interval_us == 0) {
    advance_routers();
    send_feed_update();
  }
  for (const auto& service : services_) service->handle_tick(now_us_);
  for (const auto& controller : controllers_) {
    controller->handle_tick(now_us_ + controller_offset_us_);
  }
  return step_us;
}

void ModelCluster::run_epochs(double epoch_count, const std::function<void()>& check_state) {
  const int64_t end_us =
      now_us_ + std::llround(epoch_count * static_cast<double>(config_.timing.epoch_us));
  while (now_us_ < end_us) {
    run_step();
    if (check_state) check_state();
  }
}

void ModelCluster::advance_routers() {
  for (RouterId router = 0; router < routers_.size(); ++router) {
    const auto select_loads = [&](const std::vector<ContextLoad>& loads) {
      return std::ranges::equal_range(loads, router, {},
                                      [](const ContextLoad& load) { return load.context.router; });
    };
    routers_[router].add_traffic(now_us_ - get_report_interval_us(config_.timing), now_us_,
                                 select_loads(steady_loads_), select_loads(surge_loads_), random_);
    send_report(router, /*has_load=*/true);
    if (routers_[router].get_newest_version() != 0) continue;
    pb::VersionRequest request;
    request.set_router_incarnation(routers_[router].get_incarnation());
    get_node({Role::kRouter, router})
        .send_message(kServiceNode, make_message(Channel::kVersion, request));
  }
}

void ModelCluster::send_report(RouterId router, bool has_load) {
  pb::RouterReport report = routers_[router].make_report(has_load);
  if (has_load && options_.load_source != nullptr) {
    *report.mutable_load() = options_.load_source->make_load(router);
  }
  const Message message = make_message(Channel::kControl, report);
  for (uint16_t index = 0; index < controllers_.size(); ++index) {
    get_node({Role::kRouter, router}).send_message({Role::kController, index}, message);
  }
}

void ModelCluster::deliver_message(NodeId source, NodeId destination, const Message& message) {
  if (partitioned_nodes_.contains(destination)) return;
  if (destination.role == Role::kController) {
    controllers_[destination.index]->handle_message(now_us_ + controller_offset_us_, source,
                                                    message);
  } else if (destination.role == Role::kRouter) {
    const auto assignment = parse_proto<pb::Assignment>(message.header.view());
    if (routers_[destination.index].accept_assignment(assignment)) {
      if (options_.load_source != nullptr) {
        options_.load_source->accept_assignment(destination.index, assignment);
      }
      send_report(destination.index, /*has_load=*/false);
    }
  } else if (message.channel == Channel::kUpload) {
    store_upload(source, destination, message);
  } else {
    services_.at(destination.index)->handle_message(now_us_, source, message);
  }
}

void ModelCluster::store_upload(NodeId source, NodeId collector, const Message& message) {
  const auto upload = parse_proto<pb::Upload>(message.header.view());
  MemoryObjectStore& store = get_store(collector.index / kReplicaCount);
  if (store.get_first_shared_epoch() == UINT64_MAX) return;  // See set_shard_quorum().
  if (!upload.is_probe()) store.write_quorum({decode_object_id(upload.id()), message.payload});
  pb::UploadReply reply;
  reply.set_id(upload.id());
  reply.set_status(upload.is_probe() ? pb::UploadReply::MISSING : pb::UploadReply::DURABLE);
  reply.mutable_incarnations()->Resize(kReplicaCount, 1);
  get_node(collector).send_message(source, make_message(Channel::kUpload, reply));
}

void ModelCluster::update_loads() {
  if (demands_.empty()) return;
  steady_loads_ = planner_.compute_context_loads(config_.topology, demands_);
  surge_loads_.clear();
  if (surge_demands_.empty()) return;
  surge_loads_ = planner_.compute_context_loads(config_.topology, surge_demands_);
}

void ModelCluster::set_topology(const Topology& topology) {
  config_.topology = topology;
  feed_update_.set_event_count(feed_update_.event_count() + 1);
  feed_update_.set_last_event_us(now_us_);
  feed_update_.clear_links();
  encode_links(topology.links, *feed_update_.mutable_links());
  send_feed_update();
  update_loads();
}

void ModelCluster::restart_feed(uint64_t incarnation) {
  feed_update_.Clear();
  feed_update_.set_incarnation(incarnation);
  encode_links(config_.topology.links, *feed_update_.mutable_links());
}

void ModelCluster::send_feed_update() {
  const Message message = make_message(Channel::kTopology, feed_update_);
  for (uint16_t index = 0; index < controllers_.size(); ++index) {
    get_node({Role::kFeed}).send_message({Role::kController, index}, message);
  }
}

void ModelCluster::set_surge(std::vector<Demand> added_demands) {
  surge_demands_ = std::move(added_demands);
  update_loads();
}

void ModelCluster::set_partitioned(NodeId node, bool is_partitioned) {
  partitioned_nodes_.erase(node);
  if (is_partitioned) partitioned_nodes_.insert(node);
}

void ModelCluster::restart_router(RouterId router) {
  routers_[router] = ModelRouter(config_.timing, router, config_.record_budgets[router], now_us_);
}

double ModelCluster::sum_shed_counts() const {
  double count = 0;
  for (const ModelRouter& router : routers_) count += router.get_shed_count();
  return count;
}

NodeId ModelCluster::get_leader() const {
  return {Role::kController, static_cast<uint16_t>(get_status().leader_index())};
}

std::vector<pb::VersionInfo> ModelCluster::list_versions() const {
  return services_[0]->list_versions(kFirstTimedEpoch, get_epoch());
}

double ModelCluster::compute_coverage(const std::vector<RouterId>& path) const {
  HashRanges ranges;
  for (size_t index = 0; index < path.size(); ++index) {
    const Context context{index == 0 ? kNoRouter : path[index - 1], path[index],
                          index + 1 == path.size() ? kNoRouter : path[index + 1]};
    ranges = unite_ranges(ranges, routers_[context.router].get_ranges(context));
  }
  return compute_hash_share(ranges);
}

}  // namespace flowstitch::controller
