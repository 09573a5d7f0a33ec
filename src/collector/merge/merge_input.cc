#include "collector/merge/merge_input.h"

#include <xxhash.h>

#include <algorithm>

#include "collector/merge/epoch_identity.h"
#include "collector/merge/manifest_bounds.pb.h"
#include "common/protocol/format_versions.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

// All routers have the same settings except during a change. The first manifests may lack them, if
// they hold only counters. Reading all would slow down each request for an epoch of release 0.6.0.
constexpr size_t kMaxBoundsManifestCount = 8;

std::optional<Timing> find_stated_timing(const EpochSnapshotPointer& snapshot, int64_t epoch_us) {
  const std::span<const StoredObject> manifests = get_objects(snapshot, ObjectKind::kManifest);
  for (const auto& [id, content] :
       manifests.first(std::min(manifests.size(), kMaxBoundsManifestCount))) {
    pb::ManifestBounds fields;
    if (!fields.ParseFromArray(content.data(), static_cast<int>(content.size())) ||
        !fields.has_timing_bounds())
      continue;
    const Timing timing = unpack_timing_bounds(epoch_us, fields.timing_bounds());
    if (timing.get_guard_us() < epoch_us) return timing;
  }
  return std::nullopt;
}

}  // namespace

std::span<const StoredObject> get_objects(const EpochSnapshotPointer& snapshot, ObjectKind kind) {
  if (!snapshot) return {};
  const auto get_kind = [](const StoredObject& object) { return object.id.kind; };
  return {std::ranges::lower_bound(snapshot->objects, kind, {}, get_kind),
          std::ranges::upper_bound(snapshot->objects, kind, {}, get_kind)};
}

std::span<const StoredObject> MergeInput::get_batches() const {
  return get_objects(snapshot, ObjectKind::kBatch);
}

std::span<const StoredObject> MergeInput::get_previous_batches() const {
  return get_objects(previous_snapshot, ObjectKind::kBatch);
}

BatchReader open_stored_batch(const StoredObject& batch) {
  BatchReader reader(batch.content.view());
  const BatchInfo& info = reader.get_info();
  const ObjectId stated_id{info.epoch, ObjectKind::kBatch, info.router, info.incarnation,
                           info.sequence};
  if (stated_id != batch.id) {
    throw CorruptDataError("{} has the content of {}", format_object_id(batch.id),
                           format_object_id(stated_id));
  }
  return reader;
}

bool has_replaced_batch(std::span<const StoredObject> batches) {
  return std::ranges::any_of(batches,
                             [](const StoredObject& batch) { return batch.content.empty(); });
}

bool has_batch_with_ttls(std::span<const StoredObject> batches) {
  // A run replaces only batches with TTLs.
  return has_replaced_batch(batches) || std::ranges::any_of(batches, [](const StoredObject& batch) {
           return open_stored_batch(batch).has_ttls();
         });
}

bool MergeInput::is_legacy() const {
  return !has_batch_with_ttls(get_batches()) && !has_batch_with_ttls(get_previous_batches());
}

MergeBounds MergeInput::find_bounds(const Timing& configured) const {
  const std::optional<Timing> own = find_stated_timing(snapshot, configured.epoch_us);
  const std::optional<Timing> previous =
      get_previous_batches().empty() ? own
                                     : find_stated_timing(previous_snapshot, configured.epoch_us);
  const Timing timing = own.value_or(configured);
  return {timing, pack_timing_bounds(previous.value_or(configured)) != pack_timing_bounds(timing),
          own && previous ? kStatedTimingBounds : pack_timing_bounds(configured)};
}

uint64_t MergeInput::compute_revision(const Timing& timing) const {
  const MergeBounds bounds = find_bounds(timing);
  std::vector<std::array<uint64_t, 3>> ids = {
      {pack_timing_bounds(bounds.timing), bounds.has_changed, 0}};
  const auto histories = is_legacy() ? get_objects(snapshot, ObjectKind::kRoutingHistory)
                                     : std::span<const StoredObject>();
  for (const auto objects : {get_previous_batches(), get_batches(), get_manifests(), histories}) {
    for (const auto& [id, content] : objects) {
      ids.push_back(
          {id.epoch, id.incarnation,
           static_cast<uint64_t>(id.kind) << 48 | uint64_t{id.source} << 32 | id.sequence});
    }
  }
  return XXH3_64bits_withSeed(ids.data(), std::span(ids).size_bytes(), kMergeRulesVersion);
}

}  // namespace flowstitch::collector
