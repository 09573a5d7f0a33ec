// Merges the records that real samplers make of flows with varying TTLs or translated addresses.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "collector/merge/epoch_merger.h"
#include "common/flow/discard_bucket.h"
#include "common/flow/translation.h"
#include "common/protocol/manifest.pb.h"
#include "router/sampling/sampler.h"
#include "tests/collector/merge/merged_rows.h"
#include "tests/support/frame_builder.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {
namespace {

constexpr Timing kSampledTiming;
constexpr Epoch kSampledEpoch = 30'000'000;
constexpr FlowKey kUdpKey{.src_addr = {10, 0, 0, 1}, .dst_port = 9, .protocol = IPPROTO_UDP};
constexpr Context kTransitContext{0, 1, 2};

struct Pass {
  int64_t offset_us = 0;  // From the start of kSampledEpoch, and less than two epochs.
  int ttl = 0;
  int identification = 0;
  Context context = kTransitContext;
  FlowKey key = kUdpKey;
};

void sample_pass(const Pass& pass, router::Sampler& sampler) {
  Frame frame = build_ip_headers(pass.key, 1000);
  store_big_endian_16(frame, 4, pass.identification);
  frame[8] = pass.ttl;
  // The empty frame shifts the index of the packet in its batch.
  const std::array<router::Packet, 2> packets = {
      {{},
       {kSampledTiming.get_start_us(kSampledEpoch) + pass.offset_us, frame.data(),
        static_cast<uint16_t>(frame.size()), router::kLinkTypeRawIp, pass.context.previous,
        pass.context.next}}};
  sampler.process_packets(packets);
}

// `is_certain` states that no packet which counts as discarded can have left.
pb::Manifest make_discard_manifest(bool is_certain) {
  pb::Manifest manifest;
  manifest.set_format_version(1);
  manifest.mutable_discards()->set_includes_previous_epoch(true);
  if (!is_certain)
    manifest.mutable_discards()->add_uncertain_buckets(compute_discard_bucket(kUdpKey));
  return manifest;
}

// The router owns all hashes on the contexts of its forwarded packets.
void record_passes(RouterId router, const std::vector<Pass>& passes, const pb::Manifest& manifest,
                   ObjectStore& store) {
  router::RouterVersion version{.number = 1};
  for (const Pass& pass : passes) {
    if (is_translation(pass.context)) continue;
    version.ranges[pack_hops(pass.context.previous, pass.context.next)] = {{0, kHashSpaceSize}};
  }
  router::Sampler sampler({.router = router, .record_budget = 1000}, {});
  sampler.set_claims({{version.number, version.ranges}});
  for (const Epoch index : {0, 1}) {
    sampler.start_epoch(kSampledTiming.get_start_us(kSampledEpoch + index));
    for (const Pass& pass : passes) {
      if (kSampledTiming.get_epoch(pass.offset_us) == index) sample_pass(pass, sampler);
    }
    std::vector<FlowRecord> records;
    sampler.visit_records([&](const FlowRecord& record) { records.push_back(record); });
    save_batches(store, {.epoch = kSampledEpoch + index}, records);
    store.write_quorum({{kSampledEpoch + index, ObjectKind::kManifest, router},
                        SharedBytes(manifest.SerializeAsString())});
  }
}

// The merged packets of each key that has a row in either epoch. Each router saves `manifest`.
std::map<FlowKey, uint64_t> merge_passes(
    std::vector<Pass> passes, const pb::Manifest& manifest = make_discard_manifest(false)) {
  std::ranges::stable_sort(passes, {}, &Pass::offset_us);
  std::map<RouterId, std::vector<Pass>> passes_by_router;
  for (const Pass& pass : passes) passes_by_router[pass.context.router].push_back(pass);
  MemoryObjectStore store;
  for (const auto& [router, own_passes] : passes_by_router)
    record_passes(router, own_passes, manifest, store);
  std::map<FlowKey, uint64_t> packet_counts;
  for (const EpochDigest& entry : store.list_local_epochs(0, INT64_MAX)) {
    const MergeInput input{store.read_local(entry.epoch), store.read_local(entry.epoch - 1)};
    const MergedEpoch merged(input, SharedBytes(merge_epoch(input, kSampledTiming, {})));
    for (const FlowRow& row : read_rows(merged, RowKind::kFlows))
      packet_counts[row.key] += row.counters.packets;
  }
  return packet_counts;
}

// 1,000 packets within 5 s of the boundary between the epochs.
std::vector<Pass> generate_passes(const std::function<int(int index)>& get_ttl) {
  std::vector<Pass> passes;
  for (int index = 0; index < 1000; ++index)
    passes.push_back({55 * kSecondUs + 10 * kMillisecondUs * index, get_ttl(index), 1 + index});
  return passes;
}

TEST(SampledMergeTest, CountsAFlowWithAlternatingTtlsExactly) {
  for (const int other_ttl : {62, 30, 128, 255}) {
    for (const int run_length : {1, 7, 150, 499}) {
      const auto get_ttl = [&](int index) { return index / run_length % 2 == 0 ? 64 : other_ttl; };
      EXPECT_EQ(merge_passes(generate_passes(get_ttl))[kUdpKey], 1000)
          << other_ttl << " " << run_length;
    }
  }
}

TEST(SampledMergeTest, CountsRepeatedTraceroutesAndRandomTtlsExactly) {
  EXPECT_EQ(merge_passes(generate_passes([](int index) { return 1 + index % 30; }))[kUdpKey], 1000);
  std::mt19937 random(1);
  std::vector<Pass> passes = generate_passes([&](int) { return 30 + random() % 200; });
  EXPECT_EQ(merge_passes(passes)[kUdpKey], 1000);
  for (Pass& pass : passes) pass.offset_us /= 1000;
  EXPECT_EQ(merge_passes(passes)[kUdpKey], 1000);
}

TEST(SampledMergeTest, CountsALoopingFlowWithAlternatingTtlsOnce) {
  for (const int64_t lap_us : {int64_t{0}, kMillisecondUs, 2 * kSampledTiming.path_delay_us}) {
    std::vector<Pass> passes;
    for (const Pass& pass : generate_passes([](int index) { return 64 - index % 2 * 2; })) {
      for (int lap = 0; lap < 2; ++lap)
        passes.push_back({pass.offset_us + lap * lap_us, pass.ttl - 2 * lap, pass.identification});
    }
    const uint64_t packet_count = merge_passes(passes)[kUdpKey];
    EXPECT_LE(packet_count, 1000) << lap_us;
    EXPECT_GE(packet_count, 990) << lap_us;
  }
}

TEST(SampledMergeTest, KeepsTheMostFrequentTtlOfIndistinguishablePackets) {
  for (const int identification : {0, 7}) {
    std::vector<Pass> passes = generate_passes([](int index) { return index % 10 == 0 ? 64 : 60; });
    for (Pass& pass : passes) {
      pass.offset_us -= 10 * kSecondUs;
      pass.identification = identification;
    }
    EXPECT_EQ(merge_passes(passes)[kUdpKey], 900) << identification;
  }
}

TEST(SampledMergeTest, CountsNoPassTwiceThatTheHistoryHasEvicted) {
  constexpr int kPacketCount = 60'000;
  std::vector<Pass> passes = {{0, 60, UINT16_MAX}};
  for (int index = 1; index < kPacketCount; ++index) {
    passes.push_back({index, 64, index});
    passes.push_back({kPacketCount + index, 60, index});
  }
  EXPECT_EQ(merge_passes(passes)[kUdpKey], kPacketCount);
}

TEST(SampledMergeTest, CountsTranslatedPacketsUnderTheirOriginalKeyOnly) {
  FlowKey translated_key = kUdpKey;
  translated_key.src_port = 5000;
  for (const bool has_later_owner : {false, true}) {
    std::vector<Pass> passes;
    for (const Pass& pass : generate_passes([](int index) { return index < 600 ? 50 : 64; })) {
      const int64_t time_us = pass.offset_us;
      passes.push_back({time_us, pass.ttl, 0, {0, 1, kNoRouter}});
      passes.push_back({time_us, pass.ttl - 1, 0, {kTranslationHop, 1, kNoRouter}, translated_key});
      if (!has_later_owner) continue;
      passes.push_back({time_us + kSampledTiming.path_delay_us,
                        pass.ttl - 1,
                        0,
                        {1, 2, kNoRouter},
                        translated_key});
    }
    EXPECT_EQ(merge_passes(passes), (std::map<FlowKey, uint64_t>{{kUdpKey, 1000}}));
  }
}

TEST(SampledMergeTest, KeepsTheRowOfAFlowWhoseKeyATranslatedOneGets) {
  for (const int direct_count : {0, 1, 3}) {
    std::vector<Pass> passes;
    for (int index = 0; index < 3 + direct_count; ++index) {
      const int64_t time_us = index % 3 * kSecondUs;
      if (index < 3) passes.push_back({time_us, 62, 0, {kTranslationHop, 1, kNoRouter}});
      // Two routers record the key, as during a change of versions.
      passes.push_back({time_us, 62, 0, {1, 2, 3}});
      passes.push_back({time_us, 61, 0, {2, 3, kNoRouter}});
    }
    std::map<FlowKey, uint64_t> expected;
    if (direct_count > 0) expected[kUdpKey] = 0;
    EXPECT_EQ(merge_passes(passes), expected) << direct_count;
  }
}

TEST(SampledMergeTest, AddsThePacketsThatOneRouterForwardsAndDiscards) {
  for (const Context& context : {Context{0, 1, kNoRouter}, Context{0, 1, 2}}) {
    std::vector<Pass> passes = generate_passes([](int) { return 62; });
    for (Pass& pass : passes) {
      pass.context = context;
      if (pass.identification % 3 == 0) pass.context.next = kDiscardHop;
    }
    EXPECT_EQ(merge_passes(passes)[kUdpKey], 1000) << context.next;
  }
}

TEST(SampledMergeTest, CountsAPacketOnceThatEntersOnABridgeAndItsPort) {
  const std::vector<Pass> passes = {{0, 64, 1, {kNoRouter, 1, kDiscardHop}},
                                    {0, 64, 1, {kNoRouter, 1, 2}}};
  EXPECT_EQ(merge_passes(passes)[kUdpKey], 1);
}

// Release 0.5.0 records both arrivals, and its manifests have no discards.
TEST(SampledMergeTest, CountsAPacketOnceThatAnOldRouterReceivesOnABridgeAndItsPort) {
  const std::vector<Pass> passes = {{0, 64, 1, {0, 1, kDiscardHop}}, {0, 64, 1, {0, 1, 2}}};
  EXPECT_EQ(merge_passes(passes, {})[kUdpKey], 1);
}

// Router 1 holds every tenth packet for 2 s. It counts those as discarded, and they leave after
// all.
TEST(SampledMergeTest, CountsAFlowWithDelayedPacketsExactly) {
  for (const int packet_count : {1, 100}) {
    std::vector<Pass> passes;
    for (int index = 0; index < packet_count; ++index) {
      int64_t time_us = index * 50 * kMillisecondUs;
      if (index % 10 == 0) {
        passes.push_back({time_us, 64, 0, {kNoRouter, 1, kDiscardHop}});
        time_us += 2 * kSecondUs;
        passes.push_back({time_us, 63, 0, {kTranslationHop, 1, kDiscardHop}});
      }
      passes.push_back({time_us, 63, 0, {1, 2, kNoRouter}});
    }
    EXPECT_EQ(merge_passes(passes)[kUdpKey], packet_count);
  }
}

// Expected to fail: router 1 holds the first packet across the boundary between the epochs.
TEST(SampledMergeTest, OmitsPacketsThatFollowOneThatWasDelayedIntoTheirEpoch) {
  const int64_t start_us = kSampledTiming.epoch_us;
  std::vector<Pass> passes = {{start_us - kSecondUs, 64, 0, {kNoRouter, 1, kDiscardHop}},
                              {start_us, 63, 0, {kTranslationHop, 1, kNoRouter}}};
  for (int index = 0; index < 10; ++index)
    passes.push_back({start_us + index * kMillisecondUs, 63, 0, {1, 2, kNoRouter}});
  const uint64_t packet_count = merge_passes(passes)[kUdpKey];
  EXPECT_LE(packet_count, 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(packet_count, 10), "packet_count");
}

// The ingress router 0 discards a third of the packets, and `owner` records the others.
std::vector<Pass> generate_ingress_discards(const Context& owner) {
  std::vector<Pass> passes = generate_passes([](int) { return 63; });
  for (Pass& pass : passes) {
    pass.context = pass.identification % 3 == 0 ? Context{kNoRouter, 0, kDiscardHop} : owner;
    pass.ttl -= pass.context.router;
  }
  return passes;
}

TEST(SampledMergeTest, AddsThePacketsThatAQueueDropsAtOrBeforeTheFlowsOwner) {
  for (const Context& owner : {Context{kNoRouter, 0, 1}, kTransitContext}) {
    EXPECT_EQ(merge_passes(generate_ingress_discards(owner), make_discard_manifest(true))[kUdpKey],
              1000)
        << owner.router;
  }
}

TEST(SampledMergeTest, AddsTheFewPacketsThatAnEarlierQueueDelivers) {
  for (const Context& owner : {kTransitContext, Context{0, 1, kDiscardHop}}) {
    std::vector<Pass> passes = generate_passes([](int) { return 63; });
    for (Pass& pass : passes) {
      pass.context = pass.identification % 4 == 0 ? owner : Context{kNoRouter, 0, kDiscardHop};
      pass.ttl -= pass.context.router;
    }
    EXPECT_EQ(merge_passes(passes, make_discard_manifest(true))[kUdpKey], 1000) << owner.next;
  }
}

// Each packet counts as discarded at the ingress, and reaches the owner after all.
TEST(SampledMergeTest, CountsAFlowOnceWhosePacketsAreAllUncertainDiscards) {
  std::vector<Pass> passes;
  for (const Pass& pass : generate_passes([](int) { return 63; })) {
    passes.push_back({pass.offset_us, 63, pass.identification, {kNoRouter, 0, kDiscardHop}});
    passes.push_back({pass.offset_us + 120 * kMillisecondUs, 62, pass.identification});
  }
  const uint64_t packet_count = merge_passes(passes)[kUdpKey];
  EXPECT_LE(packet_count, 1000);
  EXPECT_GE(packet_count, 992);  // The first three clock errors of an epoch are unproven.
}

// Expected to fail: a packet that has not left in time may be the one that the owner has recorded.
TEST(SampledMergeTest, OmitsTheDroppedPacketsOfAFlowThatAlsoHasAnUncertainDiscard) {
  const uint64_t packet_count = merge_passes(generate_ingress_discards(kTransitContext))[kUdpKey];
  EXPECT_LE(packet_count, 1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(packet_count, 1000), "packet_count");
}

// Expected to fail: the manifest of an epoch with a crash has no discards.
TEST(SampledMergeTest, OmitsTheDroppedPacketsOfARouterThatHasCrashed) {
  const uint64_t packet_count =
      merge_passes(generate_ingress_discards(kTransitContext), {})[kUdpKey];
  EXPECT_LE(packet_count, 1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(packet_count, 1000), "packet_count");
}

// Expected to fail: the delayed packets may also be in the ingress router's forwarded part.
TEST(SampledMergeTest, OmitsTheDelayedPacketsOfAFlowThatItsIngressOwns) {
  const uint64_t packet_count = merge_passes(generate_ingress_discards({kNoRouter, 0, 1}))[kUdpKey];
  EXPECT_LE(packet_count, 1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(packet_count, 1000), "packet_count");
}

TEST(SampledMergeTest, CountsADroppedPacketOnceThatAnEarlierRouterHasRecorded) {
  const std::vector<Pass> passes = {{0, 64, 1, {kNoRouter, 0, 1}}, {0, 63, 1, {0, 1, kDiscardHop}}};
  EXPECT_EQ(merge_passes(passes, make_discard_manifest(true))[kUdpKey], 1);
}

TEST(SampledMergeTest, TrustsNoDiscardOfAPreviousEpochThatTheManifestExcludes) {
  const int64_t start_us = kSampledTiming.epoch_us;
  pb::Manifest manifest = make_discard_manifest(true);
  manifest.mutable_discards()->set_includes_previous_epoch(false);
  const std::vector<Pass> passes = {{start_us - 1, 64, 1, {kNoRouter, 0, kDiscardHop}},
                                    {start_us, 63, 1, kTransitContext}};
  EXPECT_EQ(merge_passes(passes, manifest)[kUdpKey], 1);
}

TEST(SampledMergeTest, CountsAPacketOnceWhoseTtlARouterRaisesBetweenTwoOwners) {
  pb::Manifest manifest;
  manifest.set_format_version(1);
  manifest.mutable_key_changes()->add_translators()->set_raises_ttls(true);
  for (const int64_t time_us : {kSecondUs, kSampledTiming.epoch_us - 1}) {
    for (const int later_ttl : {60, 64}) {
      const Pass first{time_us, 60, 1, {0, 1, 2}};
      Pass second{time_us + kSampledTiming.path_delay_us, later_ttl, 1, {2, 3, kNoRouter}};
      EXPECT_EQ(merge_passes({first, second}, manifest)[kUdpKey], 1) << time_us << " " << later_ttl;
      second.offset_us += kSecondUs;
      EXPECT_EQ(merge_passes({first, second}, manifest)[kUdpKey], 2) << time_us << " " << later_ttl;
    }
  }
}

// A known issue: router 1 translates the packet toward a scrubber, which returns it to router 2.
TEST(SampledMergeTest, CountsAPacketAgainAfterAScrubberWithoutItsTranslationRecord) {
  FlowKey translated_key = kUdpKey;
  translated_key.src_port = 5000;
  const size_t row_count = merge_passes({{0, 64, 0, {kNoRouter, 0, 1}},
                                         {0, 62, 0, {kNoRouter, 2, kNoRouter}, translated_key}})
                               .size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(row_count, 1), "row_count");
}

