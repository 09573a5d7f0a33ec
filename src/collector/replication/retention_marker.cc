#include "collector/replication/retention_marker.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>

namespace flowstitch::collector {
namespace {

constexpr std::string_view kExpiryContent = "flowstitch expiry 1\n";
constexpr std::string_view kUnexpiredPrefix = "first-unexpired-";
constexpr ByResolution<const char*> kTotalsMarkerDirectories = {"first-retained-five-minute-totals",
                                                                "first-retained-hourly-totals"};

Epoch read_marker(Disk& disk, const char* directory) {
  Epoch epoch = 0;
  for (const std::string& name : disk.list_directory(directory)) {
    if (!name.starts_with(kUnexpiredPrefix)) continue;
    epoch =
        std::max<Epoch>(epoch, std::strtoull(name.c_str() + kUnexpiredPrefix.size(), nullptr, 10));
  }
  return epoch;
}

// The file is empty, so even a full disk accepts it. The former ones are removed last.
void write_marker(Disk& disk, const char* directory, Epoch first_retained_epoch) {
  const std::string path =
      fmt::format("{}/{}{}", directory, kUnexpiredPrefix, first_retained_epoch);
  disk.append_to_file(path, {});
  disk.sync_file(path);
  for (const std::string& name : disk.list_directory(directory)) {
    const std::string former_path = fmt::format("{}/{}", directory, name);
    if (former_path != path) disk.remove_path(former_path);
  }
}

}  // namespace

ObjectRecord make_expiry_object(Epoch open_epoch, Epoch first_retained_epoch) {
  const ObjectId id{
      .epoch = open_epoch, .kind = ObjectKind::kExpiry, .incarnation = first_retained_epoch};
  return {{id, compute_checksum(kExpiryContent), kExpiryContent.size()},
          SharedBytes(std::string(kExpiryContent))};
}

Epoch decode_expiry_id(const ObjectId& id) {
  return id.kind == ObjectKind::kExpiry ? id.incarnation : 0;
}

// The other files state what one replica of an earlier release deleted by itself. The catch-up
// copies those epochs again.
Epoch read_retention_marker(Disk& disk) {
  return std::max(read_marker(disk, kRetentionMarkerDirectory), kFirstTimedEpoch);
}

void write_retention_marker(Disk& disk, Epoch first_retained_epoch) {
  write_marker(disk, kRetentionMarkerDirectory, first_retained_epoch);
}

Epoch read_totals_marker(Disk& disk, Resolution resolution) {
  return read_marker(disk, kTotalsMarkerDirectories[resolution]);
}

void write_totals_marker(Disk& disk, Epoch first_retained_partition) {
  write_marker(disk, kTotalsMarkerDirectories[get_resolution(first_retained_partition - 1)],
               first_retained_partition);
}

}  // namespace flowstitch::collector
