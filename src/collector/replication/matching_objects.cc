#include "collector/replication/matching_objects.h"

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

// Empty if the index file does not describe `selection`, or if an object is not intact.
std::optional<std::vector<StoredObject>> try_read_indexed_objects(
    Disk& disk, const EpochSelection& selection, const ObjectIdFilter& is_selected) {
  const std::optional<EpochIndex> index =
      read_index_file(disk, selection.epoch, IndexParts::kAll, is_selected);
  if (!index || index->digest != selection.compute_total_digest()) return std::nullopt;
  std::vector<StoredObject> objects;
  for (const auto& [id, entry] : index->entries) {
    const auto [segment, offset] = entry.position;
    try {
      objects.push_back(
          {id, SharedBytes(disk.read_at(get_segment_path(id.epoch, segment), offset, entry.size))});
    } catch (const Error&) {
      return std::nullopt;
    }
    if (compute_checksum(objects.back().content.view()) != entry.checksum) return std::nullopt;
  }
  return objects;
}

}  // namespace

std::vector<StoredObject> select_matching_objects(LocalStore& store, const QuorumResult& result,
                                                  ObjectKind kind,
                                                  const ObjectIdFilter& is_selected) {
  const auto is_matching = [&](const ObjectId& id) { return id.kind == kind && is_selected(id); };
  std::vector<StoredObject> objects;
  for (const EpochSelection& selection : result.selections) {
    if (is_expired(selection.epoch, store.get_first_shard_epoch())) continue;
    auto matching = try_read_indexed_objects(store.get_disk(), selection, is_matching);
    if (!matching) matching = store.read_objects(selection, {&kind, 1}, true, is_matching);
    std::ranges::move(*matching, std::back_inserter(objects));
  }
  make_digests(store, result);  // Throws if the read has failed, or an object has been lost since.
  return objects;
}

}  // namespace flowstitch::collector
