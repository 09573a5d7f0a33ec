#include <xxhash.h>

#include "common/protocol/format_versions.h"
#include "common/protocol/manifest.pb.h"
#include "common/protocol/message.h"
#include "tests/collector/billing/billing_fixture.h"

namespace flowstitch::collector {
namespace {

TEST_F(BillingTest, AttributesBytesByLongestPrefixOverAllShards) {
  register_table(
      "Customers\n\nCustomer;Prefix;From\nwide;10.0.0.0/8;2027-01-01\n"
      "=narrow;10.1.0.0/16;2027-01-01\nwide;2001:db8::/32;2027-01-01\n");
  add_flow(0, 0, "10.1.2.3", "10.2.0.0", 3000);
  add_flow(1, 0, "2001:db8::1", "2001:db9::", 600);
  add_flow(1, 0, "11.0.0.0", "9.255.255.255", 77);
  coverage_ = {0.5, 0.75};
  EXPECT_EQ(read_statements(),
            "=narrow,0,3000,0,400,400,1,0.5,0.75,0\nwide,3000,600,400,80,400,1,0.5,0.75,0\n");
  EXPECT_EQ(read_rows("/v1/billing", {{"customer", "=narrow"}}),
            "'=narrow,0,3000,0,400,400,1,0.5,0.75,0,prefix,1,,,1,,0,400,false,0,,0\n");
}

TEST_F(BillingTest, FollowsEffectiveDatesAndMarksEpochsWithoutTotals) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  register_table("customer,prefix,from\nb,10.0.0.0/8,2027-01-01T00:06Z\n");
  register_table("prefix,from\n10.0.0.0/8,2027-01-01T00:07Z\n", "true");
  EXPECT_EQ(read_rows("/v1/customers"),
            "a,10.0.0.0/8,2027-01-01T00:00:00Z,2027-01-01T00:06:00Z\n"
            "b,10.0.0.0/8,2027-01-01T00:06:00Z,2027-01-01T00:07:00Z\n");
  for (int minute = 1; minute < 8; ++minute) {
    add_flows(minute, 50);
  }
  now_us_ += kDayUs;
  EXPECT_EQ(read_columns({"customer", "start", "inbound_bytes", "outbound_bytes", "min_coverage",
                          "expected_coverage", "epoch_count", "missing_epoch_count"},
                         {{"intervals", "true"}}),
            "a,2027-01-01T00:00:00Z,0,400,0.0,0.8,5,1\n"
            "a,2027-01-01T00:05:00Z,0,100,1.0,1.0,1,0\n"
            "b,2027-01-01T00:05:00Z,0,100,1.0,1.0,1,0\n");
}

TEST_F(BillingTest, FollowsRevisionsAndOutlivesRetention) {
  register_table("customer,prefix,from,to\na,10.0.0.0/8,2027-01-01,2027-01-01T00:01Z\n");
  add_flow(0, 0, "10.0.0.1", "1.1.1.1", 300);
  add_flow(1, 0, "10.0.0.1", "1.1.1.1", 300);
  EXPECT_EQ(read_statements(), "a,0,600,0,80,80,1,1.0,1.0,0\n");
  add_flow(0, 0, "10.0.0.2", "1.1.1.1", 300);
  shards_[0].billing.update_totals(kFirstEpoch, [] { return false; });
  delete_epochs(1);
  now_us_ += 40 * kDayUs;
  EXPECT_EQ(read_statements({{"month", "2027-01"}}), "a,0,900,0,120,120,1,1.0,1.0,0\n");

  EXPECT_THROW(register_table("customer,prefix,from\nb,10.1.0.0/16,2027-01-01\n"), InputError);
  EXPECT_NO_THROW(register_table("customer,prefix,from\nb,11.0.0.0/8,2027-01-01\n"));
}

TEST_F(BillingTest, FollowsALateBatchInAnEpochThatIsNoLongerServed) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  for (const int minute : {-1, 0}) add_flow(0, minute, "10.0.0.1", "1.1.1.1", 300);
  read_statements();
  MemoryObjectStore& store = shards_[0].store;
  store.set_first_served_epoch(kFirstEpoch);
  add_flow(0, -1, "10.0.0.1", "1.1.1.1", 300);
  read_statements();
  const SavedTotals saved = BillingStore(store, kTiming).read_totals({kFirstEpoch, kFirstEpoch});
  EXPECT_EQ(saved.by_epoch.at(kFirstEpoch).header.previous_digest,
            store.read_local(kFirstEpoch - 1)->digest);
}

