#include "cli/client_options.h"

#include "common/api/time_range.h"
#include "common/base/error.h"
#include "common/base/file.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxTokenFileBytes = 4096;

Address parse_url(std::string_view url) {
  constexpr std::string_view kScheme = "https://";
  std::string_view address = url;
  if (address.starts_with(kScheme)) address.remove_prefix(kScheme.size());
  if (address.ends_with('/')) address.remove_suffix(1);
  if (address.find('/') != std::string_view::npos) {
    throw InputError("--url is '{}', expected https://HOST:PORT", url);
  }
  return parse_address(address);
}

}  // namespace

void TimeRangeOptions::apply_to(ApiRequest& request) const {
  if (!from.empty()) request.parameters.emplace("from", from);
  if (!to.empty()) request.parameters.emplace("to", to);
  if (!epoch.empty()) request.parameters.emplace("epoch", epoch);
  for (const std::string& time : {from, to}) {
    if (!time.empty()) parse_time_us(time, read_clock_us());
  }
}

void add_client_options(CLI::App& command, ClientOptions& options) {
  const std::string group = "Connection";
  add_config_option(command, options.config_path)->group(group);
  command.add_option("--url", options.urls, "A collector's https://HOST:PORT; may be repeated")
      ->envname("FLOWSTITCH_URL")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->group(group);
  command.add_option("--token-file", options.token_path, "File that holds the API token")
      ->envname("FLOWSTITCH_TOKEN_FILE")
      ->group(group);
  command.add_option("--ca-file", options.authority_path, "The deployment's ca.crt")
      ->envname("FLOWSTITCH_CA_FILE")
      ->group(group);
}

void add_time_range_options(CLI::App& command, TimeRangeOptions& options) {
  auto* from = command.add_option("--from", options.from,
                                  "Start of the period: 2027-01-08T14:30Z, or an age such as 15m");
  auto* to = command.add_option("--to", options.to, "End of the period, exclusive");
  auto* epoch = command.add_option("--epoch", options.epoch, "One epoch number");
  epoch->excludes(from)->excludes(to);
  // An unset variable in a script must not select the default period.
  for (CLI::Option* option : {from, to, epoch}) {
    option->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; });
  }
}

std::string read_client_token(const ClientOptions& options) {
  std::string path = options.token_path;
  if (path.empty()) {
    const Deployment deployment = load_deployment(options.config_path);
    path = fmt::format("{}/{}", deployment.get_operator_directory(), kApiTokenFileName);
  }
  std::string token = read_file(path, kMaxTokenFileBytes);
  token.erase(token.find_last_not_of(" \t\r\n") + 1);
  return token;
}

ApiEndpoints find_api_endpoints(const ClientOptions& options) {
  std::vector<Address> addresses;
  for (const std::string& url : options.urls) addresses.push_back(parse_url(url));
  std::string authority_path = options.authority_path;
  if (addresses.empty() || authority_path.empty()) {
    const Deployment deployment = load_deployment(options.config_path);
    if (addresses.empty()) {
      for (const auto& collector : deployment.collectors)
        addresses.push_back(collector.api_address);
    }
    if (authority_path.empty()) authority_path = deployment.get_authority_path();
  }
  return {std::move(addresses), std::move(authority_path)};
}

ApiClient make_api_client(const ClientOptions& options, const std::string& token) {
  const ApiEndpoints endpoints = find_api_endpoints(options);
  return {endpoints.addresses, endpoints.authority_path, token};
}

void run_service_client(const ClientOptions& options,
                        const std::function<void(const std::string& token)>& run) {
  const std::string token = read_client_token(options);
  try {
    run(token);
  } catch (const TokenRefusedError&) {
    if (read_client_token(options) == token) throw;
    throw Error("the collectors refuse the token, and its file has changed; restart the command");
  }
}

void write_standard_output(std::string_view bytes) {
  if (fwrite(bytes.data(), 1, bytes.size(), stdout) != bytes.size()) {
    throw Error("cannot write to standard output: {}", strerror(errno));
  }
}

}  // namespace flowstitch
