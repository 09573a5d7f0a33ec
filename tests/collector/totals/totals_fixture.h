#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "collector/totals/totals_routes.h"
#include "common/flow/address.h"
#include "tests/collector/measurement/measured_network.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {

inline constexpr Timing kTotalsTiming{60 * kSecondUs, kMeasuredTiming.clock_error_us,
                                      kMeasuredTiming.path_delay_us};
inline constexpr Epoch kDayEpochCount = 1440;
inline constexpr Epoch kNewYear = 1'798'761'600 / 60;  // 2027-01-01T00:00:00Z

// Routers a, b and c, and two shards of one collector each. Epochs are offsets from kNewYear.
class TotalsTest : public testing::Test {
 protected:
  using Parameters = decltype(ApiRequest::parameters);

  struct Shard {
    Shard(TotalsTest& test, uint16_t shard)
        : test(test),
          context{test.deployment_,
                  static_cast<uint16_t>(shard * kReplicaCount),
                  store,
                  histories,
                  [&test] { return kTotalsTiming.get_start_us(kNewYear + test.open_epoch_); },
                  [&test](uint16_t other, const ApiRequest& request, const ByteSink& sink) {
                    sink(test.send_request(other, request));
                  }} {}

    TotalsTest& test;
    MemoryObjectStore store;
    HistoryBuilder histories{
        kTotalsTiming, make_symmetric_topology(3, {{0, 1}, {1, 2}}), {true, true, true}};
    ApiContext context;
    MergeService merges{kTotalsTiming, store, histories};
    StepSummer summer{context, merges, std::bind_front(&TotalsTest::list_figures, &test)};
    TotalsStore totals{store};
    ExpiryHold hold;
    TotalsSaver saver{context,
                      summer,
                      totals,
                      hold,
                      [this] { return test.are_peers_upgraded_; },
                      {.has_index_files = false}};
    SeriesReader reader{context, summer, totals, {2}};
  };

  TotalsTest() {
    for (const uint16_t shard : {0, 1}) shards_.emplace_back(*this, shard);
  }

  std::vector<EpochFigures> list_figures(const EpochRange& range) const {
    std::vector<EpochFigures> figures;
    for (Epoch epoch = range.first; epoch <= range.last; ++epoch) {
      if (epoch - kNewYear == unreadable_epoch_) throw UnavailableError("the epoch is damaged");
      pb::CoverageSummary summary;
      summary.set_epoch(epoch);
      EpochFigures& entry = figures.emplace_back(summary);
      entry.is_complete = !incomplete_epochs_.contains(epoch - kNewYear);
      entry.unlisted_path_coverage = 1;
      entry.min_listed_coverage = entry.is_complete ? 0.75 : 0.25;
      entry.expected_coverage = entry.is_complete ? 1 : 0.5;
    }
    return figures;
  }

  std::string send_request(uint16_t shard, const ApiRequest& request) {
    for (const ApiRoute& route :
         make_totals_routes(shards_[shard].context, shards_[shard].reader)) {
      if (route.path == request.path) return route.handle(request).body;
    }
    throw Error("no route for {}", request.path);
  }

  // The values of `columns` in each row, as CSV. The period is the whole history by default.
  std::string read_columns(const std::vector<std::string>& columns, Parameters parameters) {
    if (!parameters.contains("from")) parameters.emplace("from", "0");
    std::string text;
    for (const auto& row :
         nlohmann::json::parse(send_request(1, {"GET", "/v1/totals", parameters}))) {
      for (const std::string& column : columns) {
        text += (row.at(column).is_string() ? row[column].get<std::string>() : row[column].dump()) +
                ",";
      }
      text.back() = '\n';
    }
    return text;
  }

  // Every kind, in intervals of `interval`.
  std::string read_everything(const std::string& interval) {
    std::string text;
    for (const char* kind : {"matrix", "links", "ports", "protocols", "src_ports", "dst_ports",
                             "src_prefixes", "dst_prefixes"}) {
      text += send_request(
          0, {"GET",
              "/v1/totals",
              {{"from", "0"}, {"kind", kind}, {"interval", interval}, {"format", "csv"}}});
    }
    return text;
  }

