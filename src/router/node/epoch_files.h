#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/base/shared_bytes.h"
#include "router/node/checkpoint.pb.h"
#include "router/sampling/record_store.h"

namespace flowstitch::router {

// The files of one epoch in a RecoveryDirectory. A failed write deletes them all, because an
// outdated checkpoint could claim too much; the epoch then continues in the process's own memory.
class EpochFiles {
 public:
  // There are no files if `directory` is empty.
  explicit EpochFiles(std::string directory = {}) : directory_(std::move(directory)) {}
  // Creates a directory for a new epoch, unless `recovery_directory` is empty.
  static EpochFiles create_in(const std::string& recovery_directory);

  bool has_directory() const { return !directory_.empty(); }
  // Both are empty if there are no files.
  std::string get_table_path() const { return has_directory() ? directory_ + "/table" : ""; }
  std::string get_meter_path() const { return has_directory() ? directory_ + "/meter" : ""; }

  // `further_fields` is another serialized EpochCheckpoint, which the reader merges into it.
  void save_checkpoint(const pb::EpochCheckpoint& checkpoint, std::string_view further_fields = {});
  // The result shares its memory with the file.
  SharedBytes save_batch(uint32_t sequence, std::string content);
  // Both throw Error.
  pb::EpochCheckpoint load_checkpoint() const;
  SharedBytes load_batch(uint32_t sequence) const;

  // The table and the meter, which an encoded epoch does not need.
  void remove_working_files() const;
  void remove_all();

 private:
  std::string get_checkpoint_path() const { return directory_ + "/checkpoint"; }
  std::string get_batch_path(uint32_t sequence) const;
  void handle_write_error(const std::exception& error);

  std::string directory_;
};

// Format 1 differs only in that the manifest of an open epoch has format 1.
inline constexpr uint32_t kCheckpointFormatVersion = 2;

// An epoch that is not yet in the spool.
struct EpochState {
  pb::EpochCheckpoint checkpoint;
  EpochFiles files;
  std::optional<RecordStore> records;  // Empty once all are encoded.
  std::vector<SharedBytes> batches;    // Those that the manifest lists.
};

}  // namespace flowstitch::router