TEST_F(BillingTest, RecomputesTotalsOfEarlierMergeRulesOnly) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  add_flows(0, 300);
  const std::string rows = read_statements();
  BillingStore store(shards_[0].store, kTiming);
  for (const int version_difference : {-1, 1}) {
    SavedTotals saved = store.read_totals({kFirstEpoch, kFirstEpoch});
    auto totals = parse_proto<pb::EpochTotals>(saved.by_epoch.at(kFirstEpoch).content.view());
    totals.set_merge_rules_version(totals.merge_rules_version() + version_difference);
    totals.set_outbound_bytes(0, 600);
    store.write_totals(totals, saved.next_sequence);
    EXPECT_EQ(read_statements(), version_difference < 0 ? rows : "a,0,900,0,120,120,1,1.0,1.0,0\n");
  }
}

TEST_F(BillingTest, KeepsTotalsWhoseFlowsOnlyAnotherShardHasDeleted) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  add_flows(0, 300);
  EXPECT_EQ(read_statements(), "a,0,600,0,80,80,1,1.0,1.0,0\n");
  shards_[1].store.remove_epoch(kFirstEpoch);
  first_retained_epoch_ = kFirstEpoch + 1;
  EXPECT_THROW(register_table("customer,prefix,from\na,11.0.0.0/8,2027-01-01\n"), InputError);
  register_table("customer,prefix,from\na,11.0.0.0/8,2027-01-01T00:01Z\n");
  EXPECT_EQ(read_statements(), "a,0,600,0,80,80,1,1.0,1.0,0\n");
}

TEST_F(BillingTest, FetchesAllDaysAtOnce) {
  constexpr int kEpochsPerDay = 1440;
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  add_flows(0, 300);
  add_flows(9 * kEpochsPerDay, 300);
  now_us_ += 9 * kDayUs;
  int request_count = 0;
  inspect_shard_request_ = [&](const ApiRequest& request) {
    request_count += request.path == kShardTotalsPath;
  };
  EXPECT_EQ(read_columns({"outbound_bytes"}), "1200\n");
  EXPECT_EQ(request_count, 1);
}

TEST_F(BillingTest, BillsAShardThatWasAddedDuringThePeriod) {
  for (size_t index = kReplicaCount; index < deployment_.collectors.size(); ++index) {
    deployment_.collectors[index].first_epoch = kFirstEpoch + 2;
  }
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  for (const int minute : {0, 1}) add_flow(0, minute, "10.0.0.1", "1.1.1.1", 100);
  add_flow(1, 1, "10.0.0.1", "1.1.1.1", 100);  // The new shard's copy of its predecessor epoch.
  for (const int minute : {2, 3}) add_flows(minute, 1000);
  now_us_ = kJanuaryUs + 240 * kSecondUs;
  EXPECT_EQ(read_columns({"outbound_bytes", "missing_epoch_count"}), "4200,0\n");
}

TEST_F(BillingTest, FailsOnlyTheBillsWhoseTotalsAreStillToBeComputed) {
  register_table("customer,prefix,from\nold,1.0.0.0/8,2027-01-01\n");
  add_flows(0, 300);
  read_statements();
  is_update_timeout_over_ = true;
  register_table("customer,prefix,from\nnew,10.0.0.0/8,2027-01-01\n");
  EXPECT_THROW(read_statements(), UnavailableError);
  EXPECT_EQ(read_columns({"inbound_bytes"}, {{"customer", "old"}}), "600\n");
  add_flows(0, 50);
  EXPECT_THROW(read_statements({{"customer", "old"}}), UnavailableError);
  is_update_timeout_over_ = false;
  EXPECT_EQ(read_columns({"inbound_bytes", "outbound_bytes"}), "0,700\n700,0\n");
}

