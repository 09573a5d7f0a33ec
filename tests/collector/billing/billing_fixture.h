#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "collector/billing/billing_routes.h"
#include "common/batch/batch_encoder.h"
#include "common/flow/address.h"
#include "tests/common/formats/input_error.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::collector {

inline constexpr Timing kTiming;
inline constexpr int64_t kJanuaryUs = 1'798'761'600 * kSecondUs;  // 2027-01-01T00:00:00Z
inline const Epoch kFirstEpoch = kTiming.get_epoch(kJanuaryUs);

// Two shards with one collector each, which call each other's routes directly.
class BillingTest : public testing::Test {
 protected:
  using Parameters = decltype(ApiRequest::parameters);

  explicit BillingTest(const Timing& timing = kTiming) : timing_(timing) {}

  struct Shard : CoverageProvider {
    Shard(BillingTest& test, uint16_t collector_index)
        : test(test),
          context{test.deployment_,
                  collector_index,
                  store,
                  histories,
                  [&test] { return test.now_us_; },
                  [&test](uint16_t shard, const ApiRequest& request, const ByteSink& sink) {
                    ApiRequest sent = request;
                    if (test.is_update_timeout_over_) sent.parameters.erase("timeout_us");
                    test.inspect_shard_request_(sent);
                    sink(test.send_request(sent, shard));
                  }} {}

    PeriodCoverage get_period_coverage(const EpochRange& range) const override {
      if (const auto action = std::exchange(test.concurrent_action_, {})) action();
      PeriodCoverage coverage = test.coverage_;
      coverage.first_reported_epoch = range.first;
      return coverage;
    }
    Epoch find_first_retained_epoch(const EpochRange& range) const override {
      return std::max(range.first, test.first_retained_epoch_);
    }

    BillingTest& test;
    MemoryObjectStore store;
    HistoryBuilder histories{test.timing_, {{"ams", "fra"}, {}}, {true, true}};
    ApiContext context;
    MergeService merges{test.timing_, store, histories};
    BillingService billing{context, *this, merges, {.max_list_bytes = 150}};
  };

  std::string send_request(const ApiRequest& request, uint16_t shard = 1) {
    if (request.path == "/v1/replica") {
      return nlohmann::json{
          {"first_continuous_epoch", shards_[shard].store.get_first_served_epoch()}}
          .dump();
    }
    for (const auto& route : make_billing_routes(shards_[shard].context, shards_[shard].billing)) {
      if (route.method == request.method && route.path == request.path) {
        return route.handle(request).body;
      }
    }
    throw Error("no route for {}", request.path);
  }

  std::string register_table(const std::string& table, const char* withdraw = "false") {
    return send_request(
        {"POST", "/v1/customers", {{"withdraw", withdraw}, {"file_name", "c.csv"}}, table});
  }

  nlohmann::json post_table(const std::string& table, Parameters parameters) {
    return nlohmann::json::parse(
        send_request({"POST", "/v1/customers", std::move(parameters), table}));
  }

  // Returns CSV without its header.
  std::string read_rows(const std::string& path, Parameters parameters = {}) {
    parameters.emplace("format", "csv");
    const std::string text = send_request({"GET", path, parameters});
    return text.substr(text.find('\n') + 1);
  }

  // The values of `columns` in each row of /v1/billing, as CSV.
  std::string read_columns(const std::vector<std::string>& columns, Parameters parameters = {}) {
    std::string text;
    for (const auto& row :
         nlohmann::json::parse(send_request({"GET", "/v1/billing", std::move(parameters)}))) {
      for (const std::string& column : columns) {
        text += (row.at(column).is_string() ? row[column].get<std::string>() : row[column].dump()) +
                ",";
      }
      text.back() = '\n';
    }
    return text;
  }

  std::string read_statements(Parameters parameters = {}) {
    return read_columns({"customer", "inbound_bytes", "outbound_bytes", "inbound_p95_bps",
                         "outbound_p95_bps", "billable_bps", "interval_count", "min_coverage",
                         "expected_coverage", "missing_epoch_count"},
                        std::move(parameters));
  }

  // Lets retention delete the first `epoch_count` epochs on both shards.
  void delete_epochs(Epoch epoch_count) {
    for (Shard& shard : shards_) {
      for (Epoch index = 0; index < epoch_count; ++index)
        shard.store.remove_epoch(kFirstEpoch + index);
      shard.store.set_first_served_epoch(kFirstEpoch + epoch_count);
    }
  }

  // Adds one flow from 10.0.0.1 to each shard.
  void add_flows(int epoch_index, uint64_t bytes) {
    for (const uint16_t shard : {0, 1}) add_flow(shard, epoch_index, "10.0.0.1", "1.1.1.1", bytes);
  }

  void add_flow(uint16_t shard, int epoch_index, const char* source, const char* destination,
                uint64_t bytes, RouterId router = 0) {
    const Epoch epoch = timing_.get_epoch(kJanuaryUs) + epoch_index;
    const int64_t time_us = timing_.get_start_us(epoch) + kSecondUs;
    const ParsedIpAddress address = parse_ip_address(source).value();
    FlowRecord record{.key = {address.address, parse_ip_address(destination).value().address,
                              ++sequence_, 80, 6, address.ip_version},
                      .context = {.router = router}};
    record.parts[0] = {{1, bytes, time_us, time_us}};
    const BatchInfo info{.epoch = epoch, .sequence = sequence_, .router = router, .shard = shard};
    shards_[shard].store.write_quorum({{epoch, ObjectKind::kBatch, router, 0, sequence_},
                                       SharedBytes(encode_batch(info, {&record, 1}))});
  }

  Timing timing_;
  Deployment deployment_{.timing = timing_,
                         .routers = {{"ams"}, {"fra"}},
                         .collectors = std::vector<CollectorConfig>(2 * kReplicaCount)};
  int64_t now_us_ = kJanuaryUs + 60 * kSecondUs;
  PeriodCoverage coverage_{1, 1};
  Epoch first_retained_epoch_ = kFirstTimedEpoch;  // Of the other shard.
  std::function<void()> concurrent_action_;        // Runs once, while totals are being computed.
  bool is_update_timeout_over_ = false;            // For requests to the other shard.
  std::function<void(const ApiRequest&)> inspect_shard_request_ = [](const ApiRequest&) {};
  uint16_t sequence_ = 0;
  std::array<Shard, 2> shards_{Shard(*this, 0), Shard(*this, kReplicaCount)};
};

}  // namespace flowstitch::collector
