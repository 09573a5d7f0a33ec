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
                          const MergeInput& input, const Timing& timing, uint16_t shard) {
  const auto is_saved = [&](const pb::BatchReference& batch) {
    ObjectId id = manifest_id;
    id.kind = ObjectKind::kBatch;
    id.sequence = batch.sequence();
    return batch.shard() != shard ||
           std::ranges::binary_search(input.get_batches(), id, {}, &StoredObject::id);
  };
  const auto lasts_to_end = [&](const pb::VersionPeriod& period) {
    return period.end_us() == timing.get_end_us(input.get_epoch());
  };
  return manifest.recording_since_us() <= timing.get_start_us(input.get_epoch()) &&
         std::ranges::any_of(manifest.versions(), lasts_to_end) &&
         std::ranges::all_of(manifest.drops(), &pb::DropPeriod::is_address_rewrite) &&
         manifest.retained_share() * kTranslationPriorityDivisor > 1 &&
         std::ranges::all_of(manifest.batches(), is_saved);
}

}  // namespace

SecondKeys::SecondKeys(const MergeInput& input, const Timing& timing, uint16_t shard) {
  std::set<uint32_t> complete_routers;
  std::map<uint32_t, TranslatedPrefixes> translators;
  for (const StoredObject& object : get_objects(input.snapshot, ObjectKind::kManifest)) {
    try {
      const pb::Manifest manifest = decode_manifest(object.content.view());
      if (has_all_translations(object.id, manifest, input, timing, shard))
        complete_routers.insert(object.id.source);
      evidence_.add_manifest(object.id, manifest);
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
    const int64_t since_us =
        is_complete ? timing.get_end_us(input.get_epoch()) - 2 * timing.clock_error_us : INT64_MIN;
    unrecorded_translations_.push_back({prefixes, since_us});
    earliest_unrecorded_us_ = std::min(earliest_unrecorded_us_, since_us);
  }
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
  auto endpoint = local_ends_.begin();
  for (uint32_t index = 0; index < addresses.get_size() && endpoint != local_ends_.end(); ++index) {
    const NumericAddress address = addresses.get_address(index);
    while (endpoint != local_ends_.end() && *endpoint < address) ++endpoint;
    if (endpoint != local_ends_.end() && *endpoint == address) is_endpoint[index] = true;
  }
  return is_endpoint;
}

void SecondKeys::mark_rows(const BatchReader& batch, std::span<TtlClass> classes) const {
  // Equal TTLs then prove nothing.
  if (evidence_.has_raised_ttls()) {
    for (TtlClass& row_class : classes) row_class = std::min(row_class, kUnprovenClass);
  }
  if (unrecorded_translations_.empty() && local_ends_.empty()) return;
  const std::vector<bool> is_source_endpoint = find_local_ends(batch.get_sources());
  const std::vector<bool> is_destination_endpoint =
      tunnel_peers_.empty() ? std::vector<bool>() : find_local_ends(batch.get_destinations());
  const auto has_endpoint = [&](uint32_t row) {
    return is_source_endpoint[batch.get_source_index(row)] ||
           (!tunnel_peers_.empty() &&
            is_destination_endpoint[batch.get_column(BatchColumn::kDestinationIndex)
                                        .get_value(row)]);
  };
  const Context transit_context{.previous = 0};
  for (uint32_t row = 0; row < classes.size(); ++row) {
    const auto first_us =
        static_cast<int64_t>(batch.get_column(BatchColumn::kFirstUs).get_value(row));
    if (first_us < earliest_unrecorded_us_ && !has_endpoint(row)) continue;
    if (matches_part(batch.read_key(row).get_flow_key(), transit_context, first_us))
      classes[row] = kSelfConflictingClass;
  }
}

}  // namespace flowstitch::collector
