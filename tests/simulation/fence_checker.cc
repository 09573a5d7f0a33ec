#include "tests/simulation/fence_checker.h"

#include <fmt/ranges.h>

#include "common/base/hash_ranges.h"
#include "common/batch/batch_reader.h"
#include "common/protocol/fence.h"
#include "common/protocol/manifest.h"
#include "common/protocol/range_table.h"
#include "common/versions/version.h"

namespace flowstitch::simulation {
namespace {

void extend_path(const Routing& routing, RouterId target, Path& path, std::vector<Path>& paths) {
  if (path.back() == target) return paths.push_back(path);
  for (const RouterId next : routing.get_next_hops(path.back(), target)) {
    path.push_back(next);
    extend_path(routing, target, path, paths);
    path.pop_back();
  }
}

// Omits the paths of a single router, which no fence affects.
std::vector<Path> list_planned_paths(const Routing& routing, size_t router_count) {
  std::vector<Path> paths;
  for (RouterId source = 0; source < router_count; ++source) {
    for (RouterId target = 0; target < router_count; ++target) {
      Path path{source};
      if (source != target) extend_path(routing, target, path, paths);
    }
  }
  return paths;
}

HashRanges find_table_ranges(const pb::RangeTable& table, const Context& context) {
  return find_context_ranges(decode_range_table(context.router, table), context);
}

}  // namespace

void FenceChecker::observe_closed_epoch(const std::vector<UploadObject>& objects) {
  const StoredObject& manifest = objects.back().object;
  Recording& recording =
      recordings_[manifest.id] = {parse_proto<pb::Manifest>(manifest.content.view()).hash_key_id()};
  for (const UploadObject& batch : std::span(objects).first(objects.size() - 1))
    std::ranges::copy(decode_batch(batch.object.content.view()),
                      std::back_inserter(recording.records));
}

void FenceChecker::observe_sync(uint16_t collector_index, const StoredObject& object) {
  ++sync_count_;
  if (object.id.kind == ObjectKind::kVersion && checked_versions_.insert(object.id.sequence).second)
    check_version(object);
  if (object.id.kind != ObjectKind::kBatch && object.id.kind != ObjectKind::kFence) return;
  const auto [entry, is_new] = objects_.try_emplace(object.id);
  SyncedObject& synced = entry->second;
  if (is_new) {
    const auto upload = upload_indexes_.find({collector_index, object.id});
    synced = {SharedBytes(std::string(object.content.view())),
              upload == upload_indexes_.end() ? sync_count_ : upload->second};
  }
  if (synced.collectors.insert(collector_index).second) synced.last_sync_index = sync_count_;
}

void FenceChecker::check_version(const StoredObject& object) {
  const VersionPointer version = decode_version(object.content.view());
  const pb::VersionInfo& info = version->get_info();
  if (info.withdrawn_version() != 0) checker_.increment_counter("withdrawn_version");
  if (info.fenced_routers().empty()) return;
  const auto& state = traffic_.get_states().at(info.link_event_count());
  for (const Path& path : list_planned_paths(state.routing, state.topology.get_router_count())) {
    HashRanges owned;
    HashRanges moved;
    for (size_t hop = 0; hop < path.size(); ++hop) {
      const Context context = collector::RoutedPath{path}.get_context(hop);
      owned = unite_ranges(owned, find_table_ranges(version->get_table(context.router), context));
      const bool has_ended = closed_routers_.contains(context.router) &&
                             std::ranges::binary_search(info.stopped_routers(), context.router);
      if (has_ended) continue;
      moved =
          unite_ranges(moved, find_table_ranges(version->get_held_table(context.router), context));
    }
    if (subtract_ranges(moved, owned).empty()) continue;
    checker_.add_violation(
        Property::kFencedRanges,
        fmt::format("version {} moves a range that has no owner on path {}", info.version(), path));
  }
}

bool FenceChecker::is_moved(Epoch epoch, const FlowRecord& record, uint32_t hash_key_id,
                            std::optional<size_t> sync_index) const {
  if (is_exempt_from_fences(record.context)) return false;
  const uint32_t hash = FlowHasher(hash_keys_.at(hash_key_id)).hash_key(record.key).position;
  return std::any_of(
      objects_.lower_bound({epoch, ObjectKind::kFence}), objects_.lower_bound({epoch + 1}),
      [&](const auto& entry) {
        const auto& [id, fence] = entry;
        if (!is_fence_for_router(id, record.context.router) ||
            (sync_index &&
             (fence.collectors.size() < kReplicaCount || fence.last_sync_index > *sync_index))) {
          return false;
        }
        if (!is_partial_fence(id)) return is_complete_fence(id);
        return contains_hash(
            find_table_ranges(decode_partial_fence(fence.content.view()), record.context), hash);
      });
}

void FenceChecker::check_records() {
  for (const auto& [manifest_id, recording] : recordings_) {
    const auto [epoch, kind, router, incarnation, sequence] = manifest_id;
    if (std::none_of(objects_.lower_bound({epoch, ObjectKind::kFence}),
                     objects_.lower_bound({epoch + 1}), [router = router](const auto& entry) {
                       return is_fence_for_router(entry.first, router);
                     })) {
      continue;
    }
    std::multiset<std::pair<FlowId, uint64_t>> saved_records;
    const auto end = objects_.lower_bound({epoch, ObjectKind::kBatch, router, incarnation + 1});
    for (auto batch = objects_.lower_bound({epoch, ObjectKind::kBatch, router, incarnation});
         batch != end; ++batch) {
      for (const FlowRecord& record : decode_batch(batch->second.content.view())) {
        saved_records.emplace(get_flow_id(record.key), record.context.pack());
        if (!is_moved(epoch, record, recording.hash_key_id, batch->second.admission_index))
          continue;
        checker_.add_violation(Property::kMovedRecords,
                               fmt::format("router {} saves flow {} of a moved range in epoch {}",
                                           router, get_flow_id(record.key), epoch));
      }
    }
    const bool has_manifest = checker_.is_saved(manifest_id);
    for (const FlowRecord& record : recording.records) {
      if (saved_records.contains({get_flow_id(record.key), record.context.pack()})) continue;
      if (is_moved(epoch, record, recording.hash_key_id, std::nullopt)) {
        checker_.increment_counter(has_manifest                       ? "cut_record"
                                   : closed_routers_.contains(router) ? "record_after_close"
                                                                      : "refused_record");
      } else if (has_manifest) {
        checker_.add_violation(Property::kKeptRecords,
                               fmt::format("router {} loses flow {} of a kept range in epoch {}",
                                           router, get_flow_id(record.key), epoch));
      }
    }
  }
}

}  // namespace flowstitch::simulation
