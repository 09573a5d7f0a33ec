// One router with a budget of 150,000 owns a quarter of the hashes. Its usual flows fill 90% of the
// table, and a flood to one address begins in the middle of the second of three epochs.
// Usage: flood_benchmark FLOWS_PER_SECOND [4 | 6]
#include <fmt/core.h>

#include "bench/router/metering/synthetic_trace.h"
#include "router/sampling/sampler.h"

namespace flowstitch::router {
namespace {

constexpr uint32_t kRecordBudget = 150'000;
constexpr int64_t kEpochUs = Timing().epoch_us;
constexpr int64_t kStepUs = kMillisecondUs;
constexpr int64_t kUsualFlowsPerStep = 9;
constexpr size_t kMinBatchSize = 512;
constexpr HashKey kHashKey = {1, 2, 3};
const HashRanges kOwnedRanges = {{0, kHashSpaceSize / 4}};

class FloodRun {
 public:
  FloodRun(int64_t flows_per_second, uint8_t ip_version)
      : flows_per_step_(flows_per_second * kStepUs / kSecondUs),
        flood_key_{.dst_addr = {198, 51, 100, 7},
                   .dst_port = 443,
                   .protocol = IPPROTO_TCP,
                   .ip_version = ip_version},
        flood_frame_(build_ip_headers(flood_key_, 60)) {
    sampler_.set_claims({{1, {{pack_hops(1, 2), kOwnedRanges}}}});
  }

  void run_epoch(int64_t start_us) {
    sampler_.start_epoch(start_us);
    owned_count_ = packet_count_ = cpu_us_ = 0;
    for (int64_t time_us = start_us; time_us < start_us + kEpochUs; time_us += kStepUs) {
      add_step(time_us);
      if (packets_.size() >= kMinBatchSize) process_packets();
    }
    process_packets();
    int64_t recorded_count = 0;
    sampler_.visit_records([&](const FlowRecord& record) {
      recorded_count += record.key.dst_addr != flood_key_.dst_addr;
    });
    fmt::print("epoch {}: {:.3f}% of the other flows missing, {} records, {:.1f} M packets/CPU s\n",
               start_us / kEpochUs + 1,
               100 - 100 * static_cast<double>(recorded_count) / static_cast<double>(owned_count_),
               sampler_.get_record_count(),
               static_cast<double>(packet_count_) / static_cast<double>(cpu_us_));
  }

 private:
  uint8_t* add_packet(int64_t time_us, const Frame& frame) {
    uint8_t* data = &frames_.at(packets_.size() * kSnapLength);
    std::ranges::copy(frame, data);
    packets_.push_back({time_us, data, static_cast<uint16_t>(frame.size()), kLinkTypeRawIp, 1, 2});
    return data;
  }

  void add_step(int64_t time_us) {
    for (int64_t count = 0; count < kUsualFlowsPerStep; ++count) {
      const FlowKey key = generate_flow_key(random_);
      owned_count_ += hasher_.hash_key(key).position < kOwnedRanges[0].end;
      add_packet(time_us, build_ip_headers(key, generate_ip_length(random_)));
    }
    if (time_us < kEpochUs * 3 / 2) return;
    const size_t source_offset = flood_key_.ip_version == 4 ? 12 : 8;
    for (int64_t count = 0; count < flows_per_step_; ++count) {
      const uint64_t source = random_();
      uint8_t* data = add_packet(time_us, flood_frame_);
      memcpy(data + source_offset, &source, 4);
      const auto port = static_cast<uint16_t>(source >> 32);
      memcpy(data + flood_frame_.size() - 20, &port, sizeof(port));
    }
  }

  void process_packets() {
    const int64_t begin_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    sampler_.process_packets(packets_);
    cpu_us_ += read_clock_us(CLOCK_THREAD_CPUTIME_ID) - begin_us;
    packet_count_ += std::ssize(packets_);
    packets_.clear();
  }

  int64_t flows_per_step_;
  FlowKey flood_key_;
  Frame flood_frame_;
  std::mt19937_64 random_{1};
  FlowHasher hasher_{kHashKey};
  Sampler sampler_{{.record_budget = kRecordBudget}, kHashKey};
  std::vector<uint8_t> frames_ =
      std::vector<uint8_t>((kMinBatchSize + kUsualFlowsPerStep + flows_per_step_) * kSnapLength);
  std::vector<Packet> packets_;
  int64_t owned_count_ = 0;  // These three are of the open epoch.
  int64_t packet_count_ = 0;
  int64_t cpu_us_ = 0;
};

}  // namespace
}  // namespace flowstitch::router

int main(int argument_count, char** arguments) {
  using namespace flowstitch::router;
  if (argument_count < 2 || argument_count > 3) {
    fmt::print(stderr, "usage: flood_benchmark FLOWS_PER_SECOND [4 | 6]\n");
    return 2;
  }
  FloodRun run(std::stoll(arguments[1]), argument_count == 3 && arguments[2][0] == '6' ? 6 : 4);
  for (int64_t epoch = 0; epoch < 3; ++epoch) run.run_epoch(epoch * kEpochUs);
}
