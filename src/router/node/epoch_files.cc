#include "router/node/epoch_files.h"

#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <filesystem>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/file_mapping.h"
#include "common/base/log.h"
#include "common/protocol/message.h"

namespace flowstitch::router {
namespace {

constexpr mode_t kEpochFileMode = 0600;

}  // namespace

EpochFiles EpochFiles::create_in(const std::string& recovery_directory) {
  if (recovery_directory.empty()) return EpochFiles();
  std::string path = recovery_directory + "/epoch-XXXXXX";
  if (mkdtemp(path.data()) != nullptr) return EpochFiles(path);
  EpochFiles no_files;
  no_files.handle_write_error(Error("cannot create {}: {}", path, strerror(errno)));
  return no_files;
}

std::string EpochFiles::get_batch_path(uint32_t sequence) const {
  return fmt::format("{}/batch-{}", directory_, sequence);
}

void EpochFiles::save_checkpoint(const pb::EpochCheckpoint& checkpoint,
                                 std::string_view further_fields) {
  if (!has_directory()) return;
  try {
    write_file(get_checkpoint_path(), checkpoint.SerializeAsString().append(further_fields),
               kEpochFileMode);
  } catch (const std::exception& error) {
    handle_write_error(error);
  }
}

SharedBytes EpochFiles::save_batch(uint32_t sequence, std::string content) {
  if (has_directory()) {
    try {
      write_file(get_batch_path(sequence), content, kEpochFileMode);
      return load_batch(sequence);
    } catch (const std::exception& error) {
      handle_write_error(error);
    }
  }
  return SharedBytes(std::move(content));
}

pb::EpochCheckpoint EpochFiles::load_checkpoint() const {
  auto checkpoint = parse_proto<pb::EpochCheckpoint>(read_file(get_checkpoint_path()));
  if (checkpoint.format_version() == 0 || checkpoint.format_version() > kCheckpointFormatVersion) {
    throw Error("{} has format version {}, expected 1 to {}", get_checkpoint_path(),
                checkpoint.format_version(), kCheckpointFormatVersion);
  }
  return checkpoint;
}

SharedBytes EpochFiles::load_batch(uint32_t sequence) const {
  return map_file(get_batch_path(sequence));
}

void EpochFiles::remove_working_files() const {
  if (!has_directory()) return;
  unlink(get_table_path().c_str());
  unlink(get_meter_path().c_str());
}

// The other files are never read without the checkpoint, so that goes first.
void EpochFiles::remove_all() {
  if (!has_directory()) return;
  unlink(get_checkpoint_path().c_str());
  std::error_code ignored_error;
  std::filesystem::remove_all(std::exchange(directory_, {}), ignored_error);
}

void EpochFiles::handle_write_error(const std::exception& error) {
  log_warning("{}; a crash would lose this epoch's records", error.what());
  remove_all();
}

}  // namespace flowstitch::router
