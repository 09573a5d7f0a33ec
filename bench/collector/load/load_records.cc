// Sends the same synthetic records to a running deployment or to an IPFIX collector:
//   load_records upload CONFIG_PATH SEED EPOCH ROUTER_COUNT
//   load_records upload-period CONFIG_PATH SEED FIRST_EPOCH ROUTER_COUNT EPOCH_COUNT
//   load_records ipfix UDP_PORT SEED EPOCH ROUTER_COUNT
// An upload prints the expected query results as a line of JSON. For each line on standard input,
// `upload` then sends the next epoch over the same connections, as routers do.
#include <atomic>
#include <cstdio>

#include "bench/collector/load/ipfix_sender.h"
#include "bench/collector/load/synthetic_records.h"
#include "common/base/parallel.h"
#include "common/batch/batch_encoder.h"
#include "common/batch/shard.h"
#include "common/flow/address.h"
#include "common/net/node_runtime.h"
#include "common/upload/uploader.h"

namespace flowstitch::collector {
namespace {

constexpr uint64_t kSearchedRank = 6000;  // About 100 of 5 million flows have this address.
constexpr uint64_t kRareRank = 900'000;   // About 100 of 720 million.
constexpr size_t kMaxThreadCount = 32;

constexpr int64_t kTickIntervalUs = 20 * kMillisecondUs;

struct Workload {
  uint64_t seed = 0;
  Epoch epoch = 0;
  size_t router_count = 0;
};

struct ExpectedResults {
  IpAddress searched_address{};
  std::atomic<uint64_t> searched_flow_count = 0;
  std::atomic<uint64_t> byte_count = 0;
  std::atomic<int64_t> encoding_cpu_us = 0;
};

std::vector<UploadObject> make_batches(const Deployment& deployment, const Workload& workload,
                                       RouterId router, ExpectedResults& expected) {
  std::vector<std::vector<FlowRecord>> shards(deployment.get_shard_count());
  uint64_t byte_count = 0;
  for (const FlowRecord& record : generate_records(workload.seed, workload.epoch, router)) {
    shards[get_flow_shard(record.key, deployment.shard_seed, shards.size())].push_back(record);
    byte_count += record.parts[0].bytes;
    if (record.key.src_addr == expected.searched_address ||
        record.key.dst_addr == expected.searched_address) {
      ++expected.searched_flow_count;
    }
  }
  expected.byte_count += byte_count;
  std::vector<UploadObject> batches;
  for (uint16_t shard = 0; shard < deployment.get_shard_count(); ++shard) {
    const BatchInfo info{.epoch = workload.epoch,
                         .incarnation = workload.seed,
                         .sequence = shard,
                         .router = router,
                         .shard = shard};
    const ObjectId id{info.epoch, ObjectKind::kBatch, router, info.incarnation, info.sequence};
    const int64_t start_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    batches.push_back({{id, SharedBytes(encode_batch(info, shards[shard]))},
                       shard,
                       static_cast<uint32_t>(shards[shard].size())});
    expected.encoding_cpu_us += read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_us;
  }
  return batches;
}

// Uses the router's own certificate and connections, as a router process does.
std::unique_ptr<NodeRuntime> create_runtime(const Deployment& deployment, RouterId router) {
  return std::make_unique<NodeRuntime>(deployment, NodeId{Role::kRouter, router}, RuntimeOptions());
}

void upload_batches(const Deployment& deployment, NodeRuntime& runtime,
                    std::vector<UploadObject> batches) {
  size_t pending_count = batches.size();
  Uploader uploader({deployment.timing, deployment.get_shard_count()}, runtime.get_transport(),
                    [&](int64_t /*now_us*/, const UploadResult& result) {
                      if (!result.is_saved)
                        throw Error("a batch of router {} was refused", result.id.source);
                      if (--pending_count == 0) runtime.stop();
                    });
  uploader.add_objects(runtime.get_time_us(), std::move(batches));
  runtime.run({&uploader}, kTickIntervalUs);
  if (pending_count > 0) throw Error("the upload was interrupted");
}

void print_expected_results(const ExpectedResults& expected, uint64_t flow_count) {
  fmt::print(R"({{"flows":{},"bytes":{},"searched_address":"{}","searched_flow_count":{},)"
             R"("encoding_cpu_us":{}}})"
             "\n",
             flow_count, expected.byte_count.load(),
             format_ip_address(expected.searched_address, 4), expected.searched_flow_count.load(),
             expected.encoding_cpu_us.load());
}

void upload_epoch(const Deployment& deployment, const Workload& workload,
                  std::span<const std::unique_ptr<NodeRuntime>> runtimes) {
  ExpectedResults expected{make_ranked_address(workload.seed, kSearchedRank, 4)};
  std::vector<std::vector<UploadObject>> batches(workload.router_count);
  run_tasks(batches.size(), {get_usable_core_count(kMaxThreadCount)},
            [&](size_t router, size_t /*thread_index*/) {
              batches[router] = make_batches(deployment, workload, router, expected);
            });
  for (size_t router = 0; router < batches.size(); ++router) {
    upload_batches(deployment, *runtimes[router], std::move(batches[router]));
  }
  print_expected_results(expected, workload.router_count * kRecordsPerRouter);
}

void upload_workload(const Deployment& deployment, Workload workload) {
  std::vector<std::unique_ptr<NodeRuntime>> runtimes;
  for (size_t router = 0; router < workload.router_count; ++router) {
    runtimes.push_back(create_runtime(deployment, router));
  }
  setlinebuf(stdout);
  do {
    upload_epoch(deployment, workload, runtimes);
    ++workload.epoch;
  } while (getchar() != EOF);
}

// Uploads all epochs at once.
void upload_period(const Deployment& deployment, const Workload& workload, size_t epoch_count) {
  ExpectedResults expected{make_ranked_address(workload.seed, kRareRank, 4)};
  const auto upload_router = [&](size_t router, size_t /*thread_index*/) {
    std::vector<UploadObject> batches;
    for (Epoch epoch = workload.epoch; epoch < workload.epoch + epoch_count; ++epoch) {
      std::ranges::move(make_batches(deployment, {workload.seed, epoch}, router, expected),
                        std::back_inserter(batches));
    }
    upload_batches(deployment, *create_runtime(deployment, router), std::move(batches));
  };
  run_tasks(workload.router_count, {get_usable_core_count(kMaxThreadCount)}, upload_router);
  print_expected_results(expected, epoch_count * workload.router_count * kRecordsPerRouter);
}

void load_records(const std::vector<std::string>& arguments) {
  const Workload workload{std::stoull(arguments.at(2)), std::stoull(arguments.at(3)),
                          std::stoull(arguments.at(4))};
  if (arguments[0] == "upload") return upload_workload(load_deployment(arguments[1]), workload);
  if (arguments[0] == "upload-period") {
    return upload_period(load_deployment(arguments[1]), workload, std::stoull(arguments.at(5)));
  }
  IpfixSender sender(std::stoi(arguments[1]));
  for (size_t router = 0; router < workload.router_count; ++router) {
    sender.send_records(generate_records(workload.seed, workload.epoch, router));
  }
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  flowstitch::collector::load_records({arguments + 1, arguments + argument_count});
}
