#include "tests/simulation/grant_checker.h"

#include <set>

#include "common/base/hash_ranges.h"
#include "common/batch/batch_reader.h"
#include "common/batch/flow_fingerprint.h"
#include "common/protocol/manifest.h"
#include "common/protocol/range_table.h"

namespace flowstitch::simulation {

void GrantChecker::observe_sync(const StoredObject& object) {
  if (object.id.kind != ObjectKind::kVersion || object.id.epoch == kPermanentEpoch ||
      versions_.contains(object.id.sequence))
    return;
  const VersionPointer version = decode_version(object.content.view());
  versions_[version->get_number()] = version;
  if (const uint32_t number = version->get_info().next_key_version()) versions_[number] = version;
}

void GrantChecker::check_export(std::span<const UploadObject> objects,
                                const std::map<uint32_t, HashKey>& hash_keys) {
  const pb::Manifest manifest = decode_manifest(objects.back().object.content.view());
  std::set<uint64_t> fingerprints;
  for (const UploadObject& batch : objects.first(objects.size() - 1)) {
    for (const FlowRecord& record : decode_batch(batch.object.content.view())) {
      fingerprints.insert(compute_flow_fingerprint(record.key));
      check_record(record, hash_keys, manifest);
    }
  }
  for (const uint64_t fingerprint : manifest.measurement().audit_list().record_fingerprints()) {
    checker_.increment_counter("audited_record");
    if (fingerprints.contains(fingerprint)) continue;
    checker_.add_violation(
        Property::kAuditedRecords,
        fmt::format("router {} audits a flow as recorded that it does not export",
                    objects.back().object.id.source));
  }
}

void GrantChecker::check_record(const FlowRecord& record,
                                const std::map<uint32_t, HashKey>& hash_keys,
                                const pb::Manifest& manifest) {
  const auto add_violation = [&](std::string_view defect) {
    checker_.add_violation(
        Property::kGrantedRecords,
        fmt::format("router {} exports flow {} under version {}, {}", record.context.router,
                    get_flow_id(record.key), record.version, defect));
  };
  const auto entry = versions_.find(record.version);
  if (entry == versions_.end()) return add_violation("which does not exist");
  const pb::VersionInfo& info = entry->second->get_info();
  const RouterId router = record.context.router;
  const bool is_for_next_key = record.version == info.next_key_version();
  const uint32_t key_id = is_for_next_key ? info.hash_keys().next_key_id() : manifest.hash_key_id();
  const uint32_t position = FlowHasher(hash_keys.at(key_id)).hash_key(record.key).position;
  const auto has_position = [&](const pb::RangeTable& table) {
    return contains_hash(find_context_ranges(decode_range_table(router, table), record.context),
                         position);
  };
  const auto& large_flow_tables = entry->second->tables.large_flow_tables();
  const bool is_in_large_flow_range = !is_for_next_key && router < large_flow_tables.size() &&
                                      has_position(large_flow_tables[router]);
  if (is_in_large_flow_range) {
    checker_.increment_counter("large_flow_range_record");
  } else if (!has_position(entry->second->get_table(router))) {
    return add_violation("which does not grant its hash");
  }

  // The margin is for the clocks of the router and the leader.
  const auto precedes_version = [&](int64_t time_us) {
    return time_us + 2 * manifest.clock_error_us() + kSecondUs < info.commit_us() &&
           !checker_.has_clock_stepped();
  };
  if (is_in_large_flow_range && precedes_version(record.sum_parts().first_us))
    return add_violation("but it began before its large flow range");
  const int64_t last_us = record.sum_parts().last_us;
  if (!precedes_version(last_us)) return;
  checker_.increment_counter("granted_record");
  if (info.grant_from_us() == 0 || last_us < info.grant_from_us())
    add_violation("but it ended before the grant begins");
  if (is_for_next_key) return;
  if (has_only_overlapping_routes(record, *entry->second, position))
    add_violation("which has a second owner on the flow's earlier route");
}

bool GrantChecker::has_only_overlapping_routes(const FlowRecord& record, const Version& version,
                                               uint32_t position) const {
  const Traffic& traffic = checker_.get_traffic();
  const size_t next_state = version.get_info().link_event_count() + 1;
  const int64_t planned_end_us = next_state < traffic.get_states().size()
                                     ? traffic.get_states()[next_state].begin_us
                                     : INT64_MAX;
  bool has_packet = false;
  for (const TruePacket& packet : traffic.get_flows()[get_flow_id(record.key)].packets) {
    if (packet.time_us > version.get_info().commit_us()) continue;
    if (packet.path == nullptr) return false;
    size_t owner_count = 0;
    bool passes_context = false;
    for (size_t hop = 0; hop < packet.path->size(); ++hop) {
      const Context context = collector::RoutedPath{*packet.path}.get_context(hop);
      if (!is_router(context.router)) continue;
      passes_context |= context == record.context;
      const auto contexts = decode_range_table(context.router, version.get_table(context.router));
      const auto entry = std::ranges::find(contexts, context, &ContextRanges::context);
      owner_count += entry != contexts.end() && contains_hash(entry->ranges, position);
    }
    if (!passes_context) continue;
    if (owner_count < 2 || packet.time_us >= planned_end_us || !traffic.has_shortest_path(packet))
      return false;
    has_packet = true;
  }
  return has_packet;
}

}  // namespace flowstitch::simulation
