#include "router/node/stop_record.h"

#include <fmt/core.h>

#include <fstream>

#include "common/base/file.h"

namespace flowstitch::router {
namespace {

constexpr int kFormatVersion = 1;
constexpr const char* kFileName = "/stop-record";

}  // namespace

StopRecord load_stop_record(const std::string& data_directory) {
  std::ifstream file(data_directory + kFileName);
  int format_version = 0;
  StopRecord record;
  file >> format_version >> record.epoch >> record.record_count;
  return file && format_version == kFormatVersion ? record : StopRecord{};
}

void save_stop_record(const std::string& data_directory, const StopRecord& record) {
  write_file(data_directory + kFileName,
             fmt::format("{} {} {}\n", kFormatVersion, record.epoch, record.record_count));
}

}  // namespace flowstitch::router
