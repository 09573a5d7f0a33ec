#include "collector/coverage/epoch_recordings.h"

#include <xxhash.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <optional>

#include "collector/delivery/delivery.h"
#include "common/base/error.h"
#include "common/base/hash_ranges.h"
#include "common/base/parallel.h"
#include "common/protocol/manifest.h"

namespace flowstitch::collector {
namespace {

struct ValidManifest {
  ObjectId id;
  const pb::Manifest& manifest;
};

using ClaimsByContext = std::map<uint32_t, std::vector<ContextClaims>>;

bool is_valid_manifest(const Timing& timing, const ObjectId& id, const pb::Manifest& manifest) {
  try {
    validate_manifest(timing, id, manifest);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

ObjectId get_named_batch_id(ObjectId manifest_id, const pb::BatchReference& batch) {
  manifest_id.kind = ObjectKind::kBatch;
  manifest_id.sequence = batch.sequence();
  return manifest_id;
}

void add_context_claims(std::span<const Claim> claims, const pb::Manifest* manifest,
                        ClaimsByContext& claims_by_context) {
  for (auto first = claims.begin(); first != claims.end();) {
    const auto last = std::ranges::upper_bound(first, claims.end(), first->hops, {}, &Claim::hops);
    claims_by_context[first->hops].push_back({{first, last}, manifest});
    first = last;
  }
}

int64_t measure_union_us(const auto& periods) {
  HashRanges intervals;
  for (const auto& period : periods) {
    intervals.push_back(
        {static_cast<uint64_t>(period.begin_us()), static_cast<uint64_t>(period.end_us())});
  }
  return static_cast<int64_t>(count_hashes(normalize_ranges(std::move(intervals))));
}

// A router's processes run one after another, so their periods overlap only if its clock passed
// the same time twice. Either process may have had the correct time.
bool has_repeated_period(const std::vector<ValidManifest>& manifests) {
  std::vector<std::pair<int64_t, int64_t>> intervals_us;
  for (const ValidManifest& valid : manifests) {
    const auto& periods = valid.manifest.versions();
    if (periods.empty()) continue;
    int64_t end_us = 0;
    for (const auto& period : periods) end_us = std::max(end_us, period.end_us());
    intervals_us.emplace_back(periods[0].begin_us(), end_us);
  }
  std::ranges::sort(intervals_us);
  const auto has_overlap = [](const auto& earlier, const auto& later) {
    return later.first < earlier.second;
  };
  return std::ranges::adjacent_find(intervals_us, has_overlap) != intervals_us.end();
}

// A resumed epoch states the time without a process as a drop, which is a NOT_RECORDING gap.
bool is_outage(const pb::Manifest& manifest, const pb::DropPeriod& drop) {
  return drop.packet_count() == 0 &&
         std::ranges::none_of(manifest.versions(), [&](const auto& period) {
           return period.begin_us() < drop.end_us() && drop.begin_us() < period.end_us();
         });
}

// Whether a router with this gap may have forwarded packets that its manifests do not show.
bool hides_contexts(pb::Gap::Reason reason) {
  return reason != pb::Gap::OVERFLOW && reason != pb::Gap::HASH_KEY &&
         reason != pb::Gap::MISSING_BATCH;
}

class RecordingsReader {
 public:
  RecordingsReader(const CoverageConfig& config, const EpochSnapshot& snapshot)
      : config_(config),
        snapshot_(snapshot),
        manifests_(config.router_count),
        uploads_(config.router_count),
        router_gaps_(config.router_count) {
    recordings_.routers.resize(config.router_count);
  }

  EpochRecordings read_all(std::span<const DecodedManifest> manifests,
                           const ExternalEvidence* evidence) {
    add_uploads(manifests);
    for (RouterId router = 0; router < config_.router_count; ++router) {
      if (is_unfinished(router)) recordings_.unfinished_routers.push_back(router);
    }
    if (evidence != nullptr) {
      recordings_.stopped_routers =
          evidence->find_stopped_routers(snapshot_, recordings_.unfinished_routers);
      recordings_.incomplete_shards = evidence->list_incomplete_shards(snapshot_.epoch);
    }
    run_tasks(config_.router_count, {config_.thread_count},
              [&](size_t index, size_t /*thread_index*/) {
                config_.check_cancellation();
                add_router(index);
              });
    for (const auto& gaps : router_gaps_) {
      for (const auto& [reason, gap] : gaps) {
        RouterRecording& router = recordings_.routers[gap.router()];
        // An unmapped link splits paths, but no hash is lost.
        if (reason != pb::Gap::UNMAPPED_LINK) router.gap_indexes.push_back(recordings_.gaps.size());
        router.has_observed_all = router.has_observed_all && !hides_contexts(reason);
        recordings_.gaps.push_back(gap);
      }
    }
    return std::move(recordings_);
  }

 private:
  // Also finds the most common hash key.
  void add_uploads(std::span<const DecodedManifest> manifests) {
    for (const auto& [id, content] : snapshot_.objects) {
      if (id.kind == ObjectKind::kFence && id.sequence < config_.router_count) {
        uploads_[id.sequence].is_fenced = true;
      }
    }
    std::map<uint32_t, size_t> key_counts;
    for (const auto& [id, manifest] : manifests) {
      recordings_.routers[id.source].has_manifest = true;
      if (!manifest || !is_valid_manifest(config_.timing, id, *manifest)) {
        find_or_add_gap(id.source, pb::Gap::INVALID_MANIFEST);
        continue;
      }
      const auto& outline =
          uploads_[id.source].manifests.emplace_back(config_.timing, id, *manifest);
      if (outline.kind != ManifestKind::kRecording) continue;
      count_batches(manifests_[id.source].emplace_back(ValidManifest{id, *manifest}));
      const uint32_t key_id = manifest->hash_key_id();
      ++key_counts[key_id];
      if (key_counts[key_id] > key_counts[hash_key_id_]) hash_key_id_ = key_id;
    }
  }

  void count_batches(const ValidManifest& valid) {
    std::vector<uint32_t>& counts = recordings_.batch_counts;
    for (const pb::BatchReference& batch : valid.manifest.batches()) {
      counts.resize(std::max(counts.size(), size_t{batch.shard()} + 1));
      ++counts[batch.shard()];
      if (batch.shard() != config_.shard) continue;
      recordings_.local_batch_ids.push_back(get_named_batch_id(valid.id, batch));
    }
  }

  // Whether only a later epoch can show that the router has delivered this one.
  bool is_unfinished(RouterId router) const {
    return !manifests_[router].empty() &&
           std::ranges::none_of(uploads_[router].manifests, &ManifestOutline::reaches_end) &&
           find_delivery(snapshot_.epoch, uploads_[router]) == Delivery::kPending;
  }

  // A fence may have refused manifests without links. Invalid manifests have a gap of their own.
  bool lacks_manifest(RouterId router) const {
    const RouterUploads& uploads = uploads_[router];
    if (find_delivery(snapshot_.epoch, uploads) == Delivery::kDelivered) return false;
    if (uploads.is_fenced) return true;
    return uploads.manifests.empty()
               ? !recordings_.routers[router].has_manifest
               : !std::ranges::binary_search(recordings_.stopped_routers, router);
  }

  pb::Gap& find_or_add_gap(RouterId router, pb::Gap::Reason reason) {
    return router_gaps_[router].try_emplace(reason, make_gap(router, reason)).first->second;
  }

  // Threads may call it for different routers at once.
  void add_router(RouterId router) {
    RouterRecording& recording = recordings_.routers[router];
    recording.is_active = recording.has_observed_all =
        recording.has_manifest || config_.is_router_active(router, snapshot_.epoch);
    if (config_.is_router_active(router, snapshot_.epoch) && lacks_manifest(router)) {
      find_or_add_gap(router, uploads_[router].is_fenced ? pb::Gap::FENCED : pb::Gap::NO_MANIFEST);
    }
    // Port readings alone give a NOT_RECORDING gap of the whole epoch.
    if (!manifests_[router].empty() || (recording.has_manifest && router_gaps_[router].empty())) {
      add_manifests(router, manifests_[router]);
    }
  }

  void add_manifests(RouterId router, const std::vector<ValidManifest>& manifests) {
    int64_t idle_us = config_.timing.epoch_us;
    std::vector<std::vector<Claim>> claims;  // By manifest.
    ClaimsByContext claims_by_context;
    const bool is_repeated = has_repeated_period(manifests);
    for (const ValidManifest& valid : manifests) {
      idle_us -= measure_union_us(valid.manifest.versions());
      const auto exclusion = find_exclusion(valid, is_repeated);
      if (exclusion) find_or_add_gap(router, *exclusion);
      if (!valid.manifest.has_measurement()) {
        recordings_.routers[router].omits_discards = true;
        recordings_.routers[router].has_observed_all = false;
      }
      add_totals(router, valid.manifest);
      for (const std::string& name : valid.manifest.unmapped_links())
        add_gap_interface(name, find_or_add_gap(router, pb::Gap::UNMAPPED_LINK));
      add_drops(router, valid.manifest, pb::Gap::CAPTURE_DROP);
      add_drops(router, valid.manifest, pb::Gap::ADDRESS_REWRITE);
      try {
        add_context_claims(claims.emplace_back(decode_claims(valid.manifest)),
                           exclusion ? nullptr : &valid.manifest, claims_by_context);
      } catch (const InputError&) {
        find_or_add_gap(router, pb::Gap::INVALID_MANIFEST);
      }
    }
    add_contexts(claims_by_context, recordings_.routers[router]);
    if (!is_repeated && (idle_us > 0 || manifests.size() > 1)) {
      find_or_add_gap(router, pb::Gap::NOT_RECORDING)
          .set_duration_us(std::max<int64_t>(idle_us, 0));
    }
  }

  void add_contexts(const ClaimsByContext& claims_by_context, RouterRecording& router) const {
    std::map<ContextRecording, uint32_t> indexes;
    for (const auto& [key, sources] : claims_by_context) {
      const auto entry = indexes.try_emplace(
          build_context_recording(config_.timing, snapshot_.epoch, sources), indexes.size());
      router.context_keys.push_back({key, entry.first->second});
    }
    router.recordings.resize(indexes.size());
    while (!indexes.empty()) {
      auto entry = indexes.extract(indexes.begin());
      router.recordings[entry.mapped()] = std::move(entry.key());
    }
  }

  std::optional<pb::Gap::Reason> find_exclusion(const ValidManifest& valid,
                                                bool is_repeated) const {
    for (const pb::BatchReference& batch : valid.manifest.batches()) {
      const bool is_missing =
          batch.shard() == config_.shard
              ? !std::ranges::binary_search(snapshot_.objects, get_named_batch_id(valid.id, batch),
                                            {}, &StoredObject::id)
              : std::ranges::binary_search(recordings_.incomplete_shards, batch.shard());
      if (is_missing) return pb::Gap::MISSING_BATCH;
    }
    if (is_repeated || valid.manifest.clock_error_us() > config_.timing.clock_error_us) {
      return pb::Gap::CLOCK_ERROR;
    }
    if (valid.manifest.hash_key_id() != hash_key_id_) return pb::Gap::HASH_KEY;
    return std::nullopt;
  }

  void add_totals(RouterId router, const pb::Manifest& manifest) {
    RouterRecording& recording = recordings_.routers[router];
    for (const auto& batch : manifest.batches()) recording.record_count += batch.record_count();
    recording.record_budget = manifest.record_budget();
    recording.retained_share = std::min(recording.retained_share, manifest.retained_share());
    std::ranges::copy(manifest.observed_hops(), std::back_inserter(recording.observed_hops));
    const uint64_t lost_count = manifest.refused_packet_count() + manifest.uncounted_packet_count();
    if (manifest.retained_share() < 1 || lost_count > 0) {
      pb::Gap& gap = find_or_add_gap(router, pb::Gap::OVERFLOW);
      gap.set_refused_flow_count(gap.refused_flow_count() + manifest.refused_flow_count());
      gap.set_packet_count(gap.packet_count() + lost_count);
      gap.set_refused_byte_count(gap.refused_byte_count() + manifest.refused_byte_count());
    }
  }

  void add_drops(RouterId router, const pb::Manifest& manifest, pb::Gap::Reason reason) {
    std::vector<pb::DropPeriod> drops;
    std::ranges::copy_if(manifest.drops(), std::back_inserter(drops), [&](const auto& drop) {
      return drop.is_address_rewrite() == (reason == pb::Gap::ADDRESS_REWRITE) &&
             !is_outage(manifest, drop);
    });
    if (drops.empty()) return;
    pb::Gap& gap = find_or_add_gap(router, reason);
    gap.set_duration_us(gap.duration_us() + measure_union_us(drops));
    for (const auto& drop : drops) gap.set_packet_count(gap.packet_count() + drop.packet_count());
  }

  const CoverageConfig& config_;
  const EpochSnapshot& snapshot_;
  std::vector<std::vector<ValidManifest>> manifests_;  // By router; only the valid ones.
  std::vector<RouterUploads> uploads_;
  uint32_t hash_key_id_ = 0;
  std::vector<std::map<pb::Gap::Reason, pb::Gap>> router_gaps_;
  EpochRecordings recordings_;
};

}  // namespace

void add_gap_interface(const std::string& name, pb::Gap& gap) {
  constexpr int kMaxInterfaceCount = 32;
  if (gap.interfaces_size() < kMaxInterfaceCount && std::ranges::count(gap.interfaces(), name) == 0)
    gap.add_interfaces(name);
}

const ContextRecording* EpochRecordings::find_context(const Context& context) const {
  const RouterRecording& router = routers[context.router];
  const uint32_t hops = pack_hops(context.previous, context.next);
  const auto entry = std::ranges::lower_bound(router.context_keys, hops, {}, &ContextKey::hops);
  if (entry == router.context_keys.end() || entry->hops != hops) return nullptr;
  return &router.recordings[entry->recording_index];
}

bool CoverageConfig::is_epoch_settled(const EpochSnapshot& snapshot) const {
  return collector::is_epoch_settled(timing, snapshot, router_count, is_router_active);
}

uint64_t CoverageConfig::compute_digest(Epoch epoch) const {
  std::vector<int64_t> fields = {timing.clock_error_us, timing.path_delay_us};
  for (RouterId router = 0; router < router_count; ++router) {
    if (is_router_active(router, epoch))
      fields.push_back(2 * int64_t{router} + (is_edge_router(router, epoch) ? 1 : 0));
  }
  return XXH3_64bits(fields.data(), fields.size() * sizeof(int64_t));
}

pb::Gap make_gap(RouterId router, pb::Gap::Reason reason) {
  pb::Gap gap;
  gap.set_router(router);
  gap.set_reason(reason);
  return gap;
}

bool is_delivery_gap(pb::Gap::Reason reason) {
  return reason == pb::Gap::NO_MANIFEST || reason == pb::Gap::INVALID_MANIFEST ||
         reason == pb::Gap::MISSING_BATCH;
}

EpochRecordings read_recordings(const CoverageConfig& config, const EpochSnapshot& snapshot,
                                std::span<const DecodedManifest> manifests,
                                const ExternalEvidence* evidence) {
  return RecordingsReader(config, snapshot).read_all(manifests, evidence);
}

}  // namespace flowstitch::collector
