#include "router/node/stop_record.h"

#include <fmt/core.h>

#include <cstdio>
#include <fstream>
#include <optional>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"

namespace flowstitch::router {
namespace {

constexpr int kFormatVersion = 1;
constexpr const char* kFileName = "/stop-record";

std::optional<StopRecord> read_stop_record(const std::string& path) {
  std::ifstream file(path);
  int format_version = 0;
  StopRecord record;
  file >> format_version >> record.epoch >> record.record_count;
  return file && format_version == kFormatVersion ? std::optional(record) : std::nullopt;
}

}  // namespace

StopRecordFile::StopRecordFile(const std::string& data_directory,
                               const std::string& recovery_directory)
    : path_(data_directory + kFileName),
      memory_path_(recovery_directory.empty() ? "" : recovery_directory + kFileName) {}

StopRecord StopRecordFile::load_record() const {
  return read_stop_record(memory_path_).value_or(read_stop_record(path_).value_or(StopRecord{}));
}

void StopRecordFile::save_record(const StopRecord& record) {
  const std::string content =
      fmt::format("{} {} {}\n", kFormatVersion, record.epoch, record.record_count);
  try {
    write_file(path_, content);
    std::remove(memory_path_.c_str());
    is_only_in_memory_ = false;
  } catch (const Error& error) {
    log_warning("{}", error.what());
    is_only_in_memory_ = true;
  }
  try {
    if (is_only_in_memory_ && !memory_path_.empty()) write_file(memory_path_, content);
  } catch (const Error& error) {
    log_error("{}; a restart in epoch {} may exceed the record budget", error.what(), record.epoch);
  }
}

}  // namespace flowstitch::router
