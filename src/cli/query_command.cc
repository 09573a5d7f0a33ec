#include <algorithm>
#include <map>
#include <memory>

#include "cli/client_options.h"
#include "client/api/query_client.h"
#include "client/console/coverage_text.h"
#include "collector/query/query_parser.h"

namespace flowstitch {
namespace {

struct QueryOptions {
  ClientOptions client;
  TimeRangeOptions time_range;
  std::map<std::string, std::vector<std::string>> parameters;
  std::optional<std::string> prefix_path;
  bool has_records = false;
};

void run_query(const QueryOptions& options) {
  ApiRequest request{.path = options.has_records ? "/v1/records" : "/v1/flows"};
  options.time_range.apply_to(request);
  for (const auto& [name, values] : options.parameters) {
    for (const std::string& value : values) request.parameters.emplace(name, value);
  }
  if (!request.parameters.contains("format")) request.parameters.emplace("format", "table");
  if (options.prefix_path) {
    request.method = "POST";
    request.body = collector::read_prefix_file(*options.prefix_path);
  }
  const std::string summary =
      client::stream_query(make_api_client(options.client), request, write_standard_output);
  fflush(stdout);
  fputs(client::format_query_summary(summary).c_str(), stderr);
}

void add_query_command(CLI::App& app) {
  const auto options = std::make_shared<QueryOptions>();
  CLI::App& command =
      *app.add_subcommand("query", "Search and aggregate flows (default: the last 5 minutes)");
  add_time_range_options(command, options->time_range);
  command.add_option("--prefix-file", options->prefix_path,
                     "A list or table of addresses and prefixes to match");
  for (const ApiParameter& parameter : collector::get_query_parameters()) {
    std::string name = "--" + parameter.name;
    std::ranges::replace(name, '_', '-');
    std::vector<std::string>& values = options->parameters[parameter.name];
    if (parameter.type == "boolean") {
      command.add_flag_callback(
          name, [&values] { values = {"true"}; }, parameter.description);
    } else {
      command.add_option(name, values, parameter.description)->allow_extra_args(false);
    }
  }
  command.add_flag("--records", options->has_records,
                   "Search the saved records, duplicates included");
  add_client_options(command, options->client);
  command.callback([options] { run_query(*options); });
}

const CommandRegistration kQueryCommand("query", add_query_command);

}  // namespace
}  // namespace flowstitch
