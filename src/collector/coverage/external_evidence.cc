#include "collector/coverage/external_evidence.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <iterator>

#include "collector/coverage/summary_cache.h"

namespace flowstitch::collector {
namespace {

constexpr const char* kIncompleteShardsFileName = "incomplete-shards";
constexpr uint32_t kIncompleteShardsFormatVersion = 1;
constexpr size_t kMaxSavedEvidenceCountPerCall = 256;  // Each file costs two calls of fsync.

std::span<const uint32_t> view_list(const google::protobuf::RepeatedField<uint32_t>& list) {
  return {list.data(), static_cast<size_t>(list.size())};
}

}  // namespace

std::vector<uint32_t> ExternalEvidence::find_stopped_routers(
    Epoch epoch, std::span<const uint32_t> routers) const {
  std::vector<uint32_t> stopped_routers;
  std::ranges::copy_if(routers, std::back_inserter(stopped_routers),
                       [&](uint32_t router) { return is_router_stopped(router, epoch); });
  return stopped_routers;
}

std::vector<uint32_t> ExternalEvidence::find_stopped_routers(
    const EpochSnapshot& snapshot, std::span<const uint32_t> routers) const {
  std::vector<uint32_t> stopped_routers = find_stopped_routers(snapshot.epoch, routers);
  if (stopped_routers.empty()) return stopped_routers;
  const EpochSnapshotPointer local = store_.read_local(snapshot.epoch);
  for (const auto& [id, content] : local->objects) {
    if (id.kind == ObjectKind::kManifest &&
        !std::ranges::binary_search(snapshot.objects, id, {}, &StoredObject::id)) {
      std::erase(stopped_routers, id.source);
    }
  }
  return stopped_routers;
}

// Without links, a manifest of the next epoch is uploaded after those of earlier processes for
// `epoch`. A later one is not, so the router must also have finished its uploads. A drained router
// has no records to deliver once it is fenced or retired.
bool ExternalEvidence::is_router_stopped(RouterId router, Epoch epoch) const {
  const std::vector<EpochDigest> stored = store_.list_local_epochs(epoch, epoch);
  const RouterActivity last =
      stored.empty() ? RouterActivity() : activities_.read_activity(router, stored[0]);
  bool is_drained = last.is_drained && !last.ends_drain(last);
  bool is_stopped = false;
  activities_.probe_later_epochs(router, epoch, [&](Epoch probe, const RouterActivity& activity) {
    if (!activity.has_manifest || activity.has_lost_records) {
      is_drained = is_drained && !activity.ends_drain(last);
      return is_stopped =
                 is_drained && (activity.uploads.is_fenced || !is_router_active_(router, probe));
    }
    if (const auto verdict = activities_.follow_chain(router, epoch, epoch, probe)) {
      is_stopped = verdict->delivery == Delivery::kDelivered;
      return true;
    }
    is_stopped = probe == epoch + 1 ? !activity.may_record_from_start
                                    : activity.recording_since_us >= timing_.get_end_us(epoch) &&
                                          activities_.has_finished_uploads(router, epoch);
    return true;
  });
  return is_stopped;
}

std::vector<uint32_t> ExternalEvidence::find_local_flow_counts(
    Epoch epoch, std::span<const uint32_t> routers) const {
  std::vector<uint32_t> flow_counts;
  for (const uint32_t router : routers) {
    uint32_t& flow_count = flow_counts.emplace_back();
    activities_.probe_earlier_epochs(router, epoch,
                                     [&](Epoch /*probe*/, const RouterActivity& activity) {
                                       flow_count = activity.local_flow_count.value_or(0);
                                       return activity.local_flow_count.has_value();
                                     });
  }
  return flow_counts;
}

void ExternalEvidence::set_shard_incomplete(Epoch epoch, uint16_t shard, bool is_incomplete) {
  const std::lock_guard lock(mutex_);
  std::set<uint32_t>& shards = load_incomplete_shards(epoch);
  if (is_incomplete ? shards.insert(shard).second : shards.erase(shard) > 0) {
    unsaved_epochs_.insert(epoch);
  }
}

std::vector<uint32_t> ExternalEvidence::list_incomplete_shards(Epoch epoch) const {
  const std::lock_guard lock(mutex_);
  const std::set<uint32_t>& shards = load_incomplete_shards(epoch);
  return {shards.begin(), shards.end()};
}

void ExternalEvidence::save_incomplete_shards() {
  std::vector<pb::IncompleteShards> messages;
  std::unique_lock lock(mutex_);
  while (!unsaved_epochs_.empty() && messages.size() < kMaxSavedEvidenceCountPerCall) {
    pb::IncompleteShards& message = messages.emplace_back();
    message.set_format_version(kIncompleteShardsFormatVersion);
    message.set_epoch(unsaved_epochs_.extract(unsaved_epochs_.begin()).value());
    const std::set<uint32_t>& shards = load_incomplete_shards(message.epoch());
    message.mutable_shards()->Assign(shards.begin(), shards.end());
  }
  lock.unlock();
  for (const pb::IncompleteShards& message : messages) {
    const Epoch epoch = message.epoch();
    if (store_.list_local_epochs(epoch, epoch).empty()) continue;
    if (store_.write_cache_file(epoch, kIncompleteShardsFileName, encode_coverage_file(message)))
      continue;
    const std::lock_guard retry_lock(mutex_);
    for (const pb::IncompleteShards& unsaved : messages) unsaved_epochs_.insert(unsaved.epoch());
    return;
  }
}

// A summary keeps a local flow count whose epoch has expired since.
bool ExternalEvidence::matches_summary(const pb::CoverageSummary& summary) const {
  const Epoch epoch = summary.epoch();
  const auto is_same_count = [](uint32_t saved_count, uint32_t flow_count) {
    return flow_count == saved_count || flow_count == 0;
  };
  return std::ranges::equal(summary.incomplete_shards(), list_incomplete_shards(epoch)) &&
         std::ranges::equal(summary.stopped_routers(),
                            find_stopped_routers(epoch, view_list(summary.unfinished_routers()))) &&
         std::ranges::equal(summary.local_flow_counts(),
                            find_local_flow_counts(epoch, view_list(summary.silent_routers())),
                            is_same_count);
}

uint64_t ExternalEvidence::compute_digest(const EpochRange& range) const {
  const std::vector<EpochDigest> next = store_.list_local_epochs(range.last + 1, range.last + 1);
  uint64_t digest = next.empty() ? 0 : next[0].digest;
  const std::lock_guard lock(mutex_);
  for (Epoch epoch = range.first; epoch <= range.last; ++epoch) {
    for (const uint32_t shard : load_incomplete_shards(epoch)) {
      const std::array<uint64_t, 2> fields = {epoch, shard};
      digest = XXH3_64bits_withSeed(fields.data(), sizeof(fields), digest);
    }
  }
  return digest;
}

void ExternalEvidence::evict_epochs_before(Epoch epoch) {
  activities_.evict_epochs_before(epoch);
  const std::lock_guard lock(mutex_);
  incomplete_shards_.erase(incomplete_shards_.begin(), incomplete_shards_.lower_bound(epoch));
}

std::set<uint32_t>& ExternalEvidence::load_incomplete_shards(Epoch epoch) const {
  const auto [entry, is_new] = incomplete_shards_.try_emplace(epoch);
  pb::IncompleteShards message;
  if (is_new &&
      decode_coverage_file(store_.read_cache_file(epoch, kIncompleteShardsFileName), message) &&
      message.format_version() == kIncompleteShardsFormatVersion && message.epoch() == epoch) {
    entry->second.insert(message.shards().begin(), message.shards().end());
  }
  return entry->second;
}

}  // namespace flowstitch::collector
