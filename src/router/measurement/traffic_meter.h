#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/base/time.h"
#include "router/measurement/audit_buffer.h"
#include "router/memory/table_memory.h"

namespace flowstitch::pb {
class Measurement;
}

namespace flowstitch::router {

// Packets and bytes, which one vector instruction adds.
using TrafficCount [[gnu::vector_size(2 * sizeof(uint64_t))]] = uint64_t;

struct MeasurementOptions {
  Timing timing;
  uint32_t audit_level = 8;                    // A result of choose_audit_level.
  std::vector<std::string> port_names = {""};  // By PortIndex.
};

// The inverse of TrafficMeter::write_settings.
MeasurementOptions read_measurement_options(const Timing& timing, const pb::Measurement& settings);

// Measures all traffic of the open epoch, whether or not the router records it: exact counters per
// context and per named port, and the audit sample. add_packets does not allocate. The layout of
// its file is in docs/formats/router-recovery.md.
class TrafficMeter {
 public:
  TrafficMeter(const MeasurementOptions& options, size_t max_context_count);

  // `path` is as for TableMemory.
  void start_epoch(int64_t start_us, const std::string& path = {});
  // Applies from the next start_epoch call on.
  void set_next_port_names(std::vector<std::string> names) { next_port_names_ = std::move(names); }
  // Continues the file of an earlier process that had the same options, without the contexts from
  // `context_count` on. Throws Error if the file is missing or invalid.
  void resume_epoch(int64_t start_us, const std::string& path, size_t context_count);
  // The process sees the packets between these two times only.
  void set_process_start(int64_t time_us);
  void set_process_end(int64_t time_us) { process_end_us_ = time_us; }
  // The sample depends on the hash key, so it must start again when that changes.
  void clear_sample() { audit_.clear(); }

  // Context indexes must be less than the greatest `context_count` so far.
  void set_context_count(size_t context_count) {
    if (context_count > contexts_.size()) add_contexts(context_count);
  }
  // `hashes` and `context_indexes` have one element per packet.
  void add_packets(std::span<const ParsedPacket> packets, const FlowHash* hashes,
                   const uint16_t* context_indexes);
  // Some packets of [begin_us, end_us) may not have been passed to add_packets.
  void add_drop(int64_t begin_us, int64_t end_us);

  // A packet in the head of an epoch may, in true time, have arrived in the preceding epoch.
  int64_t get_head_end_us() const { return start_us_ + options_.timing.clock_error_us; }
  // The bytes from outside in the head. Empty after a drop in it, and if this meter did not measure
  // the preceding epoch.
  std::optional<uint64_t> get_head_byte_count() const { return head_byte_count_; }

  // Both are over all epochs of this meter. The second returns the ingress and the egress, and
  // starts again when the ports change.
  TrafficCount sum_context(size_t index) const;
  std::array<TrafficCount, 2> sum_port(size_t index) const;

  // Whether a manifest must list the fingerprint of a record with this hash.
  bool is_audited(FlowHash hash) const {
    return get_audit_level(hash) >= audit_.get_initial_level();
  }
  // Sets the times, the names of the ports and the initial audit level.
  void write_settings(pb::Measurement& measurement) const;
  // Sets all fields except the fingerprints of records. `context_hops` has a result
  // of pack_hops for each context index.
  void write_measurement(std::span<const uint32_t> context_hops,
                         pb::Measurement& measurement) const;

 private:
  struct ContextCounters {
    TrafficCount count{};
    uint64_t boundary_packet_count = 0;
  };

  struct PortCounters {
    TrafficCount ingress{};
    TrafficCount egress{};
  };

  // Followed by the counters of all ports, and then by those of the contexts.
  struct alignas(TableMemory::kAlignment) Header {
    uint64_t format;
    uint64_t context_count;
    AuditBuffer::Storage audit;
  };

  size_t compute_size(size_t context_count) const;
  void use_memory(TableMemory memory, size_t context_count);
  void add_contexts(size_t context_count);
  Header& get_header() { return *reinterpret_cast<Header*>(memory_.data()); }
  template <bool has_named_ports>
  void count_packets(std::span<const ParsedPacket> packets, const FlowHash* hashes,
                     const uint16_t* context_indexes);
  void count_boundary_packet(const ParsedPacket& packet, ContextCounters& context);
  // A packet in the tail may, in true time, pass a router in the next epoch.
  int64_t get_tail_start_us() const {
    const Timing& timing = options_.timing;
    return start_us_ + timing.epoch_us - timing.clock_error_us - timing.path_delay_us;
  }

  MeasurementOptions options_;
  std::vector<std::string> next_port_names_ = options_.port_names;
  AuditBuffer audit_;
  size_t max_context_count_;
  TableMemory memory_;
  std::span<ContextCounters> contexts_;
  std::span<PortCounters> ports_;
  std::vector<TrafficCount> closed_context_counts_;  // The sums of the earlier epochs.
  std::vector<std::array<TrafficCount, 2>> closed_port_counts_;
  int64_t start_us_ = INT64_MIN;
  int64_t process_start_us_ = INT64_MIN;
  int64_t process_end_us_ = INT64_MAX;
  int64_t last_drop_end_us_ = INT64_MIN;
  // Bytes from outside.
  std::optional<uint64_t> head_byte_count_;
  std::optional<uint64_t> tail_byte_count_;
  std::optional<uint64_t> previous_tail_byte_count_;
};

}  // namespace flowstitch::router
