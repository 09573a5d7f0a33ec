#include "collector/coverage/flood_totals.h"

#include <algorithm>
#include <set>

#include "common/protocol/manifest.h"

namespace flowstitch::collector {
namespace {

std::optional<FloodTotal> decode_flood_total(const pb::FloodPrefix& message,
                                             uint32_t router_count) {
  const std::optional<FloodPrefix> prefix = decode_flood_prefix(message);
  if (!prefix || !(message.retained_share() >= 0 && message.retained_share() <= 1))
    return std::nullopt;
  return FloodTotal{*prefix,
                    message.retained_share(),
                    message.refused_flow_count(),
                    message.refused_packet_count(),
                    message.refused_byte_count(),
                    router_count};
}

// Returns the sum, whose counts of routers and epochs are 0 if it is new.
FloodTotal& add_flood_total(const FloodTotal& flood, std::map<FloodPrefix, FloodTotal>& totals) {
  FloodTotal& total =
      totals.try_emplace(flood.prefix, FloodTotal{.prefix = flood.prefix, .epoch_count = 0})
          .first->second;
  total.retained_share = std::min(total.retained_share, flood.retained_share);
  total.refused_flow_count += flood.refused_flow_count;
  total.refused_packet_count += flood.refused_packet_count;
  total.refused_byte_count += flood.refused_byte_count;
  return total;
}

std::vector<FloodTotal> rank_flood_totals(const std::map<FloodPrefix, FloodTotal>& totals) {
  std::vector<FloodTotal> floods;
  floods.reserve(totals.size());
  for (const auto& [prefix, total] : totals) floods.push_back(total);
  std::ranges::stable_sort(floods, std::greater(), &FloodTotal::refused_flow_count);
  return floods;
}

uint64_t subtract_count(uint64_t total, uint64_t part) { return total - std::min(total, part); }

void remove_flood_prefixes(const std::set<FloodPrefix>& prefixes, pb::Manifest& manifest) {
  const int former_count = manifest.flood_prefixes_size();
  double retained_share = 1;
  for (int index = former_count; index-- > 0;) {
    const pb::FloodPrefix& flood = manifest.flood_prefixes(index);
    const std::optional<FloodPrefix> prefix = decode_flood_prefix(flood);
    if (!prefix || !prefixes.contains(*prefix)) {
      retained_share = std::min(retained_share, flood.retained_share());
      continue;
    }
    manifest.set_refused_flow_count(
        subtract_count(manifest.refused_flow_count(), flood.refused_flow_count()));
    manifest.set_refused_packet_count(
        subtract_count(manifest.refused_packet_count(), flood.refused_packet_count()));
    manifest.set_refused_byte_count(
        subtract_count(manifest.refused_byte_count(), flood.refused_byte_count()));
    manifest.mutable_flood_prefixes()->DeleteSubrange(index, 1);
  }
  if (manifest.flood_prefixes_size() == former_count) return;
  // The claims have the table's share. An evicted range needs a gap even without a refusal.
  for (const pb::ClaimTerms& terms : manifest.claims().terms()) {
    if (terms.retained_share() > 0 || manifest.refused_packet_count() == 0)
      retained_share = std::min(retained_share, terms.retained_share());
  }
  manifest.set_retained_share(retained_share);
  // The estimates of the floods' flows are rounded.
  if (manifest.refused_packet_count() == 0) manifest.set_refused_flow_count(0);
}

}  // namespace

std::vector<FloodTotal> sum_manifest_floods(std::span<const DecodedManifest> manifests) {
  std::map<FloodPrefix, FloodTotal> totals;
  std::set<std::pair<FloodPrefix, uint32_t>> counted_routers;
  for (const auto& [id, manifest] : manifests) {
    if (!manifest) continue;
    for (const pb::FloodPrefix& message : manifest->flood_prefixes()) {
      const std::optional<FloodTotal> flood = decode_flood_total(message, 1);
      if (!flood) continue;
      FloodTotal& total = add_flood_total(*flood, totals);
      total.epoch_count = 1;
      total.router_count += counted_routers.emplace(flood->prefix, id.source).second ? 1 : 0;
    }
  }
  std::vector<FloodTotal> floods = rank_flood_totals(totals);
  floods.resize(std::min(floods.size(), kMaxReportedFloodCount));
  return floods;
}

void remove_manifest_floods(std::span<const FloodTotal> floods,
                            std::span<DecodedManifest> manifests) {
  std::set<FloodPrefix> prefixes;
  for (const FloodTotal& flood : floods) prefixes.insert(flood.prefix);
  for (auto& [id, manifest] : manifests) {
    if (manifest) remove_flood_prefixes(prefixes, *manifest);
  }
}

void encode_floods(std::span<const FloodTotal> floods, FloodMessages& messages) {
  messages.Clear();
  for (const FloodTotal& flood : floods) {
    pb::FloodTotal& message = *messages.Add();
    message.set_router_count(flood.router_count);
    pb::FloodPrefix& sums = *message.mutable_sums();
    encode_flood_prefix(flood.prefix, sums);
    sums.set_retained_share(flood.retained_share);
    sums.set_refused_flow_count(flood.refused_flow_count);
    sums.set_refused_packet_count(flood.refused_packet_count);
    sums.set_refused_byte_count(flood.refused_byte_count);
  }
}

std::vector<FloodTotal> decode_floods(const FloodMessages& messages) {
  std::vector<FloodTotal> floods;
  for (const pb::FloodTotal& message : messages) {
    if (const auto flood = decode_flood_total(message.sums(), message.router_count()))
      floods.push_back(*flood);
  }
  return floods;
}

void PeriodFloods::add_epoch(std::span<const FloodTotal> floods) {
  for (const FloodTotal& flood : floods) {
    FloodTotal& total = add_flood_total(flood, totals_);
    total.router_count = std::max(total.router_count, flood.router_count);
    ++total.epoch_count;
  }
}

std::vector<FloodTotal> PeriodFloods::rank_floods() const { return rank_flood_totals(totals_); }

}  // namespace flowstitch::collector
