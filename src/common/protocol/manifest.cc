#include "common/protocol/manifest.h"

#include <algorithm>

#include "common/base/error.h"
#include "common/base/hash_ranges.h"
#include "common/protocol/message.h"
#include "common/protocol/range_table.h"

namespace flowstitch {
namespace {

void sort_by_begin_time(auto& periods) {
  std::stable_sort(
      periods.pointer_begin(), periods.pointer_end(),
      [](const auto* left, const auto* right) { return left->begin_us() < right->begin_us(); });
}

bool has_valid_share(const auto& message) {
  return message.retained_share() >= 0 && message.retained_share() <= 1;
}

// Whether a share below 1 accounts for the refused packets of `manifest`.
bool explains_refusals(const pb::Manifest& manifest) {
  const auto has_shed = [](const auto& message) { return message.retained_share() < 1; };
  return manifest.refused_packet_count() == 0 || has_shed(manifest) ||
         std::ranges::any_of(manifest.claims().terms(), has_shed) ||
         std::ranges::any_of(manifest.flood_prefixes(), has_shed);
}

// The union of the ranges of the `claims` for which is_selected(const Claim&) holds.
pb::RangeTable encode_selected_ranges(std::span<const Claim> claims, const auto& is_selected) {
  std::vector<ContextRanges> contexts;
  for (const Claim& claim : claims) {
    if (!is_selected(claim)) continue;
    const Context context = unpack_hops(0, claim.hops);
    if (contexts.empty() || contexts.back().context != context) contexts.push_back({context});
    contexts.back().ranges.push_back(claim.range);
  }
  for (ContextRanges& entry : contexts) entry.ranges = normalize_ranges(std::move(entry.ranges));
  return encode_range_table(contexts);
}

}  // namespace

void downgrade_manifest(pb::Manifest& manifest) {
  const std::vector<Claim> claims = decode_claims(manifest);
  const auto is_evicted = [](const Claim& claim) { return claim.retained_share == 0; };
  const auto add_period = [&](const pb::VersionPeriod& version, int64_t end_us,
                              const auto& is_selected) {
    pb::RecordingPeriod& period = *manifest.add_periods();
    period.set_version(version.version());
    period.set_begin_us(version.begin_us());
    period.set_end_us(end_us);
    *period.mutable_ranges() = encode_selected_ranges(claims, is_selected);
  };
  for (const pb::VersionPeriod& version : manifest.versions()) {
    if (manifest.periods().empty() && std::ranges::any_of(claims, is_evicted))
      add_period(version, version.begin_us(), is_evicted);
    add_period(version, version.end_us(), [&](const Claim& claim) {
      return version.has_ranges() && !is_evicted(claim) && claim.begin_us <= version.begin_us() &&
             version.end_us() <= claim.end_us;
    });
  }
  for (const Claim& claim : claims) {
    if (!is_evicted(claim))
      manifest.set_retained_share(std::min(manifest.retained_share(), claim.retained_share));
  }
  manifest.clear_versions();
  manifest.clear_claims();
  manifest.clear_flood_prefixes();
  manifest.set_format_version(1);
}

void upgrade_manifest(pb::Manifest& manifest) {
  if (manifest.format_version() == 2) return;
  if (manifest.format_version() != 1)
    throw InputError("a manifest has format_version {}, not 1 or 2", manifest.format_version());
  int64_t last_end_us = 0;
  for (const pb::RecordingPeriod& period : manifest.periods())
    last_end_us = std::max(last_end_us, period.end_us());
  std::vector<Claim> claims;
  for (const pb::RecordingPeriod& period : manifest.periods()) {
    const bool is_eviction = period.begin_us() == period.end_us();
    const size_t former_count = claims.size();
    for (const auto& [context, ranges] : decode_range_table(0, period.ranges())) {
      for (const HashRange& range : ranges) {
        claims.push_back({pack_hops(context.previous, context.next), range, period.begin_us(),
                          is_eviction ? last_end_us : period.end_us(), period.version(),
                          is_eviction ? 0 : manifest.retained_share()});
      }
    }
    if (is_eviction) continue;
    pb::VersionPeriod& version = *manifest.add_versions();
    version.set_version(period.version());
    version.set_begin_us(period.begin_us());
    version.set_end_us(period.end_us());
    version.set_has_ranges(claims.size() > former_count);
  }
  // A share that is not a number has no order.
  if (!has_valid_share(manifest))
    throw InputError("a manifest has the retained_share {}", manifest.retained_share());
  *manifest.mutable_claims() = encode_claim_table(normalize_claims(std::move(claims)));
  manifest.clear_periods();
  manifest.set_format_version(2);
}

pb::Manifest decode_manifest(std::string_view content) {
  auto manifest = parse_proto<pb::Manifest>(content);
  upgrade_manifest(manifest);
  sort_by_begin_time(*manifest.mutable_versions());
  sort_by_begin_time(*manifest.mutable_drops());
  return manifest;
}

std::optional<pb::Manifest> try_decode_manifest(std::string_view content) {
  try {
    return decode_manifest(content);
  } catch (const InputError&) {
    return std::nullopt;
  }
}

std::optional<pb::Manifest> try_decode_manifest_header(std::string_view content) {
  pb::ManifestHeader header;
  if (!header.ParseFromArray(content.data(), static_cast<int>(content.size())) ||
      (header.format_version() != 1 && header.format_version() != 2)) {
    return std::nullopt;
  }
  pb::Manifest manifest;
  manifest.set_format_version(2);
  manifest.set_record_budget(header.record_budget());
  manifest.mutable_measurement()->set_end_us(header.measurement().end_us());
  manifest.mutable_port_readings()->Swap(header.mutable_port_readings());
  manifest.mutable_versions()->Swap(header.mutable_versions());
  for (const auto& period : header.periods()) manifest.add_versions()->set_end_us(period.end_us());
  if (header.has_link()) manifest.mutable_link()->Swap(header.mutable_link());
  return manifest;
}

void validate_manifest(const Timing& timing, const ObjectId& id, const pb::Manifest& manifest) {
  const auto are_within_epoch = [&](const auto& periods) {
    return std::ranges::all_of(periods, [&](const auto& period) {
      return timing.get_start_us(id.epoch) <= period.begin_us() &&
             period.begin_us() <= period.end_us() && period.end_us() <= timing.get_end_us(id.epoch);
    });
  };
  const auto have_valid_shares = [](const auto& messages) {
    return std::ranges::all_of(messages, [](const auto& entry) { return has_valid_share(entry); });
  };
  const auto check_condition = [&](bool is_true, std::string_view defect) {
    if (!is_true)
      throw InputError("the manifest of router {} for epoch {} has {}", id.source, id.epoch,
                       defect);
  };
  const auto& terms = manifest.claims().terms();
  check_condition(are_within_epoch(manifest.versions()) && are_within_epoch(terms) &&
                      are_within_epoch(manifest.drops()),
                  "an interval outside the epoch");
  check_condition(has_valid_share(manifest) && have_valid_shares(terms) &&
                      have_valid_shares(manifest.flood_prefixes()),
                  "a retained_share outside [0, 1]");
  check_condition(
      std::ranges::all_of(manifest.flood_prefixes(),
                          [](const auto& flood) { return decode_flood_prefix(flood).has_value(); }),
      "a flood prefix with an invalid address or length");
  check_condition(explains_refusals(manifest), "refused packets, but no retained_share below 1");
  check_condition(
      std::ranges::all_of(manifest.batches(),
                          [](const auto& batch) { return batch.shard() <= UINT16_MAX; }),
      "a batch with a shard above 65535");
}

void encode_flood_prefix(const FloodPrefix& prefix, pb::FloodPrefix& message) {
  message.set_address(prefix.address.data(), prefix.ip_version == 4 ? 4 : sizeof(IpAddress));
  message.set_length(prefix.length);
  message.set_is_source(prefix.is_source);
}

std::optional<FloodPrefix> decode_flood_prefix(const pb::FloodPrefix& message) {
  const size_t size = message.address().size();
  if ((size != 4 && size != sizeof(IpAddress)) || message.length() > 8 * size) return std::nullopt;
  FlowKey key{.ip_version = static_cast<uint8_t>(size == 4 ? 4 : 6)};
  std::ranges::copy(message.address(), key.src_addr.begin());
  key.dst_addr = key.src_addr;
  return make_flood_prefix(key, message.is_source(), static_cast<int>(message.length()));
}

std::vector<Claim> decode_claims(const pb::Manifest& manifest) {
  std::vector<Claim> claims = decode_claim_table(manifest.claims());
  if (manifest.flood_prefixes().empty()) return claims;
  const double flood_share =
      std::ranges::min(manifest.flood_prefixes(), {}, &pb::FloodPrefix::retained_share)
          .retained_share();
  for (Claim& claim : claims) claim.retained_share = std::min(claim.retained_share, flood_share);
  return normalize_claims(std::move(claims));
}

ManifestKind get_manifest_kind(const ObjectId& id, const pb::Manifest& manifest) {
  if (id.sequence != 0) return ManifestKind::kLostRecords;
  return manifest.record_budget() == 0 && !manifest.port_readings().empty()
             ? ManifestKind::kPortReadings
             : ManifestKind::kRecording;
}

int64_t get_process_end_us(const pb::Manifest& manifest) {
  int64_t end_us = manifest.measurement().end_us();
  for (const pb::VersionPeriod& period : manifest.versions())
    end_us = std::max(end_us, period.end_us());
  return end_us;
}

}  // namespace flowstitch
