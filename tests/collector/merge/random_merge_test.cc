// Sends packets on random walks past routers with skewed clocks and changing ranges, then compares
// merge with the packets that were sent.
#include <gtest/gtest.h>
#include <xxhash.h>

#include <atomic>
#include <fstream>
#include <random>
#include <set>
#include <thread>

#include "collector/merge/epoch_merger.h"
#include "collector/merge/merge_service.h"
#include "common/flow/discard_bucket.h"
#include "common/flow/translation.h"
#include "common/protocol/translated_prefixes.h"
#include "tests/collector/merge/merged_rows.h"
#include "tests/support/bounds_manifest.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/record_builder.h"
#include "tests/support/run_candidates.h"

namespace flowstitch::collector {
namespace {

// Short epochs and small integers make exact ties at the guard interval frequent.
constexpr Timing kShortTiming{.epoch_us = 60, .clock_error_us = 2, .path_delay_us = 1};
constexpr Epoch kFirstEpoch = 1'000'000;
constexpr Epoch kEpochCount = 3;
constexpr RouterId kRouterCount = 5;
constexpr uint32_t kFlowCount = 120;
constexpr int64_t kMaxHopCount = 12;

// A packet as one router sees it.
struct Observation {
  Context context;
  TtlRange ttl;
  int64_t time_us = 0;
  uint64_t size = 0;
};

class RandomNetwork {
 public:
  explicit RandomNetwork(uint64_t seed) : random_(seed) {
    for (RouterId router = 0; router < kRouterCount; ++router) {
      // Within the bound, beyond it, and unusable.
      constexpr std::array<int64_t, 8> kErrorsUs = {2, 2, 2, 2, 2, 3, 20, 40};
      const int64_t error_us = kErrorsUs[draw_integer(kErrorsUs.size())];
      clock_errors_us_[router] = error_us;
      clock_offsets_us_[router] = (draw_integer(3) - 1) * error_us;
    }
    for (uint32_t index = 0; index < kFlowCount; ++index) send_flow(make_flow_key(index * 97));
    for (const auto& [owner, records] : batches_) {
      save_batches(store, {.epoch = owner.first, .clock_error_us = clock_errors_us_[owner.second]},
                   records);
    }
  }

  // Adds manifests and translation records, whose statements need not be true of the packets.
  void add_random_evidence() {
    const std::vector<EpochDigest> epochs = store.list_local_epochs(0, INT64_MAX);
    for (const EpochDigest& entry : epochs) {
      for (RouterId router = 0; router < kRouterCount; ++router) {
        if (draw_integer(5) > 0) save_manifest(entry.epoch, router);
        std::vector<FlowRecord> translations = batches_[{entry.epoch, router}];
        std::erase_if(translations, [&](const FlowRecord&) { return draw_integer(20) > 0; });
        for (FlowRecord& record : translations)
          record.context = {kTranslationHop, router, draw_integer(2) ? kNoRouter : kDiscardHop};
        save_batches(store, {.epoch = entry.epoch, .sequence = 1}, translations);
      }
    }
  }

  MemoryObjectStore store;

 private:
  int64_t draw_integer(int64_t limit) { return static_cast<int64_t>(random_() % limit); }

  void save_manifest(Epoch epoch, RouterId router) {
    pb::Manifest manifest;
    manifest.set_format_version(2);
    manifest.set_retained_share(1);
    manifest.add_versions()->set_end_us(kShortTiming.get_end_us(epoch));
    manifest.add_batches();
    manifest.mutable_discards()->set_includes_previous_epoch(draw_integer(2) == 0);
    TranslatedPrefixes prefixes;
    prefixes.set_raises_ttls(draw_integer(30) == 0);
    const bool has_translations = draw_integer(6) == 0;
    for (uint32_t index = 0; index < kFlowCount; ++index) {
      const FlowKey key = make_flow_key(index * 97);
      FlowKey received = key;
      received.dst_addr[0] ^= 1;
      if (has_translations && draw_integer(3) == 0) prefixes.add_translation(received, key);
      if (draw_integer(1000) == 0) prefixes.add_tunnel_peer(key);
      if (draw_integer(3) == 0)
        manifest.mutable_discards()->add_uncertain_buckets(compute_discard_bucket(key));
    }
    if (!prefixes.is_empty()) {
      *manifest.mutable_key_changes()->add_translators() =
          prefixes.encode_prefixes(static_cast<RouterId>(draw_integer(kRouterCount)));
    }
    store.write_quorum(
        {{epoch, ObjectKind::kManifest, router}, SharedBytes(manifest.SerializeAsString())});
  }

