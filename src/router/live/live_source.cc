#include "router/live/live_source.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "common/base/elapsed.h"
#include "common/base/time.h"
#include "router/live/bypass_detector.h"
#include "router/live/compact_reader.h"
#include "router/live/record_resolver.h"

namespace flowstitch::router {
namespace {

// Within this time the kernel reports the removal of a filter, and publishes or forwards a packet
// that it has stamped.
constexpr int64_t kKernelDelayUs = 10 * kMillisecondUs;
// The other fragments of a datagram may wait for kDepartureTimeoutUs in the resolver.
constexpr int64_t kFragmentTimeoutUs = 5 * kDepartureTimeoutUs;
// A driver's batch of packets takes less of a ring than this.
constexpr uint64_t kMaxBatchBytes = 32 << 10;
// The rest of a ring is for a pause of the process.
constexpr double kCongestedRingShare = 0.25;

class LiveSource : public PacketSource {
 public:
  explicit LiveSource(const LiveCaptureOptions& options)
      : clock_(options.clock),
        take_interface_update_(options.take_interface_update),
        program_(options.buffer_kib),
        monitor_(options.interfaces, program_, options.uses_classic_tc),
        ports_(options.ports),
        bypass_detector_(clock_, program_, monitor_, ports_.get()),
        links_(options.timing),
        compact_reader_(monitor_, endpoints_),
        resolver_(options.timing, monitor_, endpoints_, queue_, links_,
                  std::bind_front(&LiveSource::add_drop, this)) {}

  size_t read_packets(std::span<Packet> packets, int64_t limit_us) override {
    if (queue_.has_packets()) return queue_.read_packets(packets);
    queue_.clear();
    // Queued packets may have used interfaces that the monitor does not know yet.
    if (!std::exchange(is_reading_, true) || limit_us > checked_us_) detect_loss(limit_us);
    if (const size_t packet_count = read_rings(packets, limit_us)) return packet_count;

    // A caller whose limit stands still is waiting for the watermark, while the rings fill.
    const bool is_caller_waiting = limit_us <= get_settled_us();
    if (is_caller_waiting && resolver_.has_waiting_arrival()) {
      for (size_t cpu = 0; cpu < program_.get_rings().size(); ++cpu)
        match_departures_ahead(cpu, limit_us);
    }
    resolver_.expire_packets(is_caller_waiting ? limit_us : checked_us_ - kDepartureTimeoutUs);
    if (is_caller_waiting || has_elapsed(checked_us_, peers_confirmed_us_, kSecondUs)) {
      peers_confirmed_us_ = checked_us_;
      resolver_.confirm_tunnel_peers();
    }
    queue_.expire_fragments(is_caller_waiting ? limit_us : checked_us_ - kFragmentTimeoutUs);
    if (queue_.has_packets()) return queue_.read_packets(packets);
    // The caller may close an epoch once the watermark reaches its limit.
    const int64_t max_watermark_us = limit_us - (bypass_detector_.get_compared_us() < limit_us);
    watermark_us_ = std::max(watermark_us_, std::min({max_watermark_us, get_settled_us(),
                                                      resolver_.get_earliest_waiting_us(),
                                                      queue_.get_earliest_fragment_us()}));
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

  std::vector<std::string> get_port_names() const override { return monitor_.get_port_names(); }

  void update_port_names() override {
    monitor_.update_port_names();
    compact_reader_.clear_contexts();
  }

  bool has_port_counters() const override { return true; }

  std::optional<std::vector<LinkReading>> take_link_readings() override {
    return links_.take_readings();
  }

  std::optional<std::vector<LinkReading>> get_link_totals() const override {
    return links_.get_totals();
  }

  std::vector<uint32_t> take_uncertain_discards(Epoch epoch) override {
    // This function is called as each epoch ends.
    resolver_.expire_raised_ttls(epoch);
    resolver_.expire_tunnel_connections();
    return resolver_.take_uncertain_discards(epoch);
  }

  std::optional<std::vector<std::string>> get_local_tunnel_endpoints() const override {
    return monitor_.get_tunnel_endpoints();
  }

  const TranslatedPrefixes* get_translated_prefixes() const override {
    return &resolver_.get_translated_prefixes();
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
      links_.add_plain_packets(packets.first(packet_count));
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
      if (!resolve_record(cursor, time_us)) break;
      cursor.skip_bytes(cursor.get_record_size());
    }
    ring.release_records(cursor);
    return packet_count;
  }

