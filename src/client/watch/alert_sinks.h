// The destinations of alerts.
#pragma once

#include <functional>
#include <string>

#include "client/watch/alert.h"

namespace flowstitch::client {

struct AlertSink {
  std::string name;  // Of its directory of undelivered alerts.
  // Throws UnavailableError if a retry may succeed, InputError if the receiver refuses these
  // alerts, and Error if the sink has failed for good.
  std::function<void(const Alerts&)> deliver_alerts;
  bool needs_refresh = false;  // The receiver forgets a firing alert unless it is repeated.
};

AlertSink make_standard_output_sink();
// Both throw InputError for an invalid `url`. `number` counts the sinks of a kind from 1.
AlertSink make_webhook_sink(const std::string& url, size_t number);
AlertSink make_alertmanager_sink(const std::string& url, size_t number);

}  // namespace flowstitch::client
