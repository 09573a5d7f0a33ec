// Closes periods whose coverage comes from real reports.
#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "collector/api/coverage_routes.h"
#include "collector/billing/billing_routes.h"
#include "common/versions/version.pb.h"
#include "tests/collector/coverage/line_network.h"
#include "tests/common/formats/input_error.h"

namespace flowstitch::collector {
namespace {

// The period has three epochs, of which the second lacks the manifest of the transit router b.
class ClosingCheckTest : public testing::Test, protected LineNetwork {
 protected:
  ClosingCheckTest() {
    for (const Epoch epoch : {kEpoch, kEpoch + 1, kEpoch + 2}) {
      for (const RouterId router : {0, 1, 2}) {
        if (epoch != kEpoch + 1 || router != 1) save_manifest(epoch, router);
      }
    }
    now_us = kTiming.get_end_us(kEpoch + 30);
  }

  void save_manifest(Epoch epoch, RouterId router, int64_t begin_us = 0) {
    EpochInputs epoch_inputs(kTiming, epoch, topology);
    epoch_inputs.add_period(epoch_inputs.add_manifest(router), 1, begin_us, kTiming.epoch_us, {});
    epoch_inputs.save_objects(store);
  }

  void close_period(Epoch first = kEpoch, Epoch last = kEpoch + 2) {
    ApiRequest request{"POST", "/v1/billing/close"};
    set_epoch_range(request, {first, last});
    send_request(request);
  }

  void send_request(const ApiRequest& request) {
    const ApiRoutes routes = make_billing_routes(context_, billing_);
    std::ranges::find_if(routes, [&](const ApiRoute& route) {
      return route.method == request.method && route.path == request.path;
    })->handle(request);
  }

  Deployment deployment_{.routers = {{"a"}, {"b"}, {"c"}},
                         .collectors = std::vector<CollectorConfig>(kReplicaCount)};
  ApiContext context_{deployment_, 0, store, history_builder, get_time_us};
  ClusterCoverage coverage_{context_, periods};
  MergeService merges_{kTiming, store, history_builder};
  BillingService billing_{context_, coverage_, merges_};
};

TEST_F(ClosingCheckTest, RefusesUntilEveryRouterHasDeliveredEveryEpoch) {
  expect_input_error([&] { close_period(); }, "b (no_manifest)");
  save_manifest(kEpoch + 1, 1, /*begin_us=*/kSecondUs);
  EXPECT_NO_THROW(close_period());
}

TEST_F(ClosingCheckTest, RefusesAnEmptyEpochUnlessItPrecedesTheDeployment) {
  EpochInputs first_inputs(kTiming, kEpoch + 1, topology);
  first_inputs.add_steady_manifest(1, {}).add_batches()->set_record_count(1);
  first_inputs.save_objects(store);
  store.write_quorum({{kEpoch + 1, ObjectKind::kBatch, 1, 1}});
  expect_input_error([&] { close_period(kEpoch - 5, kEpoch + 3); }, "records of 1 of its epochs");
  EXPECT_NO_THROW(close_period(kEpoch - 5));
}

TEST_F(ClosingCheckTest, AcceptsAFencedRouter) {
  store.write_quorum({{.epoch = kEpoch + 1, .kind = ObjectKind::kFence, .sequence = 1}});
  EXPECT_NO_THROW(close_period());
}

// Router b has no manifest of the three epochs after kStopEpoch.
class StoppedRouterClosingTest : public ClosingCheckTest {
 protected:
  static constexpr Epoch kStopEpoch = kEpoch + 3;
  static constexpr Epoch kReturnEpoch = kStopEpoch + 3;

  StoppedRouterClosingTest() {
    for (Epoch epoch = kStopEpoch; epoch <= kReturnEpoch; ++epoch) {
      for (const RouterId router : {0, 2}) save_manifest(epoch, router);
    }
  }

