#include <gtest/gtest.h>

#include <set>

#include "collector/history/history_builder.h"
#include "collector/history/route_proof.h"
#include "common/protocol/routing.pb.h"
#include "common/protocol/routing_history.h"
#include "tests/collector/history/reference_paths.h"
#include "tests/support/epoch_inputs.h"

namespace flowstitch::collector {
namespace {

constexpr Timing kTiming;

std::vector<Context> list_all_contexts(RouterId router_count) {
  std::vector<RouterId> hops = {kNoRouter};
  for (RouterId router = 0; router <= router_count; ++router) hops.push_back(router);
  std::vector<Context> contexts;
  for (const RouterId previous : hops) {
    for (const RouterId next : hops) {
      for (RouterId router = 0; router <= router_count; ++router) {
        contexts.push_back({previous, router, next});
      }
    }
  }
  return contexts;
}

TEST(RandomHistoryTest, MatchesPathEnumerationForAllPairsOfContexts) {
  constexpr RouterId kRouterCount = 6;
  const std::vector<Context> contexts = list_all_contexts(kRouterCount);
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    Topology topology = make_random_topology(kRouterCount, random);
    const std::vector<bool> is_edge = make_random_edge_flags(kRouterCount, random);
    EpochInputs inputs(kTiming, kFirstTimedEpoch, topology);
    std::vector<RouterPath> paths = list_reference_paths(topology, is_edge);
    for (const int64_t time_us : {kSecondUs, 2 * kSecondUs}) {
      const Link link = make_random_link(kRouterCount, random);
      inputs.add_link_event(time_us, link);
      topology.set_link(link);
      topology.set_link({link.target, link.source, link.weight, link.is_up});
      std::ranges::copy(list_reference_paths(topology, is_edge), std::back_inserter(paths));
    }
    std::map<Context, std::set<Context>> companions;
    std::map<Context, std::set<RouterId>> ingress_routers;
    for (const RouterPath& path : paths) {
      const std::vector<Context> path_contexts = list_path_contexts(path);
      for (const Context& context : path_contexts) {
        companions[context].insert(path_contexts.begin(), path_contexts.end());
        ingress_routers[context].insert(path.front());
      }
    }
    const auto history = HistoryBuilder({.path_delay_us = 0}, topology, is_edge)
                             .build_history(inputs.make_snapshot());
    const RouteProof proof({.path_delay_us = 0}, inputs.make_snapshot(), history);
    std::vector<RouteIndex> indexes;
    for (const RoutingStatePointer& state : history->states) {
      indexes.emplace_back(std::span(&state, 1)).remove_unreached_links();
    }
    for (const Context& first : contexts) {
      const std::set<Context>& expected = companions[first];
      for (const Context& second : contexts) {
        ASSERT_EQ(proof.may_share_path(first, second), first == second || expected.contains(second))
            << "seed " << seed;
      }
      ASSERT_EQ(std::ranges::any_of(
                    indexes, [&](const RouteIndex& index) { return index.has_context(first); }),
                !expected.empty());
      ASSERT_TRUE(
          std::ranges::includes(history->find_ingress_routers(first), ingress_routers[first]));
      if (first.previous == kNoRouter) continue;
      std::set<RouterId> indexed_routers;
      for (const RouteIndex& index : indexes) {
        std::ranges::copy(index.find_ingress_routers(first),
                          std::inserter(indexed_routers, indexed_routers.end()));
      }
      ASSERT_EQ(indexed_routers, ingress_routers[first]);
    }
  }
}

TEST(HistoryBuilderTest, ARetractionMakesASpannedEpochIncompleteAndKeepsItsStates) {
  EpochInputs inputs(kTiming, kFirstTimedEpoch, {{"a", "b"}, {{0, 1, 1}, {1, 0, 1}}});
  inputs.add_link_event(kSecondUs, {0, 1, 5});
  EpochSnapshot snapshot = inputs.make_snapshot();
  HistoryBuilder builder(kTiming, {}, {true, true});
  ASSERT_TRUE(builder.build_history(snapshot)->is_complete());
  pb::RoutingHistory retraction;
  retraction.set_format_version(kHistoryRetractionFormatVersion);
  snapshot.objects.insert(snapshot.objects.begin(), {{snapshot.epoch, ObjectKind::kRoutingHistory},
                                                     SharedBytes(retraction.SerializeAsString())});
  const EpochHistoryPointer history = builder.build_history(snapshot);
  EXPECT_EQ(history->incomplete_reason,
            "the topology feed found later that it may have missed a change");
  EXPECT_EQ(history->states.size(), 2);
}

// Adds the ordered pairs of contexts of all walks that continue `walk` toward `egress`.
void enumerate_mixed_walks(const EpochHistory& history, RouterId egress, Context context,
                           std::vector<Context> walk,
                           std::set<std::pair<Context, Context>>& pairs) {
  std::set<RouterId> next_hops;
  if (context.router == egress) next_hops.insert(kNoRouter);
  for (const RoutingStatePointer& state : history.states) {
    const auto hops = state->get_routing().get_next_hops(context.router, egress);
    next_hops.insert(hops.begin(), hops.end());
  }
  for (const RouterId next : next_hops) {
    context.next = next;
    for (const Context& earlier : walk) pairs.emplace(earlier, context);
    if (next == kNoRouter || std::ranges::count(walk, context) > 0) continue;
    walk.push_back(context);
    enumerate_mixed_walks(history, egress, {context.router, next}, walk, pairs);
    walk.pop_back();
  }
}

TEST(RandomHistoryTest, MatchesWalkEnumerationWhileRoutersConverge) {
  constexpr RouterId kRouterCount = 6;
  const std::vector<Context> contexts = list_all_contexts(kRouterCount);
  for (uint32_t seed = 0; seed < 10; ++seed) {
    std::mt19937 random(seed);
    const Topology topology = make_random_topology(kRouterCount, random);
    EpochInputs inputs(kTiming, kFirstTimedEpoch, topology);
    for (const int64_t time_us : {kSecondUs, 2 * kSecondUs}) {
      inputs.add_link_event(time_us, make_random_link(kRouterCount, random));
    }
    const auto history = HistoryBuilder(kTiming, topology, std::vector(kRouterCount, true))
                             .build_history(inputs.make_snapshot());
    const RouteProof proof(kTiming, inputs.make_snapshot(), history);
    std::set<std::pair<Context, Context>> pairs;
    for (RouterId ingress = 0; ingress < kRouterCount; ++ingress) {
      for (RouterId egress = 0; egress < kRouterCount; ++egress) {
        enumerate_mixed_walks(*history, egress, {kNoRouter, ingress}, {}, pairs);
      }
    }
    for (const Context& first : contexts) {
      for (const Context& second : contexts) {
        if (second <= first) continue;
        ASSERT_EQ(proof.may_share_path(first, second),
                  pairs.contains({first, second}) || pairs.contains({second, first}))
            << "seed " << seed;
      }
    }
  }
}

// A square: a reaches d through b, and through c only while a link of b is down.
class SquareHistoryTest : public testing::Test {
 protected:
  static constexpr Context kThroughB{0, 1, 3};
  static constexpr Context kThroughC{0, 2, 3};

