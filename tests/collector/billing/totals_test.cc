// Which epochs a bill has, and when saved totals are replaced.
#include <gtest/gtest-spi.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/protocol/format_versions.h"
#include "common/protocol/manifest.pb.h"
#include "tests/collector/billing/billing_fixture.h"
#include "tests/support/lagging_store.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {
namespace {

class TotalsTest : public BillingTest {
 protected:
  TotalsTest() { register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n"); }

  // A manifest of a whole epoch, in which the port `transit` received `byte_count` bytes.
  void add_manifest(int epoch_index, RouterId router, uint64_t byte_count, uint64_t incarnation = 0,
                    std::optional<uint64_t> chain_id = {}) {
    const Epoch epoch = kFirstEpoch + epoch_index;
    pb::Manifest manifest;
    manifest.set_format_version(kManifestFormatVersion);
    manifest.mutable_measurement()->set_begin_us(kTiming.get_start_us(epoch));
    manifest.mutable_measurement()->set_end_us(kTiming.get_end_us(epoch));
    if (chain_id) manifest.mutable_link()->set_chain_id(*chain_id);
    pb::PortMeasurement& port = *manifest.mutable_measurement()->add_ports();
    manifest.mutable_measurement()->add_contexts()->set_packet_count(byte_count);
    port.set_name("transit");
    port.set_ingress_byte_count(byte_count);
    for (Shard& shard : shards_) {
      shard.store.write_quorum({{epoch, ObjectKind::kManifest, router, incarnation},
                                SharedBytes(manifest.SerializeAsString())});
    }
  }

  // Replaces the totals of the first `epoch_count` epochs on both shards by edited ones.
  void edit_totals(int epoch_count, const std::function<void(pb::EpochTotals&)>& edit) {
    for (Shard& shard : shards_) {
      BillingStore store(shard.store, kTiming);
      const SavedTotals saved = store.read_totals({kFirstEpoch, kFirstEpoch + epoch_count - 1});
      for (const auto& [epoch, stored] : saved.by_epoch) {
        auto totals = parse_proto<pb::EpochTotals>(stored.content.view());
        edit(totals);
        store.write_totals(totals, saved.next_sequence);
      }
    }
  }

  // Gives the first `epoch_count` epochs totals as release 0.5.0 saved them, and deletes the flows.
  void expire_under_earlier_release(int epoch_count) {
    now_us_ = kTiming.get_end_us(kFirstEpoch + epoch_count - 1);
    read_statements();
    edit_totals(epoch_count, [](pb::EpochTotals& totals) {
      totals.clear_router_count();
      totals.clear_has_running_router();
      totals.clear_witness_id();
      totals.clear_repeated_inbound_bytes();
      totals.clear_repeated_outbound_bytes();
      totals.set_object_count(totals.object_count() + 2);  // A routing history and a version.
    });
    delete_epochs(epoch_count);
  }

  void close_first_epoch() {
    send_request({"POST",
                  "/v1/billing/close",
                  {{"epoch", std::to_string(kFirstEpoch)}, {"allow_incomplete", "true"}}});
  }

  // Bills three epochs of 200 bytes each, and deletes their flows. The store accepts them again.
  void save_totals_without_flows() {
    for (const int minute : {0, 1, 2}) add_flows(minute, 100);
    now_us_ = kTiming.get_end_us(kFirstEpoch + 3);
    ASSERT_EQ(read_columns({"outbound_bytes"}), "600\n");
    for (Shard& shard : shards_) {
      for (const int minute : {0, 1, 2}) shard.store.remove_epoch(kFirstEpoch + minute);
    }
  }
};

TEST_F(TotalsTest, RateIncludesEpochsWithOnlyOtherTraffic) {
  coverage_ = {0, 0};
  add_flows(0, 1500);
  for (int minute = 1; minute < 5; ++minute) {
    for (const uint16_t shard : {0, 1}) add_flow(shard, minute, "2.2.2.2", "1.1.1.1", 9);
  }
  now_us_ = kTiming.get_end_us(kFirstEpoch + 4);
  EXPECT_EQ(read_columns({"billable_bps", "missing_epoch_count"}), "80,0\n");
}

TEST_F(TotalsTest, RateIncludesEpochsInWhichRoutersSawNoTraffic) {
  coverage_ = {0, 0};
  add_flows(0, 1500);
  for (int minute = 0; minute < 5; ++minute) add_manifest(minute, 0, 0);
  now_us_ = kTiming.get_end_us(kFirstEpoch + 4);
  EXPECT_EQ(read_columns({"billable_bps"}), "80\n");
}

TEST_F(TotalsTest, AdjacentPeriodsShareNoEpoch) {
  for (const int minute : {0, 1, 2}) add_flows(minute, 1 << minute);
  now_us_ = kTiming.get_end_us(kFirstEpoch + 2);
  for (const char* boundary : {"2027-01-01T00:01:20Z", "2027-01-01T00:02:00Z"}) {
    EXPECT_EQ(read_columns({"outbound_bytes"}, {{"from", "2027-01-01"}, {"to", boundary}}), "6\n");
    EXPECT_EQ(read_columns({"outbound_bytes"}, {{"from", boundary}}), "8\n");
  }
}

TEST_F(TotalsTest, RecomputesTotalsOfACollectorThatLackedARouter) {
  register_table("customer,router,port,from\nb,fra,transit,2027-01-01\n");
  add_manifest(0, 1, 300);
  deployment_.routers.pop_back();
  coverage_ = {0.5, 0.5};
  const std::vector<std::string> columns{"customer", "outbound_bytes", "min_coverage"};
  EXPECT_EQ(read_columns(columns), "a,0,0.5\nb,300,1.0\n");
  deployment_.routers.push_back({"fra"});
  coverage_ = {1, 1};
  EXPECT_EQ(read_columns(columns), "a,0,1.0\nb,300,1.0\n");
}

TEST_F(TotalsTest, RecomputesTotalsWithoutARouterCountOnlyIfTheyMayLackAnAddedRoutersPort) {
  register_table("customer,router,port,from\nb,fra,transit,2027-01-01\n");
  add_manifest(0, 1, 300);
  read_statements();
  auto totals = shards_[0].billing.read_shard_totals({kFirstEpoch, kFirstEpoch}, 0).totals(0);
  totals.clear_router_count();
  totals.mutable_ports(0)->set_outbound_bytes(299);  // A recomputation restores 300.
  BillingStore store(shards_[0].store, kTiming);
  store.write_totals(totals, /*sequence=*/5);
  deployment_.routers[1].first_epoch = kFirstEpoch;
  EXPECT_EQ(read_columns({"outbound_bytes"}, {{"customer", "b"}}), "299\n");

  totals.mutable_ports(0)->set_has_missing_port(true);
  store.write_totals(totals, /*sequence=*/10);
  deployment_.routers[1].first_epoch = 0;
  EXPECT_EQ(read_columns({"outbound_bytes"}, {{"customer", "b"}}), "299\n");

  totals.clear_ports();
  store.write_totals(totals, /*sequence=*/15);
  deployment_.routers[1].first_epoch = kFirstEpoch;
  EXPECT_EQ(read_columns({"outbound_bytes"}, {{"customer", "b"}}), "300\n");
}

TEST_F(TotalsTest, APeriodThatAnEarlierReleaseClosedFromInsideAnEpochStaysClosed) {
  for (const int minute : {0, 1}) add_flows(minute, 100);
  now_us_ += kDayUs;
  auto bills = nlohmann::ordered_json::parse(send_request({"GET", "/v1/billing"}));
  bills[0]["is_closed"] = true;
  RegistryLog log(shards_[0].store, 0, shards_[0].context.get_time_us);
  ASSERT_TRUE(log.try_append_entry(
      *log.read_registry(), log.make_closing_entry({kFirstEpoch, kFirstEpoch + 1}, bills.dump())));
  const auto read_bill = [&](const char* from) {
    return read_columns({"outbound_bytes", "is_closed"},
                        {{"from", from}, {"to", "2027-01-01T00:02:00Z"}});
  };
  EXPECT_EQ(read_bill("2027-01-01T00:00:20Z"), "400,true\n");
  EXPECT_EQ(read_bill("2027-01-01T00:01:00Z"), "200,false\n");
}

TEST_F(TotalsTest, ALaggingReplicaDetectsStaleTotals) {
  add_flows(0, 300);
  read_statements();
  add_flows(0, 50);
  Shard& shard = shards_[0];
  LaggingStore store(shard.store);
  const ApiContext context{deployment_, 1, store, shard.histories, shard.context.get_time_us};
  BillingStore billing_store(shard.store, kTiming);
  const auto registry = shard.billing.read_registry();
  AccountTable table(*registry);
  const pb::EpochTotalsList outdated =
      TotalsUpdater(context, shard, shard.merges, billing_store)
          .update_totals({kFirstEpoch, kFirstEpoch}, table, [] { return true; });
  EXPECT_EQ(outdated.stale_epochs_size(), 1);
}

TEST_F(TotalsTest, AReplicaThatLacksThePeriodsFlowsDoesNotCloseItAfterBackdating) {
  add_flows(0, 300);
  now_us_ = kTiming.get_end_us(kFirstEpoch + 20);
  read_statements();
  register_table("customer,prefix,from\nb,1.0.0.0/8,2027-01-01\n");
  // This replica lists no epoch, and has no quorum for those that only its peers still hold.
  Shard& shard = shards_[0];
  shard.store.set_first_shared_epoch(kFirstEpoch + 1);
  LaggingStore store(shard.store);
  const ApiContext context{
      deployment_, 1, store, shard.histories, shard.context.get_time_us, shard.context.call_shard};
  BillingService billing(context, shard, shard.merges);
  EXPECT_THROW(billing.close_period({kFirstEpoch, kFirstEpoch}, [] {}, {}), UnavailableError);
  shard.store.set_first_shared_epoch(kFirstTimedEpoch);
  close_first_epoch();
  EXPECT_EQ(read_columns({"customer", "inbound_bytes", "is_closed"},
                         {{"epoch", std::to_string(kFirstEpoch)}}),
            "a,0,true\nb,600,true\n");
}

TEST_F(TotalsTest, FailsABillWhoseFirstTotalsCouldNotBeComputed) {
  add_flows(0, 300);
  concurrent_action_ = [] { throw UnavailableError("no quorum"); };
  EXPECT_THROW(read_statements(), UnavailableError);
  EXPECT_EQ(read_columns({"outbound_bytes"}), "600\n");
}

TEST_F(TotalsTest, RecomputesTotalsThatAnOutdatedWriterReplacesDuringTheRequest) {
  add_flows(0, 300);
  read_statements();
  const auto outdated = shards_[0].billing.read_shard_totals({kFirstEpoch, kFirstEpoch}, 0);
  register_table("customer,prefix,from\nb,10.0.0.0/8,2027-01-01\n");
  concurrent_action_ = [&] {
    BillingStore(shards_[0].store, kTiming).write_totals(outdated.totals(0), /*sequence=*/5);
  };
  EXPECT_EQ(read_columns({"customer", "outbound_bytes", "missing_epoch_count"}), "b,600,0\n");
}

// An archive that was written without the backup lock can lack the batches of any epoch.
TEST_F(TotalsTest, APacketIsBilledOnceAfterARestoreLosesItsRecordOfTheFormerEpoch) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  MemoryObjectStore& store = shards_[0].store;
  const auto save_packet = [&](Epoch epoch, RouterId router, uint16_t port, int64_t offset_us) {
    const int64_t time_us = kTiming.get_end_us(kFirstEpoch) + offset_us;
    const FlowKey key{parse_ip_address("10.0.0.1")->address,
                      parse_ip_address("1.1.1.1")->address,
                      port,
                      80,
                      6,
                      4};
    FlowRecord record{.key = key, .context = {.router = router}};
    const auto ttl = static_cast<uint8_t>(64 - router);
    record.parts[0] = {{1, 100, time_us, time_us}, {.min = ttl, .max = ttl}};
    save_batches(store, {.epoch = epoch, .sequence = port}, {record});
  };
  save_packet(kFirstEpoch, 0, 1, -kSecondUs);
  save_packet(kFirstEpoch, 0, 2, -1);
  save_packet(kFirstEpoch + 1, 1, 2, 1);
  now_us_ = kTiming.get_end_us(kFirstEpoch + 2);
  ASSERT_EQ(read_columns({"outbound_bytes"}), "200\n");

