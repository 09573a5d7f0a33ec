#include "collector/replication/directory_identity.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/batch/batch_reader.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {

namespace {

std::set<uint16_t> list_batch_shards(LocalStore& store, Epoch epoch) {
  std::set<uint16_t> shards;
  for (const ObjectId& id : store.list_batches_with_content(epoch)) {
    const std::optional<ObjectRecord> record = store.read_verified_object(id);
    try {
      if (record) shards.insert(BatchReader(record->content.view()).get_info().shard);
    } catch (const Error& error) {
      log_warning("ignoring {}: {}", format_object_id(id), error.what());
    }
  }
  return shards;
}

// Releases up to 0.5.0 wrote no mark, but each batch names its shard. Returns false if the
// directory has epochs but no batch that shows its shard.
bool verify_batch_shards(LocalStore& store, const ShardLayout& shards, uint16_t shard) {
  const std::vector<EpochSelection> epochs = store.select_epochs(kFirstTimedEpoch, INT64_MAX);
  for (const EpochSelection& selection : epochs | std::views::reverse) {
    // An added shard holds the older shards' batches of the epoch before its first.
    if (selection.epoch + 1 == shards.first_epochs.at(shard)) continue;
    const std::set<uint16_t> batch_shards = list_batch_shards(store, selection.epoch);
    if (batch_shards.contains(shard)) return true;
    if (batch_shards.empty()) continue;
    throw InputError(
        "the data directory belongs to another shard or deployment: its epoch {} has batches of "
        "shard {}, but this collector's index requires shard {}; use this shard's directory or an "
        "empty one",
        selection.epoch, *batch_shards.begin(), shard);
  }
  return epochs.empty();
}

}  // namespace

void claim_data_directory(LocalStore& store, uint64_t shard_seed, const ShardLayout& shards,
                          uint16_t shard) {
  Disk& disk = store.get_disk();
  const std::string expected_name =
      fmt::format("shard-{}-seed-{}", shard, static_cast<int64_t>(shard_seed));
  const std::vector<std::string> names = disk.list_directory("identity");
  for (const std::string& name : names) {
    if (name == expected_name || !name.starts_with("shard-")) continue;
    throw InputError(
        "the data directory belongs to another shard or deployment: it has identity/{}, but this "
        "collector's index and shard_seed require identity/{}; use this shard's directory or an "
        "empty one",
        name, expected_name);
  }
  if (std::ranges::count(names, expected_name) == 0 && !verify_batch_shards(store, shards, shard)) {
    return;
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