TEST_F(BillingTest, StatesUnprovenBytesOnlyInTheBillOfTheirCustomer) {
  register_table(
      "customer,prefix,from\na,9.0.0.0/8,2027-01-01\nb,10.0.0.0/8,2027-01-01\nc,11.0.0.0/"
      "8,2027-01-01\n");
  add_flow(0, 0, "9.0.0.1", "11.0.0.1", 70);
  FlowRecord record{.key = {{10, 0, 0, 1}, {1, 1, 1, 1}}, .context = {.router = 0}};
  const Counters counters{5, 500, kJanuaryUs + kSecondUs, kJanuaryUs + 9 * kSecondUs};
  record.parts = {{counters, {64, 64}}, {counters, {60, 60}}};
  shards_[0].store.write_quorum({{kFirstEpoch, ObjectKind::kBatch},
                                 SharedBytes(encode_batch({.epoch = kFirstEpoch}, {&record, 1}))});
  EXPECT_EQ(read_columns({"outbound_bytes", "unproven_bytes"}), "70,0\n500,500\n0,0\n");
}

TEST_F(BillingTest, AddsBothDirectionsBeforeThePercentileOfTheirSum) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  for (const int minute : {0, 5}) {
    add_flow(0, minute, "10.0.0.1", "1.1.1.1", minute == 0 ? 600 : 150);
    add_flow(1, minute, "1.1.1.1", "10.0.0.1", minute == 0 ? 75 : 450);
  }
  now_us_ = kJanuaryUs + 360 * kSecondUs;
  EXPECT_EQ(read_columns({"inbound_p95_bps", "outbound_p95_bps", "sum_p95_bps"}), "60,80,90\n");
}

TEST_F(BillingTest, KeepsTheBillsOfAClosedMonthInItsTimeZone) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2026-12-01\n");
  for (const int minute : {-61, -60}) add_flows(minute, minute == -60 ? 300 : 7);
  const Parameters month{{"month", "2027-01"}, {"time_zone", "Europe/Amsterdam"}};
  expect_input_error([&] { send_request({"POST", "/v1/billing/close", month}); }, "that ended");
  now_us_ += 32 * kDayUs;
  expect_input_error([&] { send_request({"POST", "/v1/billing/close", month}); }, "is incomplete");
  Parameters forced_month = month;
  forced_month.emplace("allow_incomplete", "true");
  send_request({"POST", "/v1/billing/close", forced_month});
  add_flows(5, 1000);
  register_table("customer,prefix,from\nb,1.0.0.0/8,2027-01-31T23:00Z\n");
  expect_input_error([&] { register_table("prefix,from\n10.0.0.0/8,2027-01-20\n", "true"); },
                     "until 2027-01-31T23:00:00Z is closed");
  send_request({"POST", "/v1/billing/close", month});
  const std::vector<std::string> columns{"customer", "outbound_bytes", "is_closed"};
  EXPECT_EQ(read_columns(columns, month), "a,600,true\n");
  EXPECT_EQ(read_columns(columns, {{"month", "2027-01"}}), "a,2000,false\nb,0,false\n");
  expect_input_error([&] { read_statements({{"time_zone", "Europe/Atlantis"}}); }, "tzdata");
}

TEST_F(BillingTest, StatesNoByteCoverageIfOneEpochIsUnmeasured) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  for (const int minute : {0, 1, 2}) {
    add_flows(minute, minute == 0 ? 3'000'000'000 : 2'000'000'000);
    coverage_.byte_coverage = minute < 2 ? std::optional(1.0) : std::nullopt;
    now_us_ = kTiming.get_end_us(kFirstEpoch + minute);
    read_statements();
  }
  EXPECT_EQ(read_columns({"byte_coverage", "partial_byte_coverage", "unmeasured_epoch_count"}),
            "null,1.0,1\n");
  const std::string table = send_request({"GET", "/v1/billing", {{"format", "table"}}});
  now_us_ += kDayUs;
  EXPECT_NO_THROW(
      send_request({"POST", "/v1/billing/close", {{"epoch", std::to_string(kFirstEpoch)}}}));
  EXPECT_LE(table.find('\n'), 80);
  EXPECT_NE(table.find(" 14G "), std::string::npos) << table;
  EXPECT_NE(table.find(" 100% (1)\n"), std::string::npos) << table;
  EXPECT_EQ(send_request({"GET", "/v1/billing/periods", {{"format", "csv"}}}),
            fmt::format("first_epoch,epoch_count,start_us,end_us\n{},1,{},{}\n", kFirstEpoch,
                        kTiming.get_start_us(kFirstEpoch), kTiming.get_end_us(kFirstEpoch)));
}

class LongEpochBillingTest : public BillingTest {
 protected:
  LongEpochBillingTest() : BillingTest({.epoch_us = 120 * kSecondUs}) {}
};

