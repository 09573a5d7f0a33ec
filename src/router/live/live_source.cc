#include "router/live/live_source.h"

#include <algorithm>
#include <utility>

#include "common/base/time.h"
#include "router/live/clock_origin.h"
#include "router/live/compact_reader.h"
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
        compact_reader_(monitor_, endpoints_),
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
    const RecordClock clock{boot_us_, watermark_us_};
    packets = packets.first(std::min(packets.size(), CompactReader::kMaxPacketCount));
    size_t packet_count = 0;
    CaptureRing::Cursor cursor = ring.create_cursor();
    while (true) {
      packet_count = compact_reader_.read_packets(cursor, clock, limit_us, packets, packet_count);
      const int64_t time_us = clock.convert_time(cursor.boot_time_us);
      if (!cursor.has_record() || packet_count == packets.size() || time_us >= limit_us) break;
      const size_t size = resolve_next_record(cursor, time_us);
      if (size == 0) break;
      cursor.skip_bytes(size);
    }
    ring.release_records(cursor);
    return packet_count;
  }

  size_t resolve_next_record(const CaptureRing::Cursor& cursor, int64_t time_us) {
    const uint32_t kind = cursor.load_kind_and_interfaces().kind;
    if (kind != kGeneralRecord) {
      return resolve_record(expand_record(cursor).header, cursor, get_compact_record_size(kind),
                            time_us);
    }
    const auto& record = cursor.get_record<CaptureRecord>();
    return resolve_record(record, cursor, get_record_size(record.captured_size, record.flags),
                          time_us);
  }

  // `record` has `size` bytes at `cursor`. Returns the number of bytes read, or 0 if it must wait.
  size_t resolve_record(const CaptureRecord& record, CaptureRing::Cursor cursor, size_t size,
                        int64_t time_us) {
    if (queue_.is_full()) return 0;
    const int output_index = __atomic_load_n(&record.output_index, __ATOMIC_RELAXED);
    cursor.skip_bytes(size);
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
    compact_reader_.clear_contexts();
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
  CompactReader compact_reader_;
  RecordResolver resolver_;

  size_t ring_index_ = 0;
  double peak_ring_share_ = 0;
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
