#include "router/measurement/traffic_meter.h"

#include <algorithm>
#include <utility>

#include "common/base/error.h"
#include "common/protocol/manifest.pb.h"

namespace flowstitch::router {
namespace {

constexpr uint64_t kMeterFormat = 0x0000'0001'544D'5346;  // "FSMT" and version 1, little-endian.

}  // namespace

MeasurementOptions read_measurement_options(const Timing& timing, const pb::Measurement& settings) {
  MeasurementOptions options{timing, settings.audit_list().initial_level()};
  for (const pb::PortMeasurement& port : settings.ports())
    options.port_names.push_back(port.name());
  return options;
}

TrafficMeter::TrafficMeter(const MeasurementOptions& options, size_t max_context_count)
    : options_(options),
      audit_(options.audit_level),
      max_context_count_(max_context_count),
      closed_port_counts_(options.port_names.size()) {
  use_memory({compute_size(max_context_count), {}}, 0);
}

void TrafficMeter::start_epoch(int64_t start_us, const std::string& path) {
  closed_context_counts_.resize(std::max(closed_context_counts_.size(), contexts_.size()));
  for (size_t index = 0; index < contexts_.size(); ++index) {
    closed_context_counts_[index] = sum_context(index);
  }
  for (size_t index = 0; index < ports_.size(); ++index)
    closed_port_counts_[index] = sum_port(index);
  if (options_.port_names != next_port_names_) {
    options_.port_names = next_port_names_;
    closed_port_counts_.assign(next_port_names_.size(), {});
  }
  const bool is_consecutive = start_us == start_us_ + options_.timing.epoch_us;
  previous_tail_byte_count_ = is_consecutive ? tail_byte_count_ : std::nullopt;
  start_us_ = start_us;
  head_byte_count_ = tail_byte_count_ = 0;
  if (!is_consecutive) head_byte_count_.reset();
  add_drop(INT64_MIN, last_drop_end_us_);
  // A file is sparse, and the next process may allow more contexts.
  use_memory({compute_size(path.empty() ? max_context_count_ : UINT16_MAX), path}, 0);
  get_header().format = kMeterFormat;
}

void TrafficMeter::resume_epoch(int64_t start_us, const std::string& path, size_t context_count) {
  TableMemory memory(path);
  memory.allocate_at(memory.data());
  const auto& header = *reinterpret_cast<const Header*>(memory.data());
  const size_t used_context_count = std::max<size_t>(context_count, header.context_count);
  if (header.format != kMeterFormat || memory.size() < compute_size(UINT16_MAX) ||
      used_context_count > UINT16_MAX) {
    throw Error("{} has the format {:#x}, {} bytes and {} contexts; expected the format {:#x}",
                path, header.format, memory.size(), used_context_count, kMeterFormat);
  }
  start_us_ = start_us;
  tail_byte_count_ = 0;
  use_memory(std::move(memory), context_count);
  add_contexts(used_context_count);
  std::ranges::fill(contexts_.subspan(context_count), ContextCounters{});
  contexts_ = contexts_.first(context_count);
}

size_t TrafficMeter::compute_size(size_t context_count) const {
  return sizeof(Header) + options_.port_names.size() * sizeof(PortCounters) +
         context_count * sizeof(ContextCounters);
}

void TrafficMeter::use_memory(TableMemory memory, size_t context_count) {
  memory_ = std::move(memory);
  memory_.allocate_prefix(compute_size(0));
  ports_ = {reinterpret_cast<PortCounters*>(&get_header() + 1), options_.port_names.size()};
  contexts_ = {};
  audit_.use_storage(get_header().audit, context_count);
}

void TrafficMeter::add_contexts(size_t context_count) {
  memory_.allocate_prefix(compute_size(context_count));
  get_header().context_count = context_count;
  order_stores();
  contexts_ = {reinterpret_cast<ContextCounters*>(memory_.data() + compute_size(0)), context_count};
}

void TrafficMeter::set_process_start(int64_t time_us) {
  process_start_us_ = time_us;
  add_drop(INT64_MIN, time_us);
}

void TrafficMeter::add_drop(int64_t begin_us, int64_t end_us) {
  last_drop_end_us_ = std::max(last_drop_end_us_, end_us);
  if (begin_us < get_head_end_us() && end_us > start_us_) head_byte_count_.reset();
  if (begin_us < start_us_ + options_.timing.epoch_us && end_us > get_tail_start_us()) {
    tail_byte_count_.reset();
  }
}

void TrafficMeter::add_packets(std::span<const ParsedPacket> packets, const FlowHash* hashes,
                               const uint16_t* context_indexes) {
  if (ports_.size() > 1) return count_packets<true>(packets, hashes, context_indexes);
  count_packets<false>(packets, hashes, context_indexes);
}

template <bool has_named_ports>
void TrafficMeter::count_packets(std::span<const ParsedPacket> packets, const FlowHash* hashes,
                                 const uint16_t* context_indexes) {
  const int64_t guard_us = options_.timing.get_guard_us();
  const int64_t interior_start_us = start_us_ + guard_us;
  const uint64_t interior_us = std::max<int64_t>(options_.timing.epoch_us - 2 * guard_us, 0);
  const uint64_t max_audit_hash = audit_.get_max_hash();
  ContextCounters* contexts = contexts_.data();
  PortCounters* ports = ports_.data();
  for (size_t index = 0; index < packets.size(); ++index) {
    const ParsedPacket& packet = packets[index];
    const TrafficCount count = {1, packet.ip_length};
    ContextCounters& context = contexts[context_indexes[index]];
    context.count += count;
    if constexpr (has_named_ports) {
      ports[packet.input_port].ingress += count;
      ports[packet.output_port].egress += count;
    }
    const bool is_interior =
        static_cast<uint64_t>(packet.time_us) - interior_start_us < interior_us;
    if (!is_interior) [[unlikely]] {
      count_boundary_packet(packet, context);
    }
    if (get_audit_hash(hashes[index]) <= max_audit_hash) [[unlikely]] {
      audit_.add_packet(packet, hashes[index], context_indexes[index], is_interior);
    }
  }
}

void TrafficMeter::count_boundary_packet(const ParsedPacket& packet, ContextCounters& context) {
  // A delay can move a packet only into the next epoch, so clock skew alone matters at the start.
  const Timing& timing = options_.timing;
  context.boundary_packet_count +=
      packet.time_us < start_us_ + 2 * timing.clock_error_us ||
      packet.time_us >= start_us_ + timing.epoch_us - timing.get_guard_us();
  if (unpack_hops(kNoRouter, packet.hops).previous != kNoRouter) return;
  if (head_byte_count_ && packet.time_us < get_head_end_us()) *head_byte_count_ += packet.ip_length;
  if (tail_byte_count_ && packet.time_us >= get_tail_start_us()) {
    *tail_byte_count_ += packet.ip_length;
  }
}

TrafficCount TrafficMeter::sum_context(size_t index) const {
  return (index < contexts_.size() ? contexts_[index].count : TrafficCount{}) +
         (index < closed_context_counts_.size() ? closed_context_counts_[index] : TrafficCount{});
}

std::array<TrafficCount, 2> TrafficMeter::sum_port(size_t index) const {
  const auto& [ingress, egress] = closed_port_counts_[index];
  return {ingress + ports_[index].ingress, egress + ports_[index].egress};
}

void TrafficMeter::write_settings(pb::Measurement& measurement) const {
  measurement.Clear();
  measurement.set_begin_us(std::max(start_us_, process_start_us_));
  measurement.set_end_us(std::min(start_us_ + options_.timing.epoch_us, process_end_us_));
  for (size_t index = 1; index < ports_.size(); ++index) {
    measurement.add_ports()->set_name(options_.port_names[index]);
  }
  measurement.mutable_audit_list()->set_initial_level(audit_.get_initial_level());
}

void TrafficMeter::write_measurement(std::span<const uint32_t> context_hops,
                                     pb::Measurement& measurement) const {
  write_settings(measurement);
  std::vector<uint32_t> message_indexes;
  for (size_t index = 0; index < contexts_.size(); ++index) {
    message_indexes.push_back(measurement.contexts_size());
    const ContextCounters& context = contexts_[index];
    if (context.count[0] == 0) continue;
    pb::ContextMeasurement& message = *measurement.add_contexts();
    message.set_hops(context_hops[index]);
    message.set_packet_count(context.count[0]);
    message.set_byte_count(context.count[1]);
    message.set_boundary_packet_count(context.boundary_packet_count);
  }
  for (size_t index = 1; index < ports_.size(); ++index) {
    pb::PortMeasurement& message = *measurement.mutable_ports(static_cast<int>(index) - 1);
    message.set_ingress_packet_count(ports_[index].ingress[0]);
    message.set_ingress_byte_count(ports_[index].ingress[1]);
    message.set_egress_packet_count(ports_[index].egress[0]);
    message.set_egress_byte_count(ports_[index].egress[1]);
  }
  if (previous_tail_byte_count_) measurement.set_preceding_byte_count(*previous_tail_byte_count_);
  audit_.write_list(message_indexes, *measurement.mutable_audit_list());
}

}  // namespace flowstitch::router
