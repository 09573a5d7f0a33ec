#include "cli/client_options.h"
#include "cli/follow_options.h"
#include "client/ipfix/akvorado_config.h"
#include "client/ipfix/export_job.h"
#include "common/base/error.h"

namespace flowstitch {
namespace {

struct ExportCommandOptions {
  ClientOptions client;
  TimeRangeOptions period;
  client::ExportJob job;
  std::string exporter_address;  // For --akvorado-config.
};

void run_export(ExportCommandOptions& options) {
  if (!options.exporter_address.empty()) {
    const Deployment deployment = load_deployment(options.client.config_path);
    write_standard_output(
        client::format_akvorado_config(options.exporter_address, deployment.get_router_names()));
    return;
  }
  if (options.job.destination.empty()) throw InputError("--destination is required");
  options.period.apply_to(options.job.follow.period);
  run_service_client(options.client, [&](const std::string& token) {
    client::run_export_job(make_api_client(options.client, token), options.job);
  });
}

void add_export_command(CLI::App& app) {
  const auto options = std::make_shared<ExportCommandOptions>();
  CLI::App& command = *app.add_subcommand("export", "Send merged flows as IPFIX");
  add_client_options(command, options->client);
  add_time_range_options(command, options->period);
  client::ExportJob& job = options->job;
  command.option_defaults()->always_capture_default();
  auto* destination = command.add_option(
      "--destination", job.destination,
      "udp://HOST:PORT, tcp://HOST:PORT, a file to append to, or - for standard output");
  command
      .add_option("--akvorado-config", options->exporter_address,
                  "Only print the settings with which Akvorado accepts records from this address")
      ->type_name("ADDRESS")
      ->excludes(destination);
  add_follow_options(command, job.follow);
  command.get_option("--follow")->needs("--state-directory");
  command.add_option("--rate", job.datagrams_per_second, "UDP datagrams per second")
      ->check(CLI::Range(1.0, 1e9));
  command.add_option("--observation-domain", job.observation_domain_id,
                     "Id in each message header");
  command.callback([options] { run_export(*options); });
}

const CommandRegistration kExportCommand("export", add_export_command);

}  // namespace
}  // namespace flowstitch
