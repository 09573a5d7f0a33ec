#include <gtest/gtest-spi.h>

#include "common/igp/frr_reader.h"
#include "feed/area_tracker.h"
#include "tests/feed/feed_fixture.h"

namespace flowstitch::feed {
namespace {

std::string format_lsa(int id, int age_seconds, const std::string& members) {
  return fmt::format(R"({{"lsaAge": {1}, "linkStateId": "0.0.0.{0}", "lsaSeqNumber": "80000002",
                         "advertisingRouter": "0.0.0.{0}", {2}}})",
                     id, age_seconds, members);
}

// The router has a point-to-point link, a link to transit network 9 and a stub network.
std::string format_router_lsa(int id, int neighbor, int age_seconds = 1) {
  return format_lsa(id, age_seconds,
                    fmt::format(R"("routerLinks": {{
      "link0": {{"neighborRouterId": "0.0.0.{1}", {2}, "tos0Metric": {0}}},
      "link1": {{"designatedRouterAddress": "0.0.0.9", {2}, "tos0Metric": {0}0}},
      "link2": {{"networkAddress": "0.0.0.3", "tos0Metric": 0}}}})",
                                id, neighbor, R"("routerInterfaceAddress": "10.0.0.1")"));
}

std::string format_reply(std::string_view type, const std::string& lsas) {
  return fmt::format(
      R"({{"routerId": "0.0.0.1", "{}LinkStates": {{"areas": {{"0.0.0.0": [{}]}}}}}})", type, lsas);
}

LinkStateDatabase parse_ospf_database(const std::string& routers, const std::string& networks) {
  return make_ospf_reader()->read_database([&](const std::string& command) {
    return command.find("network") != std::string::npos ? networks : routers;
  });
}

TEST(AreaDatabase, AdjacenciesNeedBothEndsAndLiveLsas) {
  const std::string routers =
      format_reply("router", format_router_lsa(1, 2) + "," + format_router_lsa(2, 1) + "," +
                                 format_router_lsa(3, 4) + "," + format_router_lsa(4, 3, 3600));
  const std::string attached = R"("attchedRouters": {"a": {"attachedRouterId": "0.0.0.2"},
      "b": {"attachedRouterId": "0.0.0.3"}, "c": {"attachedRouterId": "0.0.0.4"}})";
  const auto find_at_network_age = [&](int age_seconds) {
    return find_adjacencies(
        parse_ospf_database(routers, format_reply("network", format_lsa(9, age_seconds, attached)))
            .at(0));
  };
  EXPECT_EQ(find_at_network_age(1),
            (Adjacencies{{{1, 2}, 1}, {{2, 1}, 2}, {{2, 3}, 20}, {{3, 2}, 30}}));
  EXPECT_EQ(find_at_network_age(3600), (Adjacencies{{{1, 2}, 1}, {{2, 1}, 2}}));
}

TEST(AreaDatabase, SeparatesAreasAndRefusesOtherReplies) {
  const std::string networks = format_reply("network", "");
  const LinkStateDatabase database = parse_ospf_database(
      format_reply("router", "], \"0.0.0.7\": [" + format_router_lsa(1, 2)), networks);
  ASSERT_EQ(database.size(), 1);
  EXPECT_EQ(database.at(7).lsas.size(), 1);
  EXPECT_THROW(parse_ospf_database("{}", networks), InputError);
}

constexpr IgpTiming kIgpTiming{.poll_interval_us = kSecondUs / 2, .convergence_us = kSecondUs};

// Router ids 0, 1 and 2 are a, b and c.
class OspfTracking : public FeedFixture {
 protected:
  explicit OspfTracking(Igp igp = Igp::kOspf)
      : FeedFixture(kIgpTiming.get_time_error_us()),
        tracker_(igp, kIgpTiming, {{0, 0}, {1, 1}, {2, 2}}, feed_) {
    for (const IgpId router : {0, 1, 2}) set_adjacency(router, (router + 1) % 3, true);
    poll_until(15);
  }

  void set_adjacency(IgpId first, IgpId second, bool is_up) {
    for (const auto& [router, neighbor] : {std::pair(first, second), std::pair(second, first)}) {
      Lsa& lsa = database_.lsas[{false, router, router}];
      const LsaLink link{LsaLink::Type::kRouter, neighbor, 1};
      ++lsa.sequence_number;
      lsa.links.erase(link);
      if (is_up) lsa.links.insert(link);
    }
  }

  void poll_until(double seconds) {
    for (; now_us_ <= convert_to_us(seconds); now_us_ += kIgpTiming.poll_interval_us) {
      tracker_.add_snapshot(now_us_, now_us_, database_);
    }
  }

  void expect_complete_epochs(const std::vector<Epoch>& expected_epochs) {
    poll_until(45);
    EXPECT_EQ(list_complete_epochs(), expected_epochs);
  }

