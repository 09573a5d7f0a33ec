#include "common/clock/clock_record.h"

#include <filesystem>

#include "common/base/file.h"
#include "common/base/log.h"
#include "common/protocol/message.h"
#include "common/storage/object_file.h"

namespace flowstitch {
namespace {

constexpr size_t kChecksumDigitCount = 16;

std::string format_checksum(std::string_view content) {
  return fmt::format("{:0{}x}", compute_checksum(content), kChecksumDigitCount);
}

}  // namespace

std::string get_clock_record_path(const std::string& data_directory) {
  return data_directory + "/clock";
}

pb::ClockRecord read_clock_record(const std::string& data_directory) {
  const std::string path = get_clock_record_path(data_directory);
  if (std::error_code error; !std::filesystem::exists(path, error)) return {};
  pb::ClockRecord record;
  try {
    const std::string file = read_file(path);
    const std::string content = file.substr(std::min(file.size(), kChecksumDigitCount));
    if (!file.starts_with(format_checksum(content))) throw Error("{} fails its checksum", path);
    record = parse_proto<pb::ClockRecord>(content);
  } catch (const Error& error) {
    log_warning("{}; the collectors must confirm the time", error.what());
    return {};
  }
  if (record.format_version() != kClockRecordFormatVersion) {
    throw InputError("{} has format version {}, expected {}", path, record.format_version(),
                     kClockRecordFormatVersion);
  }
  return record;
}

void write_clock_record(const std::string& data_directory, const pb::ClockRecord& record) {
  const std::string content = record.SerializeAsString();
  write_file(get_clock_record_path(data_directory), format_checksum(content) + content);
}

}  // namespace flowstitch
