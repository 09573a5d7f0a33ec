#include "cli/client_options.h"

namespace flowstitch {
namespace {

struct MatrixKind {
  const char* flag;
  const char* name;
  const char* description;
};

constexpr std::array<MatrixKind, 7> kMatrixKinds = {{
    {"--links", "links", "The exact load of each link"},
    {"--ports", "ports", "The exact load of each named port"},
    {"--protocols", "protocols", "The recorded traffic of each IP protocol"},
    {"--src-ports", "src_ports", "The recorded traffic of the largest source ports"},
    {"--dst-ports", "dst_ports", "The recorded traffic of the largest destination ports"},
    {"--src-prefixes", "src_prefixes", "The recorded traffic of the largest source prefixes"},
    {"--dst-prefixes", "dst_prefixes", "The recorded traffic of the largest destination prefixes"},
}};

struct MatrixOptions {
  ClientOptions client;
  TimeRangeOptions period;
  std::string format = "table";
  std::string limit;
  std::string kind = "matrix";
  std::optional<std::string> interval;
  std::vector<std::string> terms;
};

void run_matrix(const MatrixOptions& options) {
  ApiRequest request{.path = "/v1/" + options.kind, .parameters = {{"format", options.format}}};
  const bool has_own_route =
      options.kind == "matrix" || options.kind == "links" || options.kind == "ports";
  if (!has_own_route || options.interval || !options.terms.empty()) {
    request.path = "/v1/totals";
    request.parameters.emplace("kind", options.kind);
    request.parameters.emplace("interval", options.interval.value_or("all"));
    for (const std::string& term : options.terms) request.parameters.emplace("match", term);
  }
  if (!options.limit.empty()) request.parameters.emplace("limit", options.limit);
  options.period.apply_to(request);
  make_api_client(options.client).stream(request, write_standard_output);
}

void add_matrix_command(CLI::App& app) {
  const auto options = std::make_shared<MatrixOptions>();
  CLI::App& command = *app.add_subcommand(
      "matrix", "The traffic matrix, the loads of links or ports, and long-term totals");
  add_client_options(command, options->client);
  add_time_range_options(command, options->period);
  std::vector<CLI::Option*> flags;
  for (const MatrixKind& kind : kMatrixKinds) {
    CLI::Option* flag = command.add_flag_callback(
        kind.flag, [options, name = kind.name] { options->kind = name; }, kind.description);
    for (CLI::Option* other : flags) flag->excludes(other);
    flags.push_back(flag);
  }
  command
      .add_option("--interval", options->interval,
                  "Read the long-term totals, in rows of this length: such as 5m, 1h, 7d or all")
      ->type_name("DURATION");
  command
      .add_option("--match", options->terms,
                  "Only totals that have this router, port, direction, protocol number or prefix")
      ->type_name("TEXT");
  command.add_option("--limit", options->limit, "Only the N largest rows, or series")
      ->type_name("N");
  command.add_option("--format", options->format, "Output format; plan --demands accepts csv")
      ->check(CLI::IsMember({"table", "csv", "json"}))
      ->capture_default_str();
  command.callback([options] { run_matrix(*options); });
}

const CommandRegistration kMatrixCommand("matrix", add_matrix_command);

}  // namespace
}  // namespace flowstitch
