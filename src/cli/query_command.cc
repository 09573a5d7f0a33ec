#include <algorithm>
#include <map>
#include <memory>

#include "cli/client_options.h"
#include "cli/follow_options.h"
#include "client/api/query_client.h"
#include "client/console/progress_line.h"
#include "client/console/query_text.h"
#include "client/follow/query_follower.h"
#include "collector/query/request/query_parser.h"
#include "collector/query/request/request_body.h"
#include "common/address_list/address_list.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

struct QueryOptions {
  ClientOptions client;
  TimeRangeOptions time_range;
  client::FollowOptions follow;
  std::map<std::string, std::vector<std::string>> parameters;
  std::optional<std::string> prefix_path;
  std::optional<std::string> as_table_path;
  bool has_records = false;
  bool is_quiet = false;
};

// Both files are parsed here, so that an error names the file and the request is small.
void add_input_files(const QueryOptions& options, ApiRequest& request) {
  if (options.prefix_path) {
    const std::string column = request.get_text("prefix_column").value_or("");
    request.parameters.erase("prefix_column");
    request.method = "POST";
    const std::string text = read_file(*options.prefix_path, kMaxInputFileBytes);
    for (const AddressRange& range : parse_address_list({text, *options.prefix_path, column})) {
      request.body += format_address_range(range) + '\n';
    }
    if (request.body.empty()) log_warning("{} is empty, so no flow matches", *options.prefix_path);
  }
  if (options.as_table_path) {
    collector::append_body_part(collector::kAsTableSizeParameter,
                                AsTable::read_table(*options.as_table_path).encode_table(),
                                request);
  }
}

void run_query(QueryOptions& options) {
  ApiRequest request{.path = options.has_records ? "/v1/records" : "/v1/flows"};
  for (const auto& [name, values] : options.parameters) {
    for (const std::string& value : values) request.parameters.emplace(name, value);
  }
  if (!request.parameters.contains("format")) request.parameters.emplace("format", "table");
  add_input_files(options, request);
  if (options.follow.is_continuous) {
    options.time_range.apply_to(options.follow.period);
    if (options.time_range.from.empty()) options.follow.period.parameters.emplace("from", "5m");
    return client::follow_query(make_api_client(options.client), request, options.follow);
  }
  options.time_range.apply_to(request);
  client::ProgressLine progress(!options.is_quiet);
  request.handle_progress = std::bind_front(&client::ProgressLine::show_progress, &progress);
  const std::string summary = client::stream_query(
      make_api_client(options.client), request,
      std::bind_front(&client::ProgressLine::write_output, &progress, write_standard_output));
  progress.clear_line();
  fflush(stdout);
  fputs(client::format_query_notes(summary, options.is_quiet).c_str(), stderr);
}

void add_query_command(CLI::App& app) {
  const auto options = std::make_shared<QueryOptions>();
  CLI::App& command =
      *app.add_subcommand("query", "Search and aggregate flows (default: the last 5 minutes)");
  add_time_range_options(command, options->time_range);
  command.add_option("--prefix-file", options->prefix_path,
                     "A list or table of addresses and prefixes to match");
  command.add_option("--as-table", options->as_table_path,
                     "A MaxMind DB, or a table of prefixes and AS numbers, for src_as and dst_as");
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
  add_follow_options(command, options->follow);
  command.get_option("--follow")->excludes("--records");
  command.get_option("--state-directory")->needs("--follow");
  command.add_flag("-q,--quiet", options->is_quiet, "Print neither progress nor the coverage");
  add_client_options(command, options->client);
  command.callback([options] { run_query(*options); });
}

const CommandRegistration kQueryCommand("query", add_query_command);

}  // namespace
}  // namespace flowstitch
