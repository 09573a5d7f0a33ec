// The file in which a stopping router tells its successor how much of an epoch's budget it used,
// and which floods it had found.
#pragma once

#include <string>
#include <vector>

#include "common/base/time.h"
#include "router/floods/flood.h"

namespace flowstitch::router {

struct StopRecord {
  Epoch epoch = 0;
  uint32_t record_count = 0;  // Exported for `epoch` by all processes so far.
  std::vector<Flood> floods = {};

  uint32_t get_record_count(Epoch open_epoch) const {
    return open_epoch == epoch ? record_count : 0;
  }
};

// The record in the data directory or, while that cannot be written, in the recovery directory.
class StopRecordFile {
 public:
  // `recovery_directory` may be empty.
  StopRecordFile(const std::string& data_directory, const std::string& recovery_directory);

  // Returns an empty record if there is none or it is unreadable.
  StopRecord load_record() const;
  // Only logs a failure, so that the caller still exports the records.
  void save_record(const StopRecord& record);
  bool is_only_in_memory() const { return is_only_in_memory_; }

 private:
  std::string path_;
  std::string memory_path_;
  bool is_only_in_memory_ = false;
};

}  // namespace flowstitch::router
