#pragma once

#include <thread>

#include "coverage/report_service.h"

namespace flowstitch {

// Calls refresh_reports() periodically until the returned thread is destroyed.
std::jthread start_report_refresher(ReportService& reports);

}  // namespace flowstitch
