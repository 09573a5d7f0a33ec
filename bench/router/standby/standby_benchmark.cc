// Records 6 million shuffled Ethernet frames per epoch on 64 contexts, in a table of 150,000
// records. The time includes the eviction of standby entries and their removal at the epoch's end,
// but not the encoder.
#include <fmt/core.h>

#include "bench/router/metering/synthetic_trace.h"
#include "router/node/recorder.h"

namespace flowstitch::router {
namespace {

constexpr size_t kPacketCount = 6'000'000;
constexpr uint32_t kRecordBudget = 150'000;
constexpr RouterId kNeighborCount = 8;
constexpr Epoch kEpochCount = 5;
constexpr Timing kTiming{.epoch_us = 60 * kSecondUs};

class TraceSource : public PacketSource {
 public:
  explicit TraceSource(size_t flow_count) {
    std::mt19937_64 random(1);
    std::vector<FlowKey> keys(flow_count);
    for (FlowKey& key : keys) {
      key = generate_flow_key(random);
      // One common prefix would count as a flood.
      key.src_addr[0] = static_cast<uint8_t>(random());
      key.dst_addr[0] = static_cast<uint8_t>(random());
    }
    frames_.reserve(kPacketCount * kSnapLength);
    for (const uint32_t flow : generate_packet_flows(flow_count, kPacketCount, random)) {
      const Frame frame = build_captured_frame(keys[flow], generate_ip_length(random));
      packets_.push_back(
          {.time_us = std::ssize(packets_) * kTiming.epoch_us / int64_t{kPacketCount},
           .data = frames_.data() + frames_.size(),
           .size = static_cast<uint16_t>(frame.size()),
           .link_type = kLinkTypeEthernet,
           .previous = static_cast<RouterId>(flow % kNeighborCount),
           .next = static_cast<RouterId>(flow / kNeighborCount % kNeighborCount)});
      frames_.insert(frames_.end(), frame.begin(), frame.end());
    }
  }

  void start_epoch(Epoch epoch) {
    for (Packet& packet : packets_)
      packet.time_us = kTiming.get_start_us(epoch) + packet.time_us % kTiming.epoch_us;
    read_count_ = 0;
  }
  size_t read_packets(std::span<Packet> packets, int64_t /*limit_us*/) override {
    const size_t count = std::min(packets.size(), packets_.size() - read_count_);
    std::ranges::copy(std::span(packets_).subspan(read_count_, count), packets.begin());
    read_count_ += count;
    return count;
  }
  int64_t get_watermark_us() const override { return INT64_MAX; }
  std::vector<CaptureDrop> take_drops() override { return {}; }

 private:
  std::vector<uint8_t> frames_;
  std::vector<Packet> packets_;
  size_t read_count_ = 0;
};

struct Measurement {
  double packets_per_us = 0;  // The median over the epochs.
  uint32_t record_count = 0;
};

Measurement measure_rate(TraceSource& source, double owned_share, bool holds_standby) {
  RouterVersion version{.number = 1, .grant_from_us = 1};
  const auto width = static_cast<uint64_t>(owned_share * kHashSpaceSize);
  for (RouterId previous = 0; previous < kNeighborCount; ++previous) {
    for (RouterId next = 0; next < kNeighborCount; ++next)
      version.ranges[pack_hops(previous, next)] = {
          {kHashSpaceSize / 2, kHashSpaceSize / 2 + width}};
  }
  Measurement result;
  EpochExporter exporter(
      {.timing = kTiming}, /*uses_threads=*/true, [](auto&&...) {}, [](auto&&...) {});
  Recorder recorder(
      {.sampler = {.record_budget = kRecordBudget, .measurement = {.timing = kTiming}},
       .timing = kTiming,
       .holds_standby = holds_standby},
      source, exporter, [&](Epoch, const Sampler& sampler, pb::Manifest&) {
        result.record_count = sampler.get_record_count();
      });
  recorder.start_measuring(kTiming.get_start_us(1),
                           {.versions = {std::make_shared<RouterVersion>(version)}}, std::nullopt);
  std::vector<double> rates;
  for (Epoch epoch = 1; epoch <= kEpochCount; ++epoch) {
    source.start_epoch(epoch);
    const int64_t start_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    recorder.process_packets(kTiming.get_end_us(epoch));
    rates.push_back(kPacketCount /
                    static_cast<double>(read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_us));
    exporter.upload_all_epochs();
  }
  std::ranges::sort(rates);
  result.packets_per_us = rates[rates.size() / 2];
  return result;
}

int run_benchmark() {
  fmt::print("flows    owned  records  M packets/CPU s: without standby, with standby\n");
  for (const size_t flow_count : {140'000, 745'000, 3'000'000}) {
    TraceSource source(flow_count);
    for (const double owned_share : {0.04, 0.2}) {
      const Measurement without = measure_rate(source, owned_share, false);
      const Measurement with = measure_rate(source, owned_share, true);
      fmt::print("{:<8} {:<6} {:<8} {:.1f}, {:.1f}\n", flow_count, owned_share, with.record_count,
                 without.packets_per_us, with.packets_per_us);
      if (with.record_count < kRecordBudget && with.record_count != without.record_count) {
        fmt::print(stderr, "standby changes the record count from {}\n", without.record_count);
        return 1;
      }
    }
  }
  return 0;
}

}  // namespace
}  // namespace flowstitch::router

int main() { return flowstitch::router::run_benchmark(); }
