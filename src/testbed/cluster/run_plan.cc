#include "testbed/cluster/run_plan.h"

#include <filesystem>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>
#include <sstream>

#include "admin/authority/secrets.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/formats/network_files.h"
#include "common/formats/table_reader.h"
#include "testbed/cluster/run_directory.h"
#include "testbed/traffic/route_timeline.h"
#include "testbed/traffic/synthetic_packet.h"

namespace flowstitch::testbed {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostAssignment, run_id, routers, is_observer, part_index,
                                   part_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlannedHost, name, site, assignment)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunPlan, directory, hosts, sample_divisor, egress_count,
                                   has_external_partitions, node_arguments)

namespace {

namespace fs = std::filesystem;

constexpr const char* kPlanFileName = "run.json";
// Each part costs the collectors a scan of every epoch.
constexpr size_t kMaxPartCount = 16;
constexpr double kSampledFlowsPerPart = 160'000;  // In one epoch.
// Of one link state. This limits the observer's result, which has them for each report.
constexpr double kListedPathCount = 50'000;

constexpr double kStoredBytesPerRecord = 90;  // With the runs and rollups of recent epochs.

struct HostRow {
  std::string name;
  std::string site;
  std::set<std::string> roles;
};

fs::path get_run_directory(const std::string& scenario_path) {
  return fs::weakly_canonical(fs::absolute(scenario_path).parent_path());
}

std::vector<HostRow> read_hosts(const std::string& path) {
  static const std::set<std::string> kRoles = {"collector", "controller", "routers", "observer"};
  std::vector<HostRow> hosts;
  read_table(path, {{{"host"}, {"site"}, {"roles", {"role"}}}}, [&](const TableRow& row) {
    HostRow host = {std::string(row.get_text(0)), std::string(row.get_text(1))};
    if (std::ranges::count(hosts, host.name, &HostRow::name) > 0) {
      throw InputError("host {} is listed twice", host.name);
    }
    std::istringstream roles{std::string(row.get_text(2))};
    for (std::string role; roles >> role;) {
      std::ranges::transform(role, role.begin(),
                             [](unsigned char letter) { return tolower(letter); });
      if (!kRoles.contains(role)) {
        throw InputError("role {} is not collector, controller, routers or observer", role);
      }
      host.roles.insert(role);
    }
    hosts.push_back(std::move(host));
  });
  return hosts;
}

// The hosts with `role`, taken from the sites in turn. Sites are in the order of the table.
std::vector<const HostRow*> list_role_hosts(std::span<const HostRow> hosts,
                                            const std::string& role) {
  std::map<std::string, size_t> host_counts;
  std::map<std::pair<size_t, size_t>, const HostRow*> hosts_by_position;
  for (const HostRow& host : hosts) {
    if (!host.roles.contains(role)) continue;
    const size_t site_position =
        std::ranges::find(hosts, host.site, &HostRow::site) - hosts.begin();
    hosts_by_position[{host_counts[host.site]++, site_position}] = &host;
  }
  std::vector<const HostRow*> role_hosts;
  for (const auto& entry : hosts_by_position) role_hosts.push_back(entry.second);
  return role_hosts;
}

// A fault of site i concerns the servers whose index modulo kReplicaCount is i.
void check_sites(std::span<const HostRow* const> collectors,
                 std::span<const HostRow* const> controllers) {
  std::set<std::string> sites;
  for (const auto servers : {collectors, controllers}) {
    for (size_t index = 0; index < servers.size(); ++index) {
      sites.insert(servers[index]->site);
      if (servers[index]->site != collectors[index % kReplicaCount]->site) sites.insert({});
    }
  }
  if (sites.size() != kReplicaCount || sites.contains({})) {
    throw InputError(
        "the scenario has a fault of a site, so the collectors must be spread equally over three "
        "sites, and the controllers over the same sites");
  }
}

Deployment make_host_deployment(const Scenario& scenario, const PrepareOptions& options,
                                std::span<const HostRow> hosts, const fs::path& directory) {
  const std::vector<const HostRow*> collectors = list_role_hosts(hosts, "collector");
  const std::vector<const HostRow*> controllers = list_role_hosts(hosts, "controller");
  if (collectors.empty() || collectors.size() % kReplicaCount != 0 || controllers.empty()) {
    throw InputError(
        "{} has {} collectors and {} controllers, but needs three collectors per shard "
        "and a controller",
        options.hosts_path, collectors.size(), controllers.size());
  }
  if (!scenario.site_faults.empty()) check_sites(collectors, controllers);
  Deployment deployment = make_router_deployment(scenario, directory / kDeploymentDirectoryName);
  deployment.timing.clock_error_us += convert_to_us(options.clock_error_ms / 1000);
  uint32_t next_port = options.first_port;
  const auto take_address = [&](const HostRow* host) {
    return parse_address(fmt::format("{}:{}", host->name, next_port++));
  };
  for (const HostRow* host : collectors) {
    deployment.collectors.push_back({take_address(host), take_address(host)});
  }
  for (const HostRow* host : controllers) {
    deployment.controllers.push_back(take_address(host));
    deployment.etcd_members.push_back({take_address(host), take_address(host)});
  }
  check_named_processes(scenario, deployment);
  return deployment;
}

// In flows per epoch, over all link states. A record costs about as much as forwarding a flow.
std::vector<double> estimate_router_loads(const Scenario& scenario, const RouteTimeline& timeline) {
  std::vector<double> loads(scenario.topology.get_router_count());
  for (uint32_t index = 0; const Demand& demand : scenario.demands) {
    const RouteSelector selector = {demand.source, demand.target, index++};
    const RoutePeriod& routes = timeline.get_periods()[index % timeline.get_periods().size()];
    if (!routes.has_route(selector)) continue;
    routes.visit_routers(selector, [&](RouterId router) { loads[router] += demand.flow_count; });
  }
  for (size_t router = 0; router < loads.size(); ++router) {
    loads[router] += scenario.record_budgets[router];
  }
  return loads;
}

// The busiest router comes first, and each goes to the host with the least load.
void assign_routers(std::span<const double> loads, std::span<HostAssignment* const> assignments) {
  std::vector<RouterId> routers(loads.size());
  std::iota(routers.begin(), routers.end(), 0);
  std::ranges::stable_sort(routers, std::greater(), [&](RouterId router) { return loads[router]; });
  std::vector<double> host_loads(assignments.size());
  for (const RouterId router : routers) {
    const auto least_load = std::ranges::min_element(host_loads);
    *least_load += loads[router];
    assignments[least_load - host_loads.begin()]->routers.push_back(router);
  }
  for (HostAssignment* assignment : assignments) std::ranges::sort(assignment->routers);
}

// As many egress routers as have kListedPathCount paths on average, or 0 for all.
size_t select_egress_count(const Scenario& scenario, const RoutePeriod& routes) {
  std::set<RouterId> edges;
  for (const Demand& demand : scenario.demands) edges.insert({demand.source, demand.target});
  double total_count = 0;
  for (const RouterId target : edges) {
    std::vector<double> path_counts(scenario.topology.get_router_count());
    path_counts[target] = 1;
    const std::function<double(RouterId)> count_paths = [&](RouterId router) {
      if (path_counts[router] > 0) return path_counts[router];
      for (const RouterId hop : routes.get_next_hops(router, target)) {
        path_counts[router] += count_paths(hop);
      }
      return path_counts[router];
    };
    for (const RouterId source : edges) total_count += count_paths(source);
  }
  if (total_count <= kListedPathCount) return 0;
  return std::ceil(kListedPathCount / total_count * static_cast<double>(edges.size()));
}

double count_demanded_flows(const Scenario& scenario) {
  double flow_count = 0;
  for (const Demand& demand : scenario.demands) flow_count += demand.flow_count;
  return flow_count;
}

double estimate_replica_bytes(const Scenario& scenario, size_t shard_count) {
  const double total_budget =
      std::accumulate(scenario.record_budgets.begin(), scenario.record_budgets.end(), 0.0);
  return kStoredBytesPerRecord * std::min(count_demanded_flows(scenario), total_budget) *
         static_cast<double>(scenario.epoch_count) / static_cast<double>(shard_count);
}

// The hosts of routers check the sample, because servers may be cut off, and are being measured.
void plan_check(const Scenario& scenario, const TestbedOptions& options,
                std::span<HostAssignment* const> router_hosts, RunPlan& plan) {
  const double flow_count = count_demanded_flows(scenario);
  size_t part_count = 1;
  if (scenario.capture_path.empty()) {
    part_count = std::min(router_hosts.size(), kMaxPartCount);
    plan.sample_divisor = options.sample_divisor;
    // A power of two divides the range of ports exactly.
    if (plan.sample_divisor == 0) {
      const double divisor = flow_count / (kSampledFlowsPerPart * static_cast<double>(part_count));
      plan.sample_divisor =
          std::bit_floor(static_cast<uint32_t>(std::clamp<double>(divisor, 1, kFirstClientPort)));
    }
    part_count = std::min<size_t>(part_count, kFirstClientPort / plan.sample_divisor);
  }
  for (size_t index = 0; index < part_count; ++index) {
    HostAssignment& assignment = *router_hosts[router_hosts.size() - 1 - index];
    assignment.part_index = index;
    assignment.part_count = part_count;
  }
}

}  // namespace