TEST_F(LongEpochBillingTest, BillsAConstantRateAsThatRate) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  for (int index = 0; index < 5; ++index) add_flows(index, 80'000 / 8 * 120);
  now_us_ = kJanuaryUs + 600 * kSecondUs;
  EXPECT_EQ(read_columns({"billable_bps", "partial_interval_count"}), "160000,0\n");
  EXPECT_EQ(read_columns({"seconds", "outbound_bps", "is_partial"}, {{"intervals", "true"}}),
            "360.0,160000,false\n240.0,160000,false\n");
}

TEST_F(BillingTest, DividesAPartialIntervalByTheRecordedTime) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  for (const int minute : {4, 5}) add_flows(minute, 562'900 * 60 / 8 / 2);
  now_us_ = kJanuaryUs + 360 * kSecondUs;
  EXPECT_EQ(read_columns({"billable_bps", "partial_interval_count"}), "562900,2\n");
  EXPECT_EQ(read_columns({"epoch_count", "seconds", "outbound_bps", "is_partial"},
                         {{"intervals", "true"}}),
            "5,60.0,562900,true\n1,60.0,562900,true\n");
}

TEST_F(BillingTest, WeightsMeasuredCoverageByTraffic) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  const std::vector<std::string> columns{"measured_flow_coverage", "byte_coverage",
                                         "unmeasured_epoch_count"};
  add_flows(0, 300);
  coverage_.awaits_byte_coverage = true;
  EXPECT_EQ(read_columns(columns), "null,null,1\n");
  coverage_.awaits_byte_coverage = false;
  coverage_.measured_flow_coverage = coverage_.byte_coverage = 1;
  EXPECT_EQ(read_columns(columns), "1.0,1.0,0\n");
  add_flows(1, 100);
  now_us_ += 60 * kSecondUs;
  coverage_.measured_flow_coverage = 0.25;
  coverage_.byte_coverage = 0.5;
  EXPECT_EQ(read_columns(columns), "0.4,0.8,0\n");
}

TEST_F(BillingTest, ClaimsNoCoverageForUnmeasuredAndMissingEpochs) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  const std::vector<std::string> columns{"measured_flow_coverage", "byte_coverage",
                                         "partial_byte_coverage", "unmeasured_epoch_count"};
  // The deployment begins in the second minute.
  coverage_.measured_flow_coverage = coverage_.byte_coverage = 1;
  add_flows(1, 300);
  now_us_ += 60 * kSecondUs;
  EXPECT_EQ(read_columns(columns), "1.0,null,1.0,1\n");
  EXPECT_EQ(read_columns(columns, {{"from", "1m"}}), "1.0,1.0,1.0,0\n");
  coverage_.byte_coverage.reset();
  add_flows(2, 300);
  now_us_ += 60 * kSecondUs;
  EXPECT_EQ(read_columns(columns, {{"from", "2m"}}), "1.0,null,1.0,1\n");
  add_flows(4, 300);
  now_us_ += 120 * kSecondUs;
  EXPECT_EQ(read_columns(columns), "null,null,1.0,4\n");
  EXPECT_EQ(read_columns(columns, {{"from", "2m"}}), "null,null,null,2\n");
}

// Both registrations read the same predecessor, and one arrives after the totals became final.
TEST_F(BillingTest, AConcurrentRegistrationLeavesNoFinalEpochMissingForIdleCustomers) {
  register_table("customer,prefix,from\nbusy,10.0.0.0/8,2027-01-01\nidle,11.0.0.0/8,2027-01-01\n");
  register_table("customer,prefix,from\nsecond,12.0.0.0/8,2027-01-01\n");
  MemoryObjectStore& store = shards_[0].store;
  StoredObject concurrent =
      std::ranges::max(store.read_local(kPermanentEpoch)->objects, {},
                       [](const StoredObject& object) { return object.id.sequence; });
  register_table("customer,prefix,from\nthird,13.0.0.0/8,2027-01-01\n");
  add_flows(0, 300);
  read_statements();
  delete_epochs(1);

  auto registration = parse_proto<pb::Registration>(concurrent.content.view());
  registration.mutable_prefix_assignments(0)->set_customer("late");
  registration.mutable_prefix_assignments(0)->set_resource("14.0.0.0/8");
  concurrent.id.incarnation = 0;  // It precedes the other one with its sequence number.
  store.write_quorum({concurrent.id, SharedBytes(registration.SerializeAsString())});
  const std::vector<std::string> columns{"customer", "missing_epoch_count"};
  EXPECT_EQ(read_columns(columns), "busy,0\nidle,0\nlate,1\nsecond,0\nthird,0\n");

  // These totals name two registrations, and those after the next one name only that.
  add_flows(1, 300);
  now_us_ += 60 * kSecondUs;
  read_statements();
  delete_epochs(2);
  register_table("customer,prefix,from\nzulu,15.0.0.0/8,2027-01-01\n");
  EXPECT_EQ(read_columns(columns), "busy,0\nidle,0\nlate,1\nsecond,0\nthird,0\nzulu,2\n");
  EXPECT_EQ(shards_[1].billing.read_registry()->get_version().head_ids.size(), 1);
}

