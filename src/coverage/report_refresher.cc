#include "coverage/report_refresher.h"

#include <condition_variable>

#include "base/error.h"
#include "base/log.h"

namespace flowstitch {
namespace {

constexpr std::chrono::seconds kRefreshInterval{1};

void refresh_until_stopped(const std::stop_token& stop, ReportService& reports) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any timer;
  std::string last_error;
  while (!timer.wait_for(lock, stop, kRefreshInterval, [&] { return stop.stop_requested(); })) {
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

}  // namespace flowstitch
