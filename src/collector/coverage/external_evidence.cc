#include "collector/coverage/external_evidence.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "common/protocol/format_versions.h"
#include "common/protocol/manifest.pb.h"

namespace flowstitch::collector {
namespace {

// Also true for a manifest that cannot be read.
bool may_record_from_start(const Timing& timing, const StoredObject& object) {
  pb::Manifest manifest;
  return !manifest.ParseFromArray(object.content.data(), static_cast<int>(object.content.size())) ||
         manifest.format_version() != kManifestFormatVersion ||
         std::ranges::any_of(manifest.periods(), [&](const pb::RecordingPeriod& period) {
           return period.begin_us() <= timing.get_start_us(object.id.epoch);
         });
}

}  // namespace

// A manifest is evidence even before it is saved on a quorum, so a local read suffices.
std::vector<uint32_t> ExternalEvidence::find_stopped_routers(
    Epoch epoch, const std::vector<uint32_t>& routers) const {
  if (routers.empty()) return {};
  StoppedRouters stopped{get_next_digest(epoch), routers};
  {
    const std::lock_guard lock(mutex_);
    const StoppedRouters& known = stopped_routers_[epoch];
    if (known.next_epoch_digest == stopped.next_epoch_digest &&
        known.requested_routers == routers) {
      return known.routers;
    }
  }
  std::map<uint32_t, bool> was_recording;
  const EpochSnapshotPointer next = store_.read_local(epoch + 1);
  for (const StoredObject& object : next->objects) {
    if (object.id.kind == ObjectKind::kManifest &&
        std::ranges::binary_search(routers, object.id.source)) {
      was_recording[object.id.source] |= may_record_from_start(timing_, object);
    }
  }
  for (const auto& [router, is_recording] : was_recording) {
    if (!is_recording) stopped.routers.push_back(router);
  }
  const std::lock_guard lock(mutex_);
  return (stopped_routers_[epoch] = std::move(stopped)).routers;
}

void ExternalEvidence::set_shard_incomplete(Epoch epoch, uint16_t shard, bool is_incomplete) {
  const std::lock_guard lock(mutex_);
  if (is_incomplete) {
    incomplete_shards_.emplace(epoch, shard);
  } else {
    incomplete_shards_.erase({epoch, shard});
  }
}

std::vector<uint32_t> ExternalEvidence::list_incomplete_shards(Epoch epoch) const {
  std::vector<uint32_t> shards;
  const std::lock_guard lock(mutex_);
  for (auto entry = incomplete_shards_.lower_bound({epoch, 0});
       entry != incomplete_shards_.end() && entry->first == epoch; ++entry) {
    shards.push_back(entry->second);
  }
  return shards;
}

bool ExternalEvidence::matches_summary(const pb::CoverageSummary& summary) const {
  const std::vector<uint32_t> routers(summary.unfinished_routers().begin(),
                                      summary.unfinished_routers().end());
  return std::ranges::equal(summary.incomplete_shards(), list_incomplete_shards(summary.epoch())) &&
         std::ranges::equal(summary.stopped_routers(),
                            find_stopped_routers(summary.epoch(), routers));
}

uint64_t ExternalEvidence::compute_digest(const EpochRange& range) const {
  uint64_t digest = get_next_digest(range.last);
  const std::lock_guard lock(mutex_);
  for (auto entry = incomplete_shards_.lower_bound({range.first, 0});
       entry != incomplete_shards_.end() && entry->first <= range.last; ++entry) {
    const std::array<uint64_t, 2> fields = {entry->first, entry->second};
    digest = XXH3_64bits_withSeed(fields.data(), sizeof(fields), digest);
  }
  return digest;
}

void ExternalEvidence::evict_epochs_before(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  stopped_routers_.erase(stopped_routers_.begin(), stopped_routers_.lower_bound(epoch));
  incomplete_shards_.erase(incomplete_shards_.begin(), incomplete_shards_.lower_bound({epoch, 0}));
}

uint64_t ExternalEvidence::get_next_digest(Epoch epoch) const {
  const std::vector<EpochDigest> next = store_.list_local_epochs(epoch + 1, epoch + 1);
  return next.empty() ? 0 : next[0].digest;
}

}  // namespace flowstitch::collector
