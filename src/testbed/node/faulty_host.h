#pragma once

#include <deque>
#include <map>
#include <random>
#include <string>

#include "common/base/shared_bytes.h"
#include "common/net/host.h"

namespace flowstitch::testbed {

// Faults that the testbed injects into one node. The defaults inject none.
struct InjectedFaults {
  int64_t clock_offset_us = 0;
  // While this file exists, the clock has the further offset in it, in microseconds.
  std::string clock_step_path = "clock-step-us";
  // Each version or deactivation that this node sends to a router is delayed by one uniform draw
  // from this interval. Messages to one router stay in order.
  int64_t min_router_delay_us = 0;
  int64_t max_router_delay_us = 0;
  // A file of at least one byte. While its first byte is '1', all messages to and from other nodes
  // are lost. The file is mapped, so the writer must overwrite it without truncation.
  std::string partition_flag_path;
};

class FaultyHost final : public Host {
 public:
  // Throws InputError if the partition flag file is unusable.
  explicit FaultyHost(InjectedFaults faults);

  int64_t read_time_us() const override { return read_clock_us() + faults_.clock_offset_us; }
  int64_t measure_origin_us() const override;
  bool is_partitioned() const override;
  void send_message(Transport& transport, NodeId destination, Message message) override;
  void flush_messages(Transport& transport) override;

 private:
  // Times are monotonic.
  struct RouterQueue {
    std::deque<std::pair<int64_t, Message>> messages;  // With the earliest time to send each.
    std::string last_identity;
  };

  const InjectedFaults faults_;
  const SharedBytes partition_flag_;
  std::mt19937_64 random_{std::random_device()()};
  std::map<NodeId, RouterQueue> queues_;
};

}  // namespace flowstitch::testbed
