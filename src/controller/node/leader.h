#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "controller/node/replanner.h"
#include "controller/rollout/clock_checker.h"
#include "controller/rollout/fencing.h"
#include "controller/rollout/publisher.h"

namespace flowstitch::controller {

using FeedPosition = std::pair<uint64_t, uint64_t>;  // An incarnation and its event count.

// A request to the replanner, and the description of the version that may result from it.
struct Proposal {
  PlanRequest request;
  std::optional<VersionCause> cause;  // Absent unless a version is due whatever the load.
  pb::VersionInfo info;
  VersionPointer predecessor;
};

// The parts of a controller that outlive its terms.
struct LeaderEnvironment {
  const ControllerConfig& config;
  const RouterTracker& routers;
  Election& election;
  ObjectSaver& saver;
  Transport& transport;
};

// What a controller does during one term: it decides when a version is due, and what it states.
class Leader {
 public:
  Leader(int64_t now_us, const Term& term, const LeaderEnvironment& environment);

  void handle_report(int64_t now_us, RouterId router, const pb::RouterReport& report);
  void handle_summary(int64_t now_us, uint16_t collector, const pb::StoreSummary& summary);
  void handle_tick(int64_t now_us);

  // Returns nothing while no further version may be published.
  std::optional<Proposal> make_proposal(int64_t now_us, const RoutesPointer& routes) const;
  // Call when the routes change.
  void handle_link_event(int64_t now_us, const pb::TopologyUpdate& update);
  // Publishes the plan of `result`, if it has one, and returns that version's cause.
  std::optional<VersionCause> handle_plan(int64_t now_us, const Proposal& proposal,
                                          PlanResult result);

  uint64_t get_term() const { return term_; }
  bool expects_loss() const { return last_result_.evaluation.min_coverage < kFullCoverage; }
  pb::ControllerStatus make_status(int64_t now_us, std::span<const double> needed_budgets) const;

 private:
  void assign_router_modes(int64_t now_us, Proposal& proposal) const;
  RouterMode add_fence(int64_t now_us, RouterId router, Proposal& proposal) const;
  bool can_cut_batches(RouterId router) const;
  const pb::HashKeySchedule& find_latest_hash_keys() const;
  bool is_behind_routers() const;
  pb::HashKeySchedule choose_hash_keys(int64_t now_us) const;
  std::vector<RouterId> list_recording_routers() const;
  std::optional<uint32_t> find_rotation_check(int64_t now_us, uint32_t key_id) const;
  bool is_other_key_in_use(const pb::HashKeySchedule& schedule, uint32_t key_check) const;
  int64_t choose_cutover_us(int64_t now_us) const;
  uint32_t choose_version_number(int64_t now_us) const;
  const pb::VersionInfo& get_newest_info() const;
  std::string_view get_router_state(int64_t now_us, RouterId router) const;

  uint64_t term_;
  const ControllerConfig& config_;
  const RouterTracker& routers_;
  const Election& election_;
  const Transport& transport_;
  Rollout rollout_;
  TimelineTracker timelines_{config_, routers_};
  Publisher publisher_;
  Fencing fencing_;
  ClockChecker clock_checker_;
  PlanResult last_result_;
  // The arrival times of the link events that no version answers yet, by FeedPosition.
  std::deque<std::pair<FeedPosition, int64_t>> link_events_;
};

}  // namespace flowstitch::controller
