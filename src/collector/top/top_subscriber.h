#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "common/base/context.h"
#include "common/batch/numeric_key.h"
#include "common/protocol/state_machine.h"
#include "common/protocol/top.h"

namespace flowstitch::collector {

// The windows in (last - count, last].
struct TopWindowRange {
  TopWindow last = 0;
  TopWindow count = 1;
};

struct RouterTopReports {
  RouterId router = 0;
  // It is reporting, but not yet or no longer the requested windows. `reports` are its newest.
  bool is_late = false;
  std::vector<SharedBytes> reports;  // Each is a pb::TopReport. At most one per window.
};

// The collector's side of top.proto. It subscribes only while it has clients, and stores the
// reports unparsed, so that the event loop does almost no work for them. Thread-safe.
class TopSubscriber final : public StateMachine {
 public:
  static constexpr int64_t kIdleTimeoutUs = 30 * kSecondUs;
  static constexpr int64_t kPinLifetimeUs = 10 * kSecondUs;

  // Only handle_tick uses `transport`.
  explicit TopSubscriber(Transport& transport) : transport_(transport) {}

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override;

  // Subscribes to exactly `routers` for kIdleTimeoutUs, from the last `window_count` windows on.
  void register_request(int64_t now_us, std::span<const RouterId> routers, TopWindow window_count);
  // The newest range that every punctual router has reported, or that ended one window ago. Empty
  // for a short time while routers resend their reports.
  std::optional<TopWindowRange> find_ready_range(int64_t now_us, TopWindow window_count) const;
  // True if no node has sent anything lately, so that another collector may know more.
  bool is_isolated(int64_t now_us) const;
  // One element per subscribed router, ascending.
  std::vector<RouterTopReports> get_reports(int64_t now_us, TopWindowRange range) const;

  // Sorted.
  std::vector<NumericAddress> list_pinned_addresses(TopDirection direction) const;
  // Has all routers count `addresses` exactly for kPinLifetimeUs. If there are too many, those that
  // were passed least recently are dropped.
  void pin_addresses(int64_t now_us, TopDirection direction,
                     std::span<const NumericAddress> addresses);

 private:
  struct RouterState {
    bool has_range(TopWindowRange range) const;

    // By window modulo the size.
    std::array<std::pair<TopWindow, SharedBytes>, kRetainedTopReportCount> reports;
    TopWindow newest_window = 0;
    int64_t arrival_us = 0;       // Of its latest report.
    int64_t subscription_us = 0;  // When the latest subscription was sent.
  };

  void send_subscriptions(int64_t now_us);
  Message make_subscription(TopWindow first_resent_window) const;

  Transport& transport_;
  std::atomic<int64_t> message_us_ = 0;  // Of the latest message on any channel.
  mutable std::mutex mutex_;
  std::map<RouterId, RouterState> routers_;  // Empty without clients.
  // With the time of the latest pin_addresses.
  std::array<std::map<NumericAddress, int64_t>, kTopDirectionCount> pins_;
  int64_t request_us_ = 0;
  TopWindow first_requested_window_ = 0;
  int64_t resend_us_ = 0;  // When first_requested_window_ was set.
  int64_t pins_sent_us_ = 0;
  bool needs_resend_ = false;
  bool has_new_pins_ = false;
  uint64_t received_byte_count_ = 0;
};

}  // namespace flowstitch::collector
