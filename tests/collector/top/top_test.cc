// Runs the routers' reporters and a collector's subscriber over an in-memory network.
#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <numeric>
#include <random>
#include <set>

#include "collector/top/top_summary.h"
#include "common/protocol/top.pb.h"
#include "router/top/top_reporter.h"

namespace flowstitch::collector {
namespace {

using router::ParsedPacket;

constexpr int64_t kStartUs = 1'800'000'000 * kSecondUs;
constexpr NodeId kCollector{Role::kCollector, 0};
constexpr uint32_t kVictim = 0xC0000201;  // 192.0.2.1

NumericAddress make_ipv4(uint32_t address) { return {4, uint64_t{address} << 32}; }

ParsedPacket make_packet(uint32_t source, uint32_t destination, uint32_t ip_length = 100) {
  return {{make_ipv4(source).get_bytes(), make_ipv4(destination).get_bytes(), 53, 80, 17},
          ip_length};
}

struct Envelope {
  NodeId source;
  NodeId destination;
  Message message;
};

struct QueueTransport final : Transport {
  QueueTransport(NodeId node, std::deque<Envelope>& network) : self(node), queue(network) {}
  void send_message(NodeId destination, Message message) override {
    queue.push_back({self, destination, std::move(message)});
  }
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }
  std::optional<Release> get_peer_release(NodeId peer) const override {
    return old_peers.contains(peer) ? Release::kVersion6 : kCurrentRelease;
  }

  NodeId self;
  std::deque<Envelope>& queue;
  std::set<NodeId> old_peers;
};

struct WatermarkSource final : router::PacketSource {
  size_t read_packets(std::span<router::Packet> /*packets*/, int64_t /*limit_us*/) override {
    return 0;
  }
  int64_t get_watermark_us() const override { return watermark_us; }
  std::vector<router::CaptureDrop> take_drops() override { return {}; }
  std::vector<std::string> get_port_names() const override {
    std::vector<std::string> names = {""};
    for (char letter = 'a'; letter <= 'z'; ++letter) names.emplace_back(1, letter);
    return names;
  }

  int64_t watermark_us = 0;
};

struct TestRouter {
  TestRouter(RouterId index, std::deque<Envelope>& network)
      : transport({Role::kRouter, index}, network), reporter(transport, source, kStartUs, index) {}

  QueueTransport transport;
  WatermarkSource source;
  router::TopReporter reporter;
  int64_t lag_us = 0;
  bool is_connected = true;
};

class TopTest : public testing::Test {
 protected:
  void add_routers(RouterId count) {
    for (RouterId index = 0; index < count; ++index) {
      routers.emplace_back(index, network);
      router_ids.push_back(index);
    }
  }

  // In the window that starts at `now_us`.
  void add_packet(RouterId index, ParsedPacket packet, float new_flow_count = 0, int count = 1) {
    if (packet.time_us == 0) packet.time_us = now_us;
    const std::vector<uint16_t> indexes = {0};
    while (count-- > 0) {
      routers[index].reporter.get_counter().add_packets(&packet, &new_flow_count, indexes);
    }
  }

  void deliver_messages() {
    subscriber.handle_tick(now_us);
    for (; !network.empty(); network.pop_front()) {
      const auto [source, destination, message] = network.front();
      TestRouter& router = routers[(source == kCollector ? destination : source).index];
      if (!router.is_connected || std::bernoulli_distribution(loss_share)(random)) continue;
      ++delivered_count;
      if (source == kCollector) {
        router.reporter.handle_message(now_us, source, message);
      } else {
        subscriber.handle_message(now_us, source, message);
      }
    }
  }

  void finish_windows(int count = 1) {
    while (count-- > 0) {
      now_us += kTopWindowUs;
      for (TestRouter& router : routers) {
        router.source.watermark_us = now_us - router.lag_us;
        router.reporter.handle_tick(now_us);
      }
      deliver_messages();
    }
  }