  AreaTracker tracker_;
  AreaDatabase database_;
  int64_t now_us_ = 5 * kSecondUs;
};

TEST_F(OspfTracking, AChangeIsAnEventInTheMiddleOfItsWindow) {
  set_adjacency(1, 2, false);
  expect_complete_epochs({1, 2, 3});
  const pb::RoutingHistory& history = histories_.find(1)->second;
  ASSERT_EQ(history.events_size(), 1);
  EXPECT_EQ(history.events(0).time_us(), convert_to_us(15.25));
  EXPECT_EQ(history.events(0).links_size(), 2);
  EXPECT_EQ(history.time_error_us(), 2 * kSecondUs);
}

TEST_F(OspfTracking, AFlapBetweenTwoPollsLeavesAGap) {
  set_adjacency(1, 2, false);
  set_adjacency(1, 2, true);
  expect_complete_epochs({2, 3});
}

TEST_F(OspfTracking, APauseWithOnlyARefreshLeavesNoGap) {
  set_adjacency(1, 2, true);
  now_us_ = 25 * kSecondUs;
  expect_complete_epochs({1, 2, 3});
}

TEST_F(OspfTracking, APauseWithAChangeLeavesAGap) {
  set_adjacency(1, 2, false);
  now_us_ = 25 * kSecondUs;
  expect_complete_epochs({3});
  EXPECT_EQ(updates_[0].back().event_count(), 1);
}

TEST_F(OspfTracking, AnIsolatedRouterReportsNothing) {
  set_adjacency(0, 1, false);
  set_adjacency(0, 2, false);
  expect_complete_epochs({});
  EXPECT_EQ(updates_[0].back().event_count(), 0);
}

TEST_F(OspfTracking, APartitionIsSentToControllersButIsNotHistory) {
  set_adjacency(0, 7, true);
  set_adjacency(0, 1, false);
  set_adjacency(0, 2, false);
  expect_complete_epochs({});
  EXPECT_EQ(updates_[0].back().event_count(), 1);
}

// At 100 s, epochs 1 to 8 are saved. The dead interval and the margins reach back into epoch 5.
TEST_F(OspfTracking, IsolationRetractsTheHistoriesOfTheDeadInterval) {
  poll_until(100);
  set_adjacency(0, 1, false);
  set_adjacency(0, 2, false);
  poll_until(120);
  EXPECT_EQ(list_complete_epochs(), (std::vector<Epoch>{1, 2, 3, 4}));
  EXPECT_EQ(histories_.count(5), 2);
}

TEST_F(OspfTracking, APartitionRetractsTheHistoriesOfTheDeadInterval) {
  poll_until(100);
  set_adjacency(0, 7, true);
  set_adjacency(0, 1, false);
  set_adjacency(0, 2, false);
  poll_until(120);
  EXPECT_EQ(list_complete_epochs(), (std::vector<Epoch>{1, 2, 3, 4}));
}

TEST_F(OspfTracking, AChangeThatArrivesLateRetractsTheHistoriesOfTheDeadInterval) {
  for (const auto& [seconds, age_seconds] : {std::pair(50, 5), std::pair(100, 20)}) {
    poll_until(seconds);
    set_adjacency(1, 2, seconds == 100);
    database_.lsas[{false, 1, 1}].age_seconds = age_seconds;
  }
  poll_until(125);
  EXPECT_EQ(list_complete_epochs(), (std::vector<Epoch>{1, 2, 3, 4, 11}));
}

TEST_F(OspfTracking, ALeafRouterWithAnotherIdLeavesAGap) {
  set_adjacency(0, 2, false);
  set_adjacency(1, 2, false);
  poll_until(25);
  set_adjacency(1, 7, true);
  expect_complete_epochs({1});
  tracker_.set_routers({{0, 0}, {1, 1}, {7, 2}}, feed_.get_topology().links);
  poll_until(65);
  EXPECT_EQ(list_complete_epochs(), (std::vector<Epoch>{1, 5}));
}

// A known issue: the database is the same until the dead interval ends, so the history of an epoch
// that a later isolation retracts is complete at first.
TEST_F(OspfTracking, NoHistoryIsCompleteBeforeItsRetraction) {
  poll_until(100);
  const std::vector<Epoch> complete_epochs = list_complete_epochs();
  set_adjacency(0, 1, false);
  set_adjacency(0, 2, false);
  poll_until(120);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(complete_epochs, list_complete_epochs()), "complete_epochs");
}

TEST_F(OspfTracking, AFlapAmongOtherChangesOfBothEndsLeavesAGap) {
  set_adjacency(1, 2, false);
  set_adjacency(1, 2, true);
  set_adjacency(1, 7, true);
  set_adjacency(2, 8, true);
  expect_complete_epochs({2, 3});
}

