#include "testbed/cluster/cluster.h"

#include <csignal>
#include <filesystem>
#include <fstream>

#include "common/base/error.h"
#include "common/base/file.h"
#include "testbed/cluster/etcd_replacement.h"
#include "testbed/cluster/port_reservation.h"

namespace flowstitch::testbed {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kExitPollIntervalUs = 200 * kMillisecondUs;

std::string get_partition_flag_path(const Cluster::Node& node) {
  return node.command.working_directory + "/partition.flag";
}

std::string get_file_name(const Deployment& deployment, ProcessId process) {
  if (process.role != ProcessRole::kRouter) {
    return fmt::format("{}-{}", get_role_name(process.role), process.index);
  }
  return deployment.get_node_name({Role::kRouter, process.index});
}

bool is_killed(const Cluster::Node& node) {
  return node.faults.contains(FaultKind::kKill) || node.faults.contains(FaultKind::kWipe);
}

std::string read_last_line(const std::string& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

}  // namespace

std::vector<RouterId> list_local_routers(const Scenario& scenario, const TestbedOptions& options) {
  if (options.assignment) return options.assignment->routers;
  std::vector<RouterId> routers;
  for (size_t router = options.worker_index; router < scenario.topology.get_router_count();
       router += options.worker_count) {
    routers.push_back(static_cast<RouterId>(router));
  }
  return routers;
}

Cluster::Cluster(const Scenario& scenario, const Deployment& deployment,
                 const TestbedOptions& options, PortReservation& ports,
                 ProcessSupervisor& supervisor, Replay* replay)
    : scenario_(scenario),
      deployment_(deployment),
      supervisor_(supervisor),
      replay_(replay),
      feed_driver_(scenario) {
  const auto add_server = [&](ProcessRole role, uint16_t index, const Address& address) {
    if (options.config_path.empty() || address.host == options.host) {
      add_node({role, index}, options, ports);
    }
  };
  for (uint16_t index = 0; index < deployment.etcd_members.size(); ++index) {
    add_server(ProcessRole::kEtcd, index, deployment.etcd_members[index].peer_address);
  }
  for (uint16_t index = 0; index < deployment.collectors.size(); ++index) {
    add_server(ProcessRole::kCollector, index, deployment.collectors[index].address);
  }
  for (uint16_t index = 0; index < deployment.controllers.size(); ++index) {
    add_server(ProcessRole::kController, index, deployment.controllers[index]);
  }
  if (options.runs_feed()) add_node(kFeedProcess, options, ports);
  for (const RouterId router : list_local_routers(scenario, options)) {
    add_node({ProcessRole::kRouter, router}, options, ports);
  }
}

Cluster::~Cluster() {
  for (const auto& [process, node] : nodes_) {
    if (process.role == ProcessRole::kRouter) supervisor_.kill_process(node.process_id);
  }
}

void Cluster::add_node(ProcessId process, const TestbedOptions& options, PortReservation& ports) {
  const fs::path directory = options.data_directory;
  const std::string file_name = get_file_name(deployment_, process);
  Node& node = nodes_[process];
  node.name = scenario_.format_process(process);
  node.command.working_directory = directory / kNodeDirectoryName / file_name;
  node.command.log_path = directory / kLogDirectoryName / (file_name + ".log");
  fs::create_directories(node.command.working_directory);
  fs::create_directories(directory / kLogDirectoryName);
  std::ofstream(get_partition_flag_path(node)) << '0';

  const bool is_router = process.role == ProcessRole::kRouter;
  if (process.role != ProcessRole::kEtcd && (!is_router || options.keeps_running)) {
    node.metrics_address = format_address(ports.reserve_address());
  }
  std::vector<std::string>& arguments = node.command.arguments;
  arguments = make_arguments(process, node);
  if (is_router) arguments.push_back("--event-log=" + (directory / kEventLogName).string());
  for (const std::string& argument : options.node_arguments[static_cast<size_t>(process.role)]) {
    arguments.push_back(argument);
  }
}

std::vector<std::string> Cluster::make_arguments(ProcessId process, const Node& node) const {
  if (process.role == ProcessRole::kEtcd) {
    return {find_program("etcd"), "--config-file", deployment_.get_etcd_config_path(process.index)};
  }
  std::vector<std::string> arguments = {fs::read_symlink("/proc/self/exe"), "testbed-node",
                                        get_role_name(process.role)};
  const auto add_option = [&](std::string_view name, const auto& value) {
    arguments.push_back(fmt::format("--{}={}", name, value));
  };
  if (process.role == ProcessRole::kRouter) {
    add_option("name", deployment_.routers[process.index].name);
  } else if (process.role != ProcessRole::kFeed) {
    add_option("index", process.index);
  }
  add_option("config", deployment_.get_config_path());
  add_option("data-directory", node.get_data_directory());
  add_option("clock-offset-us", scenario_.get_clock_offset_us(process));
  add_option("partition-flag", get_partition_flag_path(node));
  if (!node.metrics_address.empty()) add_option("metrics-address", node.metrics_address);
  if (process.role == ProcessRole::kRouter) {
    add_option("replay-ring", "/proc/self/fd/0");
    add_option("memory-directory",
               fmt::format("{}/{}", memory_directory_.get_path(), process.index));
  }
  if (process.role == ProcessRole::kController) {
    add_option("min-router-delay-us", scenario_.assignment_delay.min_us);
    add_option("max-router-delay-us", scenario_.assignment_delay.max_us);
  }
  if (process == kFeedProcess) {
    add_option("time-error-seconds", convert_to_seconds(scenario_.get_history_error_us()));
  }
  return arguments;
}

void Cluster::start_nodes() {
  for (auto& [process, node] : nodes_) start_node(process, node);
}

void Cluster::start_node(ProcessId process, Node& node) {
  if (process == kFeedProcess) node.command.input_descriptor = feed_driver_.open_pipe();
  if (process.role == ProcessRole::kRouter) {
    node.command.input_descriptor = replay_->get_ring_descriptor(process.index);
  }
  node.process_id = supervisor_.start_process(node.command);
  apply_fault_state(process, node);
}

void Cluster::apply_fault_state(ProcessId process, const Node& node) {
  const bool is_partitioned = node.faults.contains(FaultKind::kPartition);
  std::fstream(get_partition_flag_path(node)) << (is_partitioned ? '1' : '0');
  // etcd has no partition flag. Only nodes talk to it, and to them a stopped member is as silent.
  const bool is_paused = node.faults.contains(FaultKind::kPause) ||
                         (is_partitioned && process.role == ProcessRole::kEtcd);
  if (node.process_id != 0) kill(node.process_id, is_paused ? SIGSTOP : SIGCONT);
  if (process.role == ProcessRole::kRouter) {
    replay_->set_router_running(process.index, node.process_id != 0 && !is_paused);
  }
}

void Cluster::begin_fault(ProcessId process, FaultKind kind) {
  Node& node = nodes_.at(process);
  node.faults.insert(kind);
  if (is_killed(node)) supervisor_.kill_process(std::exchange(node.process_id, 0));
  if (kind == FaultKind::kWipe) wipe_data_directory(node);
  apply_fault_state(process, node);
}

// Deleting takes long enough to delay other faults, so it follows a rename, on another thread.
void Cluster::wipe_data_directory(Node& node) {
  node.is_wiped = true;
  if (!fs::exists(node.get_data_directory())) return;
  const std::string path = fmt::format("{}-wiped{}", node.get_data_directory(), deletions_.size());
  fs::rename(node.get_data_directory(), path);
  deletions_.push_back(std::async(std::launch::async, [path] { fs::remove_all(path); }));
}

void Cluster::end_fault(ProcessId process, FaultKind kind) {
  Node& node = nodes_.at(process);
  const bool was_killed = is_killed(node);
  node.faults.erase(node.faults.find(kind));
  if (!was_killed || is_killed(node)) return apply_fault_state(process, node);
  if (node.replacement.valid()) return;
  if (!node.is_wiped || process.role != ProcessRole::kEtcd) return start_node(process, node);

  std::string& config_path = node.command.arguments.back();
  config_path = node.command.working_directory + "/etcd.yaml";
  write_file(config_path, read_file(deployment_.get_etcd_config_path(process.index)) +
                              "initial-cluster-state: existing\n");
  node.replacement =
      std::async(std::launch::async, replace_etcd_member, std::cref(deployment_), process.index);
}

std::vector<std::string> Cluster::poll_nodes(int64_t start_us) {
  const int64_t now_us = read_clock_us();
  if (nodes_.contains(kFeedProcess)) feed_driver_.send_events(now_us, start_us);
  std::vector<std::string> failures;
  if (now_us < next_exit_poll_us_) return failures;
  next_exit_poll_us_ = now_us + kExitPollIntervalUs;
  for (auto& [process, node] : nodes_) {
    if (node.replacement.valid() && !is_killed(node) &&
        node.replacement.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
      node.replacement.get();
      node.is_wiped = false;
      start_node(process, node);
    }
    if (node.process_id == 0) continue;
    if (const std::optional<std::string> outcome = supervisor_.poll_exit(node.process_id)) {
      failures.push_back(fmt::format("{} {}; {} ends with: {}", node.name, *outcome,
                                     node.command.log_path, read_last_line(node.command.log_path)));
      node.process_id = 0;
      apply_fault_state(process, node);
    }
  }
  return failures;
}

}  // namespace flowstitch::testbed
