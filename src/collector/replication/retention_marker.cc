#include "collector/replication/retention_marker.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>

namespace flowstitch::collector {
namespace {

// Holds empty files, which even a full disk accepts.
constexpr const char* kMarkerDirectory = "first-retained-epoch";
constexpr std::string_view kUndeletedPrefix = "first-undeleted-";

}  // namespace

RetentionMarker read_retention_marker(Disk& disk) {
  RetentionMarker marker;
  for (const std::string& name : disk.list_directory(kMarkerDirectory)) {
    const size_t prefix_size = name.starts_with(kUndeletedPrefix) ? kUndeletedPrefix.size() : 0;
    const Epoch epoch = std::strtoull(name.c_str() + prefix_size, nullptr, 10);
    marker.first_undeleted_epoch = std::max(marker.first_undeleted_epoch, epoch);
    if (prefix_size == 0)
      marker.first_retained_epoch = std::max(marker.first_retained_epoch, epoch);
  }
  return marker;
}

void write_retention_marker(Disk& disk, const RetentionMarker& marker) {
  const auto create_file = [&](std::string_view prefix, Epoch epoch) {
    const std::string path = fmt::format("{}/{}{}", kMarkerDirectory, prefix, epoch);
    disk.append_to_file(path, {});
    disk.sync_file(path);
  };
  disk.remove_path(kMarkerDirectory);
  create_file("", marker.first_retained_epoch);
  if (marker.first_undeleted_epoch > marker.first_retained_epoch) {
    create_file(kUndeletedPrefix, marker.first_undeleted_epoch);
  }
}

}  // namespace flowstitch::collector
