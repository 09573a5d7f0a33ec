// Times the merge of a surge epoch on one thread: 12 million flows on 400 routers, of which a
// quarter also have a record on a second router. It is timed without a previous epoch, and with one
// in which 30% of the flows began.
#include <fmt/core.h>

#include "bench/collector/load/synthetic_records.h"
#include "collector/merge/epoch_merger.h"
#include "collector/merge/merged_epoch.h"
#include "common/base/error.h"
#include "common/base/heap.h"
#include "common/batch/batch_encoder.h"

namespace flowstitch::collector {
namespace {

constexpr Epoch kEpoch = 30'000'000;
constexpr RouterId kRouterCount = 400;
constexpr size_t kFlowsPerDuplicate = 4;
constexpr size_t kNewOwnersPerRouter = 20;
constexpr int kRepeatCount = 3;

MergeInput make_input() {
  std::vector<std::vector<FlowRecord>> duplicates(kRouterCount);
  std::mt19937_64 random;
  for (RouterId router = 0; router < kRouterCount; ++router) {
    for (FlowRecord& record : generate_records(/*seed=*/1, kEpoch, router)) {
      if (random() % kFlowsPerDuplicate != 0) continue;
      record.context.router = (router + 1 + random() % kNewOwnersPerRouter) % kRouterCount;
      record.parts[0].ttl.max = --record.parts[0].ttl.min;
      duplicates[record.context.router].push_back(record);
    }
  }
  auto snapshot = std::make_shared<EpochSnapshot>(EpochSnapshot{kEpoch});
  for (RouterId router = 0; router < kRouterCount; ++router) {
    std::vector<FlowRecord> records = std::move(duplicates[router]);
    std::ranges::copy(generate_records(/*seed=*/1, kEpoch, router), std::back_inserter(records));
    std::ranges::shuffle(records, random);
    BatchInfo info{.epoch = kEpoch, .router = router};
    const size_t half_count = records.size() / 2;
    for (const auto half :
         {std::span(records).first(half_count), std::span(records).subspan(half_count)}) {
      snapshot->objects.push_back({{kEpoch, ObjectKind::kBatch, router, 0, info.sequence},
                                   SharedBytes(encode_batch(info, half))});
      ++info.sequence;
    }
  }
  return {snapshot};
}

EpochSnapshotPointer make_previous_snapshot() {
  auto snapshot = std::make_shared<EpochSnapshot>(EpochSnapshot{kEpoch - 1});
  for (RouterId router = 0; router < kRouterCount; ++router) {
    std::vector<FlowRecord> records = generate_records(/*seed=*/1, kEpoch - 1, router);
    const std::vector<FlowRecord> later_records = generate_records(/*seed=*/1, kEpoch, router);
    for (size_t index = 0; index < records.size() * 3 / 10; ++index) {
      records[index].key = later_records[index].key;
      records[index].parts[0].ttl = later_records[index].parts[0].ttl;
    }
    snapshot->objects.push_back(
        {{kEpoch - 1, ObjectKind::kBatch, router},
         SharedBytes(encode_batch({.epoch = kEpoch - 1, .router = router}, records))});
  }
  return snapshot;
}

void measure_merge(const MergeInput& input) {
  for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
    const int64_t start_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
    const SharedBytes overlay(merge_epoch(input, {}, {}));
    const int64_t cpu_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - start_us;
    const uint64_t flow_count =
        MergedEpoch(input, overlay, [] {}).get_status().flow_count.value_or(0);
    if (flow_count != kRouterCount * kRecordsPerRouter) {
      throw Error("merge gave {} flows, expected {}", flow_count, kRouterCount * kRecordsPerRouter);
    }
    fmt::print("{:.2f} CPU seconds {} a previous epoch\n", convert_to_seconds(cpu_us),
               input.previous_snapshot ? "with" : "without");
  }
}

void run_benchmark() {
  retain_freed_memory();
  MergeInput input = make_input();
  measure_merge(input);
  input.previous_snapshot = make_previous_snapshot();
  measure_merge(input);
}

}  // namespace
}  // namespace flowstitch::collector

int main() { flowstitch::collector::run_benchmark(); }
