// The file in which a stopping router tells its successor how much of an epoch's budget it used.
#pragma once

#include <string>

#include "common/base/time.h"

namespace flowstitch::router {

struct StopRecord {
  Epoch epoch = 0;
  uint32_t record_count = 0;  // Exported for `epoch` by all processes so far.

  uint32_t get_record_count(Epoch open_epoch) const {
    return open_epoch == epoch ? record_count : 0;
  }
};

// Returns an empty record if there is none or it is unreadable.
StopRecord load_stop_record(const std::string& data_directory);
// Throws Error.
void save_stop_record(const std::string& data_directory, const StopRecord& record);

}  // namespace flowstitch::router