TEST_F(OspfTracking, SeveralInstancesAtBothEndsOfAChangedLinkLeaveNoGap) {
  set_adjacency(1, 2, false);
  set_adjacency(1, 2, false);
  expect_complete_epochs({1, 2, 3});
}

TEST_F(OspfTracking, AnUnnamedHostOnANetworkOfTwoRoutersLeavesNoGap) {
  for (const IgpId router : {0, 1, 7}) {
    database_.lsas[{false, router, router}].links.insert({LsaLink::Type::kTransitNetwork, 9, 1});
    database_.lsas[{true, 9, 0}].links.insert({LsaLink::Type::kRouter, router});
  }
  expect_complete_epochs({1, 2, 3});
}

TEST_F(OspfTracking, UnnamedRoutersMatterOnlyIfTheyJoinNamedOnes) {
  set_adjacency(0, 7, true);
  set_adjacency(7, 8, true);
  poll_until(25);
  set_adjacency(8, 1, true);
  expect_complete_epochs({1});
}

TEST_F(OspfTracking, ALinkThatOneEndAdvertisesLeavesNoGap) {
  database_.lsas[{false, 1, 1}].links.erase({LsaLink::Type::kRouter, 2, 1});
  expect_complete_epochs({1, 2, 3});
}

// A known issue: the snapshots are the same without the flap.
TEST_F(OspfTracking, ALinkThatIsUpOnlyBetweenTwoPollsAmongOtherChangesLeavesNoGap) {
  set_adjacency(1, 2, false);
  poll_until(16);
  set_adjacency(1, 2, true);
  set_adjacency(1, 2, false);
  set_adjacency(1, 7, true);
  set_adjacency(2, 8, true);
  EXPECT_NONFATAL_FAILURE(expect_complete_epochs({2, 3}), "list_complete_epochs");
}

class IsisTracking : public OspfTracking {
 protected:
  IsisTracking() : OspfTracking(Igp::kIsis) {}

  std::set<LsaLink>& get_links(IgpId router) {
    return database_.lsas[{false, router, router}].links;
  }
};

TEST_F(IsisTracking, ALinkThatOneEndAdvertisesForLongLeavesAGap) {
  get_links(1).erase({LsaLink::Type::kRouter, 2, 1});
  poll_until(25);
  set_adjacency(1, 2, false);
  expect_complete_epochs({3});
}

TEST_F(IsisTracking, ARouterThatOnlyThePseudonodeListsForLongLeavesAGap) {
  for (const IgpId router : {0, 1, 2}) {
    set_adjacency(router, (router + 1) % 3, false);
    if (router != 2) get_links(router).insert({LsaLink::Type::kTransitNetwork, 9, 1});
    database_.lsas[{true, 9, 0}].links.insert({LsaLink::Type::kRouter, router});
  }
  poll_until(25);
  get_links(2).insert({LsaLink::Type::kTransitNetwork, 9, 1});
  expect_complete_epochs({3});
}

TEST_F(IsisTracking, ALinkThatOneEndAdvertisesBrieflyLeavesNoGap) {
  for (const double seconds : {16, 26}) {
    poll_until(seconds);
    get_links(1).insert({LsaLink::Type::kRouter, 2, 1});
    get_links(2).erase({LsaLink::Type::kRouter, 1, 1});
    poll_until(seconds + 0.5);
    set_adjacency(1, 2, seconds == 26);
  }
  expect_complete_epochs({1, 2, 3});
}

TEST_F(IsisTracking, TheLspOfAFailedRouterLeavesNoGap) {
  for (const IgpId router : {0, 1}) get_links(router).erase({LsaLink::Type::kRouter, 2, 1});
  expect_complete_epochs({1, 2, 3});
}

// A known issue: router 2 was the designated router of networks 8 and 9, and has failed. Router 0
// has taken over and purged 8. isisd on router 1, which is alone on 9, still advertises that.
TEST_F(IsisTracking, AFailedDesignatedRouterKeepsTheLinkToItsOnlyNeighbor) {
  for (const IgpId router : {0, 1}) set_adjacency(router, 2, false);
  get_links(2).insert({LsaLink::Type::kTransitNetwork, 8, 1});
  for (const IgpId router : {1, 2}) {
    get_links(router).insert({LsaLink::Type::kTransitNetwork, 9, 1});
    database_.lsas[{true, 9, 2}].links.insert({LsaLink::Type::kRouter, router});
  }
  poll_until(45);
  const bool is_listed = feed_.is_observing() && feed_.get_topology().find_link(1, 2)->is_up;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_listed), "is_listed");
}

TEST_F(IsisTracking, AMetricOf0LeavesAGap) {
  get_links(1).insert({LsaLink::Type::kRouter, 2, 0});
  poll_until(25);
  get_links(1).erase({LsaLink::Type::kRouter, 2, 0});
  expect_complete_epochs({3});
}

}  // namespace
}  // namespace flowstitch::feed