  // The times are relative to the start of `epoch`.
  void save_process(Epoch epoch, int64_t since_us, int64_t end_us, bool has_ranges = true,
                    std::optional<Epoch> first_pending_epoch = std::nullopt) {
    EpochInputs epoch_inputs(kTiming, epoch, topology);
    pb::Manifest& manifest = epoch_inputs.add_manifest(1);
    std::vector<ContextRanges> ranges;
    if (has_ranges) ranges.push_back({{.router = 1}, {{0, 100}}});
    epoch_inputs.add_period(manifest, 1, std::max<int64_t>(since_us, 0), end_us, ranges);
    manifest.set_recording_since_us(kTiming.get_start_us(epoch) + since_us);
    if (first_pending_epoch) manifest.set_first_pending_epoch(*first_pending_epoch);
    epoch_inputs.save_objects(store);
  }

  void save_version(Epoch epoch, uint32_t number, RouterId drained_router) {
    pb::StoredVersion version;
    version.mutable_info()->add_drained_routers(drained_router);
    store.write_quorum({{.epoch = epoch, .kind = ObjectKind::kVersion, .sequence = number},
                        SharedBytes(version.SerializeAsString())});
  }

  // Lets all manifests of b expire, and fences it in the retained epochs.
  void fence_beyond_retention(RouterId drained_router) {
    store.set_first_served_epoch(kStopEpoch);
    for (Epoch epoch = kStopEpoch; epoch <= kReturnEpoch; ++epoch) {
      store.write_quorum({{.epoch = epoch, .kind = ObjectKind::kFence, .sequence = 1}});
      save_version(epoch, 2, drained_router);
    }
  }

  // Router b stops drained, and is fenced from the next epoch on.
  void stop_drained_router() {
    save_process(kStopEpoch, 0, kSecondUs, /*has_ranges=*/false);
    for (Epoch epoch = kStopEpoch + 1; epoch <= kReturnEpoch; ++epoch)
      store.write_quorum({{.epoch = epoch, .kind = ObjectKind::kFence, .sequence = 1}});
  }

  void register_port(const std::string& router, const EpochRange& epochs) {
    send_request({.method = "POST",
                  .path = "/v1/customers",
                  .body = fmt::format("customer,router,port,from,to\nacme,{},1,{},{}\n", router,
                                      format_time(kTiming.get_start_us(epochs.first)),
                                      format_time(kTiming.get_end_us(epochs.last)))});
  }

