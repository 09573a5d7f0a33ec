#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/router/sampling/allocation_counter.h"
#include "tests/router/sampling/flood_traffic.h"

namespace flowstitch::router {
namespace {

constexpr uint32_t kFloodTestBudget = 8000;
const uint32_t kOtherHops = pack_hops(3, 4);
const FloodPrefix kVictim = parse_flood_prefix("198.51.100.7", 32);
const FloodPrefix kVictimSubnet = parse_flood_prefix("198.51.100.0", 24);

TrafficSource make_usual_source(double budgets) { return {budgets * kFloodTestBudget, {}, true}; }

TrafficSource make_flood(const FloodPrefix& prefix, double budgets, double begin_time = 1.5) {
  return {budgets * kFloodTestBudget, prefix, false, begin_time};
}

// Divides the flows of `flood` among `length_count` packet lengths.
void add_mixed_flood(TrafficSource flood, uint32_t length_count,
                     std::vector<TrafficSource>& sources) {
  flood.flows_per_epoch /= length_count;
  for (uint32_t index = 0; index < length_count; ++index)
    sources.emplace_back(flood).ip_length = 60 + 300 * index;
}

// The usual flows, and one budget per epoch to each of `target_count` addresses in distinct /16s.
std::vector<TrafficSource> make_simultaneous_floods(uint8_t target_count) {
  std::vector<TrafficSource> sources = {make_usual_source(0.5)};
  for (uint8_t index = 0; index < target_count; ++index)
    sources.push_back(make_flood({{10, index, 3, 1}, 32}, 1, 1.2));
  return sources;
}

// A sampler that owns all hashes, with its traffic.
class FloodedRouter {
 public:
  explicit FloodedRouter(std::vector<TrafficSource> sources, bool owns_ranges = true,
                         uint64_t seed = 1)
      : source_count_(sources.size()),
        traffic_(std::move(sources), seed),
        sampler_({.record_budget = kFloodTestBudget}, kTestHashKey) {
    if (owns_ranges)
      sampler_.set_claims({{1, {{kTestHops, get_all_hashes()}, {kOtherHops, get_all_hashes()}}}});
  }

  // Also checks the budget, the retained shares and the refusals of each epoch.
  void run_epochs(int epoch_count) {
    for (; epoch_count > 0; --epoch_count, ++epoch_) {
      traffic_.clear_flows();
      sampler_.start_epoch(epoch_ * TrafficMix::kEpochUs);
      for (int64_t step = 0; step < TrafficMix::kStepsPerEpoch; ++step) {
        const TestTraffic traffic =
            traffic_.generate_step(epoch_ * TrafficMix::kStepsPerEpoch + step);
        const uint64_t allocation_count = get_allocation_count();
        sampler_.process_packets(traffic.packets);
        ASSERT_EQ(get_allocation_count(), allocation_count);
      }
      records_.clear();
      sampler_.visit_records(
          [&](const FlowRecord& record) { records_[record.key] = record.sum_parts(); });
      if (!records_.empty()) check_promises();
    }
  }

  std::vector<FloodPrefix> list_prefixes() const {
    std::vector<FloodPrefix> prefixes;
    for (const FloodStatus& status : get_floods()) prefixes.push_back(status.flood.prefix);
    return prefixes;
  }
  std::span<const FloodStatus> get_floods() const { return sampler_.get_table().get_floods(); }
  const Sampler& get_sampler() const { return sampler_; }

  // Both are for the last epoch.
  double compute_recorded_share(size_t source_index) const {
    const auto& flows = traffic_.get_flows(source_index);
    const auto count =
        std::ranges::count_if(flows, [&](const auto& flow) { return records_.contains(flow.key); });
    return static_cast<double>(count) / static_cast<double>(flows.size());
  }
  double compute_recorded_byte_share(size_t source_index) const {
    double recorded_count = 0;
    double total_count = 0;
    for (const TrafficMix::Flow& flow : traffic_.get_flows(source_index)) {
      total_count += static_cast<double>(flow.byte_count);
      if (records_.contains(flow.key))
        recorded_count += static_cast<double>(records_.at(flow.key).bytes);
    }
    return recorded_count / total_count;
  }
  size_t count_records(const FloodPrefix& prefix) const {
    return std::ranges::count_if(
        records_, [&](const auto& entry) { return prefix.matches_flow(entry.first); });
  }

