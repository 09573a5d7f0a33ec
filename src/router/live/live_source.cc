#include "router/live/live_source.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/base/time.h"
#include "router/live/clock_origin.h"
#include "router/live/expanded_record.h"
#include "router/live/record_resolver.h"

namespace flowstitch::router {
namespace {

// Within this time the kernel reports the removal of a filter, and publishes or forwards a packet
// that it has stamped.
constexpr int64_t kKernelDelayUs = 10 * kMillisecondUs;
// A packet that has not left after this time counts as discarded.
constexpr int64_t kDepartureTimeoutUs = 100 * kMillisecondUs;
// The rest of a ring is for a pause of the process.
constexpr double kCongestedRingShare = 0.25;

class LiveSource : public PacketSource {
 public:
  explicit LiveSource(const LiveCaptureOptions& options)
      : program_(options.buffer_kib),
        monitor_(options.interfaces, program_, options.uses_classic_tc),
        resolver_(monitor_, endpoints_, queue_, std::bind_front(&LiveSource::add_drop, this),
                  options.handle_late_departure) {}

  size_t read_packets(std::span<Packet> packets, int64_t limit_us) override {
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

  bool is_congested() const override {
    return std::ranges::any_of(program_.get_rings(), [](const CaptureRing& ring) {
      return ring.load_used_share() > kCongestedRingShare;
    });
  }

  double take_peak_queue_share() override { return std::exchange(peak_ring_share_, 0); }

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
      const double used_share = ring.load_used_share();
      if (used_share == 0) continue;
      peak_ring_share_ = std::max(peak_ring_share_, used_share);
      size_t packet_count = read_ring(ring, packets, limit_us);
      packet_count += queue_.read_packets(packets.subspan(packet_count));
      if (packet_count > 0) return packet_count;
    }
    return 0;
  }

  // Fills `packets` from the records that state their context, and gives all others to the
  // resolver.
  size_t read_ring(CaptureRing& ring, std::span<Packet> packets, int64_t limit_us) {
    const int64_t boot_us = boot_us_;
    const int64_t watermark_us = watermark_us_;
    const size_t max_packet_count = std::min(packets.size(), expanded_records_.size());
    size_t packet_count = 0;
    CaptureRing::Cursor cursor = ring.create_cursor();
    while (cursor.has_record() && packet_count < max_packet_count) {
      const CompactRecord record = cursor.load_compact_record();
      if (record.kind == kClockRecord) {
        cursor.boot_time_us = static_cast<int64_t>(cursor.get_record<ClockRecord>().boot_time_us);
        cursor.skip_record(sizeof(ClockRecord));
        continue;
      }
      // A record that appears behind the watermark was still in the filter at that time.
      const int64_t time_us = std::max(watermark_us, boot_us + cursor.boot_time_us);
      if (time_us >= limit_us) break;
      ExpandedRecord& expanded = expanded_records_[packet_count];
      const CaptureRecord* general = &expanded.header;
      size_t size = 0;
      bool is_expanded = true;
      if (record.kind == kGeneralRecord) [[unlikely]] {
        general = &cursor.get_record<CaptureRecord>();
        size = get_record_size(general->captured_size, general->flags);
        is_expanded = expanded.copy_plain_record(*general);
      } else {
        size = get_compact_record_size(record.kind);
        expanded.expand_record(record, cursor.record + sizeof(record));
      }
      if (is_expanded && describe_packet(expanded.header, time_us, packets[packet_count]))
          [[likely]] {
        ++packet_count;
      } else {
        size = resolve_record(*general, cursor, size, time_us);
      }
      if (size == 0) break;
      cursor.skip_record(size);
    }
    ring.release_records(cursor);
    return packet_count;
  }

  // Returns false if the packet needs the resolver.
  bool describe_packet(const CaptureRecord& record, int64_t time_us, Packet& packet) {
    const InterfaceRole input = monitor_.find_role(record.input_index, time_us);
    const ByteView bytes = get_captured_bytes(record);
    const InterfaceRole output = record.output_index == kDroppedOutput && !is_link_local(bytes)
                                     ? InterfaceRole{InterfaceRole::Kind::kCaptured, kDiscardHop}
                                     : monitor_.find_role(record.output_index, time_us);
    packet = {.time_us = time_us,
              .data = bytes.data(),
              .size = record.captured_size,
              .previous = input.neighbor,
              .next = output.neighbor,
              .input_port = input.port,
              .output_port = output.port};
    return input.is_captured() && output.is_captured() && !endpoints_.has_source(bytes);
  }

  // `record` has `size` bytes at `cursor`. Returns the number of bytes read, or 0 if it must wait.
  [[gnu::noinline]] size_t resolve_record(const CaptureRecord& record, CaptureRing::Cursor cursor,
                                          size_t size, int64_t time_us) {
    if (queue_.is_full()) return 0;
    const int output_index = __atomic_load_n(&record.output_index, __ATOMIC_RELAXED);
    cursor.skip_record(size);
    if (output_index == kOutputInNextRecord) {
      if (!cursor.has_record()) return 0;
      const auto& departure = cursor.get_record<CaptureRecord>();
      resolver_.add_rewritten_packet(record, departure, time_us);
      return size + get_record_size(departure.captured_size, departure.flags);
    }
    const bool may_be_in_transit =
        output_index == kNoOutput && !cursor.has_record() && time_us >= get_settled_us();
    if (may_be_in_transit) return 0;
    resolver_.add_record(record, output_index == kDroppedOutput ? kNoOutput : output_index,
                         time_us);
    return size;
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
  double peak_ring_share_ = 0;
  std::array<ExpandedRecord, 256> expanded_records_{};  // The caller's packets point into them.
  bool is_reading_ = false;  // The latest read_packets call returned packets.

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