  EpochHistoryPointer build_history() { return builder_.build_history(inputs_.make_snapshot()); }

  bool may_share_path(const Context& first, const Context& second) {
    return RouteProof(kTiming, inputs_.make_snapshot(), build_history())
        .may_share_path(first, second);
  }

  void expect_incomplete(const std::string& expected_reason) {
    const auto history = build_history();
    EXPECT_NE(history->incomplete_reason.find(expected_reason), std::string::npos)
        << history->incomplete_reason;
    EXPECT_TRUE(may_share_path(kThroughB, kThroughC));
    ASSERT_FALSE(history->periods.empty());
    for (const RoutingPeriod& period : history->periods) {
      EXPECT_EQ(period.end_us - period.begin_us, kTiming.epoch_us);
    }
  }

  Topology topology_ = make_symmetric_topology(4, {{0, 1, 1}, {1, 3, 1}, {0, 2, 2}, {2, 3, 2}});
  EpochInputs inputs_{kTiming, kFirstTimedEpoch, topology_};
  HistoryBuilder builder_{kTiming, topology_, {true, false, false, true}};
};

TEST_F(SquareHistoryTest, ProvesReroutedContextsDisjoint) {
  inputs_.add_link_event(kSecondUs, {0, 1, 1, false});
  inputs_.add_manifest(2).add_observed_hops(pack_hops(0, 3));
  const auto history = build_history();
  EXPECT_EQ(history->incomplete_reason, "");
  EXPECT_FALSE(may_share_path(kThroughB, kThroughC));
  EXPECT_EQ(history->find_ingress_routers(kThroughC), std::vector<RouterId>{0});
}

TEST_F(SquareHistoryTest, ExplainsAPacketThatReturnsFromAFailedLink) {
  inputs_.add_link_event(kSecondUs, {1, 3, 1, false});
  inputs_.add_manifest(1).add_observed_hops(pack_hops(0, 0));
  EXPECT_TRUE(may_share_path({kNoRouter, 0, 1}, kThroughC));
  EXPECT_FALSE(may_share_path(kThroughB, kThroughC));
}

TEST_F(SquareHistoryTest, ProvesNothingWithUnexplainedTraffic) {
  inputs_.add_manifest(2).add_observed_hops(pack_hops(0, 3));
  EXPECT_TRUE(build_history()->is_complete());
  EXPECT_TRUE(may_share_path(kThroughB, kThroughC));
}

TEST_F(SquareHistoryTest, IsIncompleteWithoutTheWholeGuardInterval) {
  inputs_.history.set_end_us(inputs_.history.end_us() - 1);
  expect_incomplete("only part");
}

TEST_F(SquareHistoryTest, IsIncompleteWithAMissingEventNumber) {
  inputs_.add_link_event(1, {0, 1, 1, false});
  inputs_.add_link_event(2, {0, 1, 1, true});
  inputs_.history.mutable_events(1)->set_number(3);
  expect_incomplete("before number 3");
}

TEST_F(SquareHistoryTest, IsIncompleteWithAnUnknownRouterOrFormat) {
  inputs_.add_link_event(1, {0, 4});
  expect_incomplete("among 4 routers");
  inputs_.history.set_format_version(4);
  expect_incomplete("format version 4");
}

TEST_F(SquareHistoryTest, WidensPeriodsByTheTimeError) {
  inputs_.add_link_event(10 * kSecondUs, {0, 1, 1, false});
  inputs_.history.set_time_error_us(kSecondUs);
  expect_incomplete("only part");
  inputs_.history.set_begin_us(inputs_.history.begin_us() - kSecondUs);
  inputs_.history.set_end_us(inputs_.history.end_us() + kSecondUs);
  const auto history = build_history();
  ASSERT_TRUE(history->is_complete());
  EXPECT_EQ(history->periods.at(0).end_us, inputs_.start_us + 11 * kSecondUs);
  EXPECT_EQ(history->periods.at(1).begin_us, inputs_.start_us + 9 * kSecondUs);
}

TEST_F(SquareHistoryTest, FallsBackToTheInitialTopologyWhateverItHasReadBefore) {
  inputs_.add_link_event(kSecondUs, {0, 1, 1, false});
  build_history();
  inputs_.has_history = false;
  expect_incomplete("no history");
  EXPECT_TRUE(build_history()->get_route_index().has_context(kThroughB));
}

}  // namespace
}  // namespace flowstitch::collector
