#include "collector/measurement/measured_manifest.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>
#include <vector>

#include "common/base/parallel.h"
#include "common/protocol/manifest.h"

namespace flowstitch::collector {
namespace {

bool has_valid_audit_list(const pb::Measurement& measurement) {
  constexpr uint32_t kLevelCount = 64;
  const pb::AuditList& list = measurement.audit_list();
  const auto is_valid_column = [&](const auto& column, uint64_t limit) {
    return column.size() == list.fingerprints_size() &&
           std::ranges::all_of(column, [&](uint64_t value) { return value < limit; });
  };
  return list.initial_level() <= list.min_level() && list.min_level() < kLevelCount &&
         is_valid_column(list.context_indexes(), measurement.contexts_size()) &&
         is_valid_column(list.input_ports(), measurement.ports_size() + 1) &&
         is_valid_column(list.ttls(), UINT16_MAX + 1) &&
         is_valid_column(list.levels(), kLevelCount) &&
         list.is_interior_size() == list.fingerprints_size();
}

}  // namespace

std::vector<DecodedManifest> decode_manifests(const EpochSnapshot& snapshot, size_t router_count,
                                              size_t thread_count) {
  std::vector<const StoredObject*> objects;
  for (const StoredObject& object : snapshot.objects) {
    if (object.id.kind == ObjectKind::kManifest && object.id.source < router_count) {
      objects.push_back(&object);
    }
  }
  std::vector<DecodedManifest> manifests(objects.size());
  run_tasks(objects.size(), {thread_count}, [&](size_t index, size_t /*thread_index*/) {
    manifests[index] = {objects[index]->id, try_decode_manifest(objects[index]->content.view())};
  });
  return manifests;
}

bool has_valid_measurement(const Timing& timing, Epoch epoch, const pb::Manifest& manifest) {
  const pb::Measurement& measurement = manifest.measurement();
  return manifest.has_measurement() && timing.get_start_us(epoch) <= measurement.begin_us() &&
         measurement.begin_us() <= measurement.end_us() &&
         measurement.end_us() <= timing.get_end_us(epoch) && has_valid_audit_list(measurement);
}

std::optional<pb::Manifest> parse_measured_manifest(const Timing& timing,
                                                    const StoredObject& object,
                                                    size_t router_count) {
  if (object.id.kind != ObjectKind::kManifest || object.id.source >= router_count)
    return std::nullopt;
  std::optional<pb::Manifest> manifest = try_decode_manifest(object.content.view());
  if (!manifest || !has_valid_measurement(timing, object.id.epoch, *manifest)) return std::nullopt;
  return manifest;
}

int64_t compute_counted_us(const pb::Manifest& manifest) {
  const int64_t end_us = manifest.measurement().end_us();
  std::vector<std::pair<int64_t, int64_t>> drops = {{end_us, end_us}};
  for (const pb::DropPeriod& drop : manifest.drops()) {
    drops.emplace_back(std::min(drop.begin_us(), end_us), drop.end_us());
  }
  std::ranges::sort(drops);
  int64_t counted_us = 0;
  int64_t time_us = manifest.measurement().begin_us();
  for (const auto& [drop_begin_us, drop_end_us] : drops) {
    if (drop_begin_us > time_us) counted_us += drop_begin_us - time_us;
    time_us = std::max({time_us, drop_begin_us, drop_end_us});
  }
  return counted_us;
}

bool is_measurement_complete(const Timing& timing, const pb::Manifest& manifest) {
  return compute_counted_us(manifest) == timing.epoch_us &&
         manifest.clock_error_us() <= timing.clock_error_us;
}

uint32_t estimate_local_flow_count(RouterId router, const pb::Manifest& manifest) {
  const pb::Measurement& measurement = manifest.measurement();
  const pb::AuditList& list = measurement.audit_list();
  std::set<uint64_t> fingerprints;
  for (int index = 0; index < list.fingerprints_size(); ++index) {
    const Context context = unpack_hops(
        router, measurement.contexts(static_cast<int>(list.context_indexes(index))).hops());
    if (context.previous == kNoRouter && !is_router(context.next) && list.is_interior(index) &&
        list.levels(index) >= list.min_level()) {
      fingerprints.insert(list.fingerprints(index));
    }
  }
  const double flow_count = static_cast<double>(fingerprints.size()) * std::exp2(list.min_level());
  return static_cast<uint32_t>(std::min<double>(flow_count, UINT32_MAX));
}

}  // namespace flowstitch::collector