  store.remove_epoch(kFirstEpoch);
  save_packet(kFirstEpoch, 0, 1, -kSecondUs);
  EXPECT_EQ(read_columns({"outbound_bytes"}), "200\n");
}

TEST_F(TotalsTest, KeepsTotalsOfDeletedFlowsIfSomeEpochsAreRecordedAgain) {
  save_totals_without_flows();
  for (const int minute : {0, 1}) add_flows(minute, 5000);
  EXPECT_EQ(read_columns({"outbound_bytes"}), "600\n");
}

TEST_F(TotalsTest, KeepsTotalsOfDeletedFlowsIfAnotherRecordingOutlastsThem) {
  save_totals_without_flows();
  for (const int minute : {0, 1, 2, 3}) add_flows(minute, 5000);
  EXPECT_EQ(read_columns({"outbound_bytes"}), "10600\n");
}

TEST_F(TotalsTest, AnotherRecordingLeavesTheBytesAndTheCoverageOfSavedTotals) {
  register_table("customer,router,port,from\na,ams,transit,2027-01-01\n");
  coverage_.byte_coverage = 1;
  const auto read_bill = [&] {
    return read_columns({"outbound_bytes", "min_coverage", "unmeasured_epoch_count"},
                        {{"epoch", std::to_string(kFirstEpoch)}});
  };
  now_us_ = kTiming.get_end_us(kFirstEpoch);
  add_flows(0, 100);
  add_manifest(0, 0, 100);
  const std::string expected = read_bill();
  ASSERT_EQ(expected, "200,1.0,0\n100,1.0,0\n");
  for (Shard& shard : shards_) shard.store.remove_epoch(kFirstEpoch);
  now_us_ = kTiming.get_end_us(kFirstEpoch + 1);
  for (const int minute : {0, 1}) {
    for (const uint64_t byte_count : {5000, 1}) add_flows(minute, byte_count);
    add_manifest(minute, 0, 5000, /*incarnation=*/1);
  }
  EXPECT_EQ(read_bill(), expected);
}

TEST_F(TotalsTest, KeepsTotalsOfDeletedFlowsIfClocksStayBehindBeyondTheirEnd) {
  save_totals_without_flows();
  for (const int minute : {1, 2, 3}) add_flows(minute, 5000);
  EXPECT_EQ(read_columns({"outbound_bytes"}), "10600\n");
}

TEST_F(TotalsTest, RateCountsTheTimeOfBothRecordingsOfAnEpoch) {
  add_flows(0, 1500);
  add_manifest(0, 0, 1);
  add_manifest(0, 1, 1);
  add_manifest(0, 0, 0, /*incarnation=*/1);  // A process without traffic adds no bytes.
  EXPECT_EQ(read_columns({"outbound_bytes", "billable_bps"}), "3000,400\n");
  add_flows(0, 1500);
  add_manifest(0, 0, 1, /*incarnation=*/2);
  EXPECT_EQ(read_columns({"outbound_bytes", "billable_bps"}), "6000,400\n");
}

TEST_F(TotalsTest, RateAddsTwoHostsThatShareThePacketsOfAnEpoch) {
  add_flows(0, 1500);
  add_flows(0, 1500);
  add_manifest(0, 1, 1);
  for (const uint64_t incarnation : {0, 2}) add_manifest(0, 0, 1, incarnation, incarnation);
  EXPECT_EQ(read_columns({"outbound_bytes", "billable_bps"}), "6000,800\n");
}

TEST_F(TotalsTest, RateHasTheMeanOfTwoRecordingsOfOneHost) {
  add_flows(0, 1500);
  add_flows(0, 1500);
  add_manifest(0, 1, 1);
  for (const uint64_t incarnation : {0, 2}) add_manifest(0, 0, 1, incarnation, /*chain_id=*/7);
  EXPECT_EQ(read_columns({"outbound_bytes", "billable_bps"}), "6000,400\n");
}

// A known issue: a host with a copy of another's data directory continues its chain.
TEST_F(TotalsTest, RateHasTheMeanOfTwoHostsWithOneChain) {
  add_flows(0, 1500);
  add_flows(0, 1500);
  add_manifest(0, 1, 1);
  for (const uint64_t incarnation : {0, 2}) add_manifest(0, 0, 1, incarnation, /*chain_id=*/7);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_columns({"billable_bps"}), "800\n"), "400");
}

