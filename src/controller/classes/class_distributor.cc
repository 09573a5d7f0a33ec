#include "controller/classes/class_distributor.h"

#include <algorithm>
#include <functional>
#include <string>

namespace flowstitch::controller {
namespace {

// In epochs before the last instant at which a version can still reach the routers by the boundary.
// A table is built one more delivery time earlier.
constexpr double kBuildLead = 1.0 / 3;
constexpr double kEarliestScheduleLead = 1.0 / 4;
constexpr double kLatestScheduleLead = 1.0 / 8;
// Routers with late clocks or queued packets need the former table for this much of an epoch.
constexpr double kSwitchMargin = 1.0 / 8;
// The first tables improve quickly. Later ones only follow the prefixes that move.
constexpr double kMinOfferInterval = 1.0 / 8;
constexpr double kMaxOfferInterval = 3.5;
constexpr int64_t kOfferIntervalGrowth = 4;

int64_t convert_epochs_to_us(const Timing& timing, double epoch_count) {
  return static_cast<int64_t>(epoch_count * static_cast<double>(timing.epoch_us));
}

// The epochs from `time_us` to the end of the epoch of `state.now_us`.
double compute_lead(const Timing& timing, const RolloutState& state, int64_t time_us) {
  return static_cast<double>(timing.get_end_us(timing.get_epoch(state.now_us)) - time_us) /
         static_cast<double>(timing.epoch_us);
}

}  // namespace

RangeLayout get_range_layout(const pb::VersionInfo& info) {
  const uint64_t id = info.class_tables().next_id();
  if (id == kNoClassTableId) return RangeLayout::kPlain;
  return id == kEmptyClassTableId ? RangeLayout::kDefaultClass : RangeLayout::kAllClasses;
}

ClassDistributor::ClassDistributor(const ControllerConfig& config, const RouterTracker& routers,
                                   Transport& transport)
    : config_(config),
      routers_(routers),
      transport_(transport),
      unacknowledged_(config.get_router_count()) {}

bool ClassDistributor::has_switch_passed(int64_t now_us,
                                         const pb::ClassTableSchedule& schedule) const {
  const Timing& timing = config_.timing;
  return timing.get_epoch(now_us - convert_epochs_to_us(timing, kSwitchMargin)) >=
         schedule.next_epoch();
}

// A router holds two tables, so none is offered while a switch is pending.
bool ClassDistributor::is_table_due(const RolloutState& state) const {
  if (!config_.uses_address_classes || state.versions.empty() ||
      !has_switch_passed(state.now_us, state.versions.back()->get_info().class_tables())) {
    return false;
  }
  if (offered_id_ == kNoClassTableId) return true;
  // A late table includes more prefixes, but it must reach the routers in time to be scheduled.
  const Timing& timing = config_.timing;
  const double lead = compute_lead(timing, state, state.now_us + 2 * state.delivery_us);
  const bool is_early_in_epoch = compute_lead(timing, state, state.now_us) > 1 - 2 * kSwitchMargin;
  const bool is_in_force =
      offered_id_ == state.versions.back()->get_info().class_tables().next_id();
  return lead <= kBuildLead &&
         (lead > kEarliestScheduleLead || (is_in_force && is_early_in_epoch)) &&
         has_elapsed(state.now_us, offer_us_, offer_interval_us_) &&
         is_offer_delivered(state.now_us);
}

void ClassDistributor::offer_table(int64_t now_us, const ClassTable& table) {
  pb::Assignment assignment;
  pb::ClassTableContent& content = *assignment.mutable_class_table();
  content.set_buckets(table.encode_buckets());
  offered_id_ =
      std::max<uint64_t>(std::hash<std::string>()(content.buckets()), kEmptyClassTableId + 1);
  content.set_id(offered_id_);
  messages_.insert_or_assign(offered_id_, make_message(Channel::kControl, assignment));
  offer_us_ = now_us;
  offer_interval_us_ = std::clamp(kOfferIntervalGrowth * offer_interval_us_,
                                  convert_epochs_to_us(config_.timing, kMinOfferInterval),
                                  convert_epochs_to_us(config_.timing, kMaxOfferInterval));
}

bool ClassDistributor::holds_table(RouterId router, uint64_t id) const {
  return std::ranges::count(routers_.get_state(router).class_table_ids, id) > 0;
}

void ClassDistributor::send_missing_table(int64_t now_us, RouterId router,
                                          const pb::ClassTableSchedule& newest) {
  std::erase_if(messages_, [&](const auto& entry) {
    return entry.first != offered_id_ && entry.first != newest.next_id() &&
           (entry.first != newest.id() || has_switch_passed(now_us, newest));
  });
  std::optional<Transmission>& transmission = unacknowledged_[router];
  if (transmission && !holds_table(router, transmission->id) &&
      !has_elapsed(now_us, transmission->time_us, config_.timing.epoch_us / 2)) {
    return;
  }
  transmission.reset();
  const NodeId destination{Role::kRouter, router};
  for (const uint64_t id : {newest.id(), newest.next_id(), offered_id_}) {
    const auto entry = messages_.find(id);
    if (entry == messages_.end() || holds_table(router, id)) continue;
    if (transport_.get_queued_bytes(destination) > 0) return;
    transmission = {id, now_us};
    return transport_.send_message(destination, entry->second);
  }
}

bool ClassDistributor::is_offer_delivered(int64_t now_us) const {
  for (RouterId router = 0; router < config_.get_router_count(); ++router) {
    if (routers_.is_reporting(now_us, router) && !holds_table(router, offered_id_)) return false;
  }
  return offered_id_ != kNoClassTableId;
}

pb::ClassTableSchedule ClassDistributor::choose_schedule(const RolloutState& state) const {
  const uint64_t initial_id = config_.uses_address_classes ? kEmptyClassTableId : kNoClassTableId;
  pb::ClassTableSchedule schedule;
  schedule.set_next_id(initial_id);
  if (state.versions.empty()) return schedule;

  const pb::ClassTableSchedule& newest = state.versions.back()->get_info().class_tables();
  if (config_.uses_address_classes) {
    schedule.set_next_id(std::max(newest.next_id(), initial_id));
    if (newest.next_id() != kNoClassTableId && is_offer_delivered(state.now_us))
      schedule.set_next_id(offered_id_);
  }
  // Ranges are disjoint only under one table, so every router that may record must switch. The
  // former schedule is still needed while a version that precedes it is unreleased.
  const double lead = compute_lead(config_.timing, state, state.now_us + state.delivery_us);
  if (schedule.next_id() == newest.next_id() || state.has_frozen_router ||
      state.versions.front()->get_number() < newest.first_version() ||
      !has_switch_passed(state.now_us, newest) || lead > kEarliestScheduleLead ||
      lead < kLatestScheduleLead || !routers_.confirms_clock(state.now_us)) {
    return newest;
  }
  schedule.set_id(newest.next_id());
  schedule.set_next_epoch(config_.timing.get_epoch(state.now_us) + 1);
  return schedule;
}

}  // namespace flowstitch::controller
