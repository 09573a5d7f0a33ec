#include <nlohmann/json.hpp>
#include <random>
#include <string_view>
#include <utility>

#include "cli/client_options.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"

namespace flowstitch {
namespace {

struct BillingOptions {
  ClientOptions client;
  TimeRangeOptions period;
  std::string format = "table";
  std::string table_path;
  ApiRequest request{.path = "/v1/billing"};
};

// Failover can leave copies of `request` on several collectors. The id makes them apply once, and
// the version makes a copy that outlives this process fail after any later change.
std::string send_conditional_registration(const ApiClient& client, ApiRequest request) {
  const auto fetch_version = [&] {
    return nlohmann::json::parse(client.fetch({.path = "/v1/customers/version"}))
        .at("version")
        .get<uint64_t>();
  };
  std::random_device random;
  request.parameters.emplace("request_id", fmt::format("{:08x}{:08x}{:08x}{:08x}", random(),
                                                       random(), random(), random()));
  uint64_t version = fetch_version();
  while (true) {
    request.parameters.erase("expected_version");
    request.parameters.emplace("expected_version", std::to_string(version));
    try {
      return client.fetch(request);
    } catch (const InputError&) {
      const uint64_t sent_version = std::exchange(version, fetch_version());
      if (version == sent_version) throw;
    }
  }
}

void send_registration(BillingOptions& options) {
  ApiRequest& request = options.request;
  request.method = "POST";
  request.parameters.emplace("file_name", options.table_path);
  request.body = read_file(options.table_path, kMaxRequestBodyBytes);
  const ApiClient client = make_api_client(options.client);
  const std::string response = request.get_flag("dry_run")
                                   ? client.fetch(request)
                                   : send_conditional_registration(client, request);
  const auto result = nlohmann::ordered_json::parse(response);
  const auto& ignored_columns = result.at("ignored_columns");
  if (!ignored_columns.empty()) {
    log_warning("{}: ignored columns: {}", options.table_path, ignored_columns.dump());
  }
  if (result.contains("unknown_ports")) {
    log_warning(
        "{}: no router has recently reported the ports {}; `flowstitch matrix --ports` lists the "
        "known ones",
        options.table_path, result.at("unknown_ports").dump());
  }
  write_standard_output(result.contains("changes") ? result.dump(2) + "\n" : response);
}

void run_billing(const CLI::App& command, BillingOptions& options) {
  ApiRequest& request = options.request;
  options.period.apply_to(request);
  if (command.got_subcommand("close")) {
    request.method = "POST";
    request.path = "/v1/billing/close";
    return write_standard_output(make_api_client(options.client).fetch(request));
  }
  if (!command.get_subcommands().empty()) request.path = "/v1/customers";
  if (command.got_subcommand("withdraw")) request.parameters.emplace("withdraw", "true");
  if (command.got_subcommand("register") || command.got_subcommand("withdraw"))
    return send_registration(options);
  request.parameters.emplace("format", options.format);
  make_api_client(options.client).stream(request, write_standard_output);
}

void add_billing_command(CLI::App& app) {
  const auto options = std::make_shared<BillingOptions>();
  CLI::App& command = *app.add_subcommand("billing", "Bytes and the 95th percentile per customer");
  add_client_options(command, options->client);
  add_time_range_options(command, options->period);
  auto& parameters = options->request.parameters;
  const auto add_parameter = [&](const std::string& name, const std::string& description) {
    command.add_option_function<std::string>(
        "--" + name, [&parameters, name](const auto& value) { parameters.emplace(name, value); },
        description);
  };
  add_parameter("month", "Calendar month as YYYY-MM. Default: the current one");
  command.add_option_function<std::string>(
      "--time-zone", [&parameters](const auto& value) { parameters.emplace("time_zone", value); },
      "That of the month, such as Europe/Amsterdam. Default: UTC");
  add_parameter("customer", "Only this customer");
  command.add_flag_callback(
      "--intervals", [&parameters] { parameters.emplace("intervals", "true"); },
      "List the five-minute totals");
  command.add_option("--format", options->format, "Output format")
      ->check(CLI::IsMember({"table", "csv", "json"}))
      ->capture_default_str();

  command.require_subcommand(0, 1);
  const auto add_action = [&](const char* name, const char* description) {
    return command.add_subcommand(name, description)->fallthrough();
  };
  add_action("customers", "List the registered prefixes")
      ->add_flag_callback(
          "--ports", [&parameters] { parameters.emplace("ports", "true"); },
          "List the ports instead");
  const auto add_flag = [&](CLI::App* action, const std::string& flag, const std::string& name,
                            const std::string& description) {
    action->add_flag_callback(
        flag, [&parameters, name] { parameters.emplace(name, "true"); }, description);
  };
  const auto add_table_action = [&](const char* name, const char* description,
                                    const std::string& columns) {
    CLI::App* action = add_action(name, description);
    action
        ->add_option("file", options->table_path,
                     "Table of " + columns + ", optionally with from,to")
        ->required();
    add_flag(action, "--dry-run", "dry_run", "Save nothing, and list the changes");
    return action;
  };
  CLI::App* registration = add_table_action("register", "Assign prefixes or ports to customers",
                                            "customer,prefix or customer,router,port");
  add_flag(registration, "--replace", "replace",
           "Take the file as the whole list of prefixes, or of ports, from now on");
  add_flag(registration, "--reinstate", "reinstate",
           "Let rows undo a withdrawal or an end in the past");
  add_table_action("withdraw", "End the assignment of prefixes or ports", "prefix or router,port");
  add_flag(add_action("close", "Freeze the bills of --month, or of --from and --to, for ever"),
           "--allow-incomplete", "allow_incomplete",
           "Close it although records are undelivered or lost");
  command.callback([&command, options] { run_billing(command, *options); });
}

const CommandRegistration kBillingCommand("billing", add_billing_command);

}  // namespace
}  // namespace flowstitch