RunPlan prepare_run(const PrepareOptions& options) {
  const Scenario scenario = load_scenario(options.run.scenario_path);
  const std::vector<HostRow> rows = read_hosts(options.hosts_path);
  const fs::path directory = get_run_directory(options.run.scenario_path);
  const Deployment deployment = make_host_deployment(scenario, options, rows, directory);
  RunPlan plan = {.directory = directory,
                  .has_external_partitions = options.run.has_external_partitions,
                  .node_arguments = options.run.node_arguments};
  const std::string run_id = fmt::format("{:08x}", std::random_device()());
  for (const HostRow& row : rows) plan.hosts.push_back({row.name, row.site, {run_id}});
  const auto list_assignments = [&](const std::string& role) {
    std::vector<HostAssignment*> assignments;
    for (const HostRow* row : list_role_hosts(rows, role)) {
      assignments.push_back(&plan.hosts[row - rows.data()].assignment);
    }
    return assignments;
  };
  const std::vector<HostAssignment*> router_hosts = list_assignments("routers");
  const std::vector<HostAssignment*> observers = list_assignments("observer");
  if (router_hosts.empty() || observers.size() > 1) {
    throw InputError("{} needs a host with the role routers, and at most one observer",
                     options.hosts_path);
  }
  const RouteTimeline timeline(scenario);
  assign_routers(estimate_router_loads(scenario, timeline), router_hosts);
  // The first hosts have the busiest routers.
  (observers.empty() ? router_hosts : observers).back()->is_observer = true;
  plan_check(scenario, options.run, router_hosts, plan);
  plan.egress_count =
      options.run.egress_count.value_or(select_egress_count(scenario, timeline.get_periods()[0]));

  if (fs::exists(deployment.directory) && !fs::exists(directory / kPlanFileName)) {
    throw InputError("{} exists and is not from `testbed-prepare`", deployment.directory);
  }
  fs::remove_all(deployment.directory);
  write_file(directory / kPlanFileName, nlohmann::json(plan).dump() + '\n');
  initialize_deployment(deployment, scenario.topology);
  if (options.run.provides_demands) {
    write_demands(deployment.get_demands_path(), scenario.topology, scenario.demands);
  }
  log_info(
      "each collector will store about {:.1f} GB; an epoch that retention deletes counts as lost",
      estimate_replica_bytes(scenario, deployment.get_shard_count()) / 1e9);
  return plan;
}

