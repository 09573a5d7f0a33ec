#include "collector/top/top_subscriber.h"

#include <algorithm>
#include <utility>

#include "common/base/elapsed.h"
#include "common/protocol/top.pb.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kRenewalIntervalUs = 2 * kSecondUs;
constexpr int64_t kSilenceTimeoutUs = kSecondUs;
constexpr int64_t kResendTimeoutUs = 500 * kMillisecondUs;
constexpr auto kRetainedWindowCount = static_cast<TopWindow>(kRetainedTopReportCount);

TopWindow get_last_ended_window(int64_t now_us) { return now_us / kTopWindowUs - 1; }

size_t get_report_index(TopWindow window) {
  return static_cast<uint64_t>(window) % kRetainedTopReportCount;
}

}  // namespace

bool TopSubscriber::RouterState::has_range(TopWindowRange range) const {
  for (TopWindow window = range.last; window > range.last - range.count; --window) {
    if (reports[get_report_index(window)].first != window) return false;
  }
  return true;
}

void TopSubscriber::handle_message(int64_t now_us, NodeId source, const Message& message) {
  message_us_ = now_us;
  if (message.channel != Channel::kTop) return;
  if (source.role != Role::kRouter) throw InputError("only a router may send a live report");
  const TopWindow window = parse_proto<pb::TopReportHeader>(message.header.view()).window();
  if (window <= 0 || message.payload.size() > kMaxTopReportBytes) {
    throw InputError("a live report has the window {} and {} bytes; expected at most {} bytes",
                     window, message.payload.size(), kMaxTopReportBytes);
  }
  const std::lock_guard lock(mutex_);
  received_byte_count_ += message.header.size() + message.payload.size();
  const auto entry = routers_.find(source.index);
  if (entry == routers_.end()) return;
  RouterState& router = entry->second;
  router.arrival_us = now_us;
  router.reports[get_report_index(window)] = {window, message.payload};
  // Resent reports arrive newest first. A much older one is from a process with another clock.
  if (window > router.newest_window || window <= router.newest_window - kRetainedWindowCount) {
    router.newest_window = window;
  }
}

void TopSubscriber::handle_tick(int64_t now_us) {
  const std::lock_guard lock(mutex_);
  for (auto& pins : pins_) {
    std::erase_if(pins,
                  [&](const auto& pin) { return has_elapsed(now_us, pin.second, kPinLifetimeUs); });
  }
  if (has_elapsed(now_us, request_us_, kIdleTimeoutUs)) routers_.clear();
  send_subscriptions(now_us);
}

void TopSubscriber::send_subscriptions(int64_t now_us) {
  const bool is_resend = std::exchange(needs_resend_, false);
  const bool sends_pins = has_new_pins_ && has_elapsed(now_us, pins_sent_us_, kTopWindowUs);
  if (sends_pins) {
    has_new_pins_ = false;
    pins_sent_us_ = now_us;
  }
  std::optional<Message> message;
  for (auto& [index, router] : routers_) {
    // A silent router may have restarted, or have lost its subscription with a connection. It is
    // not asked to resend, because all routers seem silent to a collector that is overloaded.
    const bool is_silent = has_elapsed(now_us, router.arrival_us, kSilenceTimeoutUs);
    const bool is_due = has_elapsed(now_us, router.subscription_us,
                                    is_silent ? kSilenceTimeoutUs : kRenewalIntervalUs);
    if (!is_due && !is_resend && !sends_pins) continue;
    const NodeId node{Role::kRouter, index};
    if (transport_.get_peer_release(node) < Release::kVersion7) continue;
    router.subscription_us = now_us;
    if (!message) message = make_subscription(is_resend ? first_requested_window_ : 0);
    transport_.send_message(node, *message);
  }
}

