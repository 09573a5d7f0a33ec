#include <nlohmann/json.hpp>
#include <thread>

#include "cli/client_options.h"
#include "client/console/top_text.h"
#include "common/protocol/top.h"

namespace flowstitch {
namespace {

struct TopOptions {
  ClientOptions client;
  std::map<std::string, std::optional<std::string>> parameters;
  std::vector<std::string> prefixes;
  std::string format = "table";
  bool follows = false;
};

bool is_top_refining(const nlohmann::json& answer) {
  return std::ranges::any_of(answer, [](const nlohmann::json& value) {
    return value.is_object() && value.value("is_refining", false);
  });
}

void run_top(const TopOptions& options) {
  ApiRequest request{.path = "/v1/top"};
  for (const auto& [name, value] : options.parameters) {
    if (value) request.parameters.emplace(name, *value);
  }
  for (const std::string& prefix : options.prefixes) request.parameters.emplace("prefix", prefix);
  const ApiClient client = make_api_client(options.client);
  std::string body = client.fetch(request);
  if (const auto answer = nlohmann::json::parse(body); is_top_refining(answer)) {
    // The routers count the addresses in doubt exactly from the next window on.
    const int64_t period_us =
        answer.at("end_us").get<int64_t>() - answer.at("start_us").get<int64_t>();
    std::this_thread::sleep_for(std::chrono::microseconds(period_us + 3 * kTopWindowUs));
    body = client.fetch(request);
  }
  while (true) {
    write_standard_output(options.format == "json"
                              ? body + "\n"
                              : client::format_top_text(nlohmann::json::parse(body)));
    if (!options.follows) return;
    std::this_thread::sleep_for(std::chrono::seconds(1));
    body = client.fetch(request);
    if (options.format != "json") write_standard_output("\n");
  }
}

void add_top_command(CLI::App& app) {
  const auto options = std::make_shared<TopOptions>();
  CLI::App& command =
      *app.add_subcommand("top", "The heaviest destinations and sources of the last seconds");
  add_client_options(command, options->client);
  for (const auto& [name, description] :
       {std::pair<std::string, std::string>{"direction", "destinations or sources. Default: both"},
        {"seconds", "The length of the period, 0.25 to 5. Default: 1"},
        {"sort", "packets (the default), bits or flows"},
        {"limit", "At most this many addresses per direction. Default: 10"},
        {"min_packets_per_second", "Only the addresses that reach this or another minimum"},
        {"min_bits_per_second", "The same for bits"},
        {"min_flows_per_second", "The same for new flows"}}) {
    std::string option_name = "--" + name;
    std::ranges::replace(option_name, '_', '-');
    command.add_option(option_name, options->parameters[name], description);
  }
  command.add_option("--prefix", options->prefixes, "Only the addresses in any of these prefixes");
  command.add_flag("--follow", options->follows, "Print again every second");
  command.add_option("--format", options->format, "Output format")
      ->check(CLI::IsMember({"table", "json"}))
      ->capture_default_str();
  command.callback([options] { run_top(*options); });
}

const CommandRegistration kTopCommand("top", add_top_command);

}  // namespace
}  // namespace flowstitch