  // Packet `index` has 2^index bytes, so a sum of bytes shows whether a packet is in it twice.
  void send_flow(const FlowKey& key) {
    records_.clear();
    recording_routers_ = draw_integer(1 << kRouterCount);
    const bool has_labels = draw_integer(4) == 0;
    uint8_t initial_ttl = 60;
    int64_t time_us =
        kShortTiming.get_start_us(kFirstEpoch) + draw_integer(kEpochCount * kShortTiming.epoch_us);
    for (int64_t index = draw_integer(40); index >= 0; --index, time_us += 1 + draw_integer(9)) {
      if (draw_integer(5) == 0) recording_routers_ ^= 1 << draw_integer(kRouterCount);
      if (draw_integer(8) == 0) initial_ttl = 58 + draw_integer(5);
      forward_packet(
          {.ttl = {initial_ttl, initial_ttl}, .time_us = time_us, .size = uint64_t{1} << index},
          has_labels);
    }
    for (auto& [owner, record] : records_) {
      record.key = key;
      record.context = owner.second;
      batches_[{owner.first, owner.second.router}].push_back(record);
    }
  }

  // A walk that stays at a router leaves the network and enters it again.
  void forward_packet(Observation packet, bool has_labels) {
    Context& context = packet.context = {.router = static_cast<RouterId>(draw_integer(2))};
    TtlRange& ttl = packet.ttl;
    std::set<RouterId> slow_path;  // The routers since the last hop that took the whole path delay.
    for (int64_t hop_count = draw_integer(draw_integer(8) == 0 ? kMaxHopCount : 3); hop_count > 0;
         --hop_count) {
      const auto next_router = static_cast<RouterId>(draw_integer(kRouterCount));
      const bool reenters = next_router == context.router;
      context.next = reenters ? kNoRouter : next_router;
      observe_packet(packet);
      const bool closes_loop = reenters || slow_path.contains(next_router);
      if ((closes_loop || slow_path.empty()) && draw_integer(4) != 0) {
        packet.time_us += kShortTiming.path_delay_us;
        slow_path = {context.router};
      }
      if (!slow_path.empty()) slow_path.insert(next_router);
      context = {reenters ? kNoRouter : context.router, next_router};
      if (hop_count == 1 && draw_integer(4) == 0) {
        context.next = kDiscardHop;
      } else if (has_labels) {
        ttl.label = (ttl.label == 0 ? ttl.max : ttl.label) - 1;
      } else {
        ttl.max = --ttl.min;
      }
    }
    observe_packet(packet);
  }

  void observe_packet(const Observation& packet) {
    if ((recording_routers_ >> packet.context.router & 1) == 0) return;
    const int64_t local_us = packet.time_us + clock_offsets_us_[packet.context.router];
    const auto [entry, is_new] =
        records_.try_emplace({kShortTiming.get_epoch(local_us), packet.context});
    std::vector<RecordPart>& parts = entry->second.parts;
    if (!is_new && (parts.back().ttl != packet.ttl || draw_integer(4) == 0)) {
      if (parts.size() == kMaxPartCount) return;
      parts.emplace_back();
    }
    entry->second.tcp_flags |= 1 << draw_integer(8);
    parts.back().ttl = packet.ttl;
    add_counters({1, packet.size, local_us, local_us}, parts.back());
  }