  // As the route does, but for the last window even if it is not ready.
  TopSummary request_summary(const TopQuery& query = {}) {
    subscriber.register_request(now_us, router_ids, query.window_count);
    deliver_messages();
    reports = subscriber.get_reports(now_us, {now_us / kTopWindowUs - 1, query.window_count});
    TopSummary summary =
        summarize_top_reports(reports, query, subscriber.list_pinned_addresses(query.direction));
    subscriber.pin_addresses(now_us, query.direction, summary.pinned_addresses);
    deliver_messages();
    return summary;
  }

  int64_t get_ready_age_us() {
    return now_us - (subscriber.find_ready_range(now_us, 1).value().last + 1) * kTopWindowUs;
  }

  std::mt19937 random{1};
  int64_t now_us = kStartUs;
  std::deque<Envelope> network;
  QueueTransport transport{kCollector, network};
  TopSubscriber subscriber{transport};
  std::deque<TestRouter> routers;
  std::vector<RouterId> router_ids;
  std::vector<RouterTopReports> reports;
  double loss_share = 0;
  size_t delivered_count = 0;
};

TEST_F(TopTest, FirstRequestAddsUpEarlierWindowsOfAllRouters) {
  add_routers(2);
  for (int window = 0; window < 4; ++window) {
    for (uint16_t index = 0; index < 60; ++index) {
      ParsedPacket packet = make_packet(7, kVictim);
      packet.key.dst_port = index;
      packet.input_port = index < 30 ? 1 : index < 50 ? 2 : 0;
      add_packet(index >= 50, packet, 1);
    }
    add_packet(1, make_packet(8, 9, 60'000));
    finish_windows();
  }
  EXPECT_EQ(delivered_count, 0);
  const TopSummary summary = request_summary({.window_count = 4});
  EXPECT_EQ(summary.total, (TopRates{244, 8 * 264'000, 240}));
  EXPECT_TRUE(summary.missing_routers.empty());
  EXPECT_EQ(summary.max_error_packets_per_second, 0);
  ASSERT_EQ(summary.rows.size(), 2);
  const TopRow& row = summary.rows[0];
  EXPECT_EQ(row.address, make_ipv4(kVictim));
  EXPECT_EQ(row.rates, (TopRates{240, 192'000, 240}));
  EXPECT_EQ(row.main_values, (decltype(row.main_values){17, 53, std::nullopt}));
  EXPECT_EQ(row.ingress_router_count, 2);
  std::vector<std::tuple<RouterId, std::string, double>> ingress;
  for (const auto& [router, port, rate] : row.ingress) ingress.emplace_back(router, port, rate);
  EXPECT_EQ(ingress, (decltype(ingress){{0, "a", 120}, {0, "b", 80}, {1, "", 40}}));

  EXPECT_EQ(request_summary({.order = kTopBits}).rows[0].address, make_ipv4(9));
  EXPECT_EQ(request_summary({.direction = kTopSources}).rows[0].address, make_ipv4(7));
  EXPECT_TRUE(request_summary({.limit = 1}).is_truncated);
  EXPECT_EQ(request_summary({.min_rates = {240}}).rows.size(), 1);
  EXPECT_EQ(request_summary({.min_rates = {241}}).rows.size(), 0);
  EXPECT_EQ(request_summary({.min_rates = {240, 1e6}}).rows.size(), 2);
}

TEST_F(TopTest, HeavyPortsAreNamedAmongManyAndNeverTooHigh) {
  add_routers(1);
  std::map<std::string, double> true_rates;
  for (int index = 0; index < 9000; ++index) {
    ParsedPacket packet = make_packet(1, kVictim);
    packet.input_port = index % 3 == 0 ? 1 : index % 3 == 1 ? 9 : 10 + random() % 17;
    true_rates[std::string(1, static_cast<char>('a' + packet.input_port - 1))] += 4;
    add_packet(0, packet);
  }
  finish_windows();
  const TopSummary summary = request_summary();
  int heavy_count = 0;
  for (const auto& [router, port, rate] : summary.rows.at(0).ingress) {
    if (port.empty()) continue;
    EXPECT_LE(rate, true_rates.at(port));
    EXPECT_GE(rate, true_rates.at(port) - 4 * 9000 / 9.0);
    heavy_count += port == "a" || port == "i";
  }
  EXPECT_EQ(heavy_count, 2);
}

TEST_F(TopTest, PrefixesSelectAddressesOfTheirIpVersion) {
  add_routers(1);
  ParsedPacket ipv6 = make_packet(1, kVictim);  // To c000:201::, which has the same bytes.
  ipv6.key.ip_version = 6;
  add_packet(0, ipv6, 0, 3);
  add_packet(0, make_packet(1, kVictim), 0, 2);
  finish_windows();
  const auto list_rates = [&](const std::vector<std::string>& prefixes) {
    TopQuery query;
    for (const std::string& prefix : prefixes)
      query.prefixes.push_back(parse_address_range(prefix));
    std::vector<double> rates;
    for (const TopRow& row : request_summary(query).rows) rates.push_back(row.rates[kTopPackets]);
    return rates;
  };
  EXPECT_EQ(list_rates({}), (std::vector<double>{12, 8}));
  EXPECT_EQ(list_rates({"192.0.0.0/24", "192.0.0.0/8", "10.0.0.0/8"}), std::vector<double>{8});
  EXPECT_EQ(list_rates({"192.0.2.2/31", "c000::/16"}), std::vector<double>{12});
}

TEST_F(TopTest, AddressNeedsOneThresholdAmongThePrefixesThatContainIt) {
  constexpr uint32_t kAddressCount = 64;
  add_routers(1);
  for (uint32_t address = 0; address < kAddressCount; ++address) {
    add_packet(0, make_packet(1, address, 1 + address % 5), 0, 1 + address % 7);
  }
  finish_windows();
  for (int round = 0; round < 200; ++round) {
    TopQuery query{.limit = kAddressCount};
    std::set<NumericAddress> expected;
    for (int count = 0; count < 1 + round % 12; ++count) {
      auto& [prefix, min_rates] = query.thresholds.emplace_back();
      prefix = make_prefix_range(make_ipv4(random() % kAddressCount), 26 + random() % 7);
      const bool is_bit_rate = random() % 2 == 0;
      const double min_rate = min_rates[is_bit_rate].emplace(random() % (is_bit_rate ? 1200 : 32));
      for (uint32_t address = 0; address < kAddressCount; ++address) {
        const double rate = 4 * (1 + address % 7) * (is_bit_rate ? 8 * (1 + address % 5) : 1);
        const NumericAddress host = make_ipv4(address);
        if (prefix.first <= host && host <= prefix.last && rate >= min_rate) expected.insert(host);
      }
    }
    std::set<NumericAddress> listed;
    for (const TopRow& row : request_summary(query).rows) listed.insert(row.address);
    ASSERT_EQ(listed, expected) << round;
  }
}

TEST_F(TopTest, BusyServersBelowTheirOwnThresholdDoNotHideALightAttack) {
  constexpr RouterId kRouterCount = 100;
  constexpr uint32_t kServerCount = 200;
  add_routers(kRouterCount);
  const auto finds_victim = [&](const TopQuery& query) {
    bool has_row = false;
    for (int window = 0; window < 4; ++window) {
      for (RouterId router = 0; router < kRouterCount; ++router) {
        for (uint32_t server = 1; server <= kServerCount; ++server) {
          add_packet(router, make_packet(1, server), 0, 15);
        }
        add_packet(router, make_packet(1, kVictim), 0, 5);
      }
      finish_windows();
      has_row |=
          std::ranges::count(request_summary(query).rows, make_ipv4(kVictim), &TopRow::address) > 0;
    }
    return has_row;
  };
  ASSERT_FALSE(finds_victim({.min_rates = {1500}, .limit = 10'000}));
  EXPECT_TRUE(finds_victim({.limit = 10'000,
                            .thresholds = {{parse_address_range("0.0.0.0/0"), {1e6}},
                                           {parse_address_range("192.0.2.0/24"), {1500}}}}));
}

TEST_F(TopTest, AttackThatIsLightAtEveryRouterIsCountedExactlyInTheNextWindow) {
  constexpr RouterId kRouterCount = 200;
  constexpr int kPacketCount = 10'000;
  constexpr int kAttackPacketCount = 5;
  constexpr double kAttackRate = kRouterCount * kAttackPacketCount * 4;
  add_routers(kRouterCount);
  const TopQuery query{.min_rates = {0.75 * kAttackRate}};
  const auto run_window = [&] {
    for (RouterId router = 0; router < kRouterCount; ++router) {
      for (int index = 0; index < kPacketCount; ++index) {
        const bool is_attack = index % (kPacketCount / kAttackPacketCount) == router * 10;
        add_packet(router, make_packet(random(), is_attack ? kVictim : random()));
      }
    }
    finish_windows();
    return request_summary(query);
  };
  const TopSummary first = run_window();
  EXPECT_TRUE(first.rows.empty());
  EXPECT_EQ(first.pinned_addresses, std::vector{make_ipv4(kVictim)});
  for (int window = 0; window < 2; ++window) {
    const TopSummary summary = run_window();
    ASSERT_EQ(summary.rows.size(), 1);
    EXPECT_EQ(summary.rows[0].rates[kTopPackets], kAttackRate);
    EXPECT_EQ(summary.rows[0].ingress_router_count, kRouterCount);
    EXPECT_EQ(summary.pinned_addresses, std::vector{make_ipv4(kVictim)});
  }
}

TEST_F(TopTest, TenMillionSpoofedFlowsPerSecondHideNoHeavyAddress) {
  constexpr uint32_t kHeavyCount = 100;
  constexpr uint32_t kPacketCount = 2'500'000;
  add_routers(1);
  for (uint32_t index = 0; index < kPacketCount; ++index) {
    const uint32_t address = index % 10 == 0 ? index / 10 % kHeavyCount : random() | 1 << 20;
    add_packet(0, make_packet(address, address), 1);
  }
  finish_windows();
  for (const TopDirection direction : {kTopDestinations, kTopSources}) {
    const TopSummary summary =
        request_summary({.direction = direction, .min_rates = {5'000}, .limit = 1000});
    EXPECT_EQ(summary.rows.size(), kHeavyCount);
    EXPECT_LT(summary.max_error_packets_per_second, 4 * kPacketCount / 600);
    for (const TopRow& row : summary.rows) {
      EXPECT_LE(row.rates[kTopPackets], 10'000);
      EXPECT_GE(row.rates[kTopPackets], 9'000);
    }
  }
  EXPECT_LT(reports[0].reports[0].size(), 12'000);
}

TEST_F(TopTest, FewHeavilyWeightedFlowSamplesProveNoRate) {
  add_routers(1);
  add_packet(0, make_packet(1, 1), 0, 5000);
  add_packet(0, make_packet(1, 1), 3000, 2);
  add_packet(0, make_packet(1, 2), 0, 100);
  finish_windows();
  EXPECT_EQ(request_summary().rows[0].rates[kTopFlows], 0);
}

TEST_F(TopTest, BacklogCountsInTheWindowsOfItsTimestamps) {
  add_routers(1);
  for (const int window : {0, 2, 1, 3, 0, 3}) {
    ParsedPacket packet = make_packet(1, kVictim);
    packet.time_us = now_us + window * kTopWindowUs;
    add_packet(0, packet);
  }
  finish_windows(4);
  EXPECT_EQ(request_summary().rows[0].rates[kTopPackets], 8);
  const TopSummary summary = request_summary({.window_count = 4});
  EXPECT_EQ(summary.rows[0].rates[kTopPackets], 6);
  EXPECT_TRUE(summary.dropping_routers.empty());

  for (const int window : {4, 0}) {
    ParsedPacket packet = make_packet(1, kVictim);
    packet.time_us = now_us + window * kTopWindowUs;
    add_packet(0, packet);
  }
  finish_windows();
  EXPECT_EQ(request_summary().dropping_routers, std::vector<RouterId>{0});
}

TEST_F(TopTest, SilentRouterIsNamedAndDelaysOneWindowOnly) {
  add_routers(3);
  transport.old_peers = {{Role::kRouter, 2}};
  request_summary();
  finish_windows(4);
  EXPECT_EQ(request_summary().missing_routers, std::vector<RouterId>{2});
  EXPECT_EQ(get_ready_age_us(), 0);
  routers[1].is_connected = false;
  finish_windows();
  EXPECT_EQ(get_ready_age_us(), kTopWindowUs);
  finish_windows();
  EXPECT_EQ(get_ready_age_us(), 0);
  finish_windows(40);
  EXPECT_EQ(request_summary().missing_routers, (std::vector<RouterId>{1, 2}));
  EXPECT_FALSE(subscriber.is_isolated(now_us));

  routers[1].is_connected = true;
  finish_windows(4);
  EXPECT_EQ(request_summary().missing_routers, std::vector<RouterId>{2});
  routers[0].is_connected = routers[1].is_connected = false;
  finish_windows(4);
  EXPECT_TRUE(subscriber.is_isolated(now_us));
}

TEST_F(TopTest, LateRouterCountsWithItsNewestReport) {
  add_routers(2);
  routers[1].lag_us = 2 * kTopWindowUs;
  request_summary();
  add_packet(1, make_packet(1, kVictim), 0, 10);
  finish_windows(3);
  EXPECT_EQ(request_summary().rows.at(0).rates[kTopPackets], 40);
  EXPECT_FALSE(reports[0].is_late);
  EXPECT_TRUE(reports[1].is_late);
}

TEST_F(TopTest, ReportsStopWithoutClients) {
  add_routers(1);
  request_summary();
  finish_windows((TopSubscriber::kIdleTimeoutUs + kTopLeaseUs) / kTopWindowUs);
  EXPECT_GT(std::exchange(delivered_count, 0), 100);
  finish_windows(10);
  EXPECT_EQ(delivered_count, 0);
}

TEST_F(TopTest, LostMessagesNeverRaiseARateAndEveryShortfallIsNamed) {
  add_routers(5);
  loss_share = 0.1;
  int exact_count = 0;
  for (int window = 0; window < 400; ++window) {
    for (const RouterId router : router_ids) add_packet(router, make_packet(1, kVictim), 0, 10);
    finish_windows();
    const TopSummary summary = request_summary({.window_count = 2});
    EXPECT_LE(summary.total[kTopPackets], 200);
    EXPECT_GE(summary.total[kTopPackets], 200 - 40 * summary.missing_routers.size());
    exact_count += summary.total[kTopPackets] == 200;
  }
  EXPECT_GT(exact_count, 100);
}

TEST_F(TopTest, MalformedReportCountsAsMissing) {
  pb::TopReport report;
  report.mutable_destinations()->set_addresses(std::string(16, 1));  // It has no counts.
  reports = {{0, false, {SharedBytes(report.SerializeAsString())}},
             {1, false, {SharedBytes(std::string("\xff"))}}};
  EXPECT_EQ(summarize_top_reports(reports, {}, {}).missing_routers, (std::vector<RouterId>{0, 1}));
}

TEST_F(TopTest, OnlyRoutersReportAndOnlyCollectorsSubscribe) {
  add_routers(1);
  pb::TopReportHeader header;
  header.set_window(1);
  const Message message = make_message(Channel::kTop, header);
  EXPECT_THROW(subscriber.handle_message(now_us, kCollector, message), InputError);
  EXPECT_THROW(routers[0].reporter.handle_message(now_us, {Role::kController, 0}, message),
               InputError);
}

}  // namespace
}  // namespace flowstitch::collector
