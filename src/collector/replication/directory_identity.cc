#include "collector/replication/directory_identity.h"

#include <string>

#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::collector {

void claim_data_directory(Disk& disk, uint64_t shard_seed, uint16_t shard) {
  const std::string expected_name =
      fmt::format("shard-{}-seed-{}", shard, static_cast<int64_t>(shard_seed));
  for (const std::string& name : disk.list_directory("identity")) {
    if (name == expected_name || !name.starts_with("shard-")) continue;
    throw InputError(
        "the data directory belongs to another shard or deployment: it has identity/{}, but this "
        "collector's index and shard_seed require identity/{}; use this shard's directory or an "
        "empty one",
        name, expected_name);
  }
  const std::string path = "identity/" + expected_name;
  try {
    disk.append_to_file(path, {});
    disk.sync_file(path);
  } catch (const Error& error) {
    // A collector must start on a full disk, so that retention can free space.
    log_error("{}; the next start tries again", error.what());
  }
}

}  // namespace flowstitch::collector