  std::mt19937_64 random_;
  std::array<int64_t, kRouterCount> clock_errors_us_{};
  std::array<int64_t, kRouterCount> clock_offsets_us_{};
  int64_t recording_routers_ = 0;                            // One bit per router.
  std::map<std::pair<Epoch, Context>, FlowRecord> records_;  // Of the current flow.
  std::map<std::pair<Epoch, RouterId>, std::vector<FlowRecord>> batches_;
};

void check_records(const FlowRow& flow, const std::vector<FlowRow>& all_records) {
  std::vector<FlowRow> records;
  std::ranges::copy_if(all_records, std::back_inserter(records),
                       [&](const FlowRow& row) { return row.key == flow.key; });
  const auto contributor_count = std::ranges::count_if(records, &FlowRow::merged_packets);
  const auto status = contributor_count == 1 ? RecordStatus::kUnique : RecordStatus::kJoined;
  FlowRow total;
  for (const FlowRow& record : records) {
    EXPECT_EQ(record.status, record.merged_packets > 0 ? status : RecordStatus::kDuplicate);
    total.merged_packets += record.merged_packets;
    total.merged_bytes += record.merged_bytes;
    total.unproven_bytes += record.counters.bytes - record.merged_bytes;
    total.tcp_flags |= record.tcp_flags;
  }
  EXPECT_EQ(flow.counters.packets, total.merged_packets);
  EXPECT_EQ(flow.counters.bytes, total.merged_bytes);
  EXPECT_EQ(flow.unproven_bytes, total.unproven_bytes);
  EXPECT_EQ(flow.tcp_flags, total.tcp_flags);
}

void check_epoch(RandomNetwork& network, Epoch epoch, std::map<FlowKey, Counters>& totals) {
  const MergeInput input{network.store.read_local(epoch), network.store.read_local(epoch - 1)};
  const std::string overlay = merge_epoch(input, kShortTiming, {});
  ASSERT_TRUE(overlay == merge_epoch(input, kShortTiming, {},
                                     {{3}, /*partition_size=*/1, /*max_loaded_count=*/32}))
      << "the options changed the result";

  const MergedEpoch merged(input, SharedBytes(overlay));
  const std::vector<FlowRow> records = read_rows(merged, RowKind::kRecords);
  ASSERT_EQ(records.size(), merged.get_record_count());
  std::set<FlowKey> unseen_keys;
  for (const FlowRow& record : records) unseen_keys.insert(record.key);
  ASSERT_EQ(unseen_keys.size(), merged.get_flow_count());
  uint64_t byte_count = 0;
  for (const FlowRow& flow : read_rows(merged, RowKind::kFlows)) {
    ASSERT_EQ(unseen_keys.erase(flow.key), 1);
    check_records(flow, records);
    add_counters(flow.counters, totals[flow.key]);
    byte_count += flow.counters.bytes;
  }
  EXPECT_EQ(merged.get_byte_count(), byte_count);
  EXPECT_TRUE(unseen_keys.empty());
}

TEST(RandomMergeTest, CountsNoPacketTwiceOnAnyWalk) {
  for (uint64_t seed = 0; seed < 80 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomNetwork network(seed);
    std::map<FlowKey, Counters> totals;
    for (const EpochDigest& entry : network.store.list_local_epochs(0, INT64_MAX)) {
      check_epoch(network, entry.epoch, totals);
    }
    ASSERT_GT(
        std::ranges::count_if(totals, [](const auto& entry) { return entry.second.packets > 1; }),
        kFlowCount / 4);
    for (const auto& [key, total] : totals) ASSERT_EQ(std::popcount(total.bytes), total.packets);
  }
}

// A run of one epoch is saved with the `earlier` bounds, and the collector now has the `later`
// ones.
size_t count_flows_with_repeated_packets(const Timing& earlier, const Timing& later) {
  constexpr Epoch kSavedEpoch = kFirstEpoch + 1;
  size_t flow_count = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    RandomNetwork network(seed);
    MemoryObjectStore& store = network.store;
    HistoryBuilder histories{later, {{"a"}}, {true}};
    MergeService service(later, store, histories);
    const MergeInput saved_input = service.read_local_input(kSavedEpoch);
    const std::string path = store.get_cache_directory(kSavedEpoch) + "/saved.run";
    std::ofstream(path) << write_test_run({&saved_input, 1}, earlier);
    store.saved_runs[path] = {kSavedEpoch, kSavedEpoch};

    std::map<FlowKey, Counters> totals;
    for (Epoch epoch = kFirstEpoch; epoch < kFirstEpoch + kEpochCount; ++epoch) {
      const MergeInput input = service.read_local_input(epoch);
      std::vector identities = {input.get_identity()};
      const Timing& timing = open_runs(store, later, identities).empty() ? later : earlier;
      const MergedEpoch merged(input, SharedBytes(merge_epoch(input, timing, {})));
      EXPECT_EQ(service.read_statuses(epoch, epoch).at(0).revision, merged.get_revision());
      for (const FlowRow& flow : read_rows(merged, RowKind::kFlows))
        add_counters(flow.counters, totals[flow.key]);
    }
    flow_count += std::ranges::count_if(totals, [](const auto& entry) {
      return static_cast<uint64_t>(std::popcount(entry.second.bytes)) != entry.second.packets;
    });
  }
  return flow_count;
}

TEST(RandomMergeTest, CountsNoPacketTwiceAcrossAChangeOfTheBounds) {
  constexpr Timing kWiderTiming{.epoch_us = 60, .clock_error_us = 4, .path_delay_us = 2};
  EXPECT_EQ(count_flows_with_repeated_packets(kWiderTiming, kWiderTiming), 0);
  EXPECT_EQ(count_flows_with_repeated_packets(kShortTiming, kWiderTiming), 0);
  EXPECT_EQ(count_flows_with_repeated_packets(kWiderTiming, kShortTiming), 0);
}

// The epochs alternate between two bounds. Each is merged by a collector with its own, which then
// changes to the other ones.
TEST(RandomMergeTest, EpochsKeepTheirStatedBoundsAndCountNoPacketTwice) {
  constexpr std::array kTimings = {kShortTiming, Timing{60, 4, 2}};
  for (uint64_t seed = 0; seed < 80; ++seed) {
    SCOPED_TRACE(seed);
    RandomNetwork network(seed);
    std::map<FlowKey, Counters> totals;
    for (Epoch epoch = kFirstEpoch - 1; epoch < kFirstEpoch + kEpochCount; ++epoch) {
      const Timing& timing = kTimings[(epoch + seed) % 2];
      network.store.write_quorum(make_bounds_manifest(epoch, timing));
      if (epoch < kFirstEpoch) continue;
      const MergeInput input{network.store.read_local(epoch), network.store.read_local(epoch - 1)};
      const std::string overlay = merge_epoch(input, timing, {});
      ASSERT_TRUE(overlay == merge_epoch(input, kTimings[(epoch + seed + 1) % 2], {}));
      for (const FlowRow& flow :
           read_rows(MergedEpoch(input, SharedBytes(overlay)), RowKind::kFlows))
        add_counters(flow.counters, totals[flow.key]);
    }
    for (const auto& [key, total] : totals) ASSERT_EQ(std::popcount(total.bytes), total.packets);
  }
}

// The epoch's manifest changes its bounds, and the previous epoch's then makes both equal.
TEST(RandomMergeTest, ALateManifestWithOtherBoundsGivesANewRevisionAndMerge) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    RandomNetwork network(seed);
    constexpr Epoch kMergedEpoch = kFirstEpoch + 1;
    const auto read_input = [&] {
      return MergeInput{network.store.read_local(kMergedEpoch),
                        network.store.read_local(kMergedEpoch - 1)};
    };
    EpochMerger merger(kMergedEpoch, kShortTiming, {});
    merger.merge_objects(read_input(), {});
    for (const Epoch epoch : {kMergedEpoch, kMergedEpoch - 1}) {
      const uint64_t former_revision = read_input().compute_revision(kShortTiming);
      network.store.write_quorum(make_bounds_manifest(epoch, Timing{60, 4, 2}));
      const MergeInput input = read_input();
      ASSERT_NE(input.compute_revision(kShortTiming), former_revision);
      ASSERT_TRUE(merger.merge_objects(input, {}) == merge_epoch(input, kShortTiming, {}));
    }
  }
}

