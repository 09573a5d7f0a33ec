// The options that all clients of the HTTP API share.
#pragma once

#include <string>
#include <vector>

#include "cli/command.h"
#include "common/api_client/client.h"

namespace flowstitch {

struct ClientOptions {
  std::string config_path;  // Supplies whichever of the following is empty.
  std::vector<std::string> urls;
  std::string token_path;
  std::string authority_path;
};

struct TimeRangeOptions {
  std::string from;
  std::string to;
  std::string epoch;

  // Adds the parameters that are set. Throws InputError for a malformed time.
  void apply_to(ApiRequest& request) const;
};

// `options` must outlive the parsing of `command`.
void add_client_options(CLI::App& command, ClientOptions& options);
void add_time_range_options(CLI::App& command, TimeRangeOptions& options);

struct ApiEndpoints {
  std::vector<Address> addresses;
  std::string authority_path;
};

// These throw InputError.
ApiEndpoints find_api_endpoints(const ClientOptions& options);
std::string read_client_token(const ClientOptions& options);
ApiClient make_api_client(const ClientOptions& options, const std::string& token);
inline ApiClient make_api_client(const ClientOptions& options) {
  return make_api_client(options, read_client_token(options));
}

// Calls `run` with the token. If the collectors refuse it and its file has changed since, the error
// is no InputError, so that systemd restarts the command.
void run_service_client(const ClientOptions& options,
                        const std::function<void(const std::string& token)>& run);

// A ByteSink. Throws Error if the write fails.
void write_standard_output(std::string_view bytes);

}  // namespace flowstitch
