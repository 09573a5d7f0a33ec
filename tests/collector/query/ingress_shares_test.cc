#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "router/measurement/traffic_meter.h"
#include "tests/collector/query/sharded_api.h"
#include "tests/support/epoch_inputs.h"

namespace flowstitch::collector {
namespace {

constexpr uint32_t kIngressFlowCount = 1200;
constexpr uint32_t kIngressAuditLevel = 2;

// Of every four flows, two enter at port east of router 0, one at its port west, and one at router
// 1. Router 2 records all of them. Each flow lasts both epochs.
void save_measured_flows(ShardedApi& api, uint16_t shard_count, uint64_t seed,
                         std::array<uint32_t, 2> audit_levels = {kIngressAuditLevel,
                                                                 kIngressAuditLevel}) {
  const Timing timing;
  const uint32_t hops = pack_hops(kNoRouter, 2);
  for (const Epoch epoch : {ShardedApi::kFirstEpoch, ShardedApi::kFirstEpoch + 1}) {
    EpochInputs inputs(timing, epoch, make_symmetric_topology(3, {{0, 2}, {1, 2}}));
    std::vector<FlowRecord> records;
    std::mt19937_64 random(seed);
    for (const RouterId ingress : {0, 1}) {
      router::TrafficMeter meter(
          {timing, audit_levels[epoch - ShardedApi::kFirstEpoch], {"", "east", "=west"}}, 1);
      meter.start_epoch(timing.get_start_us(epoch));
      meter.set_context_count(1);
      for (uint32_t index = 0; index < kIngressFlowCount; ++index) {
        if ((index % 4 == 3) != (ingress == 1)) continue;
        router::ParsedPacket packet;
        packet.key = make_flow_key(index);
        packet.time_us = timing.get_start_us(epoch) + kSecondUs;
        packet.hops = hops;
        packet.input_port = ingress == 1 ? router::kNoPort : 1 + index % 2;
        const auto hash = std::bit_cast<FlowHash>(random());
        const uint16_t context_index = 0;
        meter.add_packets({&packet, 1}, &hash, &context_index);
        records.push_back(make_single_part_record(packet.key, {ingress, 2, kNoRouter},
                                                  {1, 40, packet.time_us, packet.time_us}));
      }
      meter.write_measurement(std::vector{hops},
                              *inputs.add_manifest(ingress).mutable_measurement());
    }
    api.save_records(epoch, records);
    for (uint16_t shard = 0; shard < shard_count; ++shard)
      inputs.save_objects(api.get_store(shard));
  }
}

nlohmann::json fetch_ingress_rows(ShardedApi& api, const std::string& filter) {
  return nlohmann::json::parse(
             api.fetch("/v1/flows", {{"ingress", "true"}, {"filter", filter}, {"format", "json"}}))
      .at("rows");
}

TEST(IngressSharesTest, IntervalsContainTheTrueShares) {
  int miss_count = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    ShardedApi api(1);
    save_measured_flows(api, 1, seed);
    const nlohmann::json rows = fetch_ingress_rows(api, "proto tcp");
    ASSERT_EQ(rows.size(), 3);
    EXPECT_EQ(rows[0]["ingress_port"], "east");
    for (const nlohmann::json& row : rows) {
      EXPECT_EQ(row["ingress_router"], row["ingress_port"].is_null() ? "=1+1" : "a");
      const double true_share = row["ingress_port"] == "east" ? 0.5 : 0.25;
      const double low = row["share_low"];
      const double high = row["share_high"];
      miss_count += true_share < low || true_share > high;
      // About 200 of 800 flows are sampled. As 400 independent rows, they would give at most 0.12.
      EXPECT_NEAR(high - low, 0.15, 0.03);
      EXPECT_NEAR(row["flows"].get<double>(), row["share"].get<double>() * 1600, 0.5);
    }
  }
  EXPECT_LE(miss_count, 3);
}

TEST(IngressSharesTest, DoNotDependOnTheShardCount) {
  ShardedApi one_shard(1);
  ShardedApi three_shards(3);
  save_measured_flows(one_shard, 1, 1);
  save_measured_flows(three_shards, 3, 1);
  const ShardedApi::Parameters parameters = {{"ingress", "true"}, {"format", "csv"}};
  const std::string text = one_shard.fetch("/v1/flows", parameters);
  EXPECT_EQ(three_shards.fetch("/v1/flows", parameters), text);
  EXPECT_TRUE(text.starts_with(
      "ingress_router,ingress_port,share,share_low,share_high,flows,sampled_flows\na,east,0."))
      << text;
  EXPECT_NE(text.find("\na,'=west,"), std::string::npos);
}

// Batches, runs and threads deliver the rows of a flow in different orders.
TEST(IngressSharesTest, DoNotDependOnTheOrderOfAFlowsWeights) {
  ShardedApi rising(1);
  ShardedApi falling(1);
  save_measured_flows(rising, 1, 1, {1, 3});
  save_measured_flows(falling, 1, 1, {3, 1});
  EXPECT_EQ(fetch_ingress_rows(rising, "any"), fetch_ingress_rows(falling, "any"));
}

// The routers form the line 0 - 1 - 2, and router 2 lists flows that it received from router 1.
TEST(IngressSharesTest, NameASilentRouterOnlyIfItsNeighborsReported) {
  const Timing timing;
  const int64_t start_us = timing.get_start_us(ShardedApi::kFirstEpoch);
  const uint32_t hops = pack_hops(1, kNoRouter);
  for (const bool has_first_router_reported : {false, true}) {
    EpochInputs inputs(timing, ShardedApi::kFirstEpoch,
                       make_symmetric_topology(3, {{0, 1}, {1, 2}}));
    router::ParsedPacket packet;
    packet.key = make_flow_key(2);
    packet.time_us = start_us + kSecondUs;
    packet.hops = hops;
    for (const RouterId router : {0, 2}) {
      if (router == 0 && !has_first_router_reported) continue;
      router::TrafficMeter meter({timing, 0, {""}}, 1);
      meter.start_epoch(start_us);
      meter.set_context_count(1);
      const FlowHash hash{};
      const uint16_t context_index = 0;
      if (router == 2) meter.add_packets({&packet, 1}, &hash, &context_index);
      pb::Measurement& measurement = *inputs.add_manifest(router).mutable_measurement();
      meter.write_measurement(std::vector{hops}, measurement);
      measurement.set_end_us(start_us + timing.epoch_us);
    }
    ShardedApi api(1);
    api.save_records(ShardedApi::kFirstEpoch,
                     {make_single_part_record(packet.key, {1, 2, kNoRouter},
                                              {1, 40, packet.time_us, packet.time_us})});
    inputs.save_objects(api.get_store(0));
    const nlohmann::json rows = fetch_ingress_rows(api, "any");
    ASSERT_EQ(rows.size(), 1);
    EXPECT_EQ(rows[0]["sampled_flows"], 1);
    EXPECT_EQ(rows[0]["ingress_router"].dump(), has_first_router_reported ? "\"=1+1\"" : "null");
  }
}

TEST(IngressSharesTest, StateTheMatchingFlowsIfNoneIsSampled) {
  ShardedApi api(2);
  api.save_records(ShardedApi::kFirstEpoch,
                   {make_single_part_record(make_flow_key(2), {0, 1, 2}, {1, 60, 0, 0})});
  const nlohmann::json rows = fetch_ingress_rows(api, "any");
  ASSERT_EQ(rows.size(), 1);
  EXPECT_TRUE(rows[0]["ingress_router"].is_null());
  EXPECT_EQ(rows[0]["flows"], 1);
  EXPECT_EQ(rows[0]["sampled_flows"], 0);
}

}  // namespace
}  // namespace flowstitch::collector
