#include "router/node/stop_record.h"

#include <fmt/core.h>

#include <cstdio>
#include <fstream>
#include <optional>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/flow/address.h"

namespace flowstitch::router {
namespace {

constexpr int kFormatVersion = 1;
constexpr const char* kFileName = "/stop-record";

std::optional<Flood> read_flood(std::istream& file) {
  std::string side;
  std::string text;
  int length = 0;
  Flood flood;
  file >> side >> text >> length >> flood.usual_flow_count >> flood.usual_record_count >>
      flood.packet_length;
  const std::optional<ParsedIpAddress> address = parse_ip_address(text);
  if (!file || !address || length < get_min_prefix_length(address->ip_version) ||
      length > (address->ip_version == 4 ? 32 : 128)) {
    return std::nullopt;
  }
  const FlowKey key{.src_addr = address->address,
                    .dst_addr = address->address,
                    .ip_version = address->ip_version};
  flood.prefix = make_flood_prefix(key, side == "src", length);
  return flood;
}

std::optional<StopRecord> read_stop_record(const std::string& path) {
  std::ifstream file(path);
  int format_version = 0;
  StopRecord record;
  file >> format_version >> record.epoch >> record.record_count;
  if (!file || format_version != kFormatVersion) return std::nullopt;
  while (const std::optional<Flood> flood = read_flood(file)) record.floods.push_back(*flood);
  return record;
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
  std::string content =
      fmt::format("{} {} {}\n", kFormatVersion, record.epoch, record.record_count);
  for (const auto& [prefix, flow_count, record_count, packet_length] : record.floods) {
    content += fmt::format("{} {} {} {} {} {}\n", prefix.is_source ? "src" : "dst",
                           format_ip_address(prefix.address, prefix.ip_version), prefix.length,
                           flow_count, record_count, packet_length);
  }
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