  void close_downtime() { close_period(kStopEpoch, kReturnEpoch - 1); }
};

TEST_F(StoppedRouterClosingTest, AcceptsTheEpochsBetweenAStopAndTheNextStart) {
  save_process(kStopEpoch, 0, kSecondUs);
  EXPECT_THROW(close_downtime(), InputError);
  save_process(kReturnEpoch, kSecondUs, kTiming.epoch_us);
  EXPECT_NO_THROW(close_downtime());
  EXPECT_NO_THROW(close_period(kStopEpoch + 1, kReturnEpoch));
}

TEST_F(StoppedRouterClosingTest, RefusesIfTheNextProcessRecordedAnUndeliveredEpoch) {
  save_process(kStopEpoch, 0, kSecondUs);
  save_process(kReturnEpoch, -kSecondUs, kTiming.epoch_us);
  EXPECT_THROW(close_downtime(), InputError);
}

TEST_F(StoppedRouterClosingTest, RefusesIfTheEpochOfTheStopIsLost) {
  save_process(kStopEpoch, 0, kTiming.epoch_us);
  save_process(kReturnEpoch, kSecondUs, kTiming.epoch_us);
  EXPECT_THROW(close_downtime(), InputError);
}

TEST_F(StoppedRouterClosingTest, AcceptsADrainedRouterThatNeverReturns) {
  save_process(kStopEpoch, 0, kSecondUs, /*has_ranges=*/false);
  store.write_quorum({{.epoch = kReturnEpoch, .kind = ObjectKind::kFence, .sequence = 1}});
  EXPECT_NO_THROW(close_downtime());
}

// It may have restarted while it was cut off, and then has port counts in its spool.
TEST_F(StoppedRouterClosingTest, AwaitsThePortCountsOfADrainedRouter) {
  stop_drained_router();
  register_port("b", {kEpoch, kStopEpoch + 1});
  expect_input_error([&] { close_downtime(); }, "b (fenced)");
  save_process(kReturnEpoch + 1, kSecondUs, kTiming.epoch_us, false, kStopEpoch + 1);
  expect_input_error([&] { close_downtime(); }, "b (fenced)");
  save_process(kReturnEpoch + 2, -kSecondUs, kTiming.epoch_us, false, kReturnEpoch + 2);
  EXPECT_NO_THROW(close_downtime());
}

TEST_F(StoppedRouterClosingTest, AwaitsThePortCountsOfTheEpochInWhichADrainedRouterStopped) {
  stop_drained_router();
  register_port("b", {kEpoch, kStopEpoch});
  expect_input_error([&] { close_downtime(); }, "b (port counts)");
  save_process(kReturnEpoch + 1, kSecondUs, kTiming.epoch_us, false, kReturnEpoch + 1);
  EXPECT_NO_THROW(close_downtime());
}

TEST_F(StoppedRouterClosingTest, AwaitsNoPortCountsOfARetiredRouter) {
  stop_drained_router();
  register_port("b", {kEpoch, kStopEpoch + 1});
  deployment_.routers[1].retired_epoch = kReturnEpoch;
  EXPECT_NO_THROW(close_downtime());
}

TEST_F(StoppedRouterClosingTest, AwaitsNoPortCountsOutsideTheRegistrationsOfADrainedRouter) {
  stop_drained_router();
  register_port("b", {kEpoch, kStopEpoch - 1});
  register_port("b", {kReturnEpoch, kReturnEpoch + 5});
  register_port("a", {kEpoch, kStopEpoch + 1});
  EXPECT_NO_THROW(close_downtime());
}

// Its last epoch is in its spool, and `flowstitch status` does not list it.
TEST_F(StoppedRouterClosingTest, NamesTheRemedyForARouterThatWasRetiredWithoutADrain) {
  expect_input_error([&] { close_downtime(); },
                     ": b (no_manifest); wait for the routers that "
                     "`flowstitch status` lists, retire those");
  deployment_.routers[1].retired_epoch = kReturnEpoch;
  expect_input_error([&] { close_downtime(); }, "retired router b (no_manifest)");
  expect_input_error([&] { close_downtime(); }, "undo the retirement");
}

TEST_F(StoppedRouterClosingTest, DoesNotBlameARouterThatWasDrainedAndRetired) {
  stop_drained_router();
  deployment_.routers[1].retired_epoch = kReturnEpoch;
  store.remove_epoch(kStopEpoch + 1);
  store.write_quorum({{.epoch = kStopEpoch + 1, .kind = ObjectKind::kFence, .sequence = 1}});
  save_manifest(kStopEpoch + 1, 0);
  try {
    close_downtime();
    ADD_FAILURE() << "the period was closed";
  } catch (const InputError& error) {
    const std::string message = error.what();
    EXPECT_NE(message.find(": c (no_manifest);"), message.npos) << message;
    EXPECT_EQ(message.find("retired router"), message.npos) << message;
  }
}

TEST_F(StoppedRouterClosingTest, RefusesADrainedRouterThatGotRangesAgainBeforeItsFence) {
  save_process(kStopEpoch, 0, kSecondUs, /*has_ranges=*/false);
  store.write_quorum({{.epoch = kReturnEpoch, .kind = ObjectKind::kFence, .sequence = 1}});
  save_version(kStopEpoch + 1, 2, 1);
  EXPECT_NO_THROW(close_period(kStopEpoch + 1, kStopEpoch + 1));
  save_version(kStopEpoch + 1, 3, 0);
  EXPECT_THROW(close_downtime(), InputError);
}

TEST_F(StoppedRouterClosingTest, AcceptsADrainedRouterWhoseLastManifestHasExpired) {
  fence_beyond_retention(/*drained_router=*/1);
  EXPECT_NO_THROW(close_downtime());
}

TEST_F(StoppedRouterClosingTest, RefusesAnUndrainedRouterWhoseLastManifestHasExpired) {
  fence_beyond_retention(/*drained_router=*/0);
  expect_input_error([&] { close_downtime(); }, "b (fenced)");
}

TEST_F(StoppedRouterClosingTest, AwaitsTheUploadsOfADrainedRouterThatReturnsAfterTheRetention) {
  fence_beyond_retention(/*drained_router=*/1);
  save_process(kReturnEpoch + 1, -kDayUs, kTiming.epoch_us, /*has_ranges=*/false, kStopEpoch);
  expect_input_error([&] { close_downtime(); }, "b (fenced)");
}

TEST_F(StoppedRouterClosingTest, AwaitsADrainedRouterThatWasAddedWithinTheRetention) {
  fence_beyond_retention(/*drained_router=*/1);
  deployment_.routers[1].first_epoch = kStopEpoch;
  expect_input_error([&] { close_downtime(); }, "b (fenced)");
}

TEST_F(StoppedRouterClosingTest, AcceptsARetiredRouterOnlyIfItHasNeverReported) {
  deployment_.routers[1].retired_epoch = kReturnEpoch;
  expect_input_error([&] { close_downtime(); }, "b (no_manifest)");
  for (Epoch epoch = kEpoch; epoch < kStopEpoch; ++epoch) store.remove_epoch(epoch);
  deployment_.routers[1].first_epoch = kStopEpoch;
  EXPECT_NO_THROW(close_downtime());
}

TEST_F(StoppedRouterClosingTest, AReplicaThatLacksEarlierEpochsExcusesNoRetiredRouter) {
  deployment_.routers[1].retired_epoch = kReturnEpoch;
  for (Epoch epoch = kEpoch; epoch < kStopEpoch; ++epoch) store.remove_epoch(epoch);
  store.set_first_shared_epoch(kStopEpoch);
  EXPECT_THROW(close_period(kStopEpoch + 1, kStopEpoch + 1), UnavailableError);
}

TEST_F(StoppedRouterClosingTest, RefusesARouterWithRangesThatNeverReturns) {
  save_process(kStopEpoch, 0, kSecondUs);
  store.write_quorum({{.epoch = kReturnEpoch, .kind = ObjectKind::kFence, .sequence = 1}});
  EXPECT_THROW(close_downtime(), InputError);
}

TEST_F(StoppedRouterClosingTest, AwaitsTheUploadsOfAProcessBetweenTwoRestarts) {
  save_process(kStopEpoch, 0, kSecondUs);
  save_process(kReturnEpoch, kSecondUs, kTiming.epoch_us, true, kStopEpoch + 1);
  expect_input_error([&] { close_downtime(); }, "b (no_manifest)");
  save_process(kReturnEpoch + 1, -kSecondUs, kTiming.epoch_us, true, kReturnEpoch);
  EXPECT_NO_THROW(close_downtime());
}

// `flowstitch drain` returns within an epoch, until whose end the former version stays in force.
TEST_F(StoppedRouterClosingTest, AcceptsARouterThatStopsInTheEpochOfItsDrainAndIsRetired) {
  EpochInputs drain_inputs(kTiming, kStopEpoch, topology);
  pb::Manifest& manifest = drain_inputs.add_manifest(1);
  drain_inputs.add_period(manifest, 1, 0, 3 * kSecondUs, {{{.router = 1}, {{0, 100}}}});
  drain_inputs.add_period(manifest, 2, kSecondUs, 3 * kSecondUs, {});
  drain_inputs.save_objects(store);
  EXPECT_THROW(close_downtime(), InputError);
  deployment_.routers[1].retired_epoch = kReturnEpoch;
  EXPECT_NO_THROW(close_downtime());
}

TEST_F(StoppedRouterClosingTest, AcceptsTheEpochsBeforeARoutersFirstRetainedManifest) {
  store.set_first_served_epoch(kStopEpoch);
  EXPECT_THROW(close_downtime(), InputError);
  save_process(kReturnEpoch, kSecondUs, kTiming.epoch_us, true, kReturnEpoch);
  EXPECT_NO_THROW(close_downtime());
}

TEST_F(StoppedRouterClosingTest, AwaitsAFencedRouterUntilItHasFinishedItsUploads) {
  store.write_quorum({{.epoch = kStopEpoch, .kind = ObjectKind::kFence, .sequence = 1}});
  save_process(kStopEpoch + 1, -kSecondUs, kTiming.epoch_us, true, kStopEpoch);
  expect_input_error([&] { close_period(kStopEpoch, kStopEpoch); }, "b (fenced)");
  save_process(kStopEpoch + 2, -kSecondUs, kTiming.epoch_us, true, kStopEpoch + 1);
  EXPECT_NO_THROW(close_period(kStopEpoch, kStopEpoch));
}

TEST_F(StoppedRouterClosingTest, AcceptsAFencedRouterRightAfterItsReturnFromALongOutage) {
  store.write_quorum({{.epoch = kStopEpoch, .kind = ObjectKind::kFence, .sequence = 1}});
  save_process(kEpoch + 1001, kSecondUs, kTiming.epoch_us, true, kEpoch + 1001);
  EXPECT_NO_THROW(close_period(kStopEpoch, kStopEpoch));
}

TEST_F(ClosingCheckTest, AcceptsExpiredEpochs) {
  store.set_first_served_epoch(kEpoch + 2);
  EXPECT_NO_THROW(close_period());
}

class ChainedRouterClosingTest : public StoppedRouterClosingTest {
 protected:
  // Router b stops in kStopEpoch, and returns with `link` in kReturnEpoch.
  void save_chain(const pb::ChainLink& link, Epoch first_pending_epoch) {
    for (const Epoch epoch : {kStopEpoch, kReturnEpoch}) {
      EpochInputs epoch_inputs(kTiming, epoch, topology);
      pb::Manifest& manifest = epoch_inputs.add_manifest(1);
      epoch_inputs.add_period(manifest, 1, 0, epoch == kStopEpoch ? kSecondUs : kTiming.epoch_us,
                              {});
      manifest.set_recording_since_us(kTiming.get_start_us(epoch));
      manifest.set_first_pending_epoch(first_pending_epoch);
      *manifest.mutable_link() = epoch == kStopEpoch ? pb::ChainLink() : link;
      epoch_inputs.save_objects(store);
    }
  }

  static pb::ChainLink make_link_to_stop() {
    pb::ChainLink link;
    link.mutable_previous()->set_epoch(kStopEpoch);
    link.mutable_previous()->set_incarnation(1);
    return link;
  }
};

TEST_F(ChainedRouterClosingTest, AcceptsADowntimeThatTheChainPassesOver) {
  save_chain(make_link_to_stop(), /*first_pending_epoch=*/0);
  EXPECT_NO_THROW(close_downtime());
}

TEST_F(ChainedRouterClosingTest, RefusesADowntimeWithAnAbandonedEpoch) {
  pb::ChainLink link = make_link_to_stop();
  link.add_abandoned_epochs()->set_first(kStopEpoch + 1);
  link.mutable_abandoned_epochs(0)->set_last(kReturnEpoch);
  save_chain(link, kReturnEpoch);
  expect_input_error([&] { close_downtime(); }, "b (no_manifest)");
}

TEST_F(ChainedRouterClosingTest, RefusesTheDowntimeBeforeANewChain) {
  save_chain({}, kReturnEpoch);
  expect_input_error([&] { close_downtime(); }, "b (no_manifest)");
}

}  // namespace
}  // namespace flowstitch::collector