TEST_F(BillingTest, RecomputesTheEpochsThatExpireNextBeforeOtherOldOnes) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  for (int minute = 0; minute < 30; ++minute) add_flow(0, minute, "10.0.0.1", "1.1.1.1", 300);
  BillingStore store(shards_[0].store, kTiming);
  shards_[0].billing.update_totals(
      kFirstEpoch + 29, [&] { return store.read_day_headers(kFirstEpoch)->by_epoch.size() == 12; });
  const auto headers = store.read_day_headers(kFirstEpoch);
  for (const Epoch offset : {0, 15, 29}) {
    EXPECT_EQ(headers->by_epoch.contains(kFirstEpoch + offset), offset != 15) << offset;
  }
}

TEST_F(BillingTest, TellsAnIdleCustomerFromOneThatFinalTotalsDoNotKnow) {
  register_table("customer,prefix,from\nbusy,10.0.0.0/8,2027-01-01\nidle,11.0.0.0/8,2027-01-01\n");
  add_flows(0, 300);
  read_statements();
  const auto saved = shards_[0].billing.read_shard_totals({kFirstEpoch, kFirstEpoch}, 0);
  EXPECT_EQ(saved.totals(0).account_keys_size(), 1);
  delete_epochs(1);
  register_table("customer,prefix,from\nlate,1.0.0.0/8,2027-01-01\n");
  EXPECT_EQ(read_columns({"customer", "outbound_bytes", "min_coverage", "missing_epoch_count"}),
            "busy,600,1.0,0\nidle,0,1.0,0\nlate,0,0.0,1\n");
}

TEST_F(BillingTest, KeepsDenseTotalsWhileTheirFlowsAreRetained) {
  register_table(
      "customer,prefix,from\na,10.0.0.0/8,2027-01-01\na,11.0.0.0/8,2027-01-01\n"
      "b,10.0.0.0/9,2027-01-01\n");
  add_flows(0, 300);
  const std::array<__uint128_t, 3> range{0, __uint128_t{0x0A80} << 112, __uint128_t{12} << 120};
  for (Shard& shard : shards_) {
    pb::EpochTotals totals;
    totals.set_format_version(1);
    totals.set_merge_rules_version(1);
    totals.set_epoch(kFirstEpoch);
    totals.set_digest(shard.store.read_local(kFirstEpoch)->digest);
    const std::array<__uint128_t, 3> inner_range{0, __uint128_t{10} << 120, range[1]};
    totals.add_dense_keys(XXH3_64bits_withSeed(&range, sizeof range, XXH3_64bits("a", 1)));
    totals.add_dense_keys(XXH3_64bits_withSeed(&inner_range, sizeof range, XXH3_64bits("b", 1)));
    for (const uint64_t bytes : {7, 9}) {
      totals.add_dense_inbound_bytes(0);
      totals.add_dense_outbound_bytes(bytes);
    }
    BillingStore(shard.store, kTiming).write_totals(totals, 0);
  }
  EXPECT_EQ(read_columns({"customer", "outbound_bytes", "missing_epoch_count"}),
            "a,14,0\nb,18,0\n");
}

