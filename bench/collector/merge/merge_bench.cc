// Times the stages of a merge. Without arguments, the epoch is a surge: 12 million flows on 400
// routers, of which a quarter also have a record on a second router, and 30% began in the previous
// epoch. Otherwise it is that of a collector, whose records are repeated with other keys.
#include <fmt/core.h>

#include <filesystem>

#include "bench/collector/load/synthetic_records.h"
#include "collector/merge/epoch_merger.h"
#include "collector/merge/merged_epoch.h"
#include "common/base/error.h"
#include "common/base/file_mapping.h"
#include "common/base/heap.h"
#include "common/batch/batch_encoder.h"
#include "common/config/deployment.h"
#include "common/storage/object_file.h"

namespace flowstitch::collector {
namespace {

constexpr Epoch kEpoch = 30'000'000;
constexpr RouterId kRouterCount = 400;
constexpr size_t kFlowsPerDuplicate = 4;
constexpr size_t kNewOwnersPerRouter = 20;
constexpr int kRepeatCount = 3;
constexpr size_t kMaxThreadCount = 8;

EpochSnapshotPointer make_surge_snapshot() {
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
  return snapshot;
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

// Each copy of the objects belongs to further processes of the routers, and has other addresses.
EpochSnapshotPointer read_snapshot(const std::string& data_directory, Epoch epoch,
                                   size_t copy_count) {
  std::vector<StoredObject> stored;
  for (const auto& file :
       std::filesystem::directory_iterator(fmt::format("{}/epochs/{}", data_directory, epoch))) {
    if (file.path().extension() != ".objects") continue;
    const SharedBytes bytes = map_file(file.path());
    const ObjectFileScan scan = scan_object_file(bytes.view());
    for (const auto& [info, offset] : scan.objects)
      stored.push_back({info.id, bytes.substr(offset, info.size)});
  }
  std::vector<StoredObject> objects(stored.size() * copy_count);
  run_tasks(objects.size(), {kMaxThreadCount}, [&](size_t index, size_t /*thread_index*/) {
    const size_t copy = index / stored.size();
    StoredObject& object = objects[index] = stored[index % stored.size()];
    object.id.incarnation += copy;
    if (object.id.kind != ObjectKind::kBatch || copy == 0) return;
    BatchInfo info = BatchReader(object.content.view()).get_info();
    info.incarnation += copy;
    std::vector<FlowRecord> records = decode_batch(object.content.view());
    for (FlowRecord& record : records) record.key.src_addr[0] += copy;
    object.content = SharedBytes(encode_batch(info, records));
  });
  std::ranges::sort(objects, {}, &StoredObject::id);
  return std::make_shared<EpochSnapshot>(EpochSnapshot{epoch, 0, std::move(objects)});
}

// Omits the objects of `kinds` of the process that has the largest batch.
MergeInput omit_objects(const MergeInput& input, const std::vector<ObjectKind>& kinds) {
  const ObjectId late_id = std::ranges::max(input.get_batches(), {}, [](const StoredObject& batch) {
                             return batch.content.size();
                           }).id;
  const auto snapshot = std::make_shared<EpochSnapshot>(*input.snapshot);
  std::erase_if(snapshot->objects, [&](const StoredObject& object) {
    return object.id.source == late_id.source && object.id.incarnation == late_id.incarnation &&
           std::ranges::count(kinds, object.id.kind) > 0;
  });
  return {snapshot, input.previous_snapshot};
}

// Omits the objects of every eighth router.
MergeInput omit_last_routers(const MergeInput& input) {
  const auto snapshot = std::make_shared<EpochSnapshot>(*input.snapshot);
  std::erase_if(snapshot->objects,
                [](const StoredObject& object) { return object.id.source % 8 == 7; });
  return {snapshot, input.previous_snapshot};
}

void measure_stage(const char* name, const std::function<void()>& run_stage) {
  const int64_t start_cpu_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  run_stage();
  fmt::print("{:.2f} CPU seconds, {:.3f} s: {}\n",
             convert_to_seconds(read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_us),
             convert_to_seconds(read_clock_us(CLOCK_MONOTONIC) - start_us), name);
}

// Returns the flow count.
uint64_t measure_merges(const MergeInput& input, const Timing& timing) {
  const MergeOptions options{.threads = {get_usable_core_count(kMaxThreadCount)}};
  std::string expected;
  for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
    measure_stage("a merge from scratch",
                  [&] { expected = merge_epoch(input, timing, {}, options); });
    EpochMerger merger(input.get_epoch(), timing, options);
    merger.decode_objects({input.previous_snapshot});
    const MergeInput early = omit_objects(input, {ObjectKind::kBatch, ObjectKind::kManifest});
    measure_stage("decoding on arrival", [&] { merger.decode_objects(early); });
    EpochMerger at_once(input.get_epoch(), timing, options);
    at_once.share_keys(merger);
    measure_stage("a merge of all keys", [&] { at_once.merge_objects(early, {}); });
    measure_stage("an early merge of seven eighths",
                  [&] { merger.merge_objects(omit_last_routers(early), {}); });
    measure_stage("the last eighth", [&] { merger.merge_objects(early, {}); });
    const MergeInput later = omit_objects(input, {ObjectKind::kManifest});
    measure_stage("a late router's batches", [&] { merger.merge_objects(later, {}); });
    std::string overlay;
    measure_stage("its manifest", [&] { overlay = merger.merge_objects(input, {}); });
    if (overlay != expected) throw Error("the order of arrival changed the overlay");
    fmt::print("{} MB kept\n", merger.count_memory_bytes() / 1'000'000);
  }
  const MergedEpoch merged(input, SharedBytes(expected));
  fmt::print("{} records in {} batches, {} flows\n", merged.get_record_count(),
             merged.get_batch_count(), merged.get_flow_count());
  return merged.get_flow_count();
}

void run_benchmark(std::span<char*> arguments) {
  retain_freed_memory();
  if (arguments.empty()) {
    const uint64_t flow_count =
        measure_merges({make_surge_snapshot(), make_previous_snapshot()}, {});
    if (flow_count != kRouterCount * kRecordsPerRouter) {
      throw Error("merge gave {} flows, expected {}", flow_count, kRouterCount * kRecordsPerRouter);
    }
    return;
  }
  if (arguments.size() != 4)
    throw InputError("usage: merge_bench [DEPLOYMENT_FILE DATA_DIRECTORY EPOCH COPY_COUNT]");
  const Epoch epoch = std::stoull(arguments[2]);
  const size_t copy_count = std::stoull(arguments[3]);
  measure_merges({read_snapshot(arguments[1], epoch, copy_count),
                  read_snapshot(arguments[1], epoch - 1, copy_count)},
                 load_deployment(arguments[0]).timing);
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argc, char** argv) { flowstitch::collector::run_benchmark({argv + 1, argv + argc}); }
