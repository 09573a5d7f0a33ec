#include "collector/misdating/store_view.h"

#include <filesystem>

#include "collector/misdating/misdated_list.h"

namespace flowstitch::collector {
namespace {

constexpr const char* kMisdatedCacheSuffix = "/misdated";

}  // namespace

std::vector<EpochSnapshotPointer> StoreView::read_retained(Epoch first, Epoch last) {
  std::vector<EpochSnapshotPointer> snapshots = store_.read_retained(first, last);
  for (EpochSnapshotPointer& snapshot : snapshots) snapshot = select_objects(snapshot);
  std::erase_if(snapshots, [](const auto& snapshot) { return snapshot->objects.empty(); });
  return snapshots;
}

std::vector<StoredObject> StoreView::read_quorum_objects(Epoch epoch,
                                                         const std::vector<ObjectKind>& kinds) {
  std::vector<ObjectKind> read_kinds = kinds;
  read_kinds.push_back(ObjectKind::kMisdatedList);
  const auto snapshot = std::make_shared<const EpochSnapshot>(
      EpochSnapshot{.epoch = epoch, .objects = store_.read_quorum_objects(epoch, read_kinds)});
  std::vector<StoredObject> objects = select_objects(snapshot)->objects;
  std::erase_if(objects, [&](const StoredObject& object) {
    return std::ranges::count(kinds, object.id.kind) == 0;
  });
  return objects;
}

std::string StoreView::get_cache_directory(Epoch epoch) {
  std::string path = store_.get_cache_directory(epoch);
  if (dating_ == Dating::kCorrect) return path;
  path += kMisdatedCacheSuffix;
  std::error_code error;  // The caller's write reports it.
  std::filesystem::create_directory(path, error);
  return path;
}

std::string StoreView::get_cache_path(Epoch epoch) {
  return store_.get_cache_path(epoch) + (dating_ == Dating::kCorrect ? "" : kMisdatedCacheSuffix);
}

EpochSnapshotPointer StoreView::select_objects(const EpochSnapshotPointer& snapshot) const {
  const std::set<ObjectId> misdated_ids = read_misdated_ids(*snapshot);
  if (misdated_ids.empty() && dating_ == Dating::kCorrect) return snapshot;
  auto selected = std::make_shared<EpochSnapshot>(*snapshot);
  std::erase_if(selected->objects, [&](const StoredObject& object) {
    if (dating_ == Dating::kCorrect) return misdated_ids.contains(object.id);
    return !misdated_ids.contains(object.id) || object.id.kind == ObjectKind::kMisdatedList;
  });
  // Reports and bills take the snapshot with fewer objects for the older one. So a copy of the last
  // list, with the next id, replaces each omitted object.
  while (dating_ == Dating::kCorrect && selected->objects.size() < snapshot->objects.size()) {
    StoredObject placeholder = selected->objects.back();
    ++placeholder.id.sequence;
    selected->objects.push_back(std::move(placeholder));
  }
  return selected;
}

}  // namespace flowstitch::collector
