#include "collector/replication/retention_marker.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <set>

namespace flowstitch::collector {
namespace {

// Both hold empty files, which even a full disk accepts.
constexpr const char* kLatestEpochDirectory = "latest-epoch";
constexpr std::string_view kUndeletedPrefix = "first-undeleted-";
constexpr std::string_view kUnexpiredPrefix = "first-unexpired-";

// The former files are removed last, so that a crash never leaves the directory empty.
void replace_marker_files(Disk& disk, const char* directory, const std::set<std::string>& names) {
  const auto get_path = [&](const std::string& name) {
    return fmt::format("{}/{}", directory, name);
  };
  for (const std::string& name : names) {
    disk.append_to_file(get_path(name), {});
    disk.sync_file(get_path(name));
  }
  for (const std::string& name : disk.list_directory(directory)) {
    if (!names.contains(name)) disk.remove_path(get_path(name));
  }
}

}  // namespace

RetentionMarker read_retention_marker(Disk& disk) {
  RetentionMarker marker;
  for (const std::string& name : disk.list_directory(kRetentionMarkerDirectory)) {
    if (name.starts_with(kUnexpiredPrefix)) {
      marker.expiry_boundary =
          std::max<Epoch>(marker.expiry_boundary,
                          std::strtoull(name.c_str() + kUnexpiredPrefix.size(), nullptr, 10));
      continue;
    }
    const size_t prefix_size = name.starts_with(kUndeletedPrefix) ? kUndeletedPrefix.size() : 0;
    const Epoch epoch = std::strtoull(name.c_str() + prefix_size, nullptr, 10);
    marker.first_undeleted_epoch = std::max(marker.first_undeleted_epoch, epoch);
    if (prefix_size == 0)
      marker.first_retained_epoch = std::max(marker.first_retained_epoch, epoch);
  }
  return marker;
}

void write_retention_marker(Disk& disk, const RetentionMarker& marker) {
  std::set<std::string> names{std::to_string(marker.first_retained_epoch)};
  if (marker.first_undeleted_epoch > marker.first_retained_epoch) {
    names.insert(fmt::format("{}{}", kUndeletedPrefix, marker.first_undeleted_epoch));
  }
  if (marker.expiry_boundary > kFirstTimedEpoch) {
    names.insert(fmt::format("{}{}", kUnexpiredPrefix, marker.expiry_boundary));
  }
  replace_marker_files(disk, kRetentionMarkerDirectory, names);
}

Epoch read_latest_epoch(Disk& disk) {
  Epoch epoch = 0;
  for (const std::string& name : disk.list_directory(kLatestEpochDirectory)) {
    epoch = std::max<Epoch>(epoch, std::strtoull(name.c_str(), nullptr, 10));
  }
  return epoch;
}

void write_latest_epoch(Disk& disk, Epoch epoch) {
  replace_marker_files(disk, kLatestEpochDirectory, {std::to_string(epoch)});
}

}  // namespace flowstitch::collector
