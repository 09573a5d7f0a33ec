#pragma once

#include <cstdio>
#include <string>

#include "common/rows/row_formatter.h"
#include "router/meter/meter.h"

namespace flowstitch::router {

// Writes one row per flow and epoch of the capture at `path` to `output`, and logs the totals.
// Throws InputError for a corrupt capture, after it has written the rows of the intact part.
void meter_capture(const std::string& path, const MeterOptions& options, ResultFormat format,
                   FILE* output);

}  // namespace flowstitch::router