RunPlan load_run_plan(const std::string& scenario_path) {
  const fs::path path = get_run_directory(scenario_path) / kPlanFileName;
  if (!fs::exists(path)) throw InputError("{} is absent; run `testbed-prepare`", path.string());
  try {
    return nlohmann::json::parse(read_file(path));
  } catch (const nlohmann::json::exception& error) {
    throw InputError("{} is invalid: {}", path.string(), error.what());
  }
}

void apply_run_plan(const RunPlan& plan, TestbedOptions& options) {
  options.config_path =
      Deployment{get_run_directory(options.scenario_path) / kDeploymentDirectoryName}
          .get_config_path();
  options.sample_divisor = plan.sample_divisor;
  options.egress_count = plan.egress_count;
  options.has_external_partitions = plan.has_external_partitions;
  options.node_arguments = plan.node_arguments;
}

void run_worker(TestbedOptions options) {
  const RunPlan plan = load_run_plan(options.scenario_path);
  if (!fs::exists(fs::path(plan.directory) / kDeploymentDirectoryName)) {
    throw InputError("the run was prepared in {}, and needs that path on every host",
                     plan.directory);
  }
  const auto host = std::ranges::find(plan.hosts, options.host, &PlannedHost::name);
  if (host == plan.hosts.end()) throw InputError("the run has no host {}", options.host);
  apply_run_plan(plan, options);
  options.assignment = host->assignment;
  run_testbed(std::move(options));
}

}  // namespace flowstitch::testbed
