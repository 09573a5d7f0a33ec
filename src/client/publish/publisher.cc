#include "client/publish/publisher.h"

#include <algorithm>
#include <filesystem>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/console/status_text.h"
#include "common/api_client/client.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/config/revision_marker.h"
#include "common/config/secrets.h"
#include "common/formats/network_files.h"
#include "common/revision/revision.h"

namespace flowstitch::client {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr const char* kRevisionPath = "/v1/revision";
constexpr std::chrono::milliseconds kPollInterval(100);

struct CollectorChoice {
  std::shared_ptr<ApiClient> client;
  uint64_t newest_number = 0;  // Among all collectors that answered.
};

// The collector to which most nodes report is neither cut off nor part of a shard that is new.
CollectorChoice choose_collector(const Deployment& deployment) {
  const std::string token = load_api_token(deployment.get_operator_directory());
  std::vector<std::pair<std::shared_ptr<ApiClient>, std::future<std::string>>> requests;
  for (const CollectorConfig& collector : deployment.collectors) {
    const auto client = std::make_shared<ApiClient>(std::vector{collector.api_address},
                                                    deployment.get_authority_path(), token);
    requests.emplace_back(client, std::async(std::launch::async, [client] {
                            return client->fetch({.path = kRevisionPath});
                          }));
  }
  CollectorChoice choice;
  size_t max_node_count = 0;
  std::string failures;
  for (auto& [client, body] : requests) {
    try {
      const Json state = Json::parse(body.get());
      choice.newest_number = std::max(choice.newest_number, state.at("revision").get<uint64_t>());
      const size_t node_count = state.at("reporting_node_count");
      if (choice.client && node_count <= max_node_count) continue;
      choice.client = client;
      max_node_count = node_count;
    } catch (const Error& error) {
      failures += fmt::format("\n{}", error.what());
    }
  }
  if (!choice.client) throw UnavailableError("publishing needs one running collector:{}", failures);
  return choice;
}

// A table of an earlier revision is checked again, because the routers may have changed.
void update_table(const std::string& new_path, const fs::path& published_path,
                  const std::function<void(const std::string&)>& check_table) {
  if (!new_path.empty()) {
    check_table(new_path);
    write_file(published_path, read_file(new_path));
  } else if (fs::exists(published_path)) {
    check_table(published_path);
  }
}

// A node that uses this directory installs nothing once the directory is marked.
void mark_as_published(const Deployment& deployment, uint64_t number) {
  for (const char* name : {kInterfacesFileName, kOspfRoutersFileName}) {
    const fs::path path = get_authority_directory(deployment) / name;
    if (fs::exists(path)) write_file(fs::path(deployment.directory) / name, read_file(path));
  }
  mark_all_directories(deployment, number);
}

void wait_for_nodes(const ApiClient& client, uint64_t number, double timeout_seconds) {
  const int64_t deadline_us = read_clock_us(CLOCK_MONOTONIC) + convert_to_us(timeout_seconds);
  while (true) {
    const std::string body = client.fetch({.path = kRevisionPath});
    const Json nodes = Json::parse(body).at("nodes_behind");
    const auto pending_count = std::count_if(nodes.begin(), nodes.end(), [](const Json& node) {
      return node.at("is_reporting") == true;
    });
    if (pending_count > 0 && read_clock_us(CLOCK_MONOTONIC) < deadline_us) {
      std::this_thread::sleep_for(kPollInterval);
      continue;
    }
    fmt::print("{}", format_revision_text(body, read_clock_us()));
    if (pending_count == 0) return;
    throw Error("revision {} is published, but {} running nodes are still behind after {} s",
                number, pending_count, timeout_seconds);
  }
}

}  // namespace

void publish_revision(const Deployment& deployment, const PublishOptions& options,
                      const TableChecks& checks) {
  const fs::path authority_directory = get_authority_directory(deployment);
  if (!fs::exists(authority_directory)) {
    throw InputError("{} is absent; publish from the directory that `init` wrote",
                     authority_directory.string());
  }
  if (fs::exists(deployment.get_demands_path())) {
    read_demands(deployment.get_demands_path(), load_initial_topology(deployment));
  }
  update_table(options.interfaces_path, authority_directory / kInterfacesFileName,
               checks.check_interfaces);
  update_table(options.ospf_routers_path, authority_directory / kOspfRoutersFileName,
               checks.check_ospf_routers);

  const auto [client, newest_number] = choose_collector(deployment);
  const uint64_t last_signed_number = read_revision_marker(authority_directory);
  if (newest_number > last_signed_number && !options.is_forced) {
    throw InputError(
        "the cluster has revision {}, but the last one from {} is {}; --force would undo the "
        "changes between them",
        newest_number, deployment.directory, last_signed_number);
  }
  const uint64_t number = std::max(newest_number, last_signed_number) + 1;
  const std::string revision = create_revision(deployment, number, read_clock_us());
  write_revision_marker(authority_directory, number);  // A failed request may still take effect.
  client->fetch({.method = "POST", .path = kRevisionPath, .body = revision});
  mark_as_published(deployment, number);
  fmt::print(stderr, "Published revision {}; waiting for the running nodes\n", number);
  wait_for_nodes(*client, number, options.timeout_seconds);
}

}  // namespace flowstitch::client
