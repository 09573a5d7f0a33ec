#include <fstream>
#include <random>

#include "collector/billing/billing_store.h"
#include "collector/capacity/traffic_rollup.h"
#include "collector/index/flow_index_builders.h"
#include "collector/index/flow_rollup.h"
#include "collector/totals/series_rows.h"
#include "tests/collector/totals/totals_fixture.h"

namespace flowstitch::collector {
namespace {

TEST_F(TotalsTest, RowsHaveSumsRatesPercentilesAndPeaks) {
  add_epochs(0, 105);  // Of 21 steps, the percentile discards one.
  EXPECT_EQ(read_columns({"source", "target", "packets", "bytes", "mean_bps", "p95_bps", "peak_bps",
                          "peak_start", "epoch_count", "incomplete_epoch_count"},
                         {{"kind", "links"}, {"match", "a"}}),
            "a,b,5565,556500,706,1306,1373,2027-01-01T01:40:00Z,105,0\n");
  EXPECT_EQ(read_columns(
                {"start", "protocol", "dst_port", "flows", "bytes", "epoch_count", "min_coverage"},
                {{"kind", "dst_ports"}, {"interval", "1h"}}),
            "2027-01-01T00:00:00Z,6,443,120,3660000,60,0.75\n"
            "2027-01-01T01:00:00Z,6,443,90,7470000,45,0.75\n");
  EXPECT_EQ(
      read_columns({"src_prefix", "bytes", "incomplete_epoch_count"}, {{"kind", "src_prefixes"}}),
      "192.0.2.0/24,11130000,0\n");
  EXPECT_EQ(read_columns({"router", "port", "direction", "bytes", "incomplete_epoch_count"},
                         {{"kind", "ports"}, {"match", "c"}, {"match", "egress"}, {"limit", "1"}}),
            "c,east,egress,556500,0\n");
  EXPECT_EQ(read_columns({"source", "target", "flows", "is_estimate"}, {}), "a,c,53.0,true\n");
}

TEST_F(TotalsTest, PairsHaveBytesFromTheEdgeSamplesEvenIfThoseAreLate) {
  add_epochs(55, 70);
  const auto add_samples = [&](Epoch offset) {
    const Epoch epoch = kNewYear + offset;
    const SampledPacket packet{.key = make_flow_key(offset), .length = 1500, .level = 5000};
    for (const RouterId router : {0, 2}) {
      EdgeSample sample;
      sample[router == 0 ? SampleDirection::kEntering : SampleDirection::kLeaving].packets = {
          packet};
      shards_[get_sample_shard(2, epoch)].store.write_quorum(
          {{epoch + 1, ObjectKind::kEdgeSample, router, 1, 1},
           SharedBytes(encode_edge_sample(sample))});
    }
  };
  for (Epoch offset = 55; offset < 64; ++offset) add_samples(offset);
  save_totals();
  const std::vector<std::string> columns = {"bytes", "sample_count", "incomplete_epoch_count"};
  EXPECT_EQ(read_columns(columns, {{"interval", "5m"}}), "7500,5,0\n6000,4,1\n0,0,5\n");
  add_samples(64);  // An object of the next step.
  expire_epochs(67);
  EXPECT_EQ(read_columns(columns, {{"interval", "5m"}}), "7500,5,0\n7500,5,0\n0,0,5\n");
}

TEST_F(TotalsTest, AnIntervalBelowFiveMinutesSumsRetainedEpochs) {
  add_epochs(0, 4);
  EXPECT_EQ(read_columns({"start", "bytes", "peak_bps"},
                         {{"kind", "protocols"}, {"interval", "2m"}, {"from", "3m"}}),
            "2027-01-01T00:00:00Z,4000,533\n2027-01-01T00:02:00Z,14000,1066\n");
}

TEST_F(TotalsTest, AnswersAreEqualBeforeSavingAfterSavingAndAfterExpiry) {
  add_epochs(0, 12);
  add_epochs(kDayEpochCount - 3, kDayEpochCount + 9);
  open_epoch_ += 20;
  const std::string expected = read_everything("5m");
  save_totals();
  EXPECT_EQ(count_objects(kFiveMinutes), 6);
  EXPECT_EQ(read_everything("5m"), expected);
  expire_epochs(open_epoch_ - 3);
  EXPECT_EQ(read_everything("5m"), expected);
  EXPECT_EQ(count_objects(kFiveMinutes), 6);
}

TEST_F(TotalsTest, ShortRetentionSavesPartsOfAStepAndKeepsLateRecords) {
  uint64_t expected_bytes = 0;
  for (Epoch offset = 0; offset < 14; ++offset) {
    add_epochs(offset, offset + 1);
    expected_bytes += 2000 * (offset + 1);
    if (offset < 3) continue;
    add_flow(1, offset - 2, 7);
    expected_bytes += 7;
    expire_epochs(offset - 2);
    EXPECT_EQ(
        read_columns({"bytes", "epoch_count", "incomplete_epoch_count"}, {{"kind", "protocols"}}),
        fmt::format("{},{},0\n", expected_bytes, offset + 1));
  }
}

TEST_F(TotalsTest, ALateRecordCountsAtOnceAndHoldsItsEpochUntilItIsSaved) {
  add_epochs(0, 20);
  save_totals();
  add_flow(1, 2, 5);
  const Parameters parameters = {{"kind", "protocols"}};
  EXPECT_EQ(read_columns({"bytes"}, parameters), "420005\n");
  EXPECT_TRUE(request_expiry(0, 10));
  EXPECT_FALSE(request_expiry(1, 10));
  expire_epochs(17);
  EXPECT_EQ(read_columns({"bytes"}, parameters), "420005\n");
}

TEST_F(TotalsTest, AStaleWriteAfterTheExpiryChangesNothing) {
  add_epochs(0, 10);
  const auto epochs = read_epoch_identities(shards_[0].store, kNewYear, kNewYear + 4);
  std::vector<pb::Totals> stale;
  for (const size_t count : {2, 5}) {
    stale.push_back(*shards_[0].summer.sum_epochs({kNewYear, kNewYear + count - 1},
                                                  std::span(epochs).first(count), kFiveMinutesUs,
                                                  SeriesTables().set(), MissingRollups::kScan, {}));
  }
  stale[0].set_version(INT64_MAX / 2);
  stale[1].set_version(kTotalsTiming.get_start_us(kNewYear + 9));
  add_flow(0, 1, 5);
  expire_epochs(7);
  const std::string expected = read_everything("5m");
  for (const pb::Totals& totals : stale) shards_[0].totals.write_totals(kFiveMinutes, totals);
  EXPECT_EQ(read_everything("5m"), expected);
}

TEST_F(TotalsTest, OutagesAreIncompleteAndLowerNoRate) {
  add_epochs(0, 5);
  add_epochs(2 * kDayEpochCount, 2 * kDayEpochCount + 5);
  add_manifests(open_epoch_++, 3, {0});
  incomplete_epochs_ = {open_epoch_ - 1};
  open_epoch_ += 4;
  expire_epochs(open_epoch_ - 3);
  const std::vector<std::string> columns = {"bytes", "mean_bps", "epoch_count",
                                            "incomplete_epoch_count"};
  EXPECT_EQ(read_columns(columns, {{"kind", "links"}, {"interval", "1d"}, {"match", "a"}}),
            "1500,40,1440,1435\n0,null,1440,1440\n1800,40,10,5\n");
  EXPECT_EQ(read_columns(columns, {{"kind", "links"}, {"from", "2027-01-03"}, {"match", "c"}}),
            "1800,40,10,4\n");
  EXPECT_EQ(read_columns({"incomplete_epoch_count", "min_coverage", "expected_coverage"},
                         {{"kind", "protocols"}, {"from", "2027-01-03"}, {"interval", "5m"}}),
            "0,0.75,1.0\n5,0.0,0.1\n");
}

TEST_F(TotalsTest, AnIdleLinkIsCompleteAndItsZerosCount) {
  add_manifests(0, 30);
  for (Epoch offset = 1; offset < 100; ++offset) add_manifests(offset, 0);
  open_epoch_ = 100;
  EXPECT_EQ(read_columns({"mean_bps", "p95_bps", "peak_bps", "incomplete_epoch_count"},
                         {{"kind", "links"}, {"match", "a"}}),
            "4,0,80,0\n");
}

TEST_F(TotalsTest, AnAddedShardCountsFromItsFirstEpoch) {
  for (uint16_t index = 3; index < 6; ++index)
    deployment_.collectors[index].first_epoch = kNewYear + 7;
  shards_[1].store.set_first_served_epoch(kNewYear + 7);
  add_epochs(0, 15);
  add_flow(0, 6, 1);
  open_epoch_ = 20;
  save_totals();
  add_flow(1, 7, 2);
  expire_epochs(17);
  EXPECT_EQ(read_columns({"bytes", "incomplete_epoch_count", "min_coverage"},
                         {{"kind", "protocols"}, {"interval", "5m"}, {"to", "5m"}}),
            "15000,0,0.75\n67003,0,0.75\n130000,0,0.75\n");
}

TEST_F(TotalsTest, AShardThatLostItsTotalsMakesTheRowsIncomplete) {
  add_epochs(0, 8);
  expire_epochs(5);
  shards_[1].store.remove_epoch(get_totals_partition(kFiveMinutes, kNewYear / kDayEpochCount));
  EXPECT_EQ(read_columns({"bytes", "incomplete_epoch_count", "min_coverage"},
                         {{"kind", "protocols"}, {"interval", "5m"}}),
            "15000,5,0.0\n42000,0,0.75\n");
}

TEST_F(TotalsTest, EpochsThatALimitDeletedBeforeTheirTotalsAreAGap) {
  add_epochs(0, 8);
  save_totals();
  add_epochs(8, 20);
  shards_[1].store.set_first_served_epoch(kNewYear + 12);
  expire_epochs(17);
  EXPECT_EQ(read_columns({"bytes", "incomplete_epoch_count", "min_coverage"},
                         {{"kind", "protocols"}, {"interval", "5m"}}),
            "30000,0,0.75\n40000,5,0.0\n107000,2,0.0\n180000,0,0.75\n");
}

TEST_F(TotalsTest, HourlyTotalsKeepSumsAndPeaksOnceTheStepsHaveExpired) {
  add_epochs(0, 70);
  add_epochs(kDayEpochCount, kDayEpochCount + 10);
  const std::vector<std::string> columns = {"bytes", "mean_bps", "peak_bps", "epoch_count",
                                            "incomplete_epoch_count"};
  const Parameters links = {{"kind", "links"}, {"interval", "1h"}};
  const std::string expected = read_columns(columns, links);
  const std::string expected_flows =
      read_columns({"flows", "bytes", "min_coverage"}, {{"kind", "protocols"}, {"interval", "1h"}});
  expire_epochs(kDayEpochCount - 1);
  save_totals();
  EXPECT_EQ(count_objects(kHourly), 0);
  expire_epochs(kDayEpochCount + 5);
  save_totals();
  EXPECT_EQ(count_objects(kHourly), 1);
  shards_[0].store.remove_epoch(get_totals_partition(kFiveMinutes, kNewYear / kDayEpochCount));
  EXPECT_EQ(read_columns(columns, links), expected);
  // Shard 1 still has five-minute steps.
  EXPECT_EQ(
      read_columns({"flows", "bytes", "min_coverage"}, {{"kind", "protocols"}, {"interval", "1h"}}),
      expected_flows);
  EXPECT_THROW(read_columns(columns, {{"kind", "links"}, {"interval", "5m"}}), InputError);
  EXPECT_NO_THROW(
      read_columns(columns, {{"kind", "links"}, {"interval", "5m"}, {"from", "2027-01-02"}}));
}

TEST_F(TotalsTest, SmallPortsAreInTheRemainderAndMarkedAsIncomplete) {
  for (const Epoch offset : {0, 5}) {
    std::vector<std::pair<FlowKey, uint64_t>> flows;
    for (uint16_t port = 1; port <= 150; ++port) {
      const NumericKey key{
          {6, 0x20010DB800010002, offset}, {6, 0x20010DB800020002, 1}, 1, port, 17};
      flows.emplace_back(key.get_flow_key(), port == 1 && offset == 0 ? 50'000 : 100 + port);
    }
    add_flows(0, offset, flows);
  }
  for (Epoch offset = 0; offset < 10; ++offset) add_manifests(offset, 1);
  open_epoch_ = 10;
  EXPECT_EQ(read_columns({"dst_port", "bytes", "incomplete_epoch_count"},
                         {{"kind", "dst_ports"}, {"limit", "2"}}),
            "1,50000,5\n150,500,0\n*,52049,10\n");
  EXPECT_EQ(read_columns({"dst_prefix", "flows"}, {{"kind", "dst_prefixes"}}),
            "2001:db8:2::/48,300\n");
}

TEST_F(TotalsTest, AStepThatCannotBeSummedDoesNotDelayTheRestOfItsDay) {
  add_epochs(0, 20);
  unreadable_epoch_ = 2;
  EXPECT_THROW(shards_[0].saver.save_totals(), UnavailableError);
  EXPECT_EQ(count_objects(kFiveMinutes), 2);
  EXPECT_EQ(shards_[0].saver.get_unsaved_epoch_count(), 9);
}

TEST_F(TotalsTest, IncompletePairsOfAnHourAddUpOverTheShardsThatHadItsSamples) {
  // With epochs of 20 s, the samples change their shard twice in an hour.
  const Timing timing{20 * kSecondUs};
  deployment_.timing = timing;
  std::vector<pb::TotalsList> answers(2);
  for (const uint64_t shard : {0, 1}) {
    pb::Totals& totals = *answers[shard].add_totals() = make_empty_totals(kDayUs, kHourLengthUs, 1);
    // One epoch is missing on both shards.
    const CellsByKey cells = {{"", {.incomplete_count = 3 + shard, .epoch_count = 179}}};
    totals.set_tables(kPairSeries, encode_table(cells));
  }
  const SeriesQuery query{kPairSeries,
                          select_started_epochs(timing, kDayUs, kDayUs + kHourLengthUs)};
  const SeriesRows rows(deployment_, query, kFiveMinutesUs, 0, answers);
  EXPECT_EQ(rows.compute_rows("pair").at(0).incomplete_count, 8);
}

TEST_F(TotalsTest, AnHourlyRateCountsTwelveTimesAmongFiveMinuteRates) {
  std::vector<pb::TotalsList> answers(1);
  const auto add_day = [&](int64_t day, int64_t step_us, uint32_t step_count, uint64_t bps) {
    const auto seconds = static_cast<uint64_t>(step_us / kSecondUs);
    std::vector<StepCell> cells;
    for (uint32_t step = 0; step < step_count; ++step) {
      cells.push_back({step, {.bytes = bps * seconds / 8, .epoch_count = seconds / 60}});
    }
    pb::Totals& totals = *answers[0].add_totals() =
        make_empty_totals(day * kDayUs, step_us, kDayUs / step_us);
    const std::vector blocks = {std::pair(std::string(), encode_block(cells, totals.step_count()))};
    totals.set_tables(kPortSeries, encode_table(blocks));
  };
  add_day(1, kHourLengthUs, 1, 8000);
  add_day(2, kFiveMinutesUs, 227, 80);
  const SeriesQuery query{kPortSeries, select_started_epochs(kTotalsTiming, kDayUs, 3 * kDayUs)};
  const auto compute_percentile = [&] {
    return SeriesRows(deployment_, query, kFiveMinutesUs, 0, answers).compute_rows("")[0].p95_bps;
  };
  EXPECT_EQ(compute_percentile(), 8000);  // 11 of 239 rates are discarded.
  answers[0].mutable_totals()->RemoveLast();
  add_day(2, kFiveMinutesUs, 228, 80);
  EXPECT_EQ(compute_percentile(), 80);
}

TEST_F(TotalsTest, NothingIsWrittenOrReleasedUntilAllReplicasAreUpgraded) {
  add_epochs(0, 10);
  are_peers_upgraded_ = false;
  save_totals();
  EXPECT_EQ(count_objects(kFiveMinutes), 0);
  EXPECT_FALSE(request_expiry(0, 2));
  EXPECT_EQ(shards_[0].saver.get_unsaved_epoch_count(), 9);
  are_peers_upgraded_ = true;
  save_totals();
  const size_t count = count_objects(kFiveMinutes);
  are_peers_upgraded_ = false;  // After a restart while one peer is down.
  add_epochs(10, 20);
  save_totals();
  EXPECT_GT(count_objects(kFiveMinutes), count);
}

TEST_F(TotalsTest, RollupsAndDayFilesGiveTheSameAnswersAndMayBeDamaged) {
  add_epochs(0, 10);
  open_epoch_ = 2 * kDayEpochCount;
  const std::string expected = read_everything("1h");
  for (Shard& shard : shards_) {
    TotalsSaver saver(shard.context, shard.summer, shard.totals, shard.hold, [] { return true; });
    saver.save_totals();
    EXPECT_EQ(saver.get_unsaved_epoch_count(), 10);  // It waits for the rollups.
    const RunBuilder runs{shard.store, kTotalsTiming, [&](const EpochIdentity& identity) {
                            return shard.merges.read_epochs(identity.epoch, identity.epoch).at(0);
                          }};
    const IndexBuilder traffic = make_traffic_rollup_builder(
        deployment_, shard.store,
        [&](const auto& identity) { return shard.store.read_local(identity.epoch); });
    for (const IndexBuilder& builder : {traffic, make_flow_index_builders(runs)[0]}) {
      builder.update_hour(read_epoch_identities(shard.store, kNewYear, kNewYear + 59), {});
    }
    saver.save_totals();
    EXPECT_EQ(saver.get_unsaved_epoch_count(), 0);
  }
  expire_epochs(20);
  const EpochDigest partition = shards_[0].totals.list_local_partitions(kFiveMinutes).at(0);
  ASSERT_TRUE(DayFile::open_file(shards_[0].store, partition));
  EXPECT_EQ(read_everything("1h"), expected);
  std::fstream(shards_[0].store.get_cache_path(partition.epoch) + "/totals.day") << "damage";
  EXPECT_EQ(read_everything("1h"), expected);
  EXPECT_FALSE(DayFile::open_file(shards_[0].store, partition));
}

TEST_F(TotalsTest, ARollupOfRelease6AnswersForPortsButNotForPrefixesUntilItIsReplaced) {
  add_epochs(0, 1);
  Shard& shard = shards_[0];
  const EpochIdentity identity = read_epoch_identities(shard.store, kNewYear, kNewYear).at(0);
  SortedFileWriter writer(locate_epoch_file(kFlowRollup, kNewYear).get_path(shard.store));
  std::string value;
  append_group_totals({1, 1, 7}, value);  // Differs from the flow, to show which is read.
  writer.add_entry(make_rollup_key(TableId::kDestinationPorts, {6, 443}), value);
  writer.finish_file(encode_index_metadata(
      {.version = 1}, {kTotalsTiming.epoch_us, {identity}, pack_timing_bounds(kTotalsTiming)}));
  EXPECT_EQ(read_columns({"bytes"}, {{"kind", "dst_ports"}}), "1007\n");
  EXPECT_EQ(read_columns({"bytes"}, {{"kind", "dst_prefixes"}}), "2000\n");
  const RunBuilder runs{shard.store, kTotalsTiming, [&](const EpochIdentity&) {
                          return shard.merges.read_epochs(kNewYear, kNewYear).at(0);
                        }};
  make_flow_index_builders(runs)[0].update_epoch(identity, {});
  ++open_epoch_;  // A sum of ports is cached for a few seconds.
  EXPECT_EQ(read_columns({"bytes"}, {{"kind", "dst_ports"}}), "2000\n");
}

TEST_F(TotalsTest, BadRequestsAreRefused) {
  add_epochs(0, 5);
  open_epoch_ = 3000 * kDayEpochCount;
  for (const Parameters& parameters :
       std::vector<Parameters>{{{"kind", "routers"}},
                               {{"interval", "90s"}},
                               {{"interval", "0s"}},
                               {{"interval", "week"}},
                               {{"limit", "0"}},
                               {{"interval", "1m"}},
                               {{"to", "2026-12-01"}},
                               {{"interval", "5m"}, {"kind", "links"}, {"limit", "2"}}}) {
    EXPECT_THROW(read_columns({}, parameters), InputError) << parameters.begin()->second;
  }
}

TEST(TotalsFormatTest, BlocksKeepGapsAndExtremeValues) {
  const std::vector<StepCell> cells = {
      {1, {UINT64_MAX, 1}}, {2, {0, 0, 0, 0, UINT64_MAX}}, {287, {.max_uncovered_ppm = 5}}};
  const std::string block = encode_block(cells, 288);
  std::vector<StepCell> decoded;
  decode_block(block, 288, decoded);
  EXPECT_EQ(decoded, cells);
  EXPECT_THROW(decode_block(block, 287, decoded), CorruptDataError);
  EXPECT_THROW(decode_block(block.substr(0, block.size() - 1), 288, decoded), CorruptDataError);
}

TEST(TotalsFormatTest, BlocksKeepDifferencesOfEverySizeAndDetectTruncation) {
  std::mt19937_64 random(1);
  std::vector<StepCell> cells(1000);
  for (uint32_t step = 0; step < cells.size(); ++step) {
    const uint64_t bytes = random();
    cells[step] = {step, {.bytes = bytes >> random() % 64, .packets = 1ULL << step % 64}};
  }
  const std::string block = encode_block(cells, cells.size());
  std::vector<StepCell> decoded;
  decode_block(block, cells.size(), decoded);
  EXPECT_EQ(decoded, cells);
  for (size_t missing_size = 1; missing_size < 20; ++missing_size) {
    EXPECT_THROW(decode_block(block.substr(0, block.size() - missing_size), cells.size(), decoded),
                 CorruptDataError);
  }
}

TEST(TotalsFormatTest, VersionOneIsFixedAndOtherVersionsAreRefused) {
  using namespace std::string_literals;
  EXPECT_EQ(
      encode_table(CellsByKey{{"", {.bytes = 300, .epoch_count = 5}}, {"ab", {2, 1}}, {"ac", {}}}),
      "\0\0\4\x41\xd8\4\x0a\0\2ab\3\3\4\2\1\1c\1\0"s);
  pb::Totals totals = make_empty_totals(0, kFiveMinutesUs, 1);
  totals.set_format_version(2);
  EXPECT_THROW(parse_totals({{}, SharedBytes(totals.SerializeAsString())}), Error);
}

TEST(PiecePlanTest, TheNewestOfTheLongestChainsCountsInEachStep) {
  const auto select_versions = [](const std::vector<std::array<int, 3>>& entries) {
    std::vector<Piece> pieces;
    for (const auto& [first, last, version] : entries) {
      pieces.push_back({.range = {Epoch(first), Epoch(last)}, .version = version});
    }
    std::vector<int64_t> versions;
    for (const Piece& piece : select_pieces(pieces)) versions.push_back(piece.version);
    return versions;
  };
  using Versions = std::vector<int64_t>;
  EXPECT_EQ(select_versions({{0, 4, 9}, {0, 4, 1}, {5, 9, 3}, {5, 9, 2}}), (Versions{9, 3}));
  EXPECT_EQ(select_versions({{0, 3, 8}, {0, 1, 1}, {2, 4, 2}}), (Versions{1, 2}));
  EXPECT_EQ(select_versions({{0, 4, 99}, {5, 9, 5}, {5, 6, 6}, {7, 9, 1}}), (Versions{99, 6, 1}));
  EXPECT_EQ(select_versions({{0, 4, 99}, {5, 9, 5}, {5, 6, 4}, {7, 9, 1}}), (Versions{99, 5}));
}

}  // namespace
}  // namespace flowstitch::collector
