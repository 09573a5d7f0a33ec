#pragma once

#include "common/clock/admitted_clock.h"
#include "common/protocol/state_machine.h"

namespace flowstitch {

// The system clock and the network of the machine that a node runs on. This class uses the real
// ones, and the testbed derives one that injects faults.
class Host {
 public:
  virtual ~Host() = default;

  // These three are thread-safe. A node exchanges nothing with other nodes while it is partitioned.
  virtual int64_t read_time_us() const { return read_clock_us(); }
  // The time of read_time_us at which CLOCK_BOOTTIME was 0.
  virtual int64_t measure_origin_us() const {
    return flowstitch::measure_origin_us([this] { return read_time_us(); });
  }
  virtual bool is_partitioned() const { return false; }

  // The event loop calls these for each outgoing message and at each tick.
  virtual void send_message(Transport& transport, NodeId destination, Message message) {
    transport.send_message(destination, std::move(message));
  }
  virtual void flush_messages(Transport& /*transport*/) {}
};

}  // namespace flowstitch
