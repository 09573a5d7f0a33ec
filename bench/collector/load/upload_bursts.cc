// Many routers upload at the same moment, over connections that are idle in between:
//   upload_bursts CONFIG_PATH ROUTER_COUNT BURST_COUNT INTERVAL_SECONDS
// Each router sends what a full table has for one of four shards. One JSON line per saved manifest
// has the seconds since the start of its burst.
#include <deque>
#include <thread>

#include "bench/collector/load/synthetic_records.h"
#include "common/base/parallel.h"
#include "common/batch/batch_encoder.h"
#include "common/net/node_runtime.h"
#include "common/protocol/manifest.pb.h"
#include "common/upload/uploader.h"

namespace flowstitch::collector {
namespace {

constexpr uint32_t kBatchesPerBurst = 2;
constexpr size_t kRecordsPerBatch = kRecordsPerRouter / kBatchesPerBurst;
constexpr int64_t kTickIntervalUs = 100 * kMillisecondUs;

using Burst = std::vector<UploadObject>;

// Each burst has its own incarnation.
Burst make_burst(BatchInfo info) {
  Burst burst;
  for (; info.sequence < kBatchesPerBurst; ++info.sequence) {
    const auto records = generate_records(info.incarnation * kBatchesPerBurst + info.sequence,
                                          info.epoch, info.router, kRecordsPerBatch);
    const ObjectId id{info.epoch, ObjectKind::kBatch, info.router, info.incarnation, info.sequence};
    burst.push_back({{id, SharedBytes(encode_batch(info, records))}, 0});
  }
  pb::Manifest manifest;
  manifest.set_format_version(1);
  burst.push_back({{{info.epoch, ObjectKind::kManifest, info.router, info.incarnation, 0},
                    SharedBytes(manifest.SerializeAsString())}});
  return burst;
}

class BurstRouter final : public StateMachine {
 public:
  BurstRouter(const Deployment& deployment, NodeRuntime& runtime, std::span<const Burst> bursts,
              int64_t start_us, int64_t interval_us)
      : runtime_(runtime),
        bursts_(bursts),
        start_us_(start_us),
        interval_us_(interval_us),
        uploader_({.timing = deployment.timing, .max_memory_bytes = UINT64_MAX},
                  runtime.get_transport(), std::bind_front(&BurstRouter::print_result, this)) {}

  void handle_message(int64_t now_us, NodeId source, const Message& message) override {
    uploader_.handle_message(now_us, source, message);
  }

  void handle_tick(int64_t now_us) override {
    uploader_.handle_tick(now_us);
    if (now_us < get_start_us(next_index_)) return;
    if (next_index_ < bursts_.size()) return uploader_.add_objects(now_us, bursts_[next_index_++]);
    if (uploader_.get_pending_count() == 0) runtime_.stop();
  }

 private:
  int64_t get_start_us(size_t index) const {
    return start_us_ + static_cast<int64_t>(index) * interval_us_;
  }

  void print_result(int64_t now_us, const UploadResult& result) const {
    if (!result.is_saved) throw Error("an object of router {} was refused", result.id.source);
    if (result.id.kind != ObjectKind::kManifest) return;
    const size_t index = result.id.incarnation - 1;
    size_t byte_count = 0;
    for (const UploadObject& upload : bursts_[index]) byte_count += upload.object.content.size();
    fmt::print("{{\"burst\":{},\"bytes\":{},\"seconds\":{}}}\n", index, byte_count,
               convert_to_seconds(now_us - get_start_us(index)));
  }

  NodeRuntime& runtime_;
  std::span<const Burst> bursts_;
  int64_t start_us_;
  int64_t interval_us_;
  size_t next_index_ = 0;
  Uploader uploader_;
};

void upload_bursts(const std::vector<std::string>& arguments) {
  const Deployment deployment = load_deployment(arguments.at(0));
  const size_t router_count = std::stoull(arguments.at(1));
  const size_t burst_count = std::stoull(arguments.at(2));
  const int64_t interval_us = std::stoll(arguments.at(3)) * kSecondUs;
  const Epoch epoch = deployment.timing.get_epoch(read_clock_us());
  std::vector<Burst> bursts(router_count * burst_count);
  run_tasks(bursts.size(), {get_usable_core_count(8)}, [&](size_t index, size_t) {
    bursts[index] = make_burst({.epoch = epoch,
                                .incarnation = index % burst_count + 1,
                                .router = static_cast<RouterId>(index / burst_count)});
  });
  std::deque<NodeRuntime> runtimes;
  for (size_t index = 0; index < router_count; ++index) {
    runtimes.emplace_back(deployment, NodeId{Role::kRouter, static_cast<RouterId>(index)},
                          RuntimeOptions());
    // A router is connected before its first upload.
    runtimes.back().send_to_collectors({Channel::kTopology});
  }
  const int64_t start_us = (read_clock_us() / kSecondUs + 3) * kSecondUs;
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < router_count; ++index) {
    threads.emplace_back([&, index] {
      BurstRouter router(deployment, runtimes[index],
                         std::span(bursts).subspan(index * burst_count, burst_count), start_us,
                         interval_us);
      runtimes[index].run({&router}, kTickIntervalUs);
    });
  }
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  flowstitch::collector::upload_bursts({arguments + 1, arguments + argument_count});
}
