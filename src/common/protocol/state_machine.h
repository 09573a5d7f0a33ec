// The boundary between protocol logic and its environment: sockets (net/) or a simulation.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/metrics.h"
#include "common/base/node_id.h"
#include "common/protocol/message.h"
#include "common/protocol/release.h"

namespace flowstitch {

inline constexpr size_t kMaxMessageBytes = size_t{64} << 20;

// Sends authenticated messages. A message may be lost, delayed or reordered, never altered.
// Routers and feeds do not listen: they are reachable only after they have sent a message.
class Transport {
 public:
  virtual ~Transport() = default;

  // Never blocks and never calls back into the sender.
  virtual void send_message(NodeId destination, Message message) = 0;

  // Bytes accepted for `destination` that are still in this process's memory.
  virtual size_t get_queued_bytes(NodeId destination) const = 0;

  // The newest release that both this node and `peer` spoke in their latest handshake. Empty until
  // there was one, which is before the first message from `peer` arrives.
  virtual std::optional<Release> get_peer_release(NodeId /*peer*/) const { return kCurrentRelease; }

  // True if `peer` ended its latest connection in order, as its kernel does when its process ends.
  // A timeout or a reset gives false.
  virtual bool has_peer_closed(NodeId /*peer*/) const { return false; }
};

// Deterministic, single-threaded protocol logic. It reads no clock, starts no thread and uses no
// unseeded randomness. `now_us` is the node's admitted time (common/clock): Unix time that may be
// offset and may jump forward, but never goes back.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // `source` comes from the peer's certificate. Ignores channels that it does not serve. Throws
  // InputError for a malformed or unauthorized message, which the caller logs and discards.
  virtual void handle_message(int64_t now_us, NodeId source, const Message& message) = 0;

  // Called periodically, to drive timeouts and retries.
  virtual void handle_tick(int64_t now_us) = 0;

  virtual void collect_metrics(Metrics& /*metrics*/) const {}
};

}  // namespace flowstitch
