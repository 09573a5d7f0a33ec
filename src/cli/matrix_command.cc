#include "cli/client_options.h"

namespace flowstitch {
namespace {

struct MatrixOptions {
  ClientOptions client;
  TimeRangeOptions period;
  std::string format = "table";
  std::string limit;
  bool lists_links = false;
  bool lists_ports = false;
};

void run_matrix(const MatrixOptions& options) {
  ApiRequest request{.path = "/v1/matrix", .parameters = {{"format", options.format}}};
  if (options.lists_links) request.path = "/v1/links";
  if (options.lists_ports) request.path = "/v1/ports";
  if (!options.limit.empty()) request.parameters.emplace("limit", options.limit);
  options.period.apply_to(request);
  make_api_client(options.client).stream(request, write_standard_output);
}

void add_matrix_command(CLI::App& app) {
  const auto options = std::make_shared<MatrixOptions>();
  CLI::App& command =
      *app.add_subcommand("matrix", "The measured traffic matrix, or the loads of links or ports");
  add_client_options(command, options->client);
  add_time_range_options(command, options->period);
  auto* links = command.add_flag("--links", options->lists_links, "The exact load of each link");
  command.add_flag("--ports", options->lists_ports, "The exact load of each named port")
      ->excludes(links);
  command.add_option("--limit", options->limit, "Only the N largest rows")->type_name("N");
  command.add_option("--format", options->format, "Output format; plan --demands accepts csv")
      ->check(CLI::IsMember({"table", "csv", "json"}))
      ->capture_default_str();
  command.callback([options] { run_matrix(*options); });
}

const CommandRegistration kMatrixCommand("matrix", add_matrix_command);

}  // namespace
}  // namespace flowstitch