// Router 1 translates the packet on its way from the scrubber, or on its way there.
TEST(SampledMergeTest, CountsAPacketOnceThatIsTranslatedBeforeOrAfterAScrubber) {
  FlowKey translated_key = kUdpKey;
  translated_key.src_port = 5000;
  const Pass first{0, 64, 0, {0, 1, kNoRouter}};
  const std::vector<std::vector<Pass>> cases = {
      {first,
       {0, 62, 0, {kNoRouter, 1, kNoRouter}},
       {0, 61, 0, {kTranslationHop, 1, kNoRouter}, translated_key},
       {0, 61, 0, {1, 2, kNoRouter}, translated_key}},
      {first,
       {0, 63, 0, {kTranslationHop, 1, kNoRouter}, translated_key},
       {0, 62, 0, {kNoRouter, 2, kNoRouter}, translated_key}}};
  for (const std::vector<Pass>& passes : cases) {
    auto packet_counts = merge_passes(passes);
    EXPECT_EQ(packet_counts.size(), 1);
    EXPECT_EQ(packet_counts[kUdpKey], 1);
  }
}

TEST(SampledMergeTest, KeepsAFlowWhoseTranslationALaterRouterReverts) {
  const std::vector<Pass> passes = {{0, 64, 0, {0, 1, kNoRouter}},
                                    {0, 62, 0, {kTranslationHop, 2, kNoRouter}},
                                    {0, 62, 0, {2, 3, kNoRouter}}};
  EXPECT_EQ(merge_passes(passes)[kUdpKey], 1);
}

}  // namespace
}  // namespace flowstitch::collector
