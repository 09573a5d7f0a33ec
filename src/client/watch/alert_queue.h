#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <stop_token>

#include "client/watch/alert_sinks.h"

namespace flowstitch::client {

// The alerts that one sink has yet to accept. Thread-safe, with one thread that delivers.
class AlertQueue {
 public:
  // Continues with the alerts in `state_directory`. If that is empty, they stay in memory.
  AlertQueue(AlertSink sink, const std::string& state_directory);

  // Returns once the alerts are durable. Throws if they cannot be saved until `stop` is requested.
  void add_alerts(const Alerts& alerts, const std::stop_token& stop);
  // These precede the others, and stay in memory if they cannot be saved.
  void add_urgent_alerts(const Alerts& alerts);
  // The alerts to repeat if the sink needs that.
  void set_firing_alerts(Alerts alerts);

  // Waits briefly for a batch of alerts, and delivers it. Returns false if there is none. Throws
  // as AlertSink::deliver_alerts does, except for InputError.
  bool deliver_batch(const std::stop_token& stop);

 private:
  struct Batch {
    std::string path;  // Empty if it is only in memory.
    std::optional<Alerts> alerts;
  };

  void add_batches(const Alerts& alerts, bool is_urgent, const std::stop_token& stop);
  void deliver_or_set_aside(const Alerts& alerts);
  void refresh_firing_alerts();

  const AlertSink sink_;
  const std::string directory_;
  int64_t refresh_us_ = 0;  // Monotonic.

  std::mutex mutex_;
  std::condition_variable_any has_batch_;
  std::deque<Batch> urgent_batches_;
  std::deque<Batch> batches_;
  Alerts firing_alerts_;
  uint64_t next_number_ = 0;
};

}  // namespace flowstitch::client
