#include "collector/node/collector_api.h"

#include <optional>

#include "collector/api/coverage_peers.h"
#include "collector/api/coverage_routes.h"
#include "collector/api/peer_clients.h"
#include "collector/api/shard_announcement.h"
#include "collector/api/shard_batches.h"
#include "collector/api/shard_retention.h"
#include "collector/api/web_routes.h"
#include "collector/billing/billing_routes.h"
#include "collector/capacity/capacity_routes.h"
#include "collector/capacity/traffic_rollup.h"
#include "collector/coverage/coverage_steps.h"
#include "collector/index/flow_index_builders.h"
#include "collector/index/index_steps.h"
#include "collector/merge/overlay_step.h"
#include "collector/node/misdated_queries.h"
#include "collector/node/route_tables.h"
#include "collector/query/query_routes.h"
#include "collector/query/route_rollup.h"
#include "collector/revisions/publication.h"
#include "collector/samples/sample_directory.h"
#include "collector/top/top_routes.h"
#include "collector/totals/totals_service.h"
#include "common/api/openapi.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

std::vector<bool> list_edge_flags(const Deployment& deployment) {
  std::vector<bool> is_edge;
  for (const RouterConfig& router : deployment.routers) is_edge.push_back(router.is_edge);
  return is_edge;
}

CoverageConfig make_coverage_config(const Deployment& deployment, uint16_t shard) {
  const auto is_router_active = [&deployment](RouterId router, Epoch epoch) {
    return deployment.routers[router].is_active(epoch);
  };
  const auto is_edge_router = [&deployment](RouterId router, Epoch epoch) {
    return deployment.routers[router].is_edge_in(epoch);
  };
  return {.timing = deployment.timing,
          .router_count = deployment.routers.size(),
          .shard = shard,
          .thread_count = get_usable_core_count(kMaxReportThreadCount),
          .is_router_active = is_router_active,
          .is_edge_router = is_edge_router};
}

std::vector<Step> make_derived_file_steps(const ApiContext& context, MergeService& merge_service,
                                          const SettlementTest& is_settled) {
  const auto open_epoch = [&](const EpochIdentity& identity) {
    const auto epochs = merge_service.read_epochs(identity.epoch, identity.epoch);
    if (!epochs.empty() && epochs[0]->get_identity() == identity) return epochs[0];
    throw UnavailableError("epoch {} has changed", identity.epoch);
  };
  const auto read_snapshot = [&](const EpochIdentity& identity) {
    EpochSnapshotPointer snapshot = context.store.read_local(identity.epoch);
    if (snapshot->digest == identity.digest) return snapshot;
    throw UnavailableError("epoch {} has changed", identity.epoch);
  };
  const RunBuilder runs{context.store, context.deployment.timing, open_epoch,
                        get_default_run_options()};
  auto builders = make_flow_index_builders(runs);
  builders.push_back(make_traffic_rollup_builder(context.deployment, context.store, read_snapshot));
  builders.push_back(make_sample_directory_builder(context.store, runs.timing, read_snapshot));
  builders.push_back(make_route_rollup_builder(context, read_snapshot));
  return make_index_steps(context.store, runs.timing, is_settled, builders, runs);
}

class CollectorApi final : public ApiServices {
 public:
  CollectorApi(Deployment deployment, const ApiEnvironment& environment, const std::string& token)
      : deployment_(std::move(deployment)),
        store_(environment.store),
        timeline_(environment.timeline),
        peers_(deployment_, environment.collector_index, token,
               std::bind_front(&NodeRuntime::is_partitioned, &environment.runtime)),
        history_builder_(deployment_.timing, load_initial_topology(deployment_),
                         list_edge_flags(deployment_)),
        context_{deployment_,
                 environment.collector_index,
                 store_,
                 history_builder_,
                 std::bind_front(&NodeRuntime::get_time_us, &environment.runtime),
                 std::bind_front(&PeerClients::call_shard, &peers_),
                 std::bind_front(&PeerClients::fetch_from_peer_replica, &peers_)},
        route_tables_(context_, environment.runtime),
        retention_monitor_(context_),
        reports_(make_coverage_config(deployment_, context_.get_local_shard()), store_,
                 history_builder_, context_.get_time_us),
        merge_service_(deployment_.timing, store_, history_builder_),
        pipeline_(deployment_.timing),
        subscription_(environment.arrivals, std::bind_front(&Pipeline::mark_outdated, &pipeline_)),
        summaries_(
            reports_, store_, pipeline_,
            std::bind_front(count_cluster_bytes, std::cref(context_), std::ref(merge_service_))),
        periods_(reports_, summaries_, store_,
                 std::bind_front(fetch_peer_summaries, std::cref(context_))),
        billing_(context_, coverage_, merge_service_),
        totals_(context_, merge_service_, periods_, environment.expiry_hold,
                [get_health = environment.get_replica_health] {
                  return get_health().are_peers_upgraded;
                }),
        misdated_queries_(context_, environment.misdated_store),
        routes_(make_routes(environment)) {
    merge_service_.set_merge_handler([record_phase = environment.record_phase](Epoch epoch) {
      record_phase(pb::PhaseTime::MERGED, epoch, /*is_complete=*/false);
    });
    reports_.set_report_handler(std::bind_front(environment.record_phase, pb::PhaseTime::REPORTED));
    pipeline_.set_steps(make_steps(environment.close_pause), store_, context_.get_time_us);
    pipeline_threads_.emplace(pipeline_);
  }

