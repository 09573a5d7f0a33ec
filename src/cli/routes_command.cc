#include <algorithm>
#include <filesystem>
#include <memory>

#include "cli/client_options.h"
#include "client/bgp/dump_reader.h"
#include "common/api/time_range.h"
#include "common/base/log.h"
#include "common/base/parallel.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxImportThreadCount = 8;

struct RoutesOptions {
  ClientOptions client;
  std::string format = "table";
  std::vector<std::string> paths;
  std::vector<std::string> peers;
  uint32_t local_as = 0;
  std::string time;
  std::string max_age;
  bool allows_shrinking = false;
};

// A directory stands for its newest file.
std::string find_dump_path(const std::string& path) {
  namespace fs = std::filesystem;
  if (!fs::is_directory(path)) return path;
  std::optional<fs::directory_entry> newest;
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
    if (!entry.is_regular_file() || entry.path().filename().string().starts_with('.')) continue;
    if (!newest || entry.last_write_time() > newest->last_write_time()) newest = entry;
  }
  if (!newest) throw InputError("the directory {} has no file", path);
  return newest->path();
}

client::DumpedTable read_route_dumps(const RoutesOptions& options) {
  client::DumpOptions dump_options{.local_as = options.local_as,
                                   .thread_count = get_usable_core_count(kMaxImportThreadCount)};
  for (const std::string& peer : options.peers) {
    const AddressRange range = parse_address_range(peer);
    if (range.first != range.last) throw InputError("--peer '{:.60}' is not one address", peer);
    dump_options.peers.push_back(range.first);
  }
  std::vector<std::string> paths;
  std::ranges::transform(options.paths, std::back_inserter(paths), find_dump_path);
  client::DumpedTable dumped = client::read_dumps(paths, dump_options);
  if (dumped.overlong_route_count > 0) {
    log_warning("omitted {} routes whose AS path or communities are too long for bgpdump",
                dumped.overlong_route_count);
  }
  if (const auto count = std::ranges::count(dumped.table.paths, 0, &AsPath::origin_as); count > 0) {
    log_warning("{} local routes have AS 0, as unrouted addresses do; pass --local-as", count);
  }
  return dumped;
}

// An age is resolved here, so that a request to another collector names the same time.
std::string resolve_table_time(const std::string& text) {
  return format_time(parse_time_us(text, read_clock_us()));
}

void run_routes_import(const RoutesOptions& options) {
  const ApiClient client = make_api_client(options.client);
  const std::string time = options.time.empty() ? "" : resolve_table_time(options.time);
  const client::DumpedTable dumped = read_route_dumps(options);
  ApiRequest request{.method = "POST",
                     .path = kRouteTablesPath,
                     .parameters = {{"format", options.format},
                                    {"time", time.empty() ? format_time(dumped.time_us) : time}},
                     .body = encode_route_table(dumped.table),
                     .max_body_bytes = kMaxEncodedRouteTableBytes};
  if (!options.max_age.empty()) request.parameters.emplace("max_age", options.max_age);
  if (options.allows_shrinking) request.parameters.emplace("allow_shrink", "true");
  client.stream(request, write_standard_output);
}

void run_routes_list(const RoutesOptions& options) {
  make_api_client(options.client)
      .stream({.path = kRouteTablesPath, .parameters = {{"format", options.format}}},
              write_standard_output);
}

void run_routes_remove(const RoutesOptions& options) {
  make_api_client(options.client)
      .fetch({.method = "POST",
              .path = kRouteRemovalPath,
              .parameters = {{"time", resolve_table_time(options.time)}}});
}

void add_routes_command(CLI::App& app) {
  const auto options = std::make_shared<RoutesOptions>();
  CLI::App& command =
      *app.add_subcommand("routes", "Import, list and remove the BGP tables that queries use");
  command.require_subcommand();
  const auto add_action = [&](const char* name, const char* description, auto run) -> CLI::App& {
    CLI::App& action = *command.add_subcommand(name, description);
    add_client_options(action, options->client);
    action.callback([options, run] { run(*options); });
    return action;
  };
  CLI::App& import = add_action("import", "Save the table of an MRT dump", run_routes_import);
  import
      .add_option("dump", options->paths,
                  "MRT files that form one table, plain or compressed with gzip or bzip2. A "
                  "directory stands for its newest file.")
      ->required();
  import.add_option("--time", options->time,
                    "From when the table applies. Default: the dump's time");
  import.add_option("--max-age", options->max_age,
                    "How long it applies unless another table follows. Default: 2d");
  import.add_option("--peer", options->peers, "Use only the routes from this peer address")
      ->allow_extra_args(false);
  import.add_option("--local-as", options->local_as,
                    "Your AS. It originates the routes without a path, and is no neighbor.");
  import.add_flag("--allow-shrink", options->allows_shrinking,
                  "Accept a table with far fewer routes than the one before it");
  CLI::App& list = add_action("list", "List the tables and when each applies", run_routes_list);
  for (CLI::App* action : {&import, &list}) {
    action->add_option("--format", options->format, "Output format")
        ->check(CLI::IsMember({"table", "csv", "json"}))
        ->capture_default_str();
  }
  add_action("remove", "Remove a table, so that the one before it applies", run_routes_remove)
      .add_option("time", options->time, "The table's time, as `list` shows it")
      ->required();
}

const CommandRegistration kRoutesCommand("routes", add_routes_command);

}  // namespace
}  // namespace flowstitch
