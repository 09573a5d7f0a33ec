#include "testbed/cluster/run_directory.h"

#include <algorithm>
#include <filesystem>

#include "admin/authority/secrets.h"
#include "common/base/directory_lock.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/formats/network_files.h"

namespace flowstitch::testbed {
namespace {

namespace fs = std::filesystem;

constexpr size_t kControllerCount = 3;

Deployment create_loopback_deployment(const Scenario& scenario, const TestbedOptions& options,
                                      PortReservation& ports) {
  Deployment deployment = make_router_deployment(
      scenario, fs::path(options.output_directory) / kDeploymentDirectoryName);
  for (size_t index = 0; index < options.shard_count * kReplicaCount; ++index) {
    deployment.collectors.push_back({ports.reserve_address(), ports.reserve_address()});
  }
  for (size_t index = 0; index < kControllerCount; ++index) {
    deployment.controllers.push_back(ports.reserve_address());
    deployment.etcd_members.push_back({ports.reserve_address(), ports.reserve_address()});
  }
  initialize_deployment(deployment, scenario.topology);
  if (options.provides_demands) {
    write_demands(deployment.get_demands_path(), scenario.topology, scenario.demands);
  }
  return deployment;
}

void check_process_exists(const Scenario& scenario, const Deployment& deployment,
                          ProcessId process) {
  const std::map<ProcessRole, size_t> counts = {
      {ProcessRole::kEtcd, deployment.etcd_members.size()},
      {ProcessRole::kCollector, deployment.collectors.size()},
      {ProcessRole::kController, deployment.controllers.size()}};
  const auto count = counts.find(process.role);
  if (process != kLeaderProcess && count != counts.end() && process.index >= count->second) {
    throw InputError("the scenario names node {}, but that role has {} nodes, numbered from 0",
                     scenario.format_process(process), count->second);
  }
}

}  // namespace

Deployment make_router_deployment(const Scenario& scenario, const std::string& directory) {
  Deployment deployment{directory};
  deployment.timing = scenario.get_timing();
  deployment.shard_seed = scenario.seed & INT64_MAX;
  for (size_t router = 0; router < scenario.topology.get_router_count(); ++router) {
    deployment.routers.push_back({scenario.topology.router_names[router],
                                  scenario.record_budgets[router], /*is_edge=*/false});
  }
  for (const Demand& demand : scenario.demands) {
    deployment.routers[demand.source].is_edge = true;
    deployment.routers[demand.target].is_edge = true;
  }
  return deployment;
}

FileDescriptor acquire_output_directory(const std::string& path) {
  const fs::path directory = path;
  std::error_code error;
  fs::create_directories(directory, error);
  if (error) throw InputError("cannot create directory {}: {}", path, error.message());
  std::optional<FileDescriptor> lock = try_lock_directory(path);
  if (!lock) throw InputError("another testbed is running in {}", path);
  const bool has_earlier_run = fs::exists(directory / kClusterFileName);
  for (const char* name :
       {kDeploymentDirectoryName, kNodeDirectoryName, kLogDirectoryName, kEventLogName,
        kSummaryFileName, kHostResultFileName, kLogTailsFileName, "truth.jsonl", "saved.jsonl",
        "records.jsonl", "versions.jsonl", "flows.jsonl", "reports.jsonl"}) {
    if (!has_earlier_run && fs::exists(directory / name)) {
      throw InputError("{}/{} exists and is not from a testbed run; use another --output", path,
                       name);
    }
    fs::remove_all(directory / name);
  }
  write_file(directory / kClusterFileName, "{}\n");
  return std::move(*lock);
}

Deployment prepare_deployment(const Scenario& scenario, const TestbedOptions& options,
                              PortReservation& ports) {
  Deployment deployment = options.config_path.empty()
                              ? create_loopback_deployment(scenario, options, ports)
                              : load_deployment(options.config_path);
  if (deployment.get_router_names() != scenario.topology.router_names ||
      deployment.timing.epoch_us != scenario.epoch_us ||
      !std::ranges::equal(deployment.routers, scenario.record_budgets, {},
                          &RouterConfig::record_budget)) {
    throw InputError("{} and the scenario differ in their routers, budgets or epoch length",
                     options.config_path);
  }
  check_named_processes(scenario, deployment);
  return deployment;
}

void check_named_processes(const Scenario& scenario, const Deployment& deployment) {
  for (const Scenario::Fault& fault : scenario.faults) {
    check_process_exists(scenario, deployment, fault.process);
  }
  for (const auto& entry : scenario.clock_offsets_us) {
    check_process_exists(scenario, deployment, entry.first);
  }
}

Scenario load_run_scenario(const TestbedOptions& options) {
  Scenario scenario = load_scenario(options.scenario_path);
  if (scenario.site_faults.empty()) return scenario;
  size_t collector_count = options.shard_count * kReplicaCount;
  size_t controller_count = kControllerCount;
  if (!options.config_path.empty()) {
    const Deployment deployment = load_deployment(options.config_path);
    collector_count = deployment.collectors.size();
    controller_count = deployment.controllers.size();
  }
  for (const Scenario::SiteFault& fault : scenario.site_faults) {
    for (const auto& [role, count] : {std::pair(ProcessRole::kCollector, collector_count),
                                      {ProcessRole::kController, controller_count},
                                      {ProcessRole::kEtcd, controller_count}}) {
      for (uint16_t index = fault.site_index; index < count; index += kReplicaCount) {
        scenario.faults.push_back({fault.span, fault.kind, {role, index}});
      }
    }
  }
  std::ranges::stable_sort(scenario.faults, {},
                           [](const auto& fault) { return fault.span.begin_us; });
  return scenario;
}

bool is_site_partition(const Scenario& scenario, const Scenario::Fault& fault) {
  const ProcessRole role = fault.process.role;
  if (role == ProcessRole::kRouter || role == ProcessRole::kFeed) return false;
  return std::ranges::any_of(scenario.site_faults, [&](const Scenario::SiteFault& site_fault) {
    return site_fault.kind == FaultKind::kPartition && fault.kind == site_fault.kind &&
           fault.span.begin_us == site_fault.span.begin_us &&
           fault.span.end_us == site_fault.span.end_us && fault.process != kLeaderProcess &&
           fault.process.index % kReplicaCount == site_fault.site_index;
  });
}

}  // namespace flowstitch::testbed
