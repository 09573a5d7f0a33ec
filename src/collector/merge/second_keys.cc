#include "collector/merge/second_keys.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <set>
#include <string>

#include "common/base/error.h"
#include "common/flow/translation.h"
#include "common/flow/tunnel_protocols.h"
#include "common/protocol/manifest.h"

namespace flowstitch::collector {
namespace {

NumericAddress decode_address(const std::string& bytes) {
  IpAddress address{};
  std::memcpy(&address, bytes.data(), std::min(bytes.size(), sizeof address));
  return make_numeric_address(address, bytes.size() == 4 ? 4 : 6);
}

// Whether `manifest` describes a process that saved a record of every packet that it translated in
// the epoch.
bool has_all_translations(const ObjectId& manifest_id, const pb::Manifest& manifest,
                          std::span<const StoredObject> batches, const Timing& timing,
                          uint16_t shard) {
  const auto lasts_to_end = [&](const pb::VersionPeriod& period) {
    return period.end_us() == timing.get_end_us(manifest_id.epoch);
  };
  return manifest.recording_since_us() <= timing.get_start_us(manifest_id.epoch) &&
         std::ranges::any_of(manifest.versions(), lasts_to_end) &&
         std::ranges::all_of(manifest.drops(), &pb::DropPeriod::is_address_rewrite) &&
         manifest.retained_share() * kTranslationPriorityDivisor > 1 &&
         has_all_batches(manifest_id, manifest, batches, shard);
}

}  // namespace

bool has_all_batches(const ObjectId& manifest_id, const pb::Manifest& manifest,
                     std::span<const StoredObject> batches, uint16_t shard) {
  return std::ranges::all_of(manifest.batches(), [&](const pb::BatchReference& batch) {
    ObjectId id = manifest_id;
    id.kind = ObjectKind::kBatch;
    id.sequence = batch.sequence();
    return batch.shard() != shard || std::ranges::binary_search(batches, id, {}, &StoredObject::id);
  });
}

std::optional<pb::Manifest> decode_merged_fields(std::string_view content) {
  std::optional<pb::Manifest> manifest = try_decode_manifest(content);
  if (!manifest) return std::nullopt;
  pb::Manifest fields;
  fields.set_recording_since_us(manifest->recording_since_us());
  fields.set_retained_share(manifest->retained_share());
  fields.mutable_batches()->Swap(manifest->mutable_batches());
  fields.mutable_versions()->Swap(manifest->mutable_versions());
  fields.mutable_drops()->Swap(manifest->mutable_drops());
  fields.set_allocated_key_changes(manifest->release_key_changes());
  fields.set_allocated_discards(manifest->release_discards());
  return fields;
}

SecondKeys::SecondKeys(const MergedManifests& manifests, std::span<const StoredObject> batches,
                       const Timing& timing, uint16_t shard) {
  std::set<uint32_t> complete_routers;
  std::map<uint32_t, TranslatedPrefixes> translators;
  for (const auto& [id, fields] : manifests) {
    const pb::Manifest& manifest = *fields;
    try {
      if (has_all_translations(id, manifest, batches, timing, shard))
        complete_routers.insert(id.source);
      evidence_.add_manifest(id, manifest);
      for (const std::string& bytes : manifest.key_changes().tunnel_endpoints())
        tunnel_endpoints_.insert(decode_address(bytes));
      for (const pb::Translator& translator : manifest.key_changes().translators()) {
        translators[translator.router()].add_prefixes(translator);
        for (const pb::TunnelPeers& peers : translator.tunnel_peers())
          local_ends_.insert(decode_address(peers.local_address()));
      }
    } catch (const InputError&) {
      continue;  // The coverage report has a gap for an invalid manifest.
    }
  }
  local_ends_.insert(tunnel_endpoints_.begin(), tunnel_endpoints_.end());
  for (const auto& [router, prefixes] : translators) {
    if (prefixes.has_tunnel_peers()) tunnel_peers_.push_back(prefixes);
    if (!prefixes.has_translations()) continue;
    const bool is_complete = complete_routers.contains(router);
    // The NAT router's clock may date the epoch's last packets in the next epoch.
    const int64_t end_us = timing.get_end_us(manifests.begin()->first.epoch);
    const int64_t since_us = is_complete ? end_us - 2 * timing.clock_error_us : INT64_MIN;
    unrecorded_translations_.push_back({prefixes, since_us});
    earliest_unrecorded_us_ = std::min(earliest_unrecorded_us_, since_us);
  }
}

bool SecondKeys::has_equal_rules(const SecondKeys& other) const {
  return evidence_.has_raised_ttls() == other.evidence_.has_raised_ttls() &&
         tunnel_endpoints_ == other.tunnel_endpoints_ && local_ends_ == other.local_ends_ &&
         tunnel_peers_ == other.tunnel_peers_ &&
         unrecorded_translations_ == other.unrecorded_translations_;
}

bool SecondKeys::matches_part(const FlowKey& key, const Context& context, int64_t first_us) const {
  // A packet that has just entered the network has passed no other router.
  const bool follows_router = context.previous != kNoRouter;
  const auto matches_key = [&](const UnrecordedTranslations& translations) {
    return first_us >= translations.since_us && translations.prefixes.matches_key(key);
  };
  return (follows_router && std::ranges::any_of(unrecorded_translations_, matches_key)) ||
         is_outer_key(key, follows_router);
}

bool SecondKeys::is_outer_key(const FlowKey& key, bool follows_router) const {
  const NumericAddress source = make_numeric_address(key.src_addr, key.ip_version);
  const NumericAddress destination = make_numeric_address(key.dst_addr, key.ip_version);
  if (!local_ends_.contains(source) && !local_ends_.contains(destination)) return false;
  if (is_tunnel_protocol(key.protocol) && tunnel_endpoints_.contains(source)) {
    // SRv6 sends to any address.
    const bool may_be_srv6 = is_ip_in_ip(key.protocol) && key.ip_version == 6 && follows_router;
    if (may_be_srv6 || tunnel_endpoints_.contains(destination)) return true;
  }
  return std::ranges::any_of(tunnel_peers_, [&](const TranslatedPrefixes& peers) {
    return peers.matches_tunnel_key(key);
  });
}

// By index in `addresses`.
std::vector<bool> SecondKeys::find_local_ends(const AddressDictionary& addresses) const {
  std::vector<bool> is_endpoint(addresses.get_size());
  if (local_ends_.empty()) return is_endpoint;
  auto endpoint = local_ends_.begin();
  uint32_t index = 0;
  addresses.visit_addresses([&](const NumericAddress& address) {
    while (endpoint != local_ends_.end() && *endpoint < address) ++endpoint;
    if (endpoint != local_ends_.end() && *endpoint == address) is_endpoint[index] = true;
    ++index;
  });
  return is_endpoint;
}

std::vector<bool> SecondKeys::mark_rows(const BatchReader& batch) const {
  const std::vector<bool> is_source_endpoint = find_local_ends(batch.get_sources());
  const std::vector<bool> is_destination_endpoint =
      tunnel_peers_.empty() ? std::vector<bool>(1) : find_local_ends(batch.get_destinations());
  std::vector<bool> is_marked;
  ValueBlock destinations{};
  ValueBlock first_us{};
  ValueBlock durations_us{};
  for (uint32_t begin = 0; begin < batch.get_record_count(); begin += kBlockSize) {
    const uint32_t count = std::min(kBlockSize, batch.get_record_count() - begin);
    if (!tunnel_peers_.empty()) {
      batch.get_column(BatchColumn::kDestinationIndex)
          .read_range(begin, count, destinations.data());
    }
    if (!unrecorded_translations_.empty()) {
      batch.get_column(BatchColumn::kFirstUs).read_range(begin, count, first_us.data());
      batch.get_column(BatchColumn::kDurationUs).read_range(begin, count, durations_us.data());
    }
    for (uint32_t index = 0, row = begin; index < count; ++index, ++row) {
      const auto last_us = static_cast<int64_t>(first_us[index] + durations_us[index]);
      const size_t destination = std::min(destinations[index], is_destination_endpoint.size() - 1);
      if ((last_us >= earliest_unrecorded_us_ || is_source_endpoint[batch.get_source_index(row)] ||
           is_destination_endpoint[destination]) &&
          may_match_record(batch.read_key(row).get_flow_key(), last_us)) {
        is_marked.resize(batch.get_record_count());
        is_marked[row] = true;
      }
    }
  }
  return is_marked;
}

}  // namespace flowstitch::collector
