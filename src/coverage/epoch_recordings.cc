#include "coverage/epoch_recordings.h"

#include <algorithm>
#include <map>
#include <optional>

#include "base/hash_ranges.h"
#include "protocol/manifest.pb.h"
#include "protocol/message.h"
#include "protocol/range_table.h"

namespace flowstitch {
namespace {

constexpr uint32_t kManifestFormatVersion = 1;

struct AssignedPeriod {
  int64_t begin_us = 0;
  int64_t end_us = 0;
  HashRanges ranges;
};

struct DecodedManifest {
  ObjectId id;
  pb::Manifest manifest;
  std::unordered_map<uint32_t, std::vector<AssignedPeriod>> periods_by_hops;
};

// Throws InputError.
DecodedManifest decode_manifest(const Timing& timing, const StoredObject& object) {
  DecodedManifest decoded{object.id, parse_proto<pb::Manifest>(object.content.view())};
  const pb::Manifest& manifest = decoded.manifest;
  const auto is_within_epoch = [&](const auto& period) {
    return timing.get_start_us(object.id.epoch) <= period.begin_us() &&
           period.begin_us() <= period.end_us() &&
           period.end_us() <= timing.get_end_us(object.id.epoch);
  };
  if (manifest.format_version() != kManifestFormatVersion ||
      !(manifest.retained_share() >= 0 && manifest.retained_share() <= 1) ||
      (manifest.retained_share() == 1 && manifest.refused_packet_count() > 0) ||
      !std::ranges::all_of(manifest.periods(), is_within_epoch) ||
      !std::ranges::all_of(manifest.drops(), is_within_epoch)) {
    throw InputError("manifest of router {} is inconsistent", object.id.source);
  }
  for (const pb::RecordingPeriod& period : manifest.periods()) {
    for (auto& [context, ranges] : decode_range_table(object.id.source, period.ranges())) {
      decoded.periods_by_hops[pack_hops(context.previous, context.next)].push_back(
          {period.begin_us(), period.end_us(), std::move(ranges)});
    }
  }
  return decoded;
}

template <typename Periods>
int64_t measure_union_us(const Periods& periods) {
  HashRanges intervals;
  for (const auto& period : periods) {
    intervals.push_back(
        {static_cast<uint64_t>(period.begin_us()), static_cast<uint64_t>(period.end_us())});
  }
  return static_cast<int64_t>(count_hashes(normalize_ranges(std::move(intervals))));
}

HashRanges find_recorded_ranges(const std::vector<AssignedPeriod>& periods,
                                const pb::Manifest& manifest, int64_t time_us) {
  HashRanges ranges;
  for (const pb::DropPeriod& drop : manifest.drops()) {
    if (drop.begin_us() <= time_us && time_us < drop.end_us()) return ranges;
  }
  for (const AssignedPeriod& period : periods) {
    if (period.begin_us <= time_us && time_us < period.end_us) {
      ranges = unite_ranges(ranges, period.ranges);
    }
  }
  return ranges;
}

class RecordingsReader {
 public:
  RecordingsReader(const CoverageConfig& config, const EpochSnapshot& snapshot)
      : config_(config), snapshot_(snapshot) {
    recordings_.routers.resize(config.router_count);
  }

  EpochRecordings read_all() {
    std::vector<std::vector<DecodedManifest>> manifests(config_.router_count);
    std::vector<bool> is_fenced(config_.router_count);
    std::map<uint32_t, size_t> key_counts;
    for (const StoredObject& object : snapshot_.objects) {
      const ObjectId& id = object.id;
      if (id.kind == ObjectKind::kFence && id.sequence < config_.router_count) {
        is_fenced[id.sequence] = true;
      }
      if (id.kind != ObjectKind::kManifest || id.source >= config_.router_count) continue;
      recordings_.routers[id.source].has_manifest = true;
      try {
        manifests[id.source].push_back(decode_manifest(config_.timing, object));
      } catch (const InputError&) {
        get_gap(id.source, pb::Gap::INVALID_MANIFEST);
        continue;
      }
      const uint32_t key_id = manifests[id.source].back().manifest.hash_key_id();
      ++key_counts[key_id];
      if (key_counts[key_id] > key_counts[hash_key_id_]) hash_key_id_ = key_id;
    }
    for (RouterId router = 0; router < config_.router_count; ++router) {
      if (!recordings_.routers[router].has_manifest) {
        get_gap(router, is_fenced[router] ? pb::Gap::FENCED : pb::Gap::NO_MANIFEST);
      }
      if (!manifests[router].empty()) add_router(router, manifests[router]);
    }
    return std::move(recordings_);
  }

 private:
  // Adds the gap if it is new.
  pb::Gap& get_gap(RouterId router, pb::Gap::Reason reason) {
    std::vector<size_t>& indexes = recordings_.routers[router].gap_indexes;
    for (const size_t index : indexes) {
      if (recordings_.gaps[index].reason() == reason) return recordings_.gaps[index];
    }
    indexes.push_back(recordings_.gaps.size());
    pb::Gap& gap = recordings_.gaps.emplace_back();
    gap.set_router(router);
    gap.set_reason(reason);
    return gap;
  }

