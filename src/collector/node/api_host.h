#pragma once

#include <functional>
#include <future>
#include <list>
#include <mutex>

#include "collector/node/collector_api.h"
#include "common/api/server.h"
#include "common/revision/node_files.h"

namespace flowstitch::collector {

// Throws UnavailableError if `route` needs a stalled disk or fails on a failing one. Status 503
// makes clients try another collector, whose disk may work.
ApiResponse run_route(const ApiRoute& route, const ApiRequest& request,
                      const std::function<ReplicaHealth()>& get_health);

// Serves the HTTP API from construction to destruction, and replaces the services behind it when
// the deployment changes. A request ends on the services with which it began.
class ApiHost final : public StateMachine {
 public:
  ApiHost(const LoadedDeployment& loaded, ApiEnvironment environment);

  // A DeploymentHandler.
  bool apply_deployment(const LoadedDeployment& loaded);

  void handle_message(int64_t /*now_us*/, NodeId /*source*/, const Message& /*message*/) override {}
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override;

 private:
  std::shared_ptr<ApiServices> get_services() const;
  ApiResponse handle_request(size_t route_index, const ApiRequest& request) const;
  // Returns the former server.
  std::unique_ptr<ApiServer> replace_server(const Deployment& deployment);

  const ApiEnvironment environment_;
  const NodeId self_;
  const std::string token_;
  mutable std::mutex mutex_;
  std::shared_ptr<ApiServices> services_;
  std::string services_digest_;  // LoadedDeployment::get_digest for services_.
  // Services start and stop on other threads, because they may wait for the event loop.
  std::future<std::shared_ptr<ApiServices>> next_services_;
  std::string next_digest_;
  std::list<std::future<void>> shutdowns_;
  Address address_;
  std::unique_ptr<ApiServer> server_;  // Last, because its threads use the other members.
};

}  // namespace flowstitch::collector
