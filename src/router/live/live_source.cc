#include "router/live/live_source.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/base/time.h"
#include "router/live/interface_monitor.h"
#include "router/live/segmentation.h"

namespace flowstitch::router {
namespace {

// The kernel reports the removal of a filter within this time.
constexpr int64_t kNotificationDelayUs = 10 * kMillisecondUs;
constexpr size_t kMaxRunCount = 256;
constexpr size_t kMaxRunsPerRecord = 2;

// Packets with equal headers: one packet, or the full segments of a GSO packet.
struct PacketRun {
  Packet packet;
  uint32_t count = 0;
  std::array<uint8_t, kMaxCapturedBytes> headers{};
};

class LiveSource : public PacketSource {
 public:
  explicit LiveSource(const LiveCaptureOptions& options)
      : clock_offset_us_(options.clock_offset_us),
        program_(options.buffer_kib << 10, std::bind_front(&LiveSource::add_record, this)),
        monitor_(options.interfaces, program_),
        checked_us_(read_time_us()) {}

  size_t read_packets(std::span<Packet> packets, int64_t limit_us) override {
    if (run_index_ == run_count_) refill_runs(limit_us);
    size_t packet_count = 0;
    while (packet_count < packets.size() && run_index_ < run_count_ &&
           runs_[run_index_].packet.time_us < limit_us) {
      packets[packet_count++] = runs_[run_index_].packet;
      if (--runs_[run_index_].count == 0) ++run_index_;
    }
    if (packet_count == 0) advance_watermark();
    return packet_count;
  }

  int64_t get_watermark_us() const override { return watermark_us_; }

  std::vector<CaptureDrop> take_drops() override { return std::exchange(drops_, {}); }

 private:
  int64_t read_time_us() const { return read_clock_us() + clock_offset_us_; }

  void refill_runs(int64_t limit_us) {
    // Queued packets may have used interfaces that the monitor does not know yet.
    if (limit_us > checked_us_) detect_loss();
    run_index_ = run_count_ = 0;
    update_boot_time();
    if (program_.read_records()) next_record_us_ = std::max(next_record_us_, limit_us);
  }

  // The two clocks differ by a constant until the system's clock steps. Bracketing keeps a
  // preemption between the readings from shifting timestamps.
  void update_boot_time() {
    constexpr int64_t kMaxReadingUs = 100;
    int64_t before_us = 0;
    do {
      before_us = read_clock_us(CLOCK_BOOTTIME);
      boot_us_ = read_time_us() - before_us;
    } while (read_clock_us(CLOCK_BOOTTIME) - before_us > kMaxReadingUs);
  }

  bool add_record(const CaptureRecord& record, std::span<const uint8_t> headers) {
    // A record is reserved after every earlier record was stamped, so its packet was still in the
    // filter at the latest of their times. Taking that time puts the records in time order.
    next_record_us_ =
        std::max(next_record_us_, boot_us_ + static_cast<int64_t>(record.boot_time_ns / 1000));
    const int64_t time_us = next_record_us_;
    const auto previous = monitor_.find_neighbor(static_cast<int>(record.input_index), time_us);
    const auto next = monitor_.find_neighbor(static_cast<int>(record.output_index), time_us);
    const std::optional<Segments> segments =
        record.segment_size == 0
            ? Segments{.count = 1}
            : compute_segments(headers, record.ip_size, record.segment_size, record.segment_count);
    if (previous && next && segments) {
      const Packet packet{.time_us = time_us, .previous = *previous, .next = *next};
      if (segments->count > 1) add_run(packet, headers, segments->count - 1, segments->ip_size);
      add_run(packet, headers, 1, segments->last_ip_size);
    } else {
      add_drop({time_us, time_us + 1,
                segments ? segments->count : std::max(record.ip_size / record.segment_size, 1U)});
    }
    return run_count_ + kMaxRunsPerRecord <= kMaxRunCount && time_us < checked_us_;
  }

  // An `ip_size` of 0 keeps the length that `headers` declares.
  void add_run(const Packet& packet, std::span<const uint8_t> headers, uint32_t count,
               uint32_t ip_size) {
    PacketRun& run = runs_[run_count_++];
    std::ranges::copy(headers, run.headers.begin());
    if (ip_size != 0) set_ip_size(run.headers, ip_size);
    run.count = count;
    run.packet = packet;
    run.packet.data = run.headers.data();
    run.packet.size = static_cast<uint16_t>(headers.size());
  }

  void add_drop(const CaptureDrop& drop) {
    if (drops_.empty()) {
      drops_.push_back(drop);
      return;
    }
    CaptureDrop& total = drops_.front();
    total = {std::min(total.begin_us, drop.begin_us), std::max(total.end_us, drop.end_us),
             total.packet_count + drop.packet_count};
  }

  // Reports what the kernel did not queue since the previous call.
  void detect_loss() {
    const int64_t previous_us = std::exchange(checked_us_, read_time_us());
    const bool had_all_filters = monitor_.maintain_filters(checked_us_);
    const uint64_t previous_count = std::exchange(kernel_drop_count_, program_.read_drop_count());
    if (!had_all_filters || kernel_drop_count_ != previous_count) {
      add_drop({previous_us - (had_all_filters ? 0 : kNotificationDelayUs),
                std::max(previous_us, read_time_us()) + 1, kernel_drop_count_ - previous_count});
    }
  }

  void advance_watermark() {
    detect_loss();
    const int64_t queued_us =
        run_index_ < run_count_ ? runs_[run_index_].packet.time_us : next_record_us_;
    watermark_us_ =
        std::max(watermark_us_, std::min(queued_us, checked_us_ - kNotificationDelayUs));
  }

  const int64_t clock_offset_us_;
  CaptureProgram program_;
  InterfaceMonitor monitor_;

  std::array<PacketRun, kMaxRunCount> runs_;
  size_t run_index_ = 0;
  size_t run_count_ = 0;

  int64_t boot_us_ = 0;         // The router's time at which CLOCK_BOOTTIME was 0.
  int64_t next_record_us_ = 0;  // No record that is still in the ring gets an earlier time.
  int64_t checked_us_;          // Loss in the kernel before this time has been reported.
  int64_t watermark_us_ = 0;
  uint64_t kernel_drop_count_ = 0;
  std::vector<CaptureDrop> drops_;  // At most one, which spans all loss since take_drops.
};

}  // namespace

std::unique_ptr<PacketSource> open_live_source(const LiveCaptureOptions& options) {
  return std::make_unique<LiveSource>(options);
}

}  // namespace flowstitch::router
