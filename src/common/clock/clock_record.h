// The file in which a node keeps its admitted time. See docs/formats/clock.md.
#pragma once

#include <string>

#include "common/clock/clock.pb.h"

namespace flowstitch {

inline constexpr uint32_t kClockRecordFormatVersion = 1;

std::string get_clock_record_path(const std::string& data_directory);

// Returns an empty record if the file is missing, unreadable or corrupt. Throws InputError for
// another format version.
pb::ClockRecord read_clock_record(const std::string& data_directory);
// Throws Error.
void write_clock_record(const std::string& data_directory, const pb::ClockRecord& record);

}  // namespace flowstitch
