#include "router/live/live_source.h"

#include <algorithm>
#include <utility>

#include "common/base/time.h"
#include "router/live/clock_origin.h"
#include "router/live/record_resolver.h"

namespace flowstitch::router {
namespace {

// Within this time the kernel reports the removal of a filter, and publishes or forwards a packet
// that it has stamped.
constexpr int64_t kKernelDelayUs = 10 * kMillisecondUs;
// A packet that has not left after this time counts as discarded.
constexpr int64_t kDepartureTimeoutUs = 100 * kMillisecondUs;

class LiveSource : public PacketSource {
 public:
  explicit LiveSource(const LiveCaptureOptions& options)
      : program_(options.buffer_kib),
        monitor_(options.interfaces, program_, options.uses_classic_tc),
        resolver_(monitor_, endpoints_, queue_, std::bind_front(&LiveSource::add_drop, this),
                  options.handle_late_departure) {}

  size_t read_packets(std::span<Packet> packets, int64_t limit_us) override {
    if (CaptureRing* ring = std::exchange(borrowed_ring_, nullptr)) ring->release_records();
    if (queue_.has_packets()) return queue_.read_packets(packets);
    queue_.clear();
    // Queued packets may have used interfaces that the monitor does not know yet.
    if (!std::exchange(is_reading_, true) || limit_us > checked_us_) detect_loss();
    if (const size_t packet_count = read_rings(packets, limit_us)) return packet_count;

    // A caller whose limit stands still is waiting for the watermark, while the rings fill.
    const bool is_caller_waiting = limit_us <= get_settled_us();
    resolver_.expire_arrivals(is_caller_waiting ? limit_us : checked_us_ - kDepartureTimeoutUs);
    if (queue_.has_packets()) return queue_.read_packets(packets);
    watermark_us_ = std::max(
        watermark_us_, std::min({limit_us, get_settled_us(), resolver_.get_earliest_waiting_us()}));
    is_reading_ = false;
    return 0;
  }

  int64_t get_watermark_us() const override { return watermark_us_; }

  std::vector<CaptureDrop> take_drops() override { return std::exchange(drops_, {}); }

  std::vector<std::string> get_port_names() const override { return monitor_.get_map().port_names; }

  std::optional<std::vector<std::string>> get_local_tunnel_endpoints() const override {
    return monitor_.get_tunnel_endpoints();
  }

  void set_tunnel_endpoints(const std::vector<std::string>& addresses) override {
    endpoints_.set_addresses(addresses);
  }

 private:
  int64_t get_settled_us() const { return checked_us_ - kKernelDelayUs; }

  // Returns packets of one ring. The rings take turns, so that all gain room at the same rate.
  size_t read_rings(std::span<Packet> packets, int64_t limit_us) {
    const std::span<CaptureRing> rings = program_.get_rings();
    for (size_t attempt = 0; attempt < rings.size(); ++attempt) {
      ring_index_ = (ring_index_ + 1) % rings.size();
      CaptureRing& ring = rings[ring_index_];
      size_t packet_count = read_ring(ring, packets, limit_us);
      packet_count += queue_.read_packets(packets.subspan(packet_count));
      if (packet_count > 0) {
        borrowed_ring_ = &ring;
        return packet_count;
      }
      ring.release_records();
    }
    return 0;
  }

