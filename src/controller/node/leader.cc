#include "controller/node/leader.h"

#include <cmath>
#include <set>

#include "common/base/log.h"
#include "common/protocol/range_table.h"
#include "controller/node/standby_grants.h"
#include "controller/rollout/version_limits.h"

namespace flowstitch::controller {
namespace {

constexpr uint32_t kFirstHashKeyId = 1;
// Stands for the number of the proposed version in VersionInfo.takeover_versions.
constexpr uint32_t kProposedVersion = UINT32_MAX;
constexpr Epoch kKeyRotationEpochCount = 2;  // Leaves at least one whole epoch for delivery.

using RouterList = google::protobuf::RepeatedField<uint32_t>;

bool contains_router(const RouterList& routers, RouterId router) {
  return std::ranges::binary_search(routers, router);
}

bool exclude_same_routers(const pb::VersionInfo& left, const pb::VersionInfo& right) {
  return std::ranges::equal(left.fenced_routers(), right.fenced_routers()) &&
         std::ranges::equal(left.drained_routers(), right.drained_routers());
}

uint32_t get_last_key_id(const pb::HashKeySchedule& schedule) {
  return get_hash_key_id(schedule, UINT64_MAX);
}

// Only release 0.6.0 publishes such a version. The next one gives those ranges back.
bool has_unreplaced_ranges(const VersionPointer& version) {
  return version &&
         std::ranges::any_of(version->get_info().unreplaced_routers(), [&](RouterId router) {
           return !is_range_table_empty(version->get_held_table(router));
         });
}

// Returns nothing if `next` states the same as `previous`.
std::optional<VersionCause> find_cause(const pb::VersionInfo& previous,
                                       const pb::VersionInfo& next) {
  if (previous.version() == 0) return VersionCause::kInitial;
  if (std::pair(previous.feed_incarnation(), previous.link_event_count()) !=
      std::pair(next.feed_incarnation(), next.link_event_count())) {
    return VersionCause::kTopology;
  }
  if (!std::ranges::includes(previous.fenced_routers(), next.fenced_routers()) ||
      std::ranges::count(next.takeover_versions(), kProposedVersion) > 0) {
    return VersionCause::kFence;
  }
  if (!std::ranges::includes(previous.drained_routers(), next.drained_routers())) {
    return VersionCause::kDrain;
  }
  if (!exclude_same_routers(previous, next)) return VersionCause::kReturn;
  if (schedules_rotation(previous, next)) return VersionCause::kKeyRotation;
  return std::nullopt;
}

// A router's weight is its share of the records that full coverage would add.
void add_budget_advice(std::span<const double> needed_budgets, pb::ControllerStatus& status) {
  double total_increase = 0;
  for (int router = 0; router < std::ssize(needed_budgets); ++router) {
    pb::RouterStatus& entry = *status.mutable_routers(router);
    if (needed_budgets[router] <= entry.record_budget()) continue;
    entry.set_needed_budget(
        static_cast<uint32_t>(std::min<double>(needed_budgets[router], UINT32_MAX)));
    total_increase += entry.needed_budget() - entry.record_budget();
  }
  for (pb::RouterStatus& entry : *status.mutable_routers()) {
    if (entry.needed_budget() <= entry.record_budget()) continue;
    entry.set_limiting_weight((entry.needed_budget() - entry.record_budget()) / total_increase);
  }
}

}  // namespace

Leader::Leader(int64_t now_us, const Term& term, const LeaderEnvironment& environment)
    : term_(term.number),
      config_(environment.config),
      routers_(environment.routers),
      election_(environment.election),
      transport_(environment.transport),
      rollout_(now_us, config_, routers_, environment.transport),
      publisher_(config_, routers_, environment.election, environment.saver, rollout_, timelines_,
                 term.versions),
      fencing_(now_us, config_, routers_, rollout_),
      clock_checker_(config_, routers_, environment.transport) {}

void Leader::handle_report(int64_t now_us, RouterId router, const pb::RouterReport& report) {
  rollout_.handle_report(now_us, router);
  timelines_.handle_report(now_us, router);
  clock_checker_.handle_reading(now_us, router, report.clock_reading());
}

void Leader::handle_summary(int64_t now_us, uint16_t collector, const pb::StoreSummary& summary) {
  publisher_.handle_summary(now_us, collector, summary);
  fencing_.handle_summary(now_us, summary);
  for (const pb::VersionTimeline& timeline : summary.former_timelines()) {
    timelines_.adopt_timeline(timeline);
  }
}

void Leader::handle_link_event(int64_t now_us, const pb::TopologyUpdate& update) {
  link_events_.emplace_back(FeedPosition(update.incarnation(), update.event_count()), now_us);
}

void Leader::handle_tick(int64_t now_us) {
  publisher_.advance_versions(now_us);
  timelines_.handle_tick(now_us);
  fencing_.handle_tick(now_us);
  clock_checker_.handle_tick(now_us);
}

const pb::VersionInfo& Leader::get_newest_info() const {
  const VersionPointer& newest = publisher_.get_newest_version();
  return newest ? newest->get_info() : pb::VersionInfo::default_instance();
}

std::optional<Proposal> Leader::make_proposal(int64_t now_us, const RoutesPointer& routes) const {
  if (!publisher_.accepts_version(now_us)) return {};
  const bool is_blocked = rollout_.is_blocked(now_us);
  if (is_blocked && publisher_.has_unsent_versions()) return {};
  const std::vector<VersionPointer> versions = publisher_.list_active_versions();
  const int64_t rollout_us = rollout_.get_rollout_us();
  const QuotaState move_quota =
      evaluate_quota(now_us, versions, /*keeps_ranges=*/false, rollout_us);
  if (!move_quota.allows_version && !is_blocked) return {};
  // The routers' reports are the only evidence of the numbers that a silent shard may hold.
  if (publisher_.may_lack_numbers(now_us) &&
      2 * routers_.count_routers_with_version(1) <= config_.get_router_count()) {
    return {};
  }

  // Every router holds the oldest version, so a plan that starts from it and freezes the
  // unreachable routers restores their ranges and can be deactivated without them.
  Proposal proposal{{.now_us = now_us,
                     .term = term_,
                     .delivery_us = rollout_.get_delivery_us(),
                     .versions = versions,
                     .current = is_blocked ? versions.front() : publisher_.get_newest_version()}};
  proposal.predecessor = publisher_.get_newest_version();
  pb::VersionInfo& info = proposal.info;
  info.set_only_removes_ranges(move_quota.is_full);
  info.set_withdrawn_version(publisher_.get_withdrawn_number());
  info.set_feed_incarnation(routes->update.incarnation());
  info.set_link_event_count(routes->update.event_count());
  *info.mutable_hash_keys() = choose_hash_keys(now_us);
  // A rotation must supersede all ranges in force, so a version of this leader precedes it.
  const bool delays_rotation =
      schedules_rotation(get_newest_info(), info) && publisher_.may_lack_active_version();
  if (delays_rotation) *info.mutable_hash_keys() = find_latest_hash_keys();
  assign_router_modes(now_us, proposal);
  proposal.cause = find_cause(get_newest_info(), info);
  if (!proposal.cause && (is_blocked || delays_rotation || info.withdrawn_version() != 0 ||
                          is_behind_routers() || has_unreplaced_ranges(proposal.predecessor)))
    proposal.cause = VersionCause::kRestore;
  const bool follows_link_event =
      proposal.cause == VersionCause::kTopology && routes->update.event_count() != 0;
  info.set_cause_us(follows_link_event ? routes->update.last_event_us() : now_us);
  info.mutable_timeline()->set_detected_us(link_events_.empty() ? now_us
                                                                : link_events_.front().second);
  proposal.request.may_keep_ranges =
      !versions.empty() && exclude_same_routers(proposal.request.current->get_info(), info) &&
      std::ranges::none_of(proposal.request.fences, [&](const auto& entry) {
        const auto& [router, fence] = entry;
        return fence.is_candidate || (proposal.request.current->is_partly_fenced(router) &&
                                      proposal.request.modes[router] == RouterMode::kExcluded);
      });
  proposal.request.needs_version =
      proposal.cause &&
      (is_blocked || !proposal.request.may_keep_ranges ||
       evaluate_quota(now_us, versions, /*keeps_ranges=*/true, rollout_us).allows_version);
  const int64_t boundary_us = config_.timing.get_end_us(config_.timing.get_epoch(now_us));
  // A fence covers whole epochs.
  proposal.request.needs_boundary =
      choose_cutover_us(now_us) == boundary_us ||
      (!is_blocked &&
       (proposal.request.has_fence_candidate() ||
        !std::ranges::equal(get_newest_info().fenced_routers(), info.fenced_routers())));
  return proposal;
}

void Leader::assign_router_modes(int64_t now_us, Proposal& proposal) const {
  const VersionPointer& current = proposal.request.current;
  const bool keeps_fences = publisher_.has_unavailable_shard(now_us);
  for (RouterId router = 0; router < config_.get_router_count(); ++router) {
    // No router records before the first version, so that one may give ranges to any of them.
    const bool can_change =
        !current || (rollout_.is_reachable(now_us, router) && !proposal.info.only_removes_ranges());
    const bool is_drained =
        config_.retired_routers.contains(router) ||
        (can_change ? election_.get_requests().drained_routers.contains(router)
                    : contains_router(current->get_info().drained_routers(), router));
    const bool is_fenced = keeps_fences
                               ? contains_router(get_newest_info().fenced_routers(), router)
                               : fencing_.should_fence(now_us, router);
    if (is_drained) proposal.info.add_drained_routers(router);
    if (!can_change && !is_drained && !is_fenced) proposal.info.add_frozen_routers(router);
    RouterMode mode = can_change ? RouterMode::kActive : RouterMode::kFrozen;
    if (is_fenced) mode = add_fence(now_us, router, proposal);
    proposal.request.modes.push_back(is_drained ? RouterMode::kExcluded : mode);
  }
}

RouterMode Leader::add_fence(int64_t now_us, RouterId router, Proposal& proposal) const {
  const Version& current = *proposal.request.current;
  const bool continues_fence = contains_router(current.get_info().fenced_routers(), router);
  // A router that misses a key rotation records hashes that no range under the next key describes.
  const bool knows_ranges =
      !config_.retired_routers.contains(router) &&
      get_last_key_id(current.get_info().hash_keys()) == get_last_key_id(proposal.info.hash_keys());
  const FenceRequest& fence = proposal.request.fences[router] = {
      .former_table = knows_ranges ? current.get_held_table(router) : pb::RangeTable(),
      .is_candidate = continues_fence
                          ? !publisher_.has_unsent_versions() &&
                                fencing_.should_extend_fence(now_us, router) &&
                                !publisher_.has_unavailable_shard(now_us)
                          : !contains_router(get_newest_info().fenced_routers(), router),
      .is_stopped = continues_fence ? contains_router(current.get_info().stopped_routers(), router)
                                    : fencing_.has_stopped(router),
      .is_divisible =
          can_cut_batches(router) && fencing_.has_last_key(router, proposal.info.hash_keys())};
  const bool keeps_ranges = current.is_partly_fenced(router) && knows_ranges && !fence.is_candidate;
  const bool moves_ranges = !continues_fence || (!keeps_ranges && current.is_partly_fenced(router));
  proposal.info.add_fenced_routers(router);
  proposal.info.add_takeover_versions(moves_ranges || fence.is_candidate
                                          ? kProposedVersion
                                          : get_takeover_version(current.get_info(), router));
  if (fence.is_stopped) proposal.info.add_stopped_routers(router);
  return keeps_ranges ? RouterMode::kFrozen : RouterMode::kExcluded;
}

// If a router of release 0.6.0 has not connected to this process, its batches of a partial fence
// wait in its spool until it is upgraded.
bool Leader::can_cut_batches(RouterId router) const {
  for (NodeId collector{Role::kCollector, 0};
       collector.index < config_.shards.get_shard_count() * kReplicaCount; ++collector.index) {
    if (transport_.get_peer_release(collector) == Release::kVersion6) return false;
  }
  return transport_.get_peer_release({Role::kRouter, router}) != Release::kVersion6;
}

std::vector<RouterId> Leader::list_recording_routers() const {
  std::vector<RouterId> routers;
  for (RouterId router = 0; router < config_.get_router_count(); ++router) {
    const bool may_record = !contains_router(get_newest_info().fenced_routers(), router) ||
                            publisher_.get_newest_version()->is_partly_fenced(router);
    if (may_record && !config_.retired_routers.contains(router)) routers.push_back(router);
  }
  return routers;
}

// The check value of the routers' key `key_id`, or nothing if they cannot rotate to it now.
std::optional<uint32_t> Leader::find_rotation_check(int64_t now_us, uint32_t key_id) const {
  // A rotation must supersede all ranges in force. Otherwise a router could record under an earlier
  // version with the new key, while one that missed the rotation uses the former key.
  if (rollout_.get_versions().size() != 1 || publisher_.has_unsent_versions() ||
      publisher_.has_unavailable_shard(now_us)) {
    return std::nullopt;
  }
  // Ranges are disjoint only under one key, so every router that may record must switch.
  std::set<uint32_t> checks;
  for (const RouterId router : list_recording_routers()) {
    const RouterState& state = routers_.get_state(router);
    // A router that lacks the key in force accepts no version until the rotation.
    const bool is_waiting = state.newest_version == 0 && routers_.is_reporting(now_us, router);
    if (!(is_waiting || rollout_.is_reachable(now_us, router)) ||
        !state.key_checks.contains(key_id)) {
      return std::nullopt;
    }
    checks.insert(state.key_checks.at(key_id));
  }
  if (checks.size() > 1) return std::nullopt;
  return checks.empty() ? 0 : *checks.begin();
}

// Whether the version or a router uses a key with the id of `schedule`, but not with `key_check`.
// A directory that was restored from a backup can issue an id a second time.
bool Leader::is_other_key_in_use(const pb::HashKeySchedule& schedule, uint32_t key_check) const {
  const auto is_other_key = [&](const pb::HashKeySchedule& keys) {
    const pb::HashKeySchedule last = omit_former_key(keys, UINT64_MAX);
    return last.key_id() == schedule.key_id() && last.key_check() != 0 && key_check != 0 &&
           last.key_check() != key_check;
  };
  return is_other_key(schedule) ||
         std::ranges::any_of(list_recording_routers(), [&](RouterId router) {
           return is_other_key(routers_.get_state(router).hash_keys);
         });
}

// Key ids only rise, so a router with a greater one knows a rotation that a restore has lost.
const pb::HashKeySchedule& Leader::find_latest_hash_keys() const {
  const std::vector<VersionPointer>& versions = rollout_.get_versions();
  const uint32_t oldest_number = versions.empty() ? 1 : versions.front()->get_number();
  const pb::HashKeySchedule* latest = &get_newest_info().hash_keys();
  for (RouterId router = 0; router < config_.get_router_count(); ++router) {
    const RouterState& state = routers_.get_state(router);
    if (state.newest_version >= oldest_number &&
        get_last_key_id(state.hash_keys) > get_last_key_id(*latest)) {
      latest = &state.hash_keys;
    }
  }
  return *latest;
}

// Only a version above theirs then puts all routers under one plan and one key.
bool Leader::is_behind_routers() const {
  const pb::VersionInfo& newest = get_newest_info();
  for (RouterId router = 0; router < config_.get_router_count(); ++router) {
    const RouterState& state = routers_.get_state(router);
    if (state.newest_version > newest.version() ||
        (state.newest_version == newest.version() &&
         state.newest_cutover_us != newest.cutover_us())) {
      return true;
    }
  }
  return get_last_key_id(find_latest_hash_keys()) > get_last_key_id(newest.hash_keys());
}

pb::HashKeySchedule Leader::choose_hash_keys(int64_t now_us) const {
  const Epoch epoch = config_.timing.get_epoch(now_us);
  pb::HashKeySchedule current = find_latest_hash_keys();
  // Routers with late clocks or queued packets need the former key for a little longer.
  if (current.next_key_id() != 0 && epoch <= current.next_key_epoch()) {
    // Only a leader whose clock was ahead can have scheduled a rotation this far in the future.
    if (current.next_key_epoch() > epoch + 2 * kKeyRotationEpochCount &&
        routers_.confirms_clock(now_us) && find_rotation_check(now_us, current.next_key_id())) {
      current.set_next_key_epoch(epoch + kKeyRotationEpochCount);
    }
    return current;
  }

  pb::HashKeySchedule schedule = omit_former_key(current, epoch);
  schedule.set_key_id(std::max(schedule.key_id(), kFirstHashKeyId));
  // An older copy of etcd may request a key that has been replaced.
  const uint32_t key_id = std::max(election_.get_requests().hash_key_id, schedule.key_id());
  const std::optional<uint32_t> key_check = find_rotation_check(now_us, key_id);
  if (!key_check || (key_id == schedule.key_id() && !is_other_key_in_use(schedule, *key_check))) {
    return schedule;
  }
  schedule.set_next_key_id(key_id);
  schedule.set_next_key_check(*key_check);
  schedule.set_next_key_epoch(epoch + kKeyRotationEpochCount);
  return schedule;
}

int64_t Leader::choose_cutover_us(int64_t now_us) const {
  const pb::VersionInfo& newest = get_newest_info();
  if (newest.version() == 0) return now_us;
  const int64_t delivery_us = rollout_.get_delivery_us();
  const int64_t cutover_us =
      std::max(now_us + delivery_us, config_.get_credible_cutover_us(now_us, newest.cutover_us()));
  const int64_t boundary_us = config_.timing.get_end_us(config_.timing.get_epoch(now_us));
  // Routers defer the version for the boundary, and therefore all later ones.
  return config_.cuts_over_at_epoch_boundaries || newest.cutover_us() == boundary_us ? boundary_us
                                                                                     : cutover_us;
}

// Routers hold greater numbers if both etcd and the collectors have lost their data.
uint32_t Leader::choose_version_number(int64_t now_us) const {
  uint32_t number = publisher_.get_next_number();
  for (RouterId router = 0; router < config_.get_router_count(); ++router) {
    number = std::max(number, routers_.get_state(router).newest_version + 1);
  }
  // A former leader can have saved further versions that no router has received. Each takes up to
  // two numbers.
  return number + (publisher_.may_lack_numbers(now_us) ? 2 * kMaxActiveVersionCount : 0);
}

std::optional<VersionCause> Leader::handle_plan(int64_t now_us, const Proposal& proposal,
                                                PlanResult result) {
  for (const auto& [router, fence] : proposal.request.fences) {
    if (!fence.is_candidate) continue;
    if (result.rejects_candidates) {
      log_warning("the other routers cannot take over the remaining ranges of router {}",
                  config_.topology.router_names[router]);
    }
    if (result.rejects_candidates || proposal.predecessor == publisher_.get_newest_version())
      fencing_.restart_timeout(now_us, router);
  }
  if (result.rejects_candidates) return std::nullopt;
  last_result_ = std::move(result);
  if (!last_result_.tables || proposal.predecessor != publisher_.get_newest_version()) {
    return std::nullopt;
  }
  const PlanEvaluation& evaluation = last_result_.evaluation;
  pb::StoredVersion stored;
  pb::VersionInfo& info = *stored.mutable_info() = proposal.info;
  if (last_result_.move_cause && schedules_rotation(get_newest_info(), info)) {
    // The rotation waits for a version that moves no range; see find_rotation_check.
    *info.mutable_hash_keys() = find_latest_hash_keys();
  }
  const VersionCause other_cause =
      proposal.cause == VersionCause::kRestore
          ? VersionCause::kRestore
          : last_result_.move_cause.value_or(VersionCause::kImprovement);
  VersionCause cause = find_cause(get_newest_info(), info).value_or(other_cause);
  // The link event count shows the other cause.
  if (cause == VersionCause::kTopology && last_result_.move_cause == VersionCause::kLoad) {
    cause = VersionCause::kLoad;
  }
  info.set_cause(get_cause_name(cause));
  info.set_version(choose_version_number(now_us));
  if (info.hash_keys().next_key_epoch() > config_.timing.get_epoch(now_us)) {
    // Each key gives a flow another owner, so the same ranges need a number for each.
    info.set_next_key_version(info.version());
    info.set_version(info.version() + 1);
  }
  std::ranges::replace(*info.mutable_takeover_versions(), kProposedVersion, info.version());
  info.set_commit_us(now_us);
  info.mutable_timeline()->set_version(info.version());
  info.mutable_timeline()->set_solved_us(now_us);
  const int64_t earliest_cutover_us =
      std::max(now_us, config_.get_credible_cutover_us(now_us, get_newest_info().cutover_us()));
  const Timing& timing = config_.timing;
  const int64_t move_us = last_result_.is_for_boundary
                              ? timing.get_end_us(timing.get_epoch(proposal.request.now_us))
                              : choose_cutover_us(now_us);
  info.set_cutover_us(std::max(earliest_cutover_us, last_result_.move_cause ? move_us : 0));
  info.set_grant_from_us(
      choose_grant_from_us(config_, get_newest_info(), info, last_result_.earliest_grant_us));
  info.set_min_coverage(evaluation.min_coverage);
  info.set_total_coverage(evaluation.total_coverage);
  info.set_peak_utilization(evaluation.peak_utilization);
  info.set_keeps_ranges(!last_result_.move_cause &&
                        proposal.request.current == proposal.predecessor);
  info.set_moved_share(last_result_.moved_share);
  for (const RouterId router : last_result_.unreplaced_routers) info.add_unreplaced_routers(router);

  const std::vector<VersionPointer>& versions = rollout_.get_versions();
  stored.set_oldest_version(versions.empty() ? info.version() : versions.front()->get_number());
  if (!versions.empty() && !publisher_.has_unsent_versions()) {
    stored.set_previous_send_us(rollout_.get_send_us(versions.back()->get_number()));
  }
  for (const pb::VersionTimeline& timeline : timelines_.list_timelines()) {
    *stored.add_earlier_timelines() = timeline;
  }
  stored.set_compressed_tables(std::move(last_result_.compressed_tables));
  log_info(
      "planned version {} (cause {}) in {:.3f} s: coverage {:.4f} minimum and {:.5f} total, "
      "peak utilization {:.3f}, {:.2f}% of flows moved, {} bytes",
      info.version(), info.cause(), convert_to_seconds(now_us - proposal.request.now_us),
      info.min_coverage(), info.total_coverage(), info.peak_utilization(), 100 * info.moved_share(),
      stored.compressed_tables().size());
  for (const uint32_t router : info.fenced_routers()) {
    if (contains_router(get_newest_info().fenced_routers(), router)) continue;
    log_warning("fencing router {}: no report and no manifest for {} epochs",
                config_.topology.router_names[router], config_.fence_after_epochs);
  }
  const auto last_event = std::ranges::find(
      link_events_, FeedPosition(info.feed_incarnation(), info.link_event_count()),
      &std::pair<FeedPosition, int64_t>::first);
  if (last_event != link_events_.end()) link_events_.erase(link_events_.begin(), last_event + 1);
  const VersionPointer version = encode_version(std::move(stored), std::move(*last_result_.tables));
  timelines_.add_version(*version);
  publisher_.publish_version(version);
  return cause;
}

std::string_view Leader::get_router_state(int64_t now_us, RouterId router) const {
  if (config_.retired_routers.contains(router)) return "drained";
  if (contains_router(get_newest_info().fenced_routers(), router)) return "fenced";
  const std::vector<VersionPointer>& versions = rollout_.get_versions();
  if (election_.get_requests().drained_routers.contains(router)) {
    const bool is_drained =
        !versions.empty() && std::ranges::all_of(versions, [&](const VersionPointer& version) {
          return contains_router(version->get_info().drained_routers(), router);
        });
    return is_drained ? "drained" : "draining";
  }
  return rollout_.is_reachable(now_us, router) ? "active" : "unreachable";
}

pb::ControllerStatus Leader::make_status(int64_t now_us,
                                         std::span<const double> needed_budgets) const {
  pb::ControllerStatus status;
  status.set_leader_term(term_);
  status.set_leader_index(config_.index);
  status.set_time_us(now_us);
  status.set_deactivation_us(rollout_.get_deactivation_us());
  for (const VersionPointer& version : rollout_.get_versions()) {
    pb::VersionInfo& info = *status.add_versions() = version->get_info();
    info.set_send_us(rollout_.get_send_us(version->get_number()));
  }
  for (const pb::VersionTimeline& timeline : timelines_.list_timelines()) {
    *status.add_timelines() = timeline;
  }
  apply_timelines(status.timelines(), *status.mutable_versions());
  const uint32_t requested_key_id = election_.get_requests().hash_key_id;
  if (requested_key_id > get_last_key_id(get_newest_info().hash_keys())) {
    status.set_requested_hash_key_id(requested_key_id);
  }
  const std::vector<double>& loads = last_result_.evaluation.router_loads;
  for (RouterId router = 0; router < config_.get_router_count(); ++router) {
    const RouterState& state = routers_.get_state(router);
    pb::RouterStatus& entry = *status.add_routers();
    entry.set_state(std::string(get_router_state(now_us, router)));
    entry.set_is_reachable(rollout_.is_reachable(now_us, router));
    entry.set_last_report_us(state.last_report_us);
    entry.set_clock_offset_us(state.clock_offset_us);
    entry.set_acknowledged_version(state.newest_version);
    entry.set_record_count(state.record_count);
    entry.set_record_budget(state.record_budget);
    entry.set_retained_share(state.retained_share);
    if (!loads.empty()) entry.set_expected_utilization(loads[router] / state.record_budget);
  }
  if (last_result_.evaluation.total_coverage < kFullCoverage)
    add_budget_advice(needed_budgets, status);
  return status;
}

}  // namespace flowstitch::controller