  void add_flows(uint16_t shard, Epoch offset,
                 const std::vector<std::pair<FlowKey, uint64_t>>& flows) {
    const Epoch epoch = kNewYear + offset;
    const int64_t time_us = kTotalsTiming.get_start_us(epoch) + kSecondUs;
    std::vector<FlowRecord> records;
    for (const auto& [key, bytes] : flows) {
      FlowRecord& record = records.emplace_back();
      record.key = key;
      record.context = {kNoRouter, 0, 1};
      record.parts[0] = {{1, bytes, time_us, time_us}};
    }
    BatchInfo info;
    info.epoch = epoch;
    info.sequence = ++batch_count_;
    save_batches(shards_[shard].store, info, records);
  }

  // A TCP flow from 192.0.2.1 to port 443 of 198.51.100.7, with a new source port.
  void add_flow(uint16_t shard, Epoch offset, uint64_t bytes) {
    const NumericKey key{{4, 0xC0000201ULL << 32},
                         {4, 0xC6336407ULL << 32},
                         static_cast<uint16_t>(batch_count_),
                         443,
                         6};
    add_flows(shard, offset, {{key.get_flow_key(), bytes}});
  }

  // `flow_count` packets of 100 bytes pass from port east of a to that of c.
  void add_manifests(Epoch offset, size_t flow_count,
                     const std::set<RouterId>& silent_routers = {}) {
    MeasuredNetwork network(3, 0);
    network.add_flows(flow_count, {.path = {0, 1, 2}, .port = 1});
    const EpochSnapshot snapshot = network.make_inputs(silent_routers).make_snapshot();
    for (auto [id, content] : snapshot.objects) {
      pb::Manifest manifest;
      if (id.kind != ObjectKind::kManifest ||
          !manifest.ParseFromString(std::string(content.view())))
        continue;
      id.epoch = kNewYear + offset;
      manifest.mutable_measurement()->set_begin_us(kTotalsTiming.get_start_us(id.epoch));
      manifest.mutable_measurement()->set_end_us(kTotalsTiming.get_end_us(id.epoch));
      for (Shard& shard : shards_) {
        if (id.epoch + 1 < deployment_.collectors[shard.context.collector_index].first_epoch)
          continue;
        shard.store.write_quorum({id, SharedBytes(manifest.SerializeAsString())});
      }
    }
  }

  // Epoch e has e + 1 packets on the links, and a flow of 1,000 (e + 1) bytes on each shard.
  void add_epochs(Epoch first, Epoch end) {
    for (Epoch offset = first; offset < end; ++offset) {
      add_manifests(offset, offset % kDayEpochCount + 1);
      for (const uint16_t shard : {0, 1})
        add_flow(shard, offset, 1000 * (offset % kDayEpochCount + 1));
    }
    open_epoch_ = std::max(open_epoch_, end);
  }

  void save_totals() {
    for (Shard& shard : shards_) shard.saver.save_totals();
  }

  // Whether the hold lets shard `shard` hide the epochs before `end`.
  bool request_expiry(uint16_t shard, Epoch end) {
    MemoryObjectStore& store = shards_[shard].store;
    return !shards_[shard].hold.find_held_epoch(
        store.get_first_served_epoch(), kNewYear + end - 1,
        store.list_local_epochs(kFirstTimedEpoch, kNewYear + end));
  }

  // As retention does, once the totals are saved.
  void expire_epochs(Epoch end) {
    for (const uint16_t shard : {0, 1}) {
      request_expiry(shard, end);
      shards_[shard].saver.save_totals();
      ASSERT_TRUE(request_expiry(shard, end));
      MemoryObjectStore& store = shards_[shard].store;
      store.set_first_served_epoch(kNewYear + end);
      for (const auto& snapshot : store.select_epochs(kFirstTimedEpoch, kNewYear + end - 2)) {
        store.remove_epoch(snapshot->epoch);
      }
    }
  }

  size_t count_objects(Resolution resolution) {
    size_t count = 0;
    for (const auto& snapshot : shards_[0].store.select_epochs(
             get_totals_partition(resolution, 0), get_last_totals_partition(resolution))) {
      count += snapshot->objects.size();
    }
    return count;
  }

  Deployment deployment_{.timing = kTotalsTiming,
                         .routers = {{"a"}, {"b"}, {"c"}},
                         .collectors = std::vector<CollectorConfig>(size_t{2} * kReplicaCount)};
  std::deque<Shard> shards_;
  Epoch open_epoch_ = 0;
  uint32_t batch_count_ = 0;
  bool are_peers_upgraded_ = true;
  std::set<Epoch> incomplete_epochs_;
  std::optional<Epoch> unreadable_epoch_;
};

}  // namespace flowstitch::collector