// A revision names one result in every release. The digest is from a merger without KeyJoiner's
// time proofs, which read all records of a flow unless their TTLs were equal.
TEST(RandomMergeTest, GivesTheOverlaysOfEarlierReleases) {
  uint64_t digest = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    RandomNetwork network(seed);
    network.add_random_evidence();
    for (Epoch epoch = kFirstEpoch; epoch < kFirstEpoch + kEpochCount; ++epoch) {
      const MergeInput input{network.store.read_local(epoch), network.store.read_local(epoch - 1)};
      const std::string overlay = merge_epoch(input, kShortTiming, {});
      const SectionReader sections(overlay, kOverlayFormat);
      for (size_t index = 0; index < sections.get_section_count(); ++index) {
        std::string_view section = sections.read_section(index);
        if (index == kOverlayHeaderSection) section = section.substr(0, sizeof(OverlayHeader));
        digest = XXH3_64bits_withSeed(section.data(), section.size(), digest);
      }
    }
  }
  EXPECT_EQ(digest, 15273018050882732417U);
}

MergeInput make_input(Epoch epoch, std::vector<StoredObject> objects) {
  std::ranges::sort(objects, {}, &StoredObject::id);
  const auto first = std::ranges::partition_point(
      objects, [&](const StoredObject& object) { return object.id.epoch < epoch; });
  return {std::make_shared<EpochSnapshot>(EpochSnapshot{epoch, 0, {first, objects.end()}}),
          std::make_shared<EpochSnapshot>(EpochSnapshot{epoch - 1, 0, {objects.begin(), first}})};
}

