#include "collector/replication/retention_marker.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>

namespace flowstitch::collector {
namespace {

constexpr std::string_view kExpiryContent = "flowstitch expiry 1\n";
constexpr std::string_view kUnexpiredPrefix = "first-unexpired-";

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
  Epoch epoch = kFirstTimedEpoch;
  for (const std::string& name : disk.list_directory(kRetentionMarkerDirectory)) {
    if (!name.starts_with(kUnexpiredPrefix)) continue;
    epoch =
        std::max<Epoch>(epoch, std::strtoull(name.c_str() + kUnexpiredPrefix.size(), nullptr, 10));
  }
  return epoch;
}

// The file is empty, so even a full disk accepts it. The former ones are removed last.
void write_retention_marker(Disk& disk, Epoch first_retained_epoch) {
  const std::string path =
      fmt::format("{}/{}{}", kRetentionMarkerDirectory, kUnexpiredPrefix, first_retained_epoch);
  disk.append_to_file(path, {});
  disk.sync_file(path);
  for (const std::string& name : disk.list_directory(kRetentionMarkerDirectory)) {
    const std::string former_path = fmt::format("{}/{}", kRetentionMarkerDirectory, name);
    if (former_path != path) disk.remove_path(former_path);
  }
}

}  // namespace flowstitch::collector
