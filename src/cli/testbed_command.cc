#include "cli/command.h"
#include "testbed/cluster/collection.h"
#include "testbed/cluster/run_plan.h"

namespace flowstitch {
namespace {

CLI::Option* add_start_time_option(CLI::App& command, testbed::TestbedOptions& options) {
  return command
      .add_option("--start-time", options.start_seconds,
                  "Unix time; traffic starts at the first epoch boundary from it")
      ->check(CLI::Range(0.0, 1e10));
}

void add_host_options(CLI::App& command, testbed::TestbedOptions& options) {
  command.add_option("scenario", options.scenario_path, "Scenario file")->required();
  command.add_option("--output", options.output_directory, "Directory for the results")->required();
  command.add_option("--data-directory", options.data_directory,
                     "Directory for the nodes' data and logs. Default: --output");
  command.add_option("--replay-threads", options.replay_thread_count, "Default: by packet rate")
      ->check(CLI::Range(1, 256));
}

// The settings that all hosts of a run share.
void add_run_options(CLI::App& command, testbed::TestbedOptions& options) {
  command.add_option("--check-sample", options.sample_divisor, "Check one in this many flows")
      ->check(CLI::Range(1, 32'768));
  command
      .add_option("--check-egresses", options.egress_count,
                  "Check the paths to this many routers per epoch, or all for 0. Default: by size")
      ->check(CLI::Range(0, 65'535));
  command.add_flag("--demands,!--no-demands", options.provides_demands,
                   "Give the controller the scenario's demands. Default: it has none");
  for (const testbed::ProcessRole role :
       {testbed::ProcessRole::kRouter, testbed::ProcessRole::kController,
        testbed::ProcessRole::kCollector, testbed::ProcessRole::kFeed}) {
    const std::string name = testbed::get_role_name(role);
    command
        .add_option("--" + name + "-option", options.node_arguments[static_cast<size_t>(role)],
                    "An extra argument of each `" + name + "` process; repeatable")
        ->allow_extra_args(false);
  }
}

void add_offline_option(CLI::App& command, testbed::TestbedOptions& options) {
  command.add_flag("--offline-coverage", options.computes_offline_coverage,
                   "Add each epoch's offline plan and table space bound to the summary");
}

void add_deployment_options(CLI::App& command, testbed::TestbedOptions& options) {
  command.option_defaults()->group("An existing deployment");
  auto* config = command.add_option("--config", options.config_path,
                                    "Use this deployment.toml, written by `init`");
  config->excludes("--shards", "--demands");
  command.add_option("--host", options.host, "Run the deployment's servers that have this host")
      ->needs(config);
  auto* start = add_start_time_option(command, options);
  command.add_option("--worker-count", options.worker_count, "Workers that share the routers")
      ->needs(config, start);
  command.add_option("--worker-index", options.worker_index, "This worker, from 0");
}

void add_testbed_command(CLI::App& app) {
  const auto options = std::make_shared<testbed::TestbedOptions>();
  CLI::App& command =
      *app.add_subcommand("testbed", "Replay a scenario on a local cluster and check the result");
  add_host_options(command, *options);
  add_run_options(command, *options);
  command.add_flag("--dump", options->writes_dump, "Write the truth and all results as JSON Lines")
      ->excludes("--check-sample", "--check-egresses");
  command.add_flag("--keep-running", options->keeps_running, "Keep the cluster up until Ctrl-C");
  command.add_flag("--no-check", options->skips_check, "Measure delays, but read no flows back")
      ->excludes("--dump", "--check-sample");
  add_offline_option(command, *options);
  command.add_option("--shards", options->shard_count, "Collector shards")
      ->check(CLI::Range(1, 64));
  add_deployment_options(command, *options);
  command.callback([options] { testbed::run_testbed(*options); });
}

void add_prepare_command(CLI::App& app) {
  const auto options = std::make_shared<testbed::PrepareOptions>();
  options->run.sample_divisor = 0;
  CLI::App& command = *app.add_subcommand(
      "testbed-prepare", "Add the plan of a run on several hosts to a scenario's directory");
  command.add_option("scenario", options->run.scenario_path, "Scenario file")->required();
  command.add_option("--hosts", options->hosts_path, "Table of host,site,roles")->required();
  add_run_options(command, options->run);
  command.add_flag("--external-partitions", options->run.has_external_partitions,
                   "Expect the scenario's partitions of sites, but leave them to another tool");
  command.add_option("--first-port", options->first_port, "First of the consecutive ports")
      ->capture_default_str();
  command
      .add_option("--clock-error-ms", options->clock_error_ms, "Bound on the hosts' clock error")
      ->check(CLI::Range(0.0, 60'000.0))
      ->capture_default_str();
  command.callback([options] {
    const testbed::RunPlan plan = testbed::prepare_run(*options);
    fmt::print("Prepared {} for {} hosts, which check one in {} flows\n", plan.directory,
               plan.hosts.size(), plan.sample_divisor);
  });
}

void add_worker_command(CLI::App& app) {
  const auto options = std::make_shared<testbed::TestbedOptions>();
  CLI::App& command =
      *app.add_subcommand("testbed-worker", "Run one host's part of a prepared run until Ctrl-C");
  add_host_options(command, *options);
  command.add_option("--host", options->host, "This host's name in the table")->required();
  add_start_time_option(command, *options)->required();
  command.callback([options] { testbed::run_worker(*options); });
}

void add_collect_command(CLI::App& app) {
  const auto options = std::make_shared<testbed::TestbedOptions>();
  const auto directories = std::make_shared<std::vector<std::string>>();
  CLI::App& command =
      *app.add_subcommand("testbed-collect", "Combine the workers' results into one verdict");
  command.add_option("scenario", options->scenario_path, "Scenario file")->required();
  command.add_option("results", *directories, "Directories that contain the workers' --output")
      ->required();
  command.add_option("--output", options->output_directory, "Directory for summary.json")
      ->required();
  add_offline_option(command, *options);
  command.callback([options, directories] { testbed::collect_run(*options, *directories); });
}

const CommandRegistration kTestbedRegistration("testbed", add_testbed_command);
const CommandRegistration kPrepareRegistration("testbed-prepare", add_prepare_command);
const CommandRegistration kWorkerRegistration("testbed-worker", add_worker_command);
const CommandRegistration kCollectRegistration("testbed-collect", add_collect_command);

}  // namespace
}  // namespace flowstitch