TEST_F(TotalsTest, ASecondRecordingLowersOnlyTheRateOfTheBytesOfItsRouter) {
  register_table("customer,prefix,from\nb,11.0.0.0/8,2027-01-01\n");
  add_flow(0, 0, "10.0.0.1", "1.1.1.1", 3000, /*router=*/0);
  add_flow(1, 0, "10.0.0.1", "1.1.1.1", 6000, /*router=*/1);
  add_flow(0, 0, "1.1.1.1", "10.0.0.1", 1500, /*router=*/0);
  add_flow(0, 0, "11.0.0.1", "1.1.1.1", 6000, /*router=*/1);
  add_manifest(0, 1, 1);
  for (const uint64_t incarnation : {0, 1}) add_manifest(0, 0, 1, incarnation);
  EXPECT_EQ(read_columns({"customer", "outbound_bytes", "outbound_p95_bps", "inbound_p95_bps",
                          "sum_p95_bps"}),
            "a,9000,1000,100,1100\nb,6000,800,0,800\n");
}

TEST_F(TotalsTest, RateOmitsAnOutageWithFencesWhoseTotalsAnEarlierReleaseSaved) {
  coverage_ = {0, 0};
  add_flows(0, 1500);
  for (Epoch epoch = kFirstEpoch + 1; epoch < kFirstEpoch + 5; ++epoch) {
    for (Shard& shard : shards_) {
      for (const uint32_t router : {0, 1}) {
        shard.store.write_quorum(
            {{.epoch = epoch, .kind = ObjectKind::kFence, .sequence = router}});
      }
    }
  }
  expire_under_earlier_release(5);
  EXPECT_EQ(read_columns({"billable_bps", "missing_epoch_count"}), "400,4\n");
}

