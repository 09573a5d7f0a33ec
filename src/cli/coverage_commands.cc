// The commands `status` and `coverage`.
#include <map>
#include <memory>

#include "cli/client_options.h"
#include "client/console/coverage_text.h"
#include "client/console/status_text.h"
#include "common/base/error.h"

namespace flowstitch {
namespace {

constexpr const char* kDefaultTablePathLimit = "20";

struct ViewOptions {
  ClientOptions client;
  TimeRangeOptions time_range;
  std::string format = "table";
};

struct CoverageOptions : ViewOptions {
  std::map<std::string, std::string> path_parameters;  // An empty value is absent.
  bool is_summary = false;
  bool omits_floods = false;
};

void add_view_options(CLI::App& command, ViewOptions& options) {
  add_time_range_options(command, options.time_range);
  command.add_option("--format", options.format, "Output format")
      ->check(CLI::IsMember({"table", "json"}))
      ->capture_default_str();
  add_client_options(command, options.client);
}

// Shows the nodes even if no collector has a quorum, which is when an operator needs them most.
void run_status(const ViewOptions& options) {
  ApiRequest coverage_request{.path = "/v1/coverage"};
  options.time_range.apply_to(coverage_request);
  const ApiClient client = make_api_client(options.client);
  const std::string status =
      client.fetch({.path = "/v1/status", .parameters = {{"replicas", "true"}}});
  const auto write_result = [&](const std::optional<std::string>& coverage) {
    write_standard_output(options.format == "json"
                              ? fmt::format("{},\"coverage\":{}}}\n",
                                            status.substr(0, status.rfind('}')),
                                            coverage.value_or("null"))
                              : (coverage ? client::format_period_text(*coverage) + "\n" : "") +
                                    client::format_status_text(status));
  };
  try {
    write_result(client.fetch(coverage_request));
  } catch (const UnavailableError&) {
    write_result(std::nullopt);
    throw;
  }
}

void run_coverage(const CoverageOptions& options) {
  const bool is_period = !options.time_range.from.empty() || !options.time_range.to.empty();
  ApiRequest request{.path = is_period ? "/v1/coverage" : "/v1/report"};
  for (const auto& [name, value] : options.path_parameters) {
    if (value.empty()) continue;
    if (is_period) throw InputError("--{} applies to one epoch, not to --from and --to", name);
    request.parameters.emplace(name, value);
  }
  if (is_period && options.omits_floods)
    throw InputError("--without-floods applies to one epoch, not to --from and --to");
  if (!is_period && !options.is_summary) {
    if (options.format == "table") {
      if (request.parameters.empty()) request.parameters.emplace("below", "1");
      if (!request.get_text("limit")) request.parameters.emplace("limit", kDefaultTablePathLimit);
    }
    request.parameters.emplace(options.format == "table" ? "details" : "paths", "true");
    if (options.omits_floods) request.parameters.emplace("without_floods", "true");
  }
  options.time_range.apply_to(request);
  const ApiClient client = make_api_client(options.client);
  if (options.format == "json") {
    client.stream(request, write_standard_output);
    write_standard_output("\n");
  } else {
    const std::string body = client.fetch(request);
    write_standard_output(is_period ? client::format_series_text(body)
                                    : client::format_report_text(body));
  }
}

void add_status_command(CLI::App& app) {
  const auto options = std::make_shared<ViewOptions>();
  CLI::App& command = *app.add_subcommand(
      "status", "Rank the loss of the last 60 epochs by router and reason, and show the nodes");
  add_view_options(command, *options);
  command.callback([options] { run_status(*options); });
}

void add_coverage_command(CLI::App& app) {
  const auto options = std::make_shared<CoverageOptions>();
  CLI::App& command = *app.add_subcommand(
      "coverage", "Show the coverage of an epoch's paths, or of a period's epochs");
  add_view_options(command, *options);
  auto* summary = command.add_flag("--summary", options->is_summary, "List no paths");
  command
      .add_flag("--without-floods", options->omits_floods,
                "List the paths' bounds for the flows outside the flood prefixes")
      ->excludes(summary);
  for (const auto& [name, description] :
       {std::pair<std::string, std::string>{"ingress", "Only paths that start at this router"},
        {"egress", "Only paths that end at this router"},
        {"router", "Only paths through this router"},
        {"below", "Only paths with less than this coverage, from 0 to 1"},
        {"limit", "Only this many paths, worst first. Default: 20 in a table, all in JSON"}}) {
    command.add_option("--" + name, options->path_parameters[name], description)->excludes(summary);
  }
  command.callback([options] { run_coverage(*options); });
}

const CommandRegistration kStatusRegistration("status", add_status_command);
const CommandRegistration kCoverageRegistration("coverage", add_coverage_command);

}  // namespace
}  // namespace flowstitch
