// Offers a router IPv6 packets with random addresses in real time, from an unbounded queue. In each
// epoch a new version moves a third of its ranges.
#include <fmt/core.h>

#include <chrono>
#include <cstring>
#include <thread>

#include "common/base/heap.h"
#include "common/base/log.h"
#include "common/batch/numeric_key.h"
#include "common/protocol/range_table.h"
#include "router/node/router.h"
#include "tests/support/frame_builder.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::router {
namespace {

constexpr Timing kTiming{.epoch_us = kSecondUs};
constexpr Epoch kEpochCount = 5;
constexpr int64_t kPacketsPerUs = 7;
constexpr int64_t kTickUs = 5 * kMillisecondUs;
constexpr int64_t kCongestedBacklogUs = 16 * kMillisecondUs;  // A quarter of 28 capture rings.
constexpr uint32_t kRecordBudget = 150'000;
constexpr int kRetainedHeapBytes = 128 << 10;  // As with live capture.

struct Workload {
  const char* name;
  uint64_t flow_count;
  uint64_t owned_hash_count;
};

class TimedSource : public PacketSource {
 public:
  TimedSource(uint64_t flow_count, int64_t start_us)
      : flow_count_(flow_count), next_index_(start_us * kPacketsPerUs) {}

  size_t read_packets(std::span<Packet> packets, int64_t limit_us) override {
    max_backlog_us = std::max(max_backlog_us, read_clock_us() - get_watermark_us());
    if (frames_.size() < packets.size())
      frames_.resize(packets.size(),
                     build_ip_headers({.protocol = IPPROTO_UDP, .ip_version = 6}, 1000));
    size_t count = 0;
    for (; count < packets.size() && next_index_ < limit_us * kPacketsPerUs;
         ++count, ++next_index_) {
      Frame& frame = frames_[count];
      write_addresses((mix_hash(1, next_index_) >> 32) * flow_count_ >> 32, frame);
      packets[count] = {get_watermark_us(), frame.data(), static_cast<uint16_t>(frame.size())};
    }
    return count;
  }
  int64_t get_watermark_us() const override { return next_index_ / kPacketsPerUs; }
  std::vector<CaptureDrop> take_drops() override { return {}; }
  bool is_congested() const override {
    return read_clock_us() - get_watermark_us() > kCongestedBacklogUs;
  }

  int64_t max_backlog_us = 0;

 private:
  static void write_addresses(uint64_t flow, Frame& frame) {
    constexpr size_t kAddressOffset = 8;
    const std::array words = {mix_hash(2, flow), mix_hash(3, ~flow), mix_hash(4, flow << 32),
                              mix_hash(5, ~flow << 32)};
    memcpy(&frame[kAddressOffset], words.data(), sizeof words);
  }

  uint64_t flow_count_;
  int64_t next_index_;
  std::vector<Frame> frames_;
};

class NullTransport : public Transport {
  void send_message(NodeId /*destination*/, Message /*message*/) override {}
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }
};

// A version arrives in the middle of each epoch, and deactivates its predecessor a quarter later.
Message make_assignment(const Workload& workload, int64_t now_us) {
  const int64_t shifted_us = now_us + kTiming.epoch_us / 2;
  const auto newest = static_cast<uint32_t>(kTiming.get_epoch(shifted_us));
  const int64_t age_us = shifted_us % kTiming.epoch_us;
  pb::Assignment assignment;
  assignment.mutable_hash_keys()->set_key_id(1);
  for (uint32_t version = newest - (age_us < kTiming.epoch_us / 4); version <= newest; ++version) {
    const uint64_t begin = version % 2 * workload.owned_hash_count / 3;
    pb::VersionRanges& message = *assignment.add_versions();
    message.set_version(version);
    message.set_cutover_us(now_us - age_us + kTiming.epoch_us / 8);
    *message.mutable_ranges() = encode_range_table(
        std::array{ContextRanges{{}, {{begin, begin + workload.owned_hash_count}}}});
  }
  return make_message(Channel::kControl, assignment);
}

void measure_backlog(const Workload& workload) {
  const TemporaryDirectory directory("/dev/shm");
  const int64_t start_us = read_clock_us();
  const int64_t start_cpu_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  NullTransport transport;
  TimedSource source(workload.flow_count, start_us);
  uint64_t record_count = 0;
  RouterEnvironment environment{
      .transport = transport,
      .source = source,
      .load_hash_keys =
          [] {
            return std::map<uint32_t, HashKey>{{1, {1}}};
          },
      .handle_closed_epoch =
          [&](int64_t /*now_us*/, const std::vector<UploadObject>& objects) {
            record_count = 0;
            for (const UploadObject& object : objects) record_count += object.record_count;
          },
      .run_after_spooling = [](const std::function<void()>& task) { std::thread(task).detach(); }};
  Router router({.sampler = {.record_budget = kRecordBudget},
                 .timing = kTiming,
                 .recovery_directory = directory.get_path(),
                 .uses_encoder_thread = true},
                std::move(environment), start_us);
  const int64_t duration_us = kTiming.get_start_us(kEpochCount);
  for (int64_t now_us = start_us; now_us < start_us + duration_us; now_us = read_clock_us()) {
    router.handle_message(now_us, {Role::kController, 0}, make_assignment(workload, now_us));
    router.handle_tick(now_us);
    std::this_thread::sleep_for(
        std::chrono::microseconds((now_us / kTickUs + 1) * kTickUs - read_clock_us()));
  }
  const int64_t cpu_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_cpu_us;
  fmt::print("{}: {} records in the last epoch, {}% of a core, greatest backlog {:.1f} ms\n",
             workload.name, record_count, 100 * cpu_us / duration_us,
             1000 * convert_to_seconds(source.max_backlog_us));
}

void run_benchmark() {
  set_log_level(LogLevel::kError);
  retain_freed_memory(kRetainedHeapBytes);
  measure_backlog({"400,000 flows, a quarter owned", 400'000, kHashSpaceSize / 4});
  measure_backlog({"one-packet flows, a quarter owned", UINT32_MAX, kHashSpaceSize / 4});
  measure_backlog({"one-packet flows, three quarters owned", UINT32_MAX, kHashSpaceSize / 4 * 3});
}

}  // namespace
}  // namespace flowstitch::router

int main() { flowstitch::router::run_benchmark(); }