// A known issue: these totals equal those of the outage above.
TEST_F(TotalsTest, RateIncludesIdleEpochsWhoseTotalsAnEarlierReleaseSaved) {
  coverage_ = {0, 0};
  add_flows(0, 1500);
  for (int minute = 0; minute < 5; ++minute) {
    for (const RouterId router : {0, 1}) add_manifest(minute, router, 0);
  }
  expire_under_earlier_release(5);
  EXPECT_EQ(read_columns({"missing_epoch_count"}), "4\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_columns({"billable_bps"}), "80\n"), "400");
}

// A known issue: these totals do not tell how long the routers counted.
TEST_F(TotalsTest, RateHasTheMeanOfTwoRecordingsWhoseTotalsAnEarlierReleaseSaved) {
  add_flows(0, 3000);
  for (const uint64_t incarnation : {0, 1}) add_manifest(0, 0, 1, incarnation);
  expire_under_earlier_release(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_columns({"billable_bps"}), "400\n"), "800");
}

TEST_F(TotalsTest, APortThatExpiredTotalsLackIsAMissingEpoch) {
  register_table("customer,router,port,from\nb,fra,transit,2027-01-01\n");
  add_manifest(0, 1, 300);
  read_statements();
  edit_totals(1, &pb::EpochTotals::clear_ports);
  delete_epochs(1);
  EXPECT_EQ(
      read_columns({"missing_epoch_count", "min_coverage", "byte_coverage"}, {{"customer", "b"}}),
      "1,0.0,null\n");
}