// A manifest with one port, which received `bytes` and sent twice as many.
StoredObject make_port_manifest(Epoch epoch, RouterId router, uint64_t bytes,
                                int64_t delay_us = 0) {
  pb::Manifest manifest;
  manifest.set_format_version(kManifestFormatVersion);
  manifest.mutable_measurement()->set_begin_us(kTiming.get_start_us(epoch) + delay_us);
  manifest.mutable_measurement()->set_end_us(kTiming.get_end_us(epoch));
  pb::PortMeasurement& port = *manifest.mutable_measurement()->add_ports();
  port.set_name("transit");
  port.set_ingress_byte_count(bytes);
  port.set_egress_byte_count(2 * bytes);
  return {{epoch, ObjectKind::kManifest, router}, SharedBytes(manifest.SerializeAsString())};
}

TEST_F(BillingTest, BillsPortsFromCountersWhateverTheCoverageOfFlows) {
  coverage_ = {0, 0.5};
  register_table(
      "Customer,Router,Port,Start date\na,ams,transit,2027-01-01\na,fra,transit,2027-01-01\n"
      "typo,ams,tansit,2027-01-01\n");
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  EXPECT_EQ(read_rows("/v1/customers", {{"ports", "true"}}),
            "typo,ams,tansit,2027-01-01T00:00:00Z,\na,ams,transit,2027-01-01T00:00:00Z,\n"
            "a,fra,transit,2027-01-01T00:00:00Z,\n");
  add_flows(0, 30);
  for (const RouterId router : {0, 1}) {
    shards_[0].store.write_quorum(make_port_manifest(kFirstEpoch, router, 300));
  }
  const std::vector<std::string> columns{
      "customer",     "basis",        "inbound_bytes",     "outbound_bytes",
      "billable_bps", "min_coverage", "expected_coverage", "missing_epoch_count"};
  const std::string expected =
      "a,prefix,0,60,8,0.0,0.5,0\na,port,1200,600,160,1.0,1.0,0\ntypo,port,0,0,0,0.0,0.0,1\n";
  EXPECT_EQ(read_columns(columns), expected);
  delete_epochs(1);
  EXPECT_EQ(read_columns(columns), expected);
  expect_input_error(
      [&] { register_table("customer,router,port,from\nb,fra,transit,2027-01-01\n"); },
      "customer \"a\" before 2027-01-01T00:01:00Z are final");

  now_us_ += 60 * kSecondUs;
  shards_[0].store.write_quorum(make_port_manifest(kFirstEpoch + 1, 0, 300, 30 * kSecondUs));
  EXPECT_EQ(read_columns(columns, {{"from", "1m"}, {"customer", "a"}}),
            "a,prefix,0,0,0,0.0,0.25,1\na,port,600,300,80,0.0,0.25,1\n");
}

// The two customers have the same account key.
TEST_F(BillingTest, PortCustomersWithSimilarShortNamesGetTheirOwnBytes) {
  register_table("customer,router,port,from\np20,ams,p20,2027-01-01\np27,ams,p27,2027-01-01\n");
  add_flows(0, 30);
  StoredObject object = make_port_manifest(kFirstEpoch, 0, 300);
  auto manifest = parse_proto<pb::Manifest>(object.content.view());
  manifest.mutable_measurement()->mutable_ports(0)->set_name("p20");
  pb::PortMeasurement& port = *manifest.mutable_measurement()->add_ports();
  port.set_name("p27");
  port.set_ingress_byte_count(700);
  object.content = SharedBytes(manifest.SerializeAsString());
  shards_[0].store.write_quorum(object);
  EXPECT_EQ(read_columns({"customer", "outbound_bytes"}), "p20,300\np27,700\n");
}

TEST_F(BillingTest, ARegistrationDuringARequestLeavesNoEpochMissing) {
  register_table(
      "customer,prefix,from\nbusy,10.0.0.0/24,2027-01-01\nidle,10.0.1.0/24,2027-01-01\n");
  add_flows(0, 100);
  concurrent_action_ = [&] {
    register_table("customer,prefix,from\nnew,10.0.2.0/24,2027-01-01\n");
  };
  EXPECT_EQ(read_columns({"customer", "outbound_bytes", "missing_epoch_count"}),
            "busy,200,0\nidle,0,0\nnew,0,0\n");
}

TEST_F(BillingTest, BillsAReportedEpochWhoseBoundIsZero) {
  register_table("customer,prefix,from\nacme,10.0.0.0/24,2027-01-01\n");
  add_flows(0, 100);
  coverage_ = {0, 0};
  EXPECT_EQ(read_columns({"outbound_bytes", "missing_epoch_count"}), "200,0\n");
}

}  // namespace
}  // namespace flowstitch::collector
