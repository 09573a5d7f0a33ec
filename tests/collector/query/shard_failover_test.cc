// A replica fails in the middle of a stream of rows, and one with the same or another layout
// continues.
#include <gtest/gtest.h>

#include <random>

#include "collector/query/resumed_rows.h"
#include "common/batch/byte_io.h"
#include "tests/collector/query/sharded_api.h"

namespace flowstitch::collector {
namespace {

// Both directions of each conversation occur in every epoch, and some have a duplicate record.
void save_conversations(ShardedApi& api, Epoch epoch_count, uint32_t conversation_count) {
  for (Epoch offset = 0; offset < epoch_count; ++offset) {
    const Epoch epoch = ShardedApi::kFirstEpoch + offset;
    const int64_t time_us = Timing().get_start_us(epoch) + kSecondUs;
    std::mt19937 random(1);
    std::vector<FlowRecord> records;
    for (uint32_t index = 0; index < conversation_count; ++index) {
      FlowKey key{.src_port = static_cast<uint16_t>(1024 + index % 60'000), .dst_port = 23};
      key.ip_version = 4;
      key.protocol = 6;
      for (IpAddress* address : {&key.src_addr, &key.dst_addr}) {
        const uint32_t host = random();
        *address = {10, static_cast<uint8_t>(host >> 16), static_cast<uint8_t>(host >> 8),
                    static_cast<uint8_t>(host)};
      }
      for (const RouterId router : {0, 1}) {
        const Counters counters{1, 40 + index, time_us, time_us};
        records.push_back(make_single_part_record(key, {.router = router}, counters));
        if (index % 16 == 0)
          records.push_back(make_single_part_record(key, {.router = 2}, counters));
        std::swap(key.src_addr, key.dst_addr);
        std::swap(key.src_port, key.dst_port);
      }
    }
    api.save_records(epoch, records);
  }
}

struct ReplicaResponse {
  ShardedApi* replica = nullptr;
  double sent_share = 1;  // Of the bytes, before the replica fails.
};

// Returns the number of rows. `addresses` are those of `filter`.
uint64_t check_resumed_search(const std::vector<ReplicaResponse>& responses, RowKind kind,
                              const std::string& filter, std::vector<AddressRange> addresses) {
  const ApiRequest request{
      .path = kind == RowKind::kFlows ? "/v1/flows/shard" : "/v1/records/shard",
      .parameters = {{"epoch", std::to_string(ShardedApi::kFirstEpoch)},
                     {"epoch_count", "60"},
                     {"filter", filter}}};
  std::map<ShardedApi*, std::string> bodies;
  for (const auto& [replica, share] : responses) {
    std::string& body = bodies[replica];
    if (body.empty()) body = replica->fetch(request.path, request.parameters);
  }
  using Totals = std::pair<uint64_t, uint64_t>;  // The number of rows, and the sum of their hashes.
  const auto add_rows = [](Totals& totals, std::span<const FlowRow> rows) {
    totals.first += rows.size();
    for (const FlowRow& row : rows) {
      totals.second += mix_hash(mix_hash(row.epoch, row.counters.bytes),
                                row.key.src_port << 2 | row.context.router);
    }
  };
  Totals expected;
  RowStreamDecoder(std::bind_front(add_rows, std::ref(expected))).add_bytes(bodies.begin()->second);
  size_t response_count = 0;
  const auto send_request = [&](const ApiRequest& /*request*/, const ByteSink& sink) {
    const auto [replica, share] = responses.at(response_count++);
    const std::string_view body = bodies[replica];
    sink(body.substr(0, static_cast<size_t>(share * static_cast<double>(body.size()))));
    if (share < 1) throw InterruptedResponseError("the replica has failed");
  };
  Totals received;
  stream_resumed_rows(send_request, request, kind, std::bind_front(add_rows, std::ref(received)),
                      std::move(addresses));
  EXPECT_EQ(received, expected) << filter;
  return received.first;
}

AddressRange make_searched_range(uint32_t length) {
  return make_prefix_range({4, uint64_t{10} << 56, 0}, length);
}

TEST(ShardFailoverTest, ContinuesAfterMoreThanAMillionRowsOfARun) {
  ShardedApi replica(1);
  save_conversations(replica, 22, 30'000);
  replica.update_indexes();
  EXPECT_EQ(check_resumed_search({{&replica, 0.9}, {&replica}}, RowKind::kFlows, "port 23", {}),
            1'320'000);
}

TEST(ShardFailoverTest, ContinuesInEveryOtherLayout) {
  ShardedApi hour_runs(1);
  ShardedApi epoch_runs(1);
  ShardedApi batches(1);
  for (ShardedApi* replica : {&hour_runs, &epoch_runs, &batches})
    save_conversations(*replica, 3, 10'000);
  hour_runs.update_indexes();
  epoch_runs.update_indexes({}, /*merges_hours=*/false);
  const std::vector<std::vector<ReplicaResponse>> scenarios = {
      {{&hour_runs, 0.3}, {&batches}},
      {{&hour_runs, 0.8}, {&epoch_runs}},
      {{&hour_runs, 0.1}, {&hour_runs, 0.6}, {&hour_runs}},
      {{&epoch_runs, 0.5}, {&hour_runs, 0.4}, {&batches}},
      {{&batches, 0.5}, {&epoch_runs, 0.7}, {&hour_runs}}};
  for (const std::vector<ReplicaResponse>& responses : scenarios) {
    for (const RowKind kind : {RowKind::kFlows, RowKind::kRecords}) {
      EXPECT_GT(check_resumed_search(responses, kind, "port 23", {}), 0);
      EXPECT_GT(check_resumed_search(responses, kind, "net 10.0.0.0/10", {make_searched_range(10)}),
                0);
    }
  }
}

}  // namespace
}  // namespace flowstitch::collector
