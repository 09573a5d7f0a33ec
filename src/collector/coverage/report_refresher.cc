#include "collector/coverage/report_refresher.h"

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/base/sleep.h"

namespace flowstitch::collector {
namespace {

constexpr std::chrono::seconds kRefreshInterval{1};

void refresh_until_stopped(const std::stop_token& stop, ReportService& reports) {
  std::string last_error;
  while (sleep_unless_stopped(stop, kRefreshInterval)) {
    try {
      reports.refresh_reports();
      last_error.clear();
    } catch (const UnavailableError&) {
      continue;  // The store logs the loss of its quorum.
    } catch (const std::exception& error) {
      if (last_error != error.what()) log_error("cannot compute coverage: {}", error.what());
      last_error = error.what();
    }
  }
}

}  // namespace

std::jthread start_report_refresher(ReportService& reports) {
  return std::jthread(refresh_until_stopped, std::ref(reports));
}

}  // namespace flowstitch::collector