TEST(RandomMergeTest, GivesTheSameOverlayInAnyOrderOfArrival) {
  constexpr Epoch kMergedEpoch = kFirstEpoch + 1;
  for (uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    RandomNetwork network(seed);
    network.add_random_evidence();
    std::vector<StoredObject> objects = network.store.read_local(kMergedEpoch)->objects;
    std::ranges::copy(network.store.read_local(kMergedEpoch - 1)->objects,
                      std::back_inserter(objects));
    std::mt19937_64 random(seed);
    std::ranges::shuffle(objects, random);
    EpochMerger merger(kMergedEpoch, kShortTiming, {});
    for (int count = 1; count <= std::ssize(objects); ++count) {
      // A request may have pinned an earlier snapshot.
      const int end = random() % 8 == 0 ? count / 2 : count;
      const MergeInput input = make_input(kMergedEpoch, {objects.begin(), objects.begin() + end});
      ASSERT_TRUE(merger.merge_objects(input, {}) == merge_epoch(input, kShortTiming, {}))
          << "seed " << seed << " with " << end << " objects";
    }
  }
}

// The objects of three epochs arrive in any order, while two threads read. Memory runs out now and
// then, and some batches are corrupt at first.
void check_concurrent_merges(uint64_t seed) {
  RandomNetwork network(seed);
  network.add_random_evidence();
  constexpr Epoch kLastEpoch = kFirstEpoch + kEpochCount - 1;
  std::vector<StoredObject> objects;
  for (const auto& snapshot : network.store.read_retained(kFirstEpoch, kLastEpoch))
    std::ranges::copy(snapshot->objects, std::back_inserter(objects));
  std::mt19937_64 random(seed);
  std::ranges::shuffle(objects, random);

  std::map<std::pair<Epoch, uint64_t>, std::string> expected_overlays;  // By revision.
  MemoryObjectStore intact_store;
  for (const StoredObject& object : objects) {
    intact_store.write_quorum(object);
    for (const Epoch epoch : {object.id.epoch, object.id.epoch + 1}) {
      const MergeInput input{intact_store.read_local(epoch), intact_store.read_local(epoch - 1)};
      expected_overlays[{epoch, input.compute_revision(kShortTiming)}] =
          merge_epoch(input, kShortTiming, {});
    }
  }

  MemoryObjectStore store;
  HistoryBuilder histories{kShortTiming, {{"a"}}, {true}};
  std::atomic<int> remaining_task_count = -1;
  const auto read_used_bytes = [&] { return remaining_task_count-- == 0 ? UINT64_MAX : 0; };
  MergeService service(kShortTiming, store, histories,
                       {.threads = {2},
                        .memory_limit_bytes = uint64_t{1} << (18 + seed % 3),
                        .read_used_bytes = read_used_bytes});
  const auto check_overlays = [&](Epoch first, Epoch last) {
    for (const MergedEpochPointer& merged : service.read_epochs(first, last)) {
      EXPECT_TRUE(merged->get_overlay().view() ==
                  expected_overlays.at({merged->get_epoch(), merged->get_revision()}));
    }
  };
  const auto try_run = [](const std::function<void()>& run) {
    try {
      run();
    } catch (const UnavailableError&) {
      return false;
    }
    return true;
  };
  const auto read_until_stopped = [&](const std::stop_token& stop, Epoch first, Epoch last) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(1)))
      try_run([&] { check_overlays(first, last); });
  };
  const std::array readers = {std::jthread(read_until_stopped, kFirstEpoch, kLastEpoch),
                              std::jthread(read_until_stopped, kLastEpoch, kLastEpoch)};
  for (const StoredObject& object : objects) {
    const auto run_overlay_step = [&] {
      const MergeInput input = service.read_local_input(object.id.epoch + random() % 2);
      if (input.get_batches().empty()) return;
      if (random() % 2 == 0) service.decode_arrivals(input);
      if (random() % 2 == 0) service.prepare_epoch(input);
    };
    if (object.id.kind == ObjectKind::kBatch && random() % 4 == 0) {
      std::string flipped(object.content.view());
      flipped[random() % flipped.size()] ^= 1;
      store.write_quorum({object.id, SharedBytes(flipped)});
      try_run(run_overlay_step);
    }
    store.write_quorum(object);
    if (random() % 4 == 0) remaining_task_count = static_cast<int>(random() % 300);
    try_run(run_overlay_step);
    try_run([&] { check_overlays(object.id.epoch, object.id.epoch); });
  }
  remaining_task_count = -1;
  check_overlays(kFirstEpoch, kLastEpoch);
}

TEST(RandomMergeTest, ServiceGivesTheSameOverlaysDespiteConcurrentReadsAndFailedMerges) {
  for (uint64_t seed = 0; seed < 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    check_concurrent_merges(seed);
  }
}

}  // namespace
}  // namespace flowstitch::collector