  const ApiRoutes& get_routes() const override { return routes_; }

  void collect_metrics(Metrics& metrics) const override {
    coverage_steps_.collect_metrics(metrics);
    pipeline_.collect_metrics(metrics);
    totals_.collect_metrics(metrics);
    collect_timeline_metrics(deployment_, timeline_, metrics);
  }

  void stop_background_work() override { pipeline_threads_.reset(); }

 private:
  std::vector<Step> make_steps(BackgroundPause& close_pause) {
    const Timing& timing = deployment_.timing;
    const SettlementTest is_settled =
        std::bind_front(&CoverageConfig::is_epoch_settled,
                        make_coverage_config(deployment_, context_.get_local_shard()));
    std::vector<Step> steps = {make_overlay_step(merge_service_, store_, timing, is_settled),
                               retention_monitor_.make_poll_step(),
                               make_batch_check_step(context_, periods_, retention_monitor_),
                               billing_.make_totals_step()};
    for (const auto& group : {coverage_steps_.make_steps(), totals_.make_steps(),
                              make_derived_file_steps(context_, merge_service_, is_settled)}) {
      steps.insert(steps.end(), group.begin(), group.end());
    }
    for (Step& step : steps) {
      if (step.worker != Worker::kEpochIndex && step.worker != Worker::kHourIndex) continue;
      step.run_task = [&close_pause, run_task = step.run_task](const StepTask& task) {
        close_pause.wait_for_end(task.stop);
        const PauseScope scope(&close_pause);
        return run_task(task);
      };
    }
    return steps;
  }

  ApiRoutes make_routes(const ApiEnvironment& environment) {
    const CoverageSources coverage_sources{
        context_, reports_, summaries_, periods_,
        std::bind_front(&RetentionMonitor::get_first_retained_epoch, &retention_monitor_)};
    const StatusSources status_sources{environment.versions,
                                       environment.get_replica_health,
                                       std::bind_front(&PeerClients::fetch_replica_status, &peers_),
                                       environment.revisions,
                                       timeline_,
                                       environment.clock_agreement};
    const std::vector<ApiRoutes> route_groups = {
        refuse_epochs_before_shard(context_, make_coverage_routes(coverage_sources)),
        make_status_routes(context_, status_sources),
        make_timeline_routes(context_, timeline_),
        make_top_routes(deployment_, environment.top_subscriber, context_.get_time_us),
        make_revision_routes(context_, environment.revisions),
        make_publication_routes(context_, environment.revisions),
        make_shard_announcement_routes(context_),
        route_tables_.make_routes(),
        make_coverage_peer_routes(context_, merge_service_, periods_),
        misdated_queries_.take_flagged_requests(
            make_query_routes(context_, coverage_, merge_service_)),
        make_billing_routes(context_, billing_),
        totals_.make_routes(),
        refuse_epochs_before_shard(context_, make_capacity_routes(context_),
                                   kDefaultCapacityEpochCount),
    };
    ApiRoutes routes;
    for (const auto& group : route_groups) routes.insert(routes.end(), group.begin(), group.end());
    add_openapi_route(routes);
    add_web_routes(routes);
    return routes;
  }

  const Deployment deployment_;
  ObjectStore& store_;
  const Timeline& timeline_;
  PeerClients peers_;
  HistoryBuilder history_builder_;
  ApiContext context_;
  RouteTables route_tables_;
  RetentionMonitor retention_monitor_;
  ReportService reports_;
  MergeService merge_service_;
  Pipeline pipeline_;
  const ArrivalNotifier::Subscription subscription_;
  SummaryService summaries_;
  PeriodService periods_;
  ClusterCoverage coverage_{context_, periods_};
  CoverageSteps coverage_steps_{reports_, summaries_, periods_};
  BillingService billing_;
  TotalsService totals_;
  MisdatedQueries misdated_queries_;
  ApiRoutes routes_;
  std::optional<PipelineThreads> pipeline_threads_;  // Last, because they use the other members.
};

}  // namespace

std::shared_ptr<ApiServices> start_api_services(const Deployment& deployment,
                                                const ApiEnvironment& environment,
                                                const std::string& token) {
  return std::make_shared<CollectorApi>(deployment, environment, token);
}

}  // namespace flowstitch::collector