// A known issue: the port's counts were deleted with the manifests.
TEST_F(TotalsTest, APortThatExpiredTotalsLackKeepsItsBytes) {
  register_table("customer,router,port,from\nb,fra,transit,2027-01-01\n");
  add_manifest(0, 1, 300);
  read_statements();
  edit_totals(1, &pb::EpochTotals::clear_ports);
  delete_epochs(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_columns({"outbound_bytes"}, {{"customer", "b"}}), "300\n"),
                          "read_columns");
}

TEST_F(TotalsTest, AnEarlierReleasesClosingKeepsItsIntervalsIfItsTotalsAreReplaced) {
  const Parameters period{{"epoch", std::to_string(kFirstEpoch)}};
  std::string bills;
  for (const uint64_t byte_count : {100, 20}) {
    add_flows(0, byte_count);
    bills = send_request({"GET", "/v1/billing", period});
    edit_totals(1, &pb::EpochTotals::clear_router_count);
  }
  RegistryLog log(shards_[0].store, 0, shards_[0].context.get_time_us);
  ASSERT_TRUE(log.try_append_entry(*log.read_registry(),
                                   log.make_closing_entry({kFirstEpoch, kFirstEpoch}, bills)));
  add_flows(0, 1);
  const Parameters intervals{*period.begin(), {"intervals", "true"}};
  EXPECT_EQ(read_columns({"outbound_bytes"}, intervals), "240\n");
  // A known issue: that release itself replaced the billed totals.
  edit_totals(1, &pb::EpochTotals::clear_router_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(read_columns({"outbound_bytes"}, intervals)),
                          "have changed since");
}

