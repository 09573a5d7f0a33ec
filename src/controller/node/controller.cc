#include "controller/node/controller.h"

#include <cmath>
#include <utility>

#include "common/protocol/link_states.h"

namespace flowstitch::controller {
namespace {

// Grants need all routes of the epoch. Each skipped state delays a repair by a pass over all pairs
// of routers, so a larger burst of link events limits the grants instead.
constexpr size_t kMaxSkippedRoutesCount = 8;
constexpr size_t kMaxSkippedPairCount = 1'000'000;
constexpr int64_t kEvaluationsPerReportInterval = 2;
constexpr int64_t kFeedTimeoutUs = 2 * kSecondUs;
constexpr uint32_t kMaxReportedVersion = INT32_MAX;  // Leaves room for later numbers.
constexpr int64_t kStatusIntervalUs = 500 * kMillisecondUs;
// Counts are cumulative, so samples beyond this backlog can be discarded.
constexpr size_t kMaxSamplesPerRouter = 32;

void validate_load(const pb::RouterLoad& load) {
  if (load.flow_counts_size() != load.hops_size() ||
      load.new_flow_counts_size() != load.hops_size()) {
    throw InputError("a load report has {} contexts, {} flow counts and {} new flow counts",
                     load.hops_size(), load.flow_counts_size(), load.new_flow_counts_size());
  }
  if (load.record_budget() == 0 || load.time_us() < 0 || !std::isfinite(load.new_flow_weight()) ||
      !(load.retained_share() >= 0)) {
    throw InputError(
        "a load report has record_budget {}, time_us {}, new_flow_weight {} and retained_share {}",
        load.record_budget(), load.time_us(), load.new_flow_weight(), load.retained_share());
  }
}

void require_role(NodeId source, Role role, std::string_view message_kind) {
  if (source.role != role) throw InputError("this node's role may not send {}", message_kind);
}

}  // namespace

Controller::Controller(ControllerConfig config, const ControllerEnvironment& environment)
    : config_(std::move(config)),
      transport_(environment.transport),
      saver_(config_, transport_),
      planner_executor_(environment.planner_executor),
      routers_(config_),
      election_(config_, environment.lease_channel, environment.write_channel,
                std::bind_front(&Controller::handle_term, this)),
      replanner_(config_, environment.start_deadline),
      solver_(config_.planner, environment.solver_executor, environment.start_deadline),
      routes_(std::make_shared<Routes>(Routes{config_.topology})) {}

void Controller::handle_message(int64_t now_us, NodeId source, const Message& message) {
  saver_.get_uploader().handle_message(now_us, source, message);
  if (message.channel == Channel::kControl) {
    require_role(source, Role::kRouter, "a router report");
    handle_report(now_us, source.index, parse_proto<pb::RouterReport>(message.header.view()));
  } else if (message.channel == Channel::kTopology) {
    require_role(source, Role::kFeed, "a topology update");
    handle_feed_update(now_us, parse_proto<pb::TopologyUpdate>(message.header.view()));
  } else if (message.channel == Channel::kStatus && leader_) {
    require_role(source, Role::kCollector, "a store summary");
    leader_->handle_summary(now_us, source.index,
                            parse_proto<pb::StoreSummary>(message.header.view()));
  }
}

void Controller::handle_tick(int64_t now_us) {
  saver_.get_uploader().handle_tick(now_us);
  election_.handle_tick(now_us);
  routers_.find_stopped_routers(now_us, transport_);
  if (leader_) {
    leader_->handle_tick(now_us);
    if (has_elapsed(now_us, status_.time_us(), kStatusIntervalUs)) send_status(now_us);
  }
  if (!is_planning_) start_planning(now_us);
}

void Controller::handle_term(int64_t now_us, const std::optional<Term>& term) {
  leader_.reset();
  status_.Clear();
  if (!term) return;
  if (!term->versions.empty()) {
    const pb::RangeTables& tables = term->versions.back()->tables;
    if (tables.routers_size() > config_.get_router_count()) {
      throw OutdatedDeploymentError(
          "the current version has {} routers, but deployment.toml has only {}",
          tables.routers_size(), config_.get_router_count());
    }
    // The feed may be down since before this process started.
    if (is_feed_silent(now_us) && tables.routes().incarnation() != 0)
      apply_topology(tables.routes());
  }
  leader_ = std::make_unique<Leader>(
      now_us, *term, LeaderEnvironment{config_, routers_, election_, saver_, transport_});
}

void Controller::handle_report(int64_t now_us, RouterId router, pb::RouterReport report) {
  if (router >= config_.get_router_count()) {
    throw InputError("router {} is not in this controller's deployment.toml", router);
  }
  if (report.newest_version() > kMaxReportedVersion) {
    throw InputError("a report has newest_version {}; the limit is {}", report.newest_version(),
                     kMaxReportedVersion);
  }
  if (report.hash_key_checks_size() != report.hash_key_ids_size()) {
    throw InputError("a report has {} hash_key_ids and {} hash_key_checks",
                     report.hash_key_ids_size(), report.hash_key_checks_size());
  }
  if (report.has_load()) validate_load(report.load());
  if (!routers_.add_report(now_us, router, report, election_.get_started_check())) return;
  const std::optional<pb::Assignment> endpoints = endpoints_.handle_report(now_us, router, report);
  if (leader_ && endpoints) {
    transport_.send_message({Role::kRouter, router}, make_message(Channel::kControl, *endpoints));
  }
  if (leader_) leader_->handle_report(now_us, router, report);
  if (report.has_load() && samples_.size() < kMaxSamplesPerRouter * config_.get_router_count()) {
    samples_.push_back({router, report.incarnation(), std::move(*report.mutable_load())});
  }
}

bool Controller::is_feed_silent(int64_t now_us) const {
  return has_elapsed(now_us, last_feed_update_us_, kFeedTimeoutUs);
}

void Controller::handle_feed_update(int64_t now_us, const pb::TopologyUpdate& update) {
  if (const auto merged = feeds_.add_update(now_us, update, config_.get_router_count())) {
    const RoutesPointer former_routes = routes_;
    apply_topology(*merged);
    if (leader_ && routes_ != former_routes) leader_->handle_link_event(now_us, *merged);
  }
  if (!feeds_.is_followed(update)) return;
  last_feed_update_us_ = now_us;
  feed_clock_offset_us_ = update.time_us() - now_us;
}

void Controller::apply_topology(const pb::TopologyUpdate& update) {
  const std::pair position(update.incarnation(), update.event_count());
  if (position.first == feed_position_.first && position <= feed_position_) return;
  Topology topology{config_.topology.router_names};
  apply_links(update.links(), topology.get_router_count(), topology);
  feed_position_ = position;
  // A feed that starts with the known links needs no new version.
  if (update.event_count() == 0 && topology == routes_->topology) return;
  Routes routes{std::move(topology), update};
  const size_t router_count = config_.get_router_count();
  const size_t max_count =
      std::min(kMaxSkippedRoutesCount, kMaxSkippedPairCount / (router_count * router_count));
  if (has_newer_routes_ && routes_->skipped_routes.size() < max_count) {
    routes.skipped_routes = routes_->skipped_routes;
    routes.skipped_routes.push_back(
        std::make_shared<Routes>(Routes{routes_->topology, routes_->update}));
  }
  routes_ = std::make_shared<Routes>(std::move(routes));
  has_newer_routes_ = true;
}

void Controller::start_planning(int64_t now_us) {
  std::optional<Proposal> proposal =
      leader_ ? leader_->make_proposal(now_us, routes_) : std::nullopt;
  const int64_t interval_us =
      get_report_interval_us(config_.timing) / kEvaluationsPerReportInterval;
  const bool is_required =
      proposal && (proposal->request.needs_version || has_newer_routes_ || has_deferred_search_);
  if (!is_required && !has_elapsed(now_us, planning_start_us_, interval_us)) return;

  is_planning_ = true;
  has_newer_routes_ = false;
  if (proposal) {
    proposal->request.target = solver_.get_result();
    proposal->request.has_newer_routes = [this] { return has_newer_routes_.load(); };
  }
  planning_start_us_ = now_us;
  const auto result = std::make_shared<PlanResult>();
  planner_executor_.submit_task(
      [this, now_us, routes = routes_, samples = std::exchange(samples_, {}), proposal, result] {
        const auto update_plan = [&] {
          replanner_.add_observations(now_us, routes, samples);
          if (proposal) *result = replanner_.update_plan(proposal->request);
        };
        proposal && proposal->request.needs_version ? solver_.run_urgent_task(update_plan)
                                                    : update_plan();
        if (!result->tables && !result->has_deferred_search && !has_newer_routes_) {
          replanner_.maintain_model(now_us, [this] { return has_newer_routes_.load(); });
        }
      },
      [this, proposal, result, term = leader_ ? leader_->get_term() : 0](int64_t end_us) {
        is_planning_ = false;
        if (!proposal || !leader_ || leader_->get_term() != term) return;
        has_deferred_search_ = result->has_deferred_search;
        if (auto network = std::exchange(result->advice_network, {})) {
          solver_.start_budget_advice(std::move(*network),
                                      get_report_interval_us(config_.timing) / 2);
        }
        if (auto solve = std::exchange(result->solve, {})) solver_.start_solve(std::move(*solve));
        const std::optional<VersionCause> cause =
            leader_->handle_plan(end_us, *proposal, std::move(*result));
        if (cause) ++version_counts_[*cause];
      });
}

void Controller::send_status(int64_t now_us) {
  const uint64_t sequence = status_.sequence() + 1;
  status_ = leader_->make_status(now_us, solver_.get_needed_budgets());
  status_.set_sequence(sequence);
  status_.set_last_feed_update_us(last_feed_update_us_);
  status_.set_feed_clock_offset_us(feed_clock_offset_us_);
  if (const std::optional<Alternatives>& other = solver_.get_alternatives();
      other && leader_->expects_loss()) {
    pb::PlanAlternatives& entry = *status_.mutable_alternatives();
    entry.set_total_coverage(other->total_coverage);
    entry.set_total_coverage_with_cap_0(other->total_coverage_with_cap_0);
    entry.set_min_coverage_with_overlap(other->min_coverage_with_overlap);
    entry.set_total_coverage_with_overlap(other->total_coverage_with_overlap);
  }
  const Message message = make_message(Channel::kStatus, status_);
  for (uint16_t index = 0; index < config_.shards.get_shard_count() * kReplicaCount; ++index) {
    const NodeId collector{Role::kCollector, index};
    // A new leader plans only after the answers to its first status.
    if (sequence == 1 || transport_.get_queued_bytes(collector) == 0) {
      transport_.send_message(collector, message);
    }
  }
}

void Controller::collect_metrics(Metrics& metrics) const {
  const auto add_metric = [&](std::string_view name, std::string help, auto value) {
    metrics.push_back(
        {fmt::format("controller_{}", name), std::move(help), static_cast<double>(value)});
  };
  add_metric("is_leader", "1 while this controller leads.", is_leader());
  add_metric("etcd_errors_total", "etcd requests without an answer.", election_.get_error_count());
  add_metric("feed_update_timestamp_seconds", "Time of the last message from the topology feed.",
             convert_to_seconds(last_feed_update_us_));
  for (const auto& [cause, count] : version_counts_) {
    add_metric("versions_total", "Versions that this process has planned.", count);
    metrics.back().labels = {{"cause", get_cause_name(cause)}};
  }
  if (const pb::VersionTimeline* timeline = find_last_timeline(status_)) {
    for (const auto& [phase, time_us] : {std::pair("solved", timeline->solved_us()),
                                         {"committed", timeline->committed_us()},
                                         {"sent", timeline->sent_us()},
                                         {"delivered_p50", timeline->delivered_p50_us()},
                                         {"delivered_p90", timeline->delivered_p90_us()},
                                         {"delivered_max", timeline->delivered_max_us()}}) {
      if (time_us == 0) continue;
      add_metric("version_phase_seconds",
                 "From the detection of the last delivered version's cause to each phase's end.",
                 convert_to_seconds(time_us - timeline->detected_us()));
      metrics.back().labels = {{"phase", phase}};
    }
  }
  if (status_.versions().empty()) return;
  const pb::VersionInfo& newest = *status_.versions().rbegin();
  add_metric("version", "The newest version that was sent.", newest.version());
  add_metric("unreleased_versions", "Above 1 during a rollout.", status_.versions_size());
  add_metric("planned_min_coverage", "Of the worst path, as planned.", newest.min_coverage());
  add_metric("planned_total_coverage", "Of all flows, as planned.", newest.total_coverage());
  add_metric("planning_delay_seconds", "From the newest version's cause to its commit.",
             convert_to_seconds(newest.commit_us() - newest.cause_us()));
  for (const char* state : {"active", "unreachable", "fenced", "draining", "drained"}) {
    add_metric("routers", "Routers by state.",
               std::ranges::count(status_.routers(), state, &pb::RouterStatus::state));
    metrics.back().labels = {{"state", state}};
  }
}

}  // namespace flowstitch::controller
