#pragma once

#include <deque>
#include <map>
#include <random>

#include "common/protocol/state_machine.h"
#include "router/capture/packet_source.h"
#include "router/top/top_counter.h"

namespace flowstitch::router {

// The router's side of top.proto. Its tick should follow that of the reader of `source`.
class TopReporter final : public StateMachine {
 public:
  // The references must outlive the reporter. `seed` must be unknown outside of the router.
  TopReporter(Transport& transport, const PacketSource& source, int64_t now_us, uint64_t seed);
  TopReporter(const TopReporter&) = delete;
  TopReporter& operator=(const TopReporter&) = delete;

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override;

  // For SamplerOptions::top_counter.
  TopCounter& get_counter() { return counter_; }

 private:
  struct Subscription {
    int64_t renewal_us = 0;
    PinnedAddresses pinned_addresses;
  };

  void add_report(TopWindow window, const WindowCounts& counts, bool has_drops);
  void send_report(NodeId collector, const Message& message);
  void update_pinned_addresses();

  Transport& transport_;
  const PacketSource& source_;
  std::vector<std::string> port_names_;  // As at the start of the open window.
  std::mt19937_64 random_;
  TopCounter counter_;
  std::deque<std::pair<TopWindow, Message>> reports_;  // The newest first.
  std::map<NodeId, Subscription> subscriptions_;
  uint64_t sent_byte_count_ = 0;
};

}  // namespace flowstitch::router
