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

// These throw InputError.
std::string read_client_token(const ClientOptions& options);
ApiClient make_api_client(const ClientOptions& options, const std::string& token);
inline ApiClient make_api_client(const ClientOptions& options) {
  return make_api_client(options, read_client_token(options));
}

// A ByteSink. Throws Error if the write fails.
void write_standard_output(std::string_view bytes);

}  // namespace flowstitch
