#include "controller/rollout/rollout.h"

#include <algorithm>

#include "common/base/invariant.h"
#include "common/protocol/range_table.h"

namespace flowstitch::controller {
namespace {

constexpr size_t kDelaySamplesPerRouter = 2;
constexpr double kDeliveryQuantile = 0.98;

// Until deliveries have been measured, they are assumed to take this many report intervals.
constexpr int64_t kAssumedDeliveryIntervalCount = 6;
constexpr int64_t kMaxRetryIntervalCount = 8;

// Messages arrive in order, so a repeat helps only after a broken connection. The wait grows with
// `pending_us`, the time from the first transmission to the last.
int64_t compute_retry_interval_us(const Timing& timing, int64_t pending_us) {
  const int64_t interval_us = get_report_interval_us(timing);
  return std::clamp(pending_us, interval_us, kMaxRetryIntervalCount * interval_us);
}

bool includes_ranges(RouterId router, const pb::RangeTable& table, const pb::RangeTable& subset) {
  return subtract_contexts(decode_range_table(router, subset), decode_range_table(router, table))
      .empty();
}

// The router ignores the ranges of the versions that it holds, so a deactivation is a few bytes.
Message make_assignment_message(std::span<const VersionPointer> versions, int64_t deactivation_us,
                                RouterId router, const RouterState& state) {
  pb::Assignment assignment =
      make_assignment(versions, router, state.incarnation, state.newest_version);
  assignment.set_deactivation_us(deactivation_us);
  return make_message(Channel::kControl, assignment);
}

}  // namespace

Rollout::Rollout(int64_t now_us, const ControllerConfig& config, const RouterTracker& routers,
                 Transport& transport)
    : config_(config),
      routers_(routers),
      transport_(transport),
      start_us_(now_us),
      deliveries_(config.get_router_count()) {}

void Rollout::add_version(int64_t now_us, VersionPointer version) {
  Progress progress{.send_us = now_us};
  for (RouterId router = 0; router < deliveries_.size(); ++router) {
    const auto equal = std::find_if(versions_.rbegin(), versions_.rend(), [&](const auto& other) {
      return are_range_tables_equal(other->get_table(router), version->get_table(router));
    });
    progress.table_ids.push_back(equal == versions_.rend()
                                     ? version->get_number()
                                     : progress_.at((*equal)->get_number()).table_ids[router]);
  }
  progress_[version->get_number()] = std::move(progress);
  versions_.push_back(std::move(version));
  restart_deliveries();
}

void Rollout::deactivate_versions_before(uint32_t version, int64_t deactivation_us) {
  CHECK_INVARIANT(progress_.contains(version),
                  "version {} is to become the oldest, but it was not sent", version);
  deactivation_us_ = deactivation_us;
  std::erase_if(versions_, [&](const auto& other) { return other->get_number() < version; });
  progress_.erase(progress_.begin(), progress_.lower_bound(version));
  restart_deliveries();
}

void Rollout::restart_deliveries() {
  for (Delivery& delivery : deliveries_) delivery.last_send_us.reset();
}

void Rollout::handle_report(int64_t now_us, RouterId router) {
  const RouterState& state = routers_.get_state(router);
  Delivery& delivery = deliveries_[router];
  if (!delivery.first_send_us || state.oldest_version < delivery.oldest_version ||
      state.newest_version < delivery.newest_version) {
    return;
  }
  if (!delivery.is_first) {
    delay_samples_us_.push_back(
        std::min(std::abs(now_us - *delivery.first_send_us), config_.timing.epoch_us));
  }
  if (delay_samples_us_.size() > kDelaySamplesPerRouter * deliveries_.size()) {
    delay_samples_us_.pop_front();
  }
  delivery_us_.reset();
  delivery.first_send_us.reset();
}

bool Rollout::send_assignments(int64_t now_us, uint64_t passed_check) {
  if (versions_.empty()) return false;
  const uint32_t oldest_version = versions_.front()->get_number();
  const uint32_t newest_version = versions_.back()->get_number();
  bool needs_check = false;
  for (RouterId router = 0; router < deliveries_.size(); ++router) {
    const RouterState& state = routers_.get_state(router);
    Delivery& delivery = deliveries_[router];
    const NodeId destination{Role::kRouter, router};
    const int64_t interval_us = compute_retry_interval_us(
        config_.timing, delivery.last_send_us.value_or(0) - delivery.first_send_us.value_or(0));
    if (!routers_.is_reporting(now_us, router) ||
        (state.oldest_version >= oldest_version && state.newest_version >= newest_version)) {
      delivery = {};
    } else if (state.first_seen_check >= passed_check) {
      needs_check = true;
    } else if (!delivery.last_send_us ||
               (has_elapsed(now_us, *delivery.last_send_us, interval_us) &&
                transport_.get_queued_bytes(destination) == 0)) {
      if (!delivery.first_send_us) {
        delivery = {now_us, now_us, oldest_version, newest_version, state.newest_version == 0};
      }
      delivery.last_send_us = now_us;
      transport_.send_message(destination,
                              make_assignment_message(versions_, deactivation_us_, router, state));
    }
  }
  return needs_check;
}

bool Rollout::holds_version(RouterId router, const Version& version) const {
  const uint32_t acknowledged = routers_.get_state(router).newest_version;
  if (acknowledged >= version.get_number() || version.get_info().only_removes_ranges() ||
      config_.retired_routers.contains(router) ||
      std::ranges::binary_search(version.get_info().fenced_routers(), router)) {
    return true;
  }
  // After a restore, a router may have removed the leader's oldest version.
  const bool holds_oldest =
      routers_.get_state(router).oldest_version <= versions_.front()->get_number();
  const bool is_frozen = std::ranges::binary_search(version.get_info().frozen_routers(), router);
  const pb::RangeTable& table = version.get_table(router);
  const auto get_table_id = [&](const Version& holder) {
    return progress_.at(holder.get_number()).table_ids[router];
  };
  return std::ranges::any_of(versions_, [&](const VersionPointer& other) {
    return ((holds_oldest && other == versions_.front()) || other->get_number() == acknowledged) &&
           (get_table_id(*other) == get_table_id(version) ||
            (is_frozen && includes_ranges(router, other->get_held_table(router), table)));
  });
}

// Collectors may fence a router in any epoch that began before its return was saved. The others
// must keep its ranges until that epoch ends.
int64_t Rollout::get_effective_cutover_us(size_t index) const {
  const pb::VersionInfo& info = versions_[index]->get_info();
  int64_t cutover_us = info.cutover_us();
  for (size_t later = 1; later <= index; ++later) {
    const pb::VersionInfo& next = versions_[later]->get_info();
    if (std::ranges::includes(next.fenced_routers(),
                              versions_[later - 1]->get_info().fenced_routers())) {
      continue;
    }
    const Timing& timing = config_.timing;
    const Epoch epoch = timing.get_epoch(get_send_us(next.version()) + 2 * timing.clock_error_us);
    cutover_us = std::max(cutover_us, timing.get_end_us(epoch));
  }
  return cutover_us;
}

std::optional<Rollout::Deactivation> Rollout::find_deactivation(int64_t now_us) {
  const int64_t guard_us = config_.timing.get_guard_us();
  // Routers and collectors compare the deactivation time with their clocks. This one may be slow.
  const int64_t offset_us = versions_.size() > 1 ? routers_.get_max_clock_offset_us(now_us) : 0;
  std::optional<Deactivation> deactivation;
  for (size_t index = 1; index < versions_.size(); ++index) {
    const Version& version = *versions_[index];
    std::optional<int64_t>& held_us = progress_[version.get_number()].held_us;
    RouterId router = 0;
    while (router < deliveries_.size() && holds_version(router, version)) ++router;
    if (router < deliveries_.size()) {
      held_us.reset();
      continue;
    }
    held_us = std::min(held_us.value_or(now_us), now_us);
    const int64_t cutover_us =
        config_.get_credible_cutover_us(now_us, get_effective_cutover_us(index));
    // One guard interval allows for the difference between two clocks, and reports deduct another.
    if (now_us < std::max(*held_us, cutover_us) + 2 * guard_us) continue;
    // At a boundary, the new owners record the guard interval before it, and no report's window
    // spans it.
    const bool holds_whole_epoch = cutover_us % config_.timing.epoch_us == 0 &&
                                   *held_us + offset_us + 2 * guard_us <= cutover_us;
    deactivation = {version.get_number(), holds_whole_epoch ? cutover_us : now_us + offset_us};
  }
  return deactivation;
}

bool Rollout::is_reachable(int64_t now_us, RouterId router) const {
  const std::optional<int64_t>& first_send_us = deliveries_[router].first_send_us;
  return routers_.is_reporting(now_us, router) &&
         !has_elapsed(now_us, first_send_us.value_or(now_us),
                      config_.get_acknowledgement_timeout_us());
}

bool Rollout::is_blocked(int64_t now_us) const {
  // A router that has not reconnected to a new leader yet may well hold the newest version.
  if (versions_.size() < 2 ||
      !has_elapsed(now_us, start_us_, routers_.get_reconnect_timeout_us())) {
    return false;
  }
  for (RouterId router = 0; router < deliveries_.size(); ++router) {
    if (!is_reachable(now_us, router) && !holds_version(router, *versions_.back())) return true;
  }
  return false;
}

int64_t Rollout::get_rollout_us() const {
  return get_delivery_us() + 2 * config_.timing.get_guard_us() +
         get_report_interval_us(config_.timing);
}

int64_t Rollout::get_delivery_us() const {
  if (!delivery_us_) delivery_us_ = compute_delivery_us();
  return *delivery_us_;
}

int64_t Rollout::compute_delivery_us() const {
  if (delay_samples_us_.empty()) {
    return kAssumedDeliveryIntervalCount * get_report_interval_us(config_.timing);
  }
  std::vector<int64_t> delays_us(delay_samples_us_.begin(), delay_samples_us_.end());
  const auto quantile =
      delays_us.begin() +
      static_cast<ptrdiff_t>(kDeliveryQuantile * static_cast<double>(delays_us.size() - 1));
  std::ranges::nth_element(delays_us, quantile);
  return *quantile;
}

}  // namespace flowstitch::controller
