#include "collector/versions/recent_versions.h"

#include <algorithm>
#include <map>

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

// A leader sends a version only if it was saved in the open epoch or the one before. One more
// epoch on each side allows for the offset between its clock and this one.
constexpr Epoch kPastEpochCount = 2;
// Each epoch of a read keeps its files mapped, and a process may have only 65,530 mappings.
constexpr size_t kMaxEpochsPerRead = 32;

using VersionObjects = std::map<uint32_t, StoredObject>;  // By version.

VersionObjects find_version_objects(const std::vector<EpochSnapshotPointer>& snapshots) {
  VersionObjects objects;
  for (const EpochSnapshotPointer& snapshot : snapshots) {
    for (const StoredObject& object : snapshot->objects) {
      if (object.id.kind == ObjectKind::kVersion) objects.emplace(object.id.sequence, object);
    }
  }
  return objects;
}

// For a shard that was stopped for longer than the recent epochs.
VersionObjects find_older_version_objects(ObjectStore& store, Epoch last) {
  std::vector<EpochDigest> epochs = store.list_local_epochs(kFirstTimedEpoch, last);
  for (; !epochs.empty(); epochs.pop_back()) {
    const Epoch epoch = epochs.back().epoch;
    const Epoch first = std::max(epoch - 1, kFirstTimedEpoch);
    VersionObjects objects = find_version_objects(store.read_retained(first, last));
    if (!objects.empty()) return objects;
    last = epoch;
  }
  return {};
}

void summarize_routers(const std::vector<EpochSnapshotPointer>& snapshots,
                       pb::StoreSummary& summary) {
  auto& epochs = *summary.mutable_last_manifest_epochs();
  for (const EpochSnapshotPointer& snapshot : snapshots) {
    for (const StoredObject& object : snapshot->objects) {
      if (object.id.kind != ObjectKind::kManifest) continue;
      if (object.id.source >= epochs.size()) epochs.Resize(object.id.source + 1, 0);
      epochs[object.id.source] = snapshot->epoch;
    }
  }
}

template <typename Decoder>
auto decode_object(ObjectStore& store, const StoredObject& object, Decoder decode_content) {
  try {
    return decode_content(object.content.view());
  } catch (const InputError& error) {
    store.report_corruption(object.id);
    throw UnavailableError("version {} is unreadable: {}", object.id.sequence, error.what());
  }
}

}  // namespace

RecentVersions read_recent_versions(ObjectStore& store, Epoch open_epoch, uint32_t oldest_version) {
  const Epoch first = open_epoch - kPastEpochCount;
  const std::vector<EpochSnapshotPointer> snapshots = store.read_retained(first, open_epoch + 1);
  RecentVersions recent;
  recent.summary.set_epoch(open_epoch);
  summarize_routers(snapshots, recent.summary);

  VersionObjects objects = find_version_objects(snapshots);
  if (objects.empty()) objects = find_older_version_objects(store, first - 1);
  if (objects.empty() || objects.rbegin()->first < oldest_version) return recent;

  const auto& [newest_version, newest_object] = *objects.rbegin();
  recent.summary.set_newest_version(newest_version);
  oldest_version = std::max(
      oldest_version, decode_object(store, newest_object, parse_stored_version).oldest_version());
  // After an outage, the recent epochs may hold only the part of a copy that has been written.
  if (!objects.contains(oldest_version) && std::ranges::none_of(objects, [&](const auto& entry) {
        return entry.second.id.epoch == first;
      }))
    objects.merge(find_older_version_objects(store, first - 1));
  for (auto entry = objects.lower_bound(oldest_version); entry != objects.end(); ++entry) {
    recent.active.push_back(decode_object(store, entry->second, decode_version));
  }
  remove_withdrawn_versions(recent.active);
  return recent;
}

void copy_versions(ObjectStore& store, std::span<const VersionPointer> versions, Epoch epoch) {
  const EpochSnapshotPointer snapshot = store.read_local(epoch);
  const VersionObjects present = snapshot ? find_version_objects({snapshot}) : VersionObjects();
  // The newest is first, because a reader takes the greatest number that it finds for that one.
  for (const VersionPointer& version : std::vector(versions.rbegin(), versions.rend())) {
    if (present.contains(version->get_number())) continue;
    // Every replica chooses the same id, so concurrent copies are one object.
    const ObjectId id{
        .epoch = epoch, .kind = ObjectKind::kVersion, .sequence = version->get_number()};
    store.write_quorum({id, version->content});
  }
}

std::vector<pb::VersionInfo> read_version_infos(ObjectStore& store, Epoch first, Epoch last,
                                                const std::stop_token& cancellation) {
  // A version that is deactivated early in an epoch is not copied into it.
  first = std::max(first, kFirstTimedEpoch + 1) - 1;
  std::map<uint32_t, pb::StoredVersion> versions;
  const auto read_through = [&](Epoch part_last) {
    for (const auto& [number, object] :
         find_version_objects(store.read_retained(first, part_last))) {
      if (versions.contains(number)) continue;
      const pb::StoredVersion stored = decode_object(store, object, parse_stored_version);
      *versions[number].mutable_info() = stored.info();
      versions[number].set_previous_send_us(stored.previous_send_us());
      *versions[number].mutable_earlier_timelines() = stored.earlier_timelines();
    }
    first = part_last + 1;
  };
  const std::vector<EpochDigest> epochs = store.list_local_epochs(first, last);
  for (size_t index = kMaxEpochsPerRead; index < epochs.size(); index += kMaxEpochsPerRead) {
    if (cancellation.stop_requested()) throw UnavailableError("the client has disconnected");
    read_through(epochs[index].epoch - 1);
  }
  read_through(last);

  std::vector<pb::VersionInfo> infos;
  for (const auto& [number, stored] : versions) {
    const uint32_t next_key_version = stored.info().next_key_version();
    if (!infos.empty() &&
        infos.back().version() + 1 == (next_key_version != 0 ? next_key_version : number)) {
      infos.back().set_send_us(stored.previous_send_us());
    }
    apply_timelines(stored.earlier_timelines(), infos);
    if (next_key_version != 0) infos.push_back(make_next_key_info(stored.info()));
    infos.push_back(stored.info());
  }
  return infos;
}

}  // namespace flowstitch::collector