  // Points `packets` at the common records, and gives all others to the resolver.
  size_t read_ring(CaptureRing& ring, std::span<Packet> packets, int64_t limit_us) {
    const int64_t boot_us = boot_us_;
    const int64_t watermark_us = watermark_us_;
    size_t packet_count = 0;
    CaptureRing::Cursor cursor = ring.create_cursor();
    while (cursor.has_record() && packet_count < packets.size()) {
      const CaptureRecord& record = cursor.get_record();
      // A record that appears behind the watermark was still in the filter at that time.
      const int64_t time_us =
          std::max(watermark_us, boot_us + static_cast<int64_t>(record.boot_time_us));
      if (time_us >= limit_us) break;
      const InterfaceRole input = monitor_.find_role(record.input_index, time_us);
      const InterfaceRole output = monitor_.find_role(cursor.load_output_index(), time_us);
      const ByteView bytes = get_captured_bytes(record);
      if (record.flags == 0 && input.is_captured() && output.is_captured() &&
          !endpoints_.has_source(bytes)) [[likely]] {
        packets[packet_count++] = {.time_us = time_us,
                                   .data = bytes.data(),
                                   .size = record.captured_size,
                                   .previous = input.neighbor,
                                   .next = output.neighbor,
                                   .input_port = input.port,
                                   .output_port = output.port};
        cursor = cursor.get_successor();
      } else {
        const uint64_t position = resolve_record(cursor, time_us);
        if (std::exchange(cursor.position, position) == position) break;
      }
    }
    ring.consume_records(cursor);
    return packet_count;
  }

  // Returns the position of the next unread record, which is that of `cursor` if it must wait.
  [[gnu::noinline]] uint64_t resolve_record(CaptureRing::Cursor cursor, int64_t time_us) {
    if (queue_.is_full()) return cursor.position;
    const int output_index = cursor.load_output_index();
    const CaptureRing::Cursor successor = cursor.get_successor();
    if (output_index == kOutputInNextRecord) {
      if (!successor.has_record()) return cursor.position;
      resolver_.add_rewritten_packet(cursor.get_record(), successor.get_record(), time_us);
      return successor.get_successor().position;
    }
    const bool may_be_in_transit =
        output_index == kNoOutput && !successor.has_record() && time_us >= get_settled_us();
    if (may_be_in_transit) return cursor.position;
    resolver_.add_record(cursor.get_record(), output_index, time_us);
    return successor.position;
  }

  void add_drop(const CaptureDrop& drop) {
    const auto total =
        std::ranges::find(drops_, drop.is_address_rewrite, &CaptureDrop::is_address_rewrite);
    if (total == drops_.end()) return drops_.push_back(drop);
    total->begin_us = std::min(total->begin_us, drop.begin_us);
    total->end_us = std::max(total->end_us, drop.end_us);
    total->packet_count += drop.packet_count;
  }

  // Reports what the kernel did not queue since the previous call.
  void detect_loss() {
    const int64_t previous_us = std::exchange(checked_us_, read_clock_us());
    boot_us_ = read_clock_origin_us(CLOCK_BOOTTIME);
    const bool had_all_filters = monitor_.maintain_filters(checked_us_);
    const uint64_t previous_count = std::exchange(kernel_drop_count_, 0);
    for (const CaptureRing& ring : program_.get_rings())
      kernel_drop_count_ += ring.load_drop_count();
    if (!had_all_filters || kernel_drop_count_ != previous_count) {
      add_drop({previous_us - (had_all_filters ? 0 : kKernelDelayUs),
                std::max(previous_us, read_clock_us()) + 1, kernel_drop_count_ - previous_count});
    }
  }

  CaptureProgram program_;
  InterfaceMonitor monitor_;
  TunnelEndpoints endpoints_;
  PacketQueue queue_;
  RecordResolver resolver_;

  size_t ring_index_ = 0;
  CaptureRing* borrowed_ring_ = nullptr;  // The caller's packets point into it.
  bool is_reading_ = false;               // The latest read_packets call returned packets.

  int64_t boot_us_ = read_clock_origin_us(CLOCK_BOOTTIME);
  int64_t checked_us_ = read_clock_us();  // Loss in the kernel before this time has been reported.
  int64_t watermark_us_ = 0;
  uint64_t kernel_drop_count_ = 0;
  std::vector<CaptureDrop> drops_;  // At most one per cause, which spans all loss since take_drops.
};

}  // namespace

std::unique_ptr<PacketSource> open_live_source(const LiveCaptureOptions& options) {
  return std::make_unique<LiveSource>(options);
}

}  // namespace flowstitch::router
