// Uploads full tables of synthetic records from many routers at once:
//   load_routers CONFIG_PATH SEED EPOCH FIRST_ROUTER ROUTER_COUNT ROUND_COUNT
// Uploads start at the end of EPOCH, so that several hosts start together. In each round every
// router uploads one table and waits until it is saved. One JSON line is printed at the start of
// the uploads and one per saved batch. A record's version is the sequence number of its batch plus
// 1, so that a query can identify the batch.
#include <cstdio>
#include <thread>

#include "bench/collector/load/synthetic_records.h"
#include "common/base/parallel.h"
#include "common/batch/batch_encoder.h"
#include "common/batch/shard.h"
#include "common/net/node_runtime.h"
#include "common/upload/uploader.h"

namespace flowstitch::collector {
namespace {

// Each has about kRecordsPerRouter records. The shard count must divide it.
constexpr uint16_t kBatchesPerTable = 4;
constexpr size_t kMaxThreadCount = 32;
constexpr int64_t kTickIntervalUs = 100 * kMillisecondUs;

struct Table {
  std::vector<UploadObject> batches;
  std::array<uint64_t, kBatchesPerTable> byte_counts{};
};

Table make_table(const Deployment& deployment, uint64_t seed, BatchInfo info, uint32_t round) {
  const uint16_t shard_count = deployment.get_shard_count();
  const size_t batches_per_shard = kBatchesPerTable / shard_count;
  std::array<std::vector<FlowRecord>, kBatchesPerTable> batches;
  for (size_t part = 0; part < kBatchesPerTable; ++part) {
    const uint64_t part_seed = mix_hash(mix_hash(mix_hash(3, seed), round), part);
    for (const FlowRecord& record : generate_records(part_seed, info.epoch, info.router)) {
      const size_t shard = get_flow_shard(record.key, deployment.shard_seed, shard_count);
      batches[shard * batches_per_shard + part % batches_per_shard].push_back(record);
    }
  }
  Table table;
  for (size_t index = 0; index < kBatchesPerTable; ++index) {
    info.sequence = round * kBatchesPerTable + index;
    info.shard = index / batches_per_shard;
    for (FlowRecord& record : batches[index]) {
      record.version = info.sequence + 1;
      table.byte_counts[index] += record.parts[0].bytes;
    }
    const ObjectId id{info.epoch, ObjectKind::kBatch, info.router, info.incarnation, info.sequence};
    table.batches.push_back({{id, SharedBytes(encode_batch(info, batches[index]))},
                             info.shard,
                             static_cast<uint32_t>(batches[index].size())});
  }
  return table;
}

void upload_tables(const Deployment& deployment, NodeRuntime& runtime,
                   std::span<const Table> tables) {
  size_t saved_count = 0;
  Uploader uploader(
      {deployment.timing, deployment.get_shard_count()}, runtime.get_transport(),
      [&](int64_t now_us, const UploadResult& result) {
        const ObjectId& id = result.id;
        if (!result.is_saved) throw Error("a batch of router {} was refused", id.source);
        const Table& table = tables[id.sequence / kBatchesPerTable];
        fmt::print(R"({{"epoch":{},"router":"{}","version":{},"flows":{},"bytes":{},"time_us":{}}})"
                   "\n",
                   id.epoch, deployment.routers[id.source].name, id.sequence + 1,
                   result.record_count, table.byte_counts[id.sequence % kBatchesPerTable], now_us);
        if (++saved_count == tables.size() * kBatchesPerTable) return runtime.stop();
        if (saved_count % kBatchesPerTable == 0) {
          uploader.add_objects(now_us, tables[saved_count / kBatchesPerTable].batches);
        }
      });
  uploader.add_objects(runtime.get_time_us(), tables[0].batches);
  runtime.run({&uploader}, kTickIntervalUs);
}

void load_routers(const std::vector<std::string>& arguments) {
  const Deployment deployment = load_deployment(arguments.at(0));
  const uint64_t seed = std::stoull(arguments.at(1));
  const Epoch epoch = std::stoull(arguments.at(2));
  const size_t first_router = std::stoull(arguments.at(3));
  const size_t router_count = std::stoull(arguments.at(4));
  const size_t round_count = std::stoull(arguments.at(5));
  if (kBatchesPerTable % deployment.get_shard_count() != 0) {
    throw InputError("the shard count must divide {}", kBatchesPerTable);
  }
  std::vector<Table> tables(router_count * round_count);
  run_tasks(tables.size(), {get_usable_core_count(kMaxThreadCount)}, [&](size_t index, size_t) {
    const auto router = static_cast<RouterId>(first_router + index / round_count);
    const BatchInfo info{.epoch = epoch, .incarnation = 1, .router = router};
    tables[index] = make_table(deployment, seed, info, index % round_count);
  });
  std::vector<std::unique_ptr<NodeRuntime>> runtimes;
  for (size_t index = 0; index < router_count; ++index) {
    const NodeId node{Role::kRouter, static_cast<RouterId>(first_router + index)};
    runtimes.push_back(std::make_unique<NodeRuntime>(deployment, node, RuntimeOptions()));
  }
  std::this_thread::sleep_for(
      std::chrono::microseconds(deployment.timing.get_end_us(epoch) - read_clock_us()));
  setlinebuf(stdout);
  fmt::print("{{\"time_us\":{}}}\n", read_clock_us());
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < router_count; ++index) {
    threads.emplace_back(upload_tables, std::cref(deployment), std::ref(*runtimes[index]),
                         std::span(tables).subspan(index * round_count, round_count));
  }
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  flowstitch::collector::load_routers({arguments + 1, arguments + argument_count});
}