TEST_F(TotalsTest, BillsButDoesNotCloseTotalsThatAwaitRecomputationAfterAnUpgrade) {
  register_table("customer,router,port,from\nb,fra,unknown,2027-01-01\n");
  deployment_.routers[1].first_epoch = kFirstEpoch;
  add_flows(0, 300);
  now_us_ = kTiming.get_end_us(kFirstEpoch + 20);
  const std::string bills = read_statements();
  edit_totals(1, &pb::EpochTotals::clear_router_count);
  is_update_timeout_over_ = true;
  EXPECT_EQ(read_statements(), bills);
  concurrent_action_ = [] { throw UnavailableError("no quorum"); };
  EXPECT_THROW(close_first_epoch(), UnavailableError);
  EXPECT_NO_THROW(close_first_epoch());
}

TEST_F(TotalsTest, RecomputesTotalsOfTheMergeRulesThatReleasesUpTo050State) {
  add_flows(0, 300);
  read_statements();
  edit_totals(1, [](pb::EpochTotals& totals) {
    totals.set_merge_rules_version(1);
    totals.set_outbound_bytes(0, 1);
  });
  EXPECT_EQ(read_columns({"outbound_bytes"}), "600\n");
}

TEST_F(TotalsTest, KeepsTheBytesOfUnchangedAddressesIfFlowsExpireRightAfterBackdating) {
  register_table("customer,prefix,from\nb,1.0.0.0/8,2027-01-01\n");
  add_flows(0, 300);
  read_statements();
  register_table("customer,prefix,from\na,11.0.0.0/8,2027-01-01\nc,1.1.0.0/16,2027-01-01\n");
  delete_epochs(1);
  EXPECT_EQ(read_columns({"customer", "inbound_bytes", "outbound_bytes", "missing_epoch_count"}),
            "a,0,600,1\nb,0,0,1\nc,0,0,1\n");
}

// Another shard has deleted every epoch.
class ExpiredCoverage final : public CoverageProvider {
 public:
  PeriodCoverage get_period_coverage(const EpochRange& /*range*/) const override { return {}; }
  Epoch find_first_retained_epoch(const EpochRange& /*range*/) const override {
    return kFirstEpoch + 1;
  }
};

TEST_F(TotalsTest, BytesAreUnprovenIfFlowsExpireRightAfterTheirCustomerLostAnAddress) {
  for (const int minute : {0, 1}) add_flows(minute, 300);
  now_us_ = kTiming.get_end_us(kFirstEpoch + 1);
  read_statements();
  register_table("customer,prefix,from\nb,10.9.0.0/16,2027-01-01\n");
  delete_epochs(1);
  EXPECT_EQ(read_columns({"customer", "outbound_bytes", "unproven_bytes", "billable_bps"}),
            "a,600,600,80\nb,0,0,0\n");
}

TEST_F(TotalsTest, ARegistrationKeepsTheCoverageOfAnEpochWithoutAReport) {
  coverage_.byte_coverage = 0.75;
  add_flows(0, 300);
  const Parameters period{{"epoch", std::to_string(kFirstEpoch)}, {"customer", "a"}};
  const std::string bill = read_rows("/v1/billing", period);
  register_table("customer,prefix,from\nb,11.0.0.0/8,2027-01-01\n");
  now_us_ += kDayUs;
  Shard& shard = shards_[0];
  BillingStore store(shard.store, kTiming);
  const auto registry = shard.billing.read_registry();
  AccountTable table(*registry);
  TotalsUpdater(shard.context, ExpiredCoverage(), shard.merges, store)
      .update_totals({kFirstEpoch, kFirstEpoch}, table, [] { return false; });
  EXPECT_EQ(read_rows("/v1/billing", period), bill);
}

}  // namespace
}  // namespace flowstitch::collector
