#pragma once

#include <functional>
#include <memory>

#include "collector/api/status_routes.h"
#include "collector/pipeline/arrival_notifier.h"
#include "collector/pipeline/step.h"
#include "collector/replication/expiry_hold.h"
#include "collector/top/top_subscriber.h"
#include "common/base/background_pause.h"
#include "common/clock/clock_agreement.h"
#include "common/net/node_runtime.h"

namespace flowstitch::collector {

// The references must outlive the services, and blocked calls of the stores must return for the
// services to stop.
struct ApiEnvironment {
  uint16_t collector_index;
  NodeRuntime& runtime;
  ObjectStore& store;
  ObjectStore& misdated_store;
  ArrivalNotifier& arrivals;  // Of both stores.
  const VersionService& versions;
  RevisionServer& revisions;
  std::function<ReplicaHealth()> get_replica_health;
  const ClockAgreement& clock_agreement;
  const Timeline& timeline;
  TopSubscriber& top_subscriber;
  std::function<void(Phase, Epoch, bool is_complete)> record_phase;  // Thread-safe. See PhaseTimer.
  BackgroundPause& close_pause;  // Of the steps that write runs and rollups.
  ExpiryHold& expiry_hold;
};

// The routes of the HTTP API and the services behind them, for one revision of the deployment.
class ApiServices {
 public:
  virtual ~ApiServices() = default;

  // The same routes in the same order for every deployment. Their handlers use this object.
  virtual const ApiRoutes& get_routes() const = 0;
  virtual void collect_metrics(Metrics& metrics) const = 0;
  // Waits for the threads that compute data in advance. Only the routes may be used afterwards.
  virtual void stop_background_work() = 0;
};

// `token` authenticates requests to other collectors.
std::shared_ptr<ApiServices> start_api_services(const Deployment& deployment,
                                                const ApiEnvironment& environment,
                                                const std::string& token);

}  // namespace flowstitch::collector
