#include "collector/history/unlisted_traffic.h"

#include <gtest/gtest.h>

#include <set>

#include "collector/history/counted_routes.h"
#include "collector/history/history_builder.h"
#include "tests/collector/history/reference_paths.h"
#include "tests/support/epoch_inputs.h"

namespace flowstitch::collector {
namespace {

// The counters of traffic on given paths, against a history that lists the routes of `listed_`.
class UnlistedTrafficTest : public testing::Test {
 protected:
  void add_path(const RouterPath& path, uint64_t packet_count) {
    counters_.resize(listed_.get_router_count(), {.is_complete = true});
    for (const Context& context : list_path_contexts(path)) {
      counters_[context.router].contexts[context].traffic.packets += packet_count;
      ingress_routers_[context].insert(path.front());
    }
  }

  std::vector<RouterPath> list_paths(const Topology& topology) const {
    return list_reference_paths(topology, std::vector(topology.get_router_count(), true));
  }

  void add_routed_traffic(const Topology& topology) {
    for (const RouterPath& path : list_paths(topology)) add_path(path, 1000);
  }

  EpochHistoryPointer build_history() const {
    const EpochInputs inputs({}, kFirstTimedEpoch, listed_);
    return HistoryBuilder({}, listed_, std::vector(listed_.get_router_count(), true))
        .build_history(inputs.make_snapshot());
  }

  std::optional<pb::UnlistedTraffic> find_traffic() const {
    return find_unlisted_traffic(*build_history(), counters_, {2});
  }

  void expect_true_ingress_routers_listed() const {
    const CountedRoutes routes(*build_history(), counters_);
    for (const auto& [context, expected] : ingress_routers_) {
      if (counters_[context.router].contexts.empty()) continue;
      EXPECT_TRUE(std::ranges::includes(routes.find_ingress_routers(context), expected));
    }
  }

  static Topology make_ring(RouterId router_count) {
    std::vector<Link> links;
    for (RouterId router = 0; router < router_count; ++router) {
      links.push_back({router, static_cast<RouterId>((router + 1) % router_count)});
    }
    return make_symmetric_topology(router_count, links);
  }

  Topology listed_ = make_ring(7);
  std::vector<RouterCounters> counters_;
  std::map<Context, std::set<RouterId>> ingress_routers_;
};

TEST_F(UnlistedTrafficTest, AcceptsFivePercentOfDetoursAndAnyDiscards) {
  add_routed_traffic(listed_);
  for (RouterPath path : list_paths(listed_)) {
    // To a neighbor of the egress, and back.
    const RouterId egress = path.back();
    path.insert(path.end(), {static_cast<RouterId>((egress + 1) % 7), egress});
    add_path(path, 50);
  }
  counters_[1].contexts[{0, 1, kDiscardHop}].traffic.packets = 1'000'000;
  EXPECT_FALSE(find_traffic());
}

TEST_F(UnlistedTrafficTest, AcceptsAFewPacketsInAnIdleNetwork) {
  add_path({0, 3}, 5);
  EXPECT_FALSE(find_traffic());
}

TEST_F(UnlistedTrafficTest, NamesTheLinksOfASmallUnknownArea) {
  listed_ = make_ring(61);
  listed_.router_names.emplace_back("hidden");
  Topology actual = listed_;
  actual.set_link({61, 5});
  actual.set_link({5, 61});
  add_routed_traffic(actual);
  const auto traffic = find_traffic();
  ASSERT_TRUE(traffic);
  EXPECT_LT(traffic->packet_share(), 0.04);
  ASSERT_EQ(traffic->links_size(), 2);
  EXPECT_EQ(std::pair(traffic->links(0).source(), traffic->links(0).target()), std::pair(5U, 61U));
  EXPECT_EQ(traffic->links(0).packet_count(), 61'000);
  expect_true_ingress_routers_listed();
}

TEST_F(UnlistedTrafficTest, NamesTheContextsAroundAnUnknownOverloadBit) {
  listed_ = make_symmetric_topology(4, {{0, 1, 1}, {1, 3, 1}, {0, 2, 2}, {2, 3, 2}});
  Topology actual = listed_;
  for (Link& link : actual.links) link.is_source_overloaded = link.source == 1;
  add_routed_traffic(actual);
  const auto traffic = find_traffic();
  ASSERT_TRUE(traffic);
  EXPECT_EQ(traffic->links_size(), 0);
  std::set<Context> contexts;
  for (const auto& entry : traffic->contexts()) {
    contexts.insert(unpack_hops(entry.router(), entry.hops()));
  }
  EXPECT_EQ(contexts, (std::set<Context>{{0, 2, 3}, {3, 2, 0}}));
  expect_true_ingress_routers_listed();
  listed_ = actual;
  EXPECT_FALSE(find_traffic());
}

TEST_F(UnlistedTrafficTest, NamesAStaticRouteAndItsIngressRouters) {
  listed_ = make_symmetric_topology(4, {{0, 1}, {1, 2}, {1, 3}, {3, 2}});
  add_path({0, 1, 3, 2}, 1000);
  add_path({3, 1, 0}, 3000);
  const auto traffic = find_traffic();
  ASSERT_TRUE(traffic);
  EXPECT_EQ(traffic->packet_share(), 0.25);
  ASSERT_EQ(traffic->contexts_size(), 1);
  EXPECT_EQ(unpack_hops(traffic->contexts(0).router(), traffic->contexts(0).hops()),
            (Context{1, 3, 2}));
  const Context egress{3, 2, kNoRouter};
  EXPECT_EQ(build_history()->find_ingress_routers(egress), std::vector<RouterId>{3});
  EXPECT_EQ(CountedRoutes(*build_history(), counters_).find_ingress_routers(egress),
            std::vector<RouterId>{0});
}

TEST_F(UnlistedTrafficTest, CountedRoutesKeepTheTrueIngressBehindSilentRouters) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    listed_ = make_random_topology(12, random);
    counters_.clear();
    ingress_routers_.clear();
    for (const RouterPath& path : list_paths(listed_)) {
      if (random() % 8 == 0) add_path(path, 100);
    }
    for (RouterCounters& counters : counters_) {
      if (random() % 4 == 0) counters = {};
    }
    EXPECT_FALSE(find_traffic());
    expect_true_ingress_routers_listed();
  }
}

}  // namespace
}  // namespace flowstitch::collector