  void add_router(RouterId router, const std::vector<DecodedManifest>& manifests) {
    RouterRecording& recording = recordings_.routers[router];
    int64_t idle_us = config_.timing.epoch_us;
    for (const DecodedManifest& decoded : manifests) {
      idle_us -= measure_union_us(decoded.manifest.periods());
      const auto exclusion = find_exclusion(decoded);
      if (exclusion) get_gap(router, *exclusion);
      add_totals(router, decoded.manifest);
      for (const auto& [hops, periods] : decoded.periods_by_hops) {
        ContextRecording& context = recording.contexts[hops];
        for (const AssignedPeriod& period : periods) {
          context.assigned_ranges = unite_ranges(context.assigned_ranges, period.ranges);
        }
        if (!exclusion) add_holdings(periods, decoded.manifest, context.holdings);
      }
    }
    if (idle_us > 0 || manifests.size() > 1) {
      get_gap(router, pb::Gap::NOT_RECORDING).set_duration_us(std::max<int64_t>(idle_us, 0));
    }
  }

  std::optional<pb::Gap::Reason> find_exclusion(const DecodedManifest& decoded) const {
    for (const pb::BatchReference& batch : decoded.manifest.batches()) {
      ObjectId batch_id = decoded.id;
      batch_id.kind = ObjectKind::kBatch;
      batch_id.sequence = batch.sequence();
      if (batch.shard() == config_.shard &&
          !std::ranges::binary_search(snapshot_.objects, batch_id, {}, &StoredObject::id)) {
        return pb::Gap::MISSING_BATCH;
      }
    }
    if (decoded.manifest.clock_error_us() > config_.timing.clock_error_us) {
      return pb::Gap::CLOCK_ERROR;
    }
    if (decoded.manifest.hash_key_id() != hash_key_id_) return pb::Gap::HASH_KEY;
    return std::nullopt;
  }

  void add_totals(RouterId router, const pb::Manifest& manifest) {
    RouterRecording& recording = recordings_.routers[router];
    for (const auto& batch : manifest.batches()) recording.record_count += batch.record_count();
    recording.record_budget = manifest.record_budget();
    recording.retained_share = std::min(recording.retained_share, manifest.retained_share());
    if (!manifest.drops().empty()) {
      pb::Gap& gap = get_gap(router, pb::Gap::CAPTURE_DROP);
      gap.set_duration_us(gap.duration_us() + measure_union_us(manifest.drops()));
      for (const pb::DropPeriod& drop : manifest.drops()) {
        gap.set_packet_count(gap.packet_count() + drop.packet_count());
      }
    }
    if (manifest.retained_share() < 1) {
      pb::Gap& gap = get_gap(router, pb::Gap::OVERFLOW);
      gap.set_refused_flow_count(gap.refused_flow_count() + manifest.refused_flow_count());
      gap.set_packet_count(gap.packet_count() + manifest.refused_packet_count());
      gap.set_refused_byte_count(gap.refused_byte_count() + manifest.refused_byte_count());
    }
  }

  // Joins the periods of successive versions, so that the guard interval is deducted only where
  // the context stops recording a hash.
  void add_holdings(const std::vector<AssignedPeriod>& periods, const pb::Manifest& manifest,
                    std::vector<Holding>& holdings) const {
    std::vector<int64_t> times_us;
    for (const auto& period : periods)
      times_us.insert(times_us.end(), {period.begin_us, period.end_us});
    for (const auto& drop : manifest.drops()) {
      times_us.insert(times_us.end(), {drop.begin_us(), drop.end_us()});
    }
    std::ranges::sort(times_us);
    const int64_t epoch_end_us = config_.timing.get_end_us(snapshot_.epoch);
    std::vector<Holding> open_holdings;
    HashRanges previous_ranges;
    for (const int64_t time_us : times_us) {
      HashRanges ranges = find_recorded_ranges(periods, manifest, time_us);
      if (ranges == previous_ranges) continue;
      const int64_t end_us = time_us - (time_us < epoch_end_us ? config_.timing.get_guard_us() : 0);
      for (Holding& open : open_holdings) {
        HashRanges ended_ranges = subtract_ranges(open.ranges, ranges);
        if (ended_ranges.empty()) continue;
        open.ranges = intersect_ranges(open.ranges, ranges);
        if (open.begin_us < end_us) {
          holdings.push_back({open.begin_us, end_us, open.retained_share, std::move(ended_ranges)});
        }
      }
      open_holdings.push_back({time_us, epoch_end_us, manifest.retained_share(),
                               subtract_ranges(ranges, previous_ranges)});
      std::erase_if(open_holdings, [](const Holding& open) { return open.ranges.empty(); });
      previous_ranges = std::move(ranges);
    }
  }

  const CoverageConfig& config_;
  const EpochSnapshot& snapshot_;
  uint32_t hash_key_id_ = 0;
  EpochRecordings recordings_;
};

}  // namespace

const ContextRecording* EpochRecordings::find_context(const Context& context) const {
  const auto& contexts = routers[context.router].contexts;
  const auto entry = contexts.find(pack_hops(context.previous, context.next));
  return entry != contexts.end() ? &entry->second : nullptr;
}

EpochRecordings read_recordings(const CoverageConfig& config, const EpochSnapshot& snapshot) {
  return RecordingsReader(config, snapshot).read_all();
}

}  // namespace flowstitch