Message TopSubscriber::make_subscription(TopWindow first_resent_window) const {
  pb::TopSubscription subscription;
  subscription.set_first_resent_window(first_resent_window);
  for (const TopDirection direction : {kTopDestinations, kTopSources}) {
    for (const auto& [address, pin_us] : pins_[direction]) {
      const IpAddress bytes = address.get_bytes();
      (direction == kTopSources ? subscription.add_pinned_sources()
                                : subscription.add_pinned_destinations())
          ->assign(bytes.begin(), address.ip_version == 4 ? &bytes[sizeof(uint32_t)] : bytes.end());
    }
  }
  return make_message(Channel::kTop, subscription);
}

void TopSubscriber::collect_metrics(Metrics& metrics) const {
  const std::lock_guard lock(mutex_);
  metrics.push_back({"collector_top_received_bytes_total", "Bytes of reports for the live view",
                     static_cast<double>(received_byte_count_)});
}

void TopSubscriber::register_request(int64_t now_us, std::span<const RouterId> routers,
                                     TopWindow window_count) {
  const std::lock_guard lock(mutex_);
  const TopWindow first_window = get_last_ended_window(now_us) - window_count;
  if (routers_.empty() || first_window < first_requested_window_) {
    first_requested_window_ = first_window;
    resend_us_ = now_us;
    needs_resend_ = true;
  }
  request_us_ = now_us;
  std::erase_if(routers_, [&](const auto& entry) {
    return !std::ranges::binary_search(routers, entry.first);
  });
  for (const RouterId router : routers) routers_.try_emplace(routers_.end(), router);
}

std::optional<TopWindowRange> TopSubscriber::find_ready_range(int64_t now_us,
                                                              TopWindow window_count) const {
  const std::lock_guard lock(mutex_);
  const TopWindowRange newest{get_last_ended_window(now_us), window_count};
  const TopWindowRange overdue{newest.last - 1, window_count};
  const bool awaits_resend = !has_elapsed(now_us, resend_us_, kResendTimeoutUs);
  const auto is_reported = [&](TopWindowRange range) {
    size_t awaited_count = 0;
    for (const auto& [index, router] : routers_) {
      if (!awaits_resend && !router.has_range({overdue.last, 1})) continue;
      if (!router.has_range(range)) return false;
      ++awaited_count;
    }
    return awaited_count > 0;
  };
  if (is_reported(newest)) return newest;
  if (!awaits_resend || is_reported(overdue)) return overdue;
  return std::nullopt;
}

bool TopSubscriber::is_isolated(int64_t now_us) const {
  return has_elapsed(now_us, message_us_, kSilenceTimeoutUs);
}

std::vector<RouterTopReports> TopSubscriber::get_reports(int64_t now_us,
                                                         TopWindowRange range) const {
  const std::lock_guard lock(mutex_);
  std::vector<RouterTopReports> results;
  results.reserve(routers_.size());
  for (const auto& [index, router] : routers_) {
    RouterTopReports& result = results.emplace_back(RouterTopReports{index});
    // The router that a flood overloads is the one whose reports matter most.
    result.is_late = !router.has_range({range.last, 1}) &&
                     !has_elapsed(now_us, router.arrival_us, kSilenceTimeoutUs);
    const TopWindow last = result.is_late ? router.newest_window : range.last;
    for (TopWindow window = last; window > last - range.count; --window) {
      const auto& [stored_window, report] = router.reports[get_report_index(window)];
      if (stored_window == window) result.reports.push_back(report);
    }
  }
  return results;
}

std::vector<NumericAddress> TopSubscriber::list_pinned_addresses(TopDirection direction) const {
  const std::lock_guard lock(mutex_);
  std::vector<NumericAddress> addresses;
  for (const auto& [address, pin_us] : pins_[direction]) addresses.push_back(address);
  return addresses;
}

void TopSubscriber::pin_addresses(int64_t now_us, TopDirection direction,
                                  std::span<const NumericAddress> addresses) {
  const std::lock_guard lock(mutex_);
  auto& pins = pins_[direction];
  for (const NumericAddress& address : addresses) {
    has_new_pins_ |= pins.insert_or_assign(address, now_us).second;
  }
  while (pins.size() > kMaxPinnedAddressCount) {
    pins.erase(std::ranges::min_element(pins, {}, [](const auto& pin) { return pin.second; }));
  }
}

}  // namespace flowstitch::collector