 private:
  void check_promises() const {
    EXPECT_LE(records_.size(), kFloodTestBudget);
    FlowHasher hasher(kTestHashKey);
    Counters unrecorded;
    for (size_t index = 0; index < source_count_; ++index) {
      for (const TrafficMix::Flow& flow : traffic_.get_flows(index)) {
        uint64_t threshold = sampler_.get_table().get_status().priority_threshold;
        for (const FloodStatus& status : get_floods()) {
          if (status.flood.prefix.matches_flow(flow.key))
            threshold = std::min(threshold, status.priority_threshold);
        }
        const auto entry = records_.find(flow.key);
        const Counters recorded = entry == records_.end() ? Counters() : entry->second;
        if (hasher.hash_key(flow.key).priority < threshold) {
          ASSERT_EQ(recorded.bytes, flow.byte_count);
        }
        unrecorded.packets += flow.packet_count - recorded.packets;
        unrecorded.bytes += flow.byte_count - recorded.bytes;
      }
    }
    EXPECT_EQ(sampler_.get_refusals().packet_count, unrecorded.packets);
    EXPECT_EQ(sampler_.get_refusals().byte_count, unrecorded.bytes);
  }

  size_t source_count_;
  TrafficMix traffic_;
  Sampler sampler_;
  int64_t epoch_ = 0;
  std::map<FlowKey, Counters> records_;
};

// The recorded share of the first source in the last epoch.
double measure_other_flows(const std::vector<TrafficSource>& sources, int epoch_count) {
  FloodedRouter router(sources);
  router.run_epochs(epoch_count);
  return router.compute_recorded_share(0);
}

TEST(FloodTest, FindsExactlyTheFloodsPrefixAndKeepsAllOtherFlows) {
  for (const FloodPrefix& prefix :
       {kVictim, kVictimSubnet, parse_flood_prefix("198.51.64.0", 18),
        parse_flood_prefix("203.0.113.9", 32, true), parse_flood_prefix("2001:db8:1::1", 128),
        parse_flood_prefix("2001:db8:1:2::", 64), parse_flood_prefix("2001:db8:5::", 48, true)}) {
    SCOPED_TRACE(format_prefix_filter(prefix));
    FloodedRouter router({make_usual_source(0.9), make_flood(prefix, 20)});
    router.run_epochs(2);
    EXPECT_EQ(router.list_prefixes(), std::vector{prefix});
    EXPECT_EQ(router.get_sampler().get_retained_share(), 1);
    EXPECT_EQ(router.compute_recorded_share(0), 1);
    EXPECT_GT(router.get_sampler().get_record_count(), 0.99 * kFloodTestBudget);
    EXPECT_EQ(router.get_floods()[0].refusals.byte_count,
              router.get_sampler().get_refusals().byte_count);
  }
}

TEST(FloodTest, PrefersOneAddressToTheWidePrefixOfItsSpoofedSources) {
  const FloodPrefix victim = parse_flood_prefix("2001:db8:1:2::", 64);
  for (uint64_t seed = 0; seed < 60; ++seed) {
    TrafficSource flood = make_flood(victim, 0.3 + 0.01 * static_cast<double>(seed), 0.5);
    flood.other_prefix = parse_flood_prefix("2001:db8::", 32);
    FloodedRouter router({make_usual_source(0.1), flood}, true, seed);
    router.run_epochs(1);
    EXPECT_EQ(router.list_prefixes(), std::vector{victim}) << seed;
  }
}

TEST(FloodTest, CostsAnOverloadedTableLessThanHalfAPoint) {
  for (const double begin_time : {1.0, 1.5, 1.9}) {
    FloodedRouter router({make_usual_source(1.2), make_flood(kVictim, 50, begin_time)});
    router.run_epochs(2);
    EXPECT_GT(router.count_records({}) + router.count_records({.ip_version = 6}) -
                  router.count_records(kVictim),
              0.995 * kFloodTestBudget)
        << begin_time;
  }
}

TEST(FloodTest, FindsFloodsOfLargeOrRepeatedPackets) {
  for (const auto& [budgets, packet_count, ip_length] :
       {std::tuple(8.0, 1, 1400), std::tuple(5.0, 3, 60), std::tuple(40.0, 2, 1400)}) {
    TrafficSource flood = make_flood(kVictim, budgets);
    flood.packet_count = packet_count;
    flood.ip_length = ip_length;
    FloodedRouter router({make_usual_source(0.9), flood});
    router.run_epochs(2);
    EXPECT_EQ(router.list_prefixes(), std::vector{kVictim}) << budgets;
    EXPECT_EQ(router.compute_recorded_share(0), 1) << budgets;
  }
}

TEST(FloodTest, FindsAFloodOfSinglePacketsOfAnyLength) {
  std::vector<TrafficSource> sources = {make_usual_source(0.5)};
  for (uint32_t ip_length = 60; ip_length < 1400; ip_length += 200)
    sources.emplace_back(make_flood(kVictim, 0.3, 1.2)).ip_length = ip_length;
  FloodedRouter router(sources);
  router.run_epochs(2);
  EXPECT_EQ(router.list_prefixes(), std::vector{kVictim});
  EXPECT_EQ(router.compute_recorded_share(0), 1);
}

TEST(FloodTest, FindsSimultaneousFloodsAndGivesEachItsOwnShare) {
  std::vector<TrafficSource> sources = {make_usual_source(0.5)};
  for (uint8_t index = 0; index < 6; ++index)
    sources.push_back(
        make_flood({{10, static_cast<uint8_t>(index / 2), index, 1}, 32}, index == 0 ? 1 : 10));
  FloodedRouter router(sources);
  router.run_epochs(2);
  EXPECT_EQ(router.get_floods().size(), 6);
  EXPECT_EQ(router.compute_recorded_share(0), 1);
  EXPECT_GT(router.compute_recorded_share(1), 5 * router.compute_recorded_share(2));
}

TEST(FloodTest, AFloodStaysOneLongerThanTheHistoryAndThenEnds) {
  TrafficSource flood = make_flood(kVictim, 2);
  flood.end_time = 39.5;
  FloodedRouter router({make_usual_source(0.5), {0.1 * kFloodTestBudget, kVictim}, flood});
  router.run_epochs(39);
  EXPECT_EQ(router.list_prefixes(), std::vector{kVictim});
  EXPECT_EQ(router.compute_recorded_share(0), 1);
  // The victim's usual flows have one small packet too, so only its history shows that they are
  // none.
  router.run_epochs(3);
  EXPECT_TRUE(router.get_floods().empty());
}

TEST(FloodTest, UsualEventsAreNotFloods) {
  const auto make_late = [](TrafficSource source, uint32_t hops = kTestHops) {
    source.begin_time = 2.3;
    source.hops = hops;
    return source;
  };
  const TrafficSource busy_server = make_flood(kVictim, 3, 0);
  const TrafficSource data_prefix{2.0 * kFloodTestBudget, kVictimSubnet, true};
  const std::map<std::string, std::vector<TrafficSource>> cases = {
      {"a server that is busy from the start", {make_usual_source(0.2), busy_server}},
      {"its threefold surge",
       {make_usual_source(0.2), busy_server, make_late(busy_server), make_late(busy_server)}},
      {"its reroute among other traffic",
       {make_usual_source(0.5), make_late(busy_server, kOtherHops),
        make_late(make_usual_source(3), kOtherHops)}},
      {"the reroute of one prefix", {make_usual_source(0.5), make_late(data_prefix, kOtherHops)}},
      {"a surge to an idle prefix", {make_usual_source(1), make_late(data_prefix)}},
      {"a flood that no prefix describes",
       {make_usual_source(0.5), make_late({10.0 * kFloodTestBudget})}}};
  for (const auto& [name, sources] : cases) {
    FloodedRouter router(sources);
    for (int epoch = 0; epoch < 4; ++epoch) {
      router.run_epochs(1);
      EXPECT_TRUE(router.get_floods().empty()) << name << " in epoch " << epoch;
    }
    EXPECT_EQ(router.get_sampler().get_flood_flow_count(), 0) << name;
  }
}

TEST(FloodTest, AFloodedOrSpoofedPrefixKeepsItsUsualShareAndMoreRealFlowsThanWithoutIsolation) {
  FloodPrefix spoofed_sources = kVictimSubnet;
  spoofed_sources.is_source = true;
  for (const FloodPrefix& prefix : {kVictimSubnet, spoofed_sources}) {
    for (const double budgets : {1.5, 30.0}) {
      SCOPED_TRACE(budgets);
      const TrafficSource real_flows{0.1 * kFloodTestBudget, prefix, true};
      FloodedRouter router({make_usual_source(1), real_flows, make_flood(prefix, budgets, 2)});
      // The same flood, spread over all addresses.
      FloodedRouter reference(
          {make_usual_source(1), real_flows, {budgets * kFloodTestBudget, {}, false, 2}});
      router.run_epochs(3);
      reference.run_epochs(3);
      ASSERT_EQ(router.list_prefixes(), std::vector{prefix});
      EXPECT_GT(router.count_records(prefix), 0.85 * 0.1 / 1.1 * kFloodTestBudget);
      EXPECT_GE(router.compute_recorded_share(1), reference.compute_recorded_share(1));
      EXPECT_GE(router.compute_recorded_byte_share(1), reference.compute_recorded_byte_share(1));
    }
  }
}

TEST(FloodTest, SmallRealFlowsOfAnotherLengthAreRecordedMoreOftenThanWithoutIsolation) {
  for (const double budgets : {1.5, 30.0}) {
    TrafficSource real_flows{0.1 * kFloodTestBudget, kVictimSubnet};
    real_flows.ip_length = 80;
    FloodedRouter router({make_usual_source(1), real_flows, make_flood(kVictimSubnet, budgets, 2)});
    FloodedRouter reference(
        {make_usual_source(1), real_flows, {budgets * kFloodTestBudget, {}, false, 2}});
    router.run_epochs(3);
    reference.run_epochs(3);
    ASSERT_EQ(router.list_prefixes(), std::vector{kVictimSubnet});
    EXPECT_GT(router.compute_recorded_share(1), reference.compute_recorded_share(1)) << budgets;
  }
}

TEST(FloodTest, FindsALargeFloodThatPrecedesTheHistory) {
  for (const uint32_t length_count : {1, 4}) {
    std::vector<TrafficSource> sources = {make_usual_source(0.5)};
    add_mixed_flood(make_flood(kVictim, 40, 0), length_count, sources);
    FloodedRouter router(sources);
    router.run_epochs(2);
    EXPECT_EQ(router.list_prefixes(), std::vector{kVictim}) << length_count;
    EXPECT_EQ(router.compute_recorded_share(0), 1) << length_count;
  }
}

TEST(FloodTest, AServerWithDataIsNoFloodHoweverBusyItIs) {
  FloodedRouter router({make_usual_source(0.5), {40.0 * kFloodTestBudget, kVictim, true}});
  router.run_epochs(1);
  EXPECT_EQ(router.get_sampler().get_flood_flow_count(), 0);
}

TEST(FloodTest, FindsEachPulseOfAFlood) {
  constexpr int kEpochCount = 7;
  std::vector<TrafficSource> sources = {make_usual_source(0.5)};
  for (int epoch = 1; epoch < kEpochCount; ++epoch) {
    TrafficSource pulse = make_flood(kVictim, 10, epoch + 0.1);
    pulse.end_time = epoch + 0.4;
    add_mixed_flood(pulse, 4, sources);
  }
  FloodedRouter router(sources);
  router.run_epochs(1);
  for (int epoch = 1; epoch < kEpochCount; ++epoch) {
    router.run_epochs(1);
    EXPECT_EQ(router.list_prefixes(), std::vector{kVictim}) << epoch;
  }
}

TEST(FloodTest, IsolatesNestedPrefixesInEitherOrder) {
  for (const double subnet_begin_time : {1.2, 1.7}) {
    FloodedRouter router({make_usual_source(0.5), make_flood(kVictim, 10),
                          make_flood(kVictimSubnet, 3, subnet_begin_time)});
    router.run_epochs(1);
    for (int epoch = 1; epoch < 3; ++epoch) {
      router.run_epochs(1);
      EXPECT_EQ(router.compute_recorded_share(0), 1) << subnet_begin_time << " " << epoch;
    }
  }
}

TEST(FloodTest, IsolatesManyTargets) {
  EXPECT_EQ(measure_other_flows(make_simultaneous_floods(20), 2), 1);
  std::vector<TrafficSource> sources = make_simultaneous_floods(10);
  for (size_t index = 1; index < sources.size(); ++index) {  // One after the other.
    sources[index].flows_per_epoch *= 10;
    sources[index].begin_time = 0.9 + 0.1 * static_cast<double>(index);
    sources[index].end_time = sources[index].begin_time + 0.1;
  }
  EXPECT_EQ(measure_other_flows(sources, 2), 1);
}

TEST(FloodTest, ASurgeOfSinglePacketsIsNoFloodIfTheUsualFlowsAreAlike) {
  std::vector<TrafficSource> sources;
  add_mixed_flood({0.8 * kFloodTestBudget}, 4, sources);
  add_mixed_flood(make_flood(kVictimSubnet, 1.6), 4, sources);
  FloodedRouter router(sources);
  router.run_epochs(3);
  EXPECT_EQ(router.get_sampler().get_flood_flow_count(), 0);
}

// Expected failure: bug 1180 in docs/known-issues.md.
TEST(FloodKnownBugTest, RealFlowsLikeTheFloodAreRecordedAsOftenAsWithoutIsolation) {
  const TrafficSource real_flows{0.1 * kFloodTestBudget, kVictimSubnet};
  FloodedRouter router({make_usual_source(1), real_flows, make_flood(kVictimSubnet, 1.5, 2)});
  FloodedRouter reference(
      {make_usual_source(1), real_flows, {1.5 * kFloodTestBudget, {}, false, 2}});
  router.run_epochs(3);
  reference.run_epochs(3);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_GE(router.compute_recorded_share(1), 0.8 * reference.compute_recorded_share(1)), "");
}

void expect_missing_isolation(const std::vector<TrafficSource>& sources, int epoch_count) {
  const double recorded_share = measure_other_flows(sources, epoch_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(recorded_share, 0.995), "");
}

// Expected failures: bug 1181 in docs/known-issues.md.
TEST(FloodKnownBugTest, IsolatesASmallFloodThatPrecedesTheHistory) {
  expect_missing_isolation({make_usual_source(0.5), make_flood(kVictim, 4, 0)}, 2);
}

TEST(FloodKnownBugTest, IsolatesASlowlyRisingFlood) {
  constexpr int kEpochCount = 12;
  std::vector<TrafficSource> sources = {make_usual_source(0.5)};
  for (int epoch = 2; epoch < kEpochCount; ++epoch) {
    sources.emplace_back(make_flood(kVictim, 0.05 * std::pow(1.5, epoch - 2), epoch)).end_time =
        epoch + 1;
  }
  expect_missing_isolation(sources, kEpochCount);
}

// Expected failure: bug 1182 in docs/known-issues.md.
TEST(FloodKnownBugTest, IsolatesThirtyScatteredTargets) {
  expect_missing_isolation(make_simultaneous_floods(30), 2);
}

// Expected failure: bug 1183 in docs/known-issues.md.
TEST(FloodKnownBugTest, IsolatesAFloodOfManyLengthsInItsFirstEpoch) {
  std::vector<TrafficSource> sources = {make_usual_source(0.5)};
  add_mixed_flood(make_flood(kVictim, 10), 4, sources);
  expect_missing_isolation(sources, 2);
}

// Expected failure: bug 1184 in docs/known-issues.md.
TEST(FloodKnownBugTest, AVeryLargeRerouteOfOnePrefixIsNoFlood) {
  FloodedRouter router(
      {make_usual_source(0.5), {20.0 * kFloodTestBudget, kVictimSubnet, true, 1.8, 2, kOtherHops}});
  router.run_epochs(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(router.get_floods().size(), 0), "");
}

TEST(FloodTest, ContextsLeaveOutAFloodEvenIfTheyOwnNothing) {
  FloodedRouter router({make_usual_source(2), make_flood(kVictimSubnet, 40)}, false);
  router.run_epochs(3);
  router.get_sampler().visit_contexts([](uint32_t /*hops*/, const ContextTraffic& traffic) {
    EXPECT_NEAR(traffic.flow_count / (3 * 2 * kFloodTestBudget), 1, 0.02);
    EXPECT_NEAR(traffic.new_flow_count / (3 * 2 * kFloodTestBudget), 1, 0.02);
  });
  EXPECT_NEAR(router.get_sampler().get_flood_flow_count() / (1.5 * 40 * kFloodTestBudget), 1, 0.03);
}

}  // namespace
}  // namespace flowstitch::router
