#pragma once

#include "testbed/oracle/oracle.h"

namespace flowstitch::testbed {

// Writes the JSON Lines files of `testbed --dump` into `directory`. `start_us` is the Unix time of
// the first epoch. Throws Error.
void write_dump(const std::string& directory, const GroundTruth& truth, int64_t start_us,
                const Observations& observations, const EpochRowReader& read_rows);

}  // namespace flowstitch::testbed
