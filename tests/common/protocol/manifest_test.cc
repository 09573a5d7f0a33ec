#include "common/protocol/manifest.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "common/base/error.h"
#include "common/protocol/range_table.h"

namespace flowstitch {
namespace {

constexpr Timing kManifestTiming{.epoch_us = 100};
constexpr Context kFirstContext{1, 0, 2};
constexpr Context kDiscardContext{1, 0, kDiscardHop};
constexpr uint32_t kFirstHops = 1 << 16 | 2;

pb::Manifest make_format_1_manifest() {
  pb::Manifest manifest;
  manifest.set_format_version(1);
  manifest.set_retained_share(1);
  return manifest;
}

void add_format_1_period(pb::Manifest& manifest, uint32_t version, int64_t begin_us, int64_t end_us,
                         const std::vector<ContextRanges>& contexts) {
  pb::RecordingPeriod& period = *manifest.add_periods();
  period.set_version(version);
  period.set_begin_us(begin_us);
  period.set_end_us(end_us);
  *period.mutable_ranges() = encode_range_table(contexts);
}

pb::Manifest make_rollout_manifest() {
  pb::Manifest manifest = make_format_1_manifest();
  add_format_1_period(manifest, 7, 0, 60, {{kFirstContext, {{0, 20}}}});
  add_format_1_period(manifest, 8, 50, 100,
                      {{kFirstContext, {{10, 30}}}, {kDiscardContext, {{5, kHashSpaceSize}}}});
  return decode_manifest(manifest.SerializeAsString());
}

std::vector<Claim> read_valid_claims(const pb::Manifest& manifest) {
  const pb::Manifest decoded = decode_manifest(manifest.SerializeAsString());
  validate_manifest(kManifestTiming, {}, decoded);
  return decode_claims(decoded);
}

TEST(ManifestTest, JoinsThePeriodsOfFormat1IntoClaims) {
  const pb::Manifest manifest = make_rollout_manifest();
  EXPECT_EQ(manifest.format_version(), 2);
  EXPECT_TRUE(manifest.periods().empty());
  EXPECT_EQ(manifest.versions_size(), 2);
  EXPECT_EQ(get_process_end_us(manifest), 100);
  EXPECT_EQ(read_valid_claims(manifest),
            (std::vector<Claim>{{kFirstHops, {0, 10}, 0, 60, 7},
                                {kFirstHops, {10, 20}, 0, 100, 7},
                                {kFirstHops, {20, 30}, 50, 100, 8},
                                {pack_hops(1, kDiscardHop), {5, kHashSpaceSize}, 50, 100, 8}}));
  EXPECT_EQ(decode_manifest(manifest.SerializeAsString()).SerializeAsString(),
            manifest.SerializeAsString());
}

TEST(ManifestTest, GivesTheEvictedRangesOfFormat1AShareOfZero) {
  pb::Manifest manifest = make_format_1_manifest();
  manifest.set_retained_share(0.5);
  add_format_1_period(manifest, 1, 10, 10, {{kFirstContext, {{0, 5}}}});
  add_format_1_period(manifest, 1, 10, 100, {{kFirstContext, {{5, 9}}}});
  EXPECT_EQ(read_valid_claims(manifest),
            (std::vector<Claim>{{kFirstHops, {0, 5}, 10, 100, 1, 0},
                                {kFirstHops, {5, 9}, 10, 100, 1, 0.5}}));
  EXPECT_EQ(decode_manifest(manifest.SerializeAsString()).versions_size(), 1);
}

pb::FloodPrefix& add_flood_prefix(pb::Manifest& manifest) {
  pb::FloodPrefix& message = *manifest.add_flood_prefixes();
  encode_flood_prefix({{192, 0, 2}, 24}, message);
  return message;
}

TEST(ManifestTest, LowersEveryClaimToTheShareOfAFloodPrefix) {
  pb::Manifest manifest = make_rollout_manifest();
  add_flood_prefix(manifest).set_retained_share(0.5);
  add_flood_prefix(manifest).set_retained_share(0.25);
  manifest.set_refused_packet_count(1);
  const std::vector<Claim> claims = read_valid_claims(manifest);
  ASSERT_EQ(claims.size(), 4);
  for (const Claim& claim : claims) EXPECT_EQ(claim.retained_share, 0.25);
}

TEST(ManifestTest, DowngradeKeepsTheClaimsAndTheEvictions) {
  pb::Manifest evicting = make_format_1_manifest();
  add_format_1_period(evicting, 1, 0, 0, {{kFirstContext, {{0, 5}}}});
  add_format_1_period(evicting, 1, 0, 100, {{kFirstContext, {{5, 9}}}});
  add_format_1_period(evicting, 2, 40, 100, {});
  upgrade_manifest(evicting);
  for (const pb::Manifest& original : {make_rollout_manifest(), evicting}) {
    pb::Manifest manifest = original;
    downgrade_manifest(manifest);
    EXPECT_EQ(manifest.format_version(), 1);
    EXPECT_FALSE(manifest.has_claims());
    upgrade_manifest(manifest);
    EXPECT_EQ(manifest.SerializeAsString(), original.SerializeAsString());
  }
}

TEST(ManifestTest, TheHeaderHasTheKindTheEndAndTheLinkInBothFormats) {
  pb::Manifest manifest = make_rollout_manifest();
  manifest.mutable_link()->set_chain_id(5);
  manifest.add_port_readings();
  manifest.mutable_measurement()->mutable_audit_list()->add_fingerprints(1);
  for (const uint32_t budget : {0, 10}) {
    manifest.set_record_budget(budget);
    if (budget > 0) downgrade_manifest(manifest);
    const pb::Manifest header = try_decode_manifest_header(manifest.SerializeAsString()).value();
    EXPECT_EQ(get_manifest_kind({}, header), get_manifest_kind({}, manifest));
    EXPECT_EQ(get_process_end_us(header), 100);
    EXPECT_EQ(header.link().chain_id(), 5);
    EXPECT_TRUE(decode_claims(header).empty());
    EXPECT_FALSE(header.measurement().has_audit_list());
  }
}

TEST(ManifestTest, RejectsEachDefect) {
  using Defect = std::function<void(pb::Manifest&, pb::ClaimTable&)>;
  const std::vector<Defect> defects = {
      [](auto& manifest, auto&) { manifest.set_format_version(3); },
      [](auto& manifest, auto&) { manifest.set_refused_packet_count(1); },
      [](auto& manifest, auto&) { manifest.mutable_versions(0)->set_end_us(101); },
      [](auto& manifest, auto&) { manifest.add_drops()->set_begin_us(1); },
      [](auto& manifest, auto&) { add_flood_prefix(manifest).set_retained_share(2); },
      [](auto& manifest, auto&) { add_flood_prefix(manifest).set_length(33); },
      [](auto& manifest, auto&) { add_flood_prefix(manifest).set_address("12345"); },
      [](auto& manifest, auto&) { manifest.add_batches()->set_shard(65536); },
      [](auto&, auto& table) { table.mutable_terms(0)->set_begin_us(-1); },
      [](auto&, auto& table) { table.mutable_terms(0)->set_retained_share(NAN); },
      [](auto&, auto& table) { table.set_bound_deltas(1, 0); },
      [](auto&, auto& table) { table.add_bound_deltas(1); },
      [](auto&, auto& table) { table.add_hops(1); },
      [](auto&, auto& table) { table.set_hops(1, 0); },
      [](auto&, auto& table) { table.set_claim_counts(0, UINT32_MAX); },
      [](auto&, auto& table) { table.set_begin_indexes(0, UINT32_MAX); },
      [](auto&, auto& table) { table.set_end_offsets(0, 0); },
      [](auto&, auto& table) { table.set_end_offsets(0, 3); },
      [](auto&, auto& table) { table.set_term_indexes(0, UINT32_MAX); }};
  for (size_t index = 0; index < defects.size(); ++index) {
    pb::Manifest manifest = make_rollout_manifest();
    defects[index](manifest, *manifest.mutable_claims());
    EXPECT_THROW(read_valid_claims(manifest), InputError) << index;
  }
  EXPECT_FALSE(try_decode_manifest("\xFF"));
}

int count_covering_claims(const std::vector<Claim>& claims, uint32_t hops, uint64_t hash,
                          int64_t time_us, double share) {
  return static_cast<int>(std::ranges::count_if(claims, [&](const Claim& claim) {
    return claim.hops == hops && claim.range.begin <= hash && hash < claim.range.end &&
           claim.begin_us <= time_us && time_us < claim.end_us && claim.retained_share == share;
  }));
}

TEST(ClaimTest, NormalFormCoversEachPointOnceAndSurvivesEncoding) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    std::vector<Claim> claims(random() % 12);
    for (Claim& claim : claims) {
      claim = {
          static_cast<uint32_t>(random() % 2), {random() % 6}, static_cast<int64_t>(random() % 6)};
      claim.range.end = claim.range.begin + 1 + random() % 4;
      claim.end_us = claim.begin_us + 1 + static_cast<int64_t>(random() % 4);
      claim.version = random() % 3;
      claim.retained_share = random() % 4 == 0 ? 0 : 1;
    }
    const std::vector<Claim> normalized = normalize_claims(claims);
    ASSERT_EQ(normalize_claims(normalized), normalized);
    ASSERT_EQ(decode_claim_table(encode_claim_table(normalized)), normalized);
    for (int point = 0; point < 400; ++point) {
      const auto count_claims = [&](const std::vector<Claim>& list) {
        return count_covering_claims(list, point % 2, point / 4 % 10, point / 40, point / 2 % 2);
      };
      ASSERT_EQ(count_claims(normalized), std::min(count_claims(claims), 1)) << round;
    }
  }
}

}  // namespace
}  // namespace flowstitch
