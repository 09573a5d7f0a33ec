#pragma once

#include <thread>

#include "collector/coverage/report_service.h"

namespace flowstitch::collector {

// Calls refresh_reports() periodically until the returned thread is destroyed.
std::jthread start_report_refresher(ReportService& reports);

}  // namespace flowstitch::collector