  // Returns false if the record at `cursor` must wait.
  bool resolve_record(const CaptureRing::Cursor& cursor, int64_t time_us) {
    if (queue_.is_full()) return false;
    if (cursor.load_output_index() == kNoOutput) {
      // The wait only saves work: the kernel would complete the record without a departure record.
      const bool may_be_in_transit =
          time_us >= get_settled_us() &&
          cursor.end_position - cursor.position < std::min(kMaxBatchBytes, cursor.ring_size / 4);
      if (may_be_in_transit) return false;
      cursor.claim_arrival();
    }
    const int output_index = cursor.load_output_index();
    if (cursor.load_kind_and_interfaces().kind == kGeneralRecord) {
      resolver_.add_record(cursor.get_record<CaptureRecord>(), output_index, ring_index_, time_us);
    } else {
      resolver_.add_record(expand_record(cursor).header, output_index, ring_index_, time_us);
    }
    return true;
  }

  // Finds the departures of packets that arrived just before `limit_us`.
  void match_departures_ahead(size_t cpu, int64_t limit_us) {
    CaptureRing& ring = program_.get_rings()[cpu];
    if (ring.load_used_share() == 0) return;
    std::unordered_set<uint32_t> reused_tags;
    CaptureRing::Cursor cursor = ring.create_cursor();
    while (cursor.has_record() && boot_us_ + cursor.boot_time_us < limit_us + kKernelDelayUs) {
      const uint32_t kind = cursor.load_kind_and_interfaces().kind;
      if (kind == kClockRecord) {
        cursor.boot_time_us = static_cast<int64_t>(cursor.get_record<ClockRecord>().boot_time_us);
        cursor.skip_bytes(sizeof(ClockRecord));
        continue;
      }
      auto& record = *reinterpret_cast<CaptureRecord*>(cursor.record);
      if (cursor.load_output_index() == kNoOutput) {
        reused_tags.insert(kind == kGeneralRecord ? record.buffer_tag
                                                  : cursor.get_record<CompactRecord>().buffer_tag);
      } else if (kind == kGeneralRecord &&
                 (record.flags & (kRecordIsDeparture | kRecordIsMatched | kRecordIsOriginated)) ==
                     kRecordIsDeparture &&
                 !reused_tags.contains(record.buffer_tag) &&
                 resolver_.try_match_departure(record, cursor.load_output_index(), cpu,
                                               boot_us_ + cursor.boot_time_us)) {
        record.flags |= kRecordIsMatched;
      }
      cursor.skip_bytes(cursor.get_record_size());
    }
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
  void detect_loss(int64_t limit_us) {
    const int64_t previous_us = std::exchange(checked_us_, clock_.read_time_us());
    boot_us_ = clock_.get_origin_us();
    if (const auto map = take_interface_update_ ? take_interface_update_() : std::nullopt) {
      monitor_.set_map(*map);
      bypass_detector_.set_port_map(*map);
    }
    const bool had_all_filters = monitor_.maintain_filters(checked_us_);
    compact_reader_.clear_contexts();
    const uint64_t previous_count = std::exchange(kernel_drop_count_, 0);
    const uint64_t previous_departure_count = std::exchange(lost_departure_count_, 0);
    for (const CaptureRing& ring : program_.get_rings()) {
      kernel_drop_count_ += ring.load_drop_count();
      lost_departure_count_ += ring.load_lost_departure_count();
    }
    const int64_t required_us = limit_us <= get_settled_us() ? limit_us : 0;
    if (const auto drop = bypass_detector_.compare_counters(checked_us_, required_us))
      add_drop(*drop);
    if (!had_all_filters || kernel_drop_count_ != previous_count ||
        lost_departure_count_ != previous_departure_count) {
      add_drop({previous_us - (had_all_filters ? 0 : kKernelDelayUs),
                std::max(previous_us, clock_.read_time_us()) + 1,
                kernel_drop_count_ - previous_count});
    }
  }

  const CaptureClock clock_;
  const std::function<std::optional<InterfaceMap>()> take_interface_update_;
  CaptureProgram program_;
  InterfaceMonitor monitor_;
  std::shared_ptr<PortCounters> ports_;
  BypassDetector bypass_detector_;
  TunnelEndpoints endpoints_;
  PacketQueue queue_;
  LinkCounters links_;
  CompactReader compact_reader_;
  RecordResolver resolver_;

  size_t ring_index_ = 0;
  double peak_ring_share_ = 0;
  bool is_reading_ = false;  // The latest read_packets call returned packets.

  int64_t boot_us_ = clock_.get_origin_us();
  // Loss in the kernel before this time has been reported.
  int64_t checked_us_ = clock_.read_time_us();
  int64_t watermark_us_ = 0;
  int64_t peers_confirmed_us_ = 0;
  uint64_t kernel_drop_count_ = 0;
  uint64_t lost_departure_count_ = 0;
  std::vector<CaptureDrop> drops_;  // At most one per cause, which spans all loss since take_drops.
};

}  // namespace

std::unique_ptr<PacketSource> open_live_source(const LiveCaptureOptions& options) {
  return std::make_unique<LiveSource>(options);
}

}  // namespace flowstitch::router
