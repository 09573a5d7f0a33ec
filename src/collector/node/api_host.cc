#include "collector/node/api_host.h"

#include <functional>
#include <string>
#include <utility>

#include "common/config/secrets.h"

namespace flowstitch::collector {
namespace {

template <typename Result>
bool is_future_ready(const std::future<Result>& future) {
  return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace

ApiResponse run_route(const ApiRoute& route, const ApiRequest& request,
                      const std::function<ReplicaHealth()>& get_health) {
  const bool needs_store = !route.is_public && route.path != "/v1/status" &&
                           route.path != "/v1/replica" && route.path != "/v1/top" &&
                           !(route.path.starts_with("/v1/revision") && route.method == "GET");
  if (!needs_store) return route.handle(request);
  if (const std::string error = get_health().stall_error; !error.empty()) {
    throw UnavailableError("{}", error);
  }
  try {
    return route.handle(request);
  } catch (const InputError&) {
    throw;
  } catch (const UnavailableError&) {
    throw;
  } catch (const std::exception& error) {
    const ReplicaHealth health = get_health();
    if (health.read_error.empty() && health.write_error.empty()) throw;
    throw UnavailableError("{}; this collector's disk is failing", error.what());
  }
}

ApiHost::ApiHost(const LoadedDeployment& loaded, ApiEnvironment environment)
    : environment_(std::move(environment)),
      self_{Role::kCollector, environment_.collector_index},
      token_(load_api_token(loaded.deployment.get_node_directory(self_))),
      services_(start_api_services(loaded.deployment, environment_, token_)),
      services_digest_(loaded.get_digest()) {
  replace_server(loaded.deployment);
}

bool ApiHost::apply_deployment(const LoadedDeployment& loaded) {
  if (next_services_.valid()) {
    if (!is_future_ready(next_services_)) return false;
    std::shared_ptr<ApiServices> services = next_services_.get();
    {
      const std::lock_guard lock(mutex_);
      services_.swap(services);
    }
    services_digest_ = next_digest_;
    shutdowns_.push_back(std::async(std::launch::async, [former = std::move(services)]() mutable {
      std::exchange(former, nullptr)->stop_background_work();
    }));
  }
  if (loaded.get_digest() != services_digest_) {
    next_digest_ = loaded.get_digest();
    next_services_ =
        std::async(std::launch::async, start_api_services, loaded.deployment, environment_, token_);
    return false;
  }
  if (loaded.deployment.collectors[self_.index].api_address != address_) {
    shutdowns_.push_back(
        std::async(std::launch::async,
                   [former = replace_server(loaded.deployment)]() mutable { former.reset(); }));
  }
  return true;
}

void ApiHost::handle_tick(int64_t /*now_us*/) { shutdowns_.remove_if(is_future_ready<void>); }

void ApiHost::collect_metrics(Metrics& metrics) const {
  get_services()->collect_metrics(metrics);
  server_->collect_metrics(metrics);
}

std::shared_ptr<ApiServices> ApiHost::get_services() const {
  const std::lock_guard lock(mutex_);
  return services_;
}

ApiResponse ApiHost::handle_request(size_t route_index, const ApiRequest& request) const {
  struct Stream {
    std::shared_ptr<ApiServices> services;  // First, so that it is destroyed last.
    std::function<void(const ByteSink&)> write_body;

    void operator()(const ByteSink& sink) const { write_body(sink); }
  };
  const std::shared_ptr<ApiServices> services = get_services();
  ApiResponse response =
      run_route(services->get_routes()[route_index], request, environment_.get_replica_health);
  if (response.write_body) response.write_body = Stream{services, std::move(response.write_body)};
  return response;
}

std::unique_ptr<ApiServer> ApiHost::replace_server(const Deployment& deployment) {
  ApiRoutes routes = get_services()->get_routes();
  for (size_t index = 0; index < routes.size(); ++index) {
    routes[index].handle = std::bind_front(&ApiHost::handle_request, this, index);
  }
  const Address& address = deployment.collectors[self_.index].api_address;
  auto server = std::make_unique<ApiServer>(address, deployment.get_tls_files(self_), token_,
                                            std::move(routes));
  address_ = address;
  return std::exchange(server_, std::move(server));
}

}  // namespace flowstitch::collector
