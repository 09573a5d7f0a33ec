#include "collector/replication/future_epochs.h"

#include <cstdlib>

#include "collector/replication/retention_marker.h"
#include "collector/replication/retention_policy.h"

namespace flowstitch::collector {

std::vector<std::string> list_future_store_paths(Disk& disk, const Timing& timing, int64_t now_us) {
  const Epoch open_epoch = timing.get_epoch(now_us);
  const auto today = static_cast<Epoch>(now_us / (86'400 * kSecondUs));
  std::vector<std::string> paths;
  for (const std::string& name : disk.list_directory("epochs")) {
    const Epoch epoch = std::strtoull(name.c_str(), nullptr, 10);
    Epoch present = epoch < kFirstTimedEpoch ? today : open_epoch;
    if (is_totals_partition(epoch)) present = get_totals_partition(get_resolution(epoch), today);
    if (epoch > present) paths.push_back(get_epoch_directory(epoch));
  }
  for (const std::string& file_name : disk.list_directory(kRunDirectory)) {
    const std::optional<RunName> name = parse_run_name(file_name);
    if (name && name->first > open_epoch) paths.push_back(get_run_path(*name));
  }
  if (hides_present(read_retention_marker(disk), open_epoch)) {
    paths.emplace_back(kRetentionMarkerDirectory);
  }
  return paths;
}

}  // namespace flowstitch::collector
