#include "router/measurement/traffic_meter.h"

#include <algorithm>

#include "common/protocol/manifest.pb.h"

namespace flowstitch::router {

TrafficMeter::TrafficMeter(const MeasurementOptions& options, size_t max_context_count)
    : options_(options), audit_(options.audit_level), ports_(options.port_names.size()) {
  contexts_.reserve(max_context_count);  // Its pages become resident only when they are used.
}

void TrafficMeter::start_epoch(int64_t start_us) {
  const bool is_consecutive = start_us == start_us_ + options_.timing.epoch_us;
  previous_tail_byte_count_ = is_consecutive ? tail_byte_count_ : std::nullopt;
  start_us_ = start_us;
  head_byte_count_ = tail_byte_count_ = 0;
  if (!is_consecutive) head_byte_count_.reset();
  add_drop(INT64_MIN, last_drop_end_us_);
  std::ranges::fill(contexts_, ContextCounters{});
  std::ranges::fill(ports_, PortCounters{});
  audit_.clear();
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
    const Count count = {1, packet.ip_length};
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
  ++context.boundary_packet_count;
  if (unpack_hops(kNoRouter, packet.hops).previous != kNoRouter) return;
  if (head_byte_count_ && packet.time_us < get_head_end_us()) *head_byte_count_ += packet.ip_length;
  if (tail_byte_count_ && packet.time_us >= get_tail_start_us()) {
    *tail_byte_count_ += packet.ip_length;
  }
}

void TrafficMeter::write_measurement(std::span<const uint32_t> context_hops,
                                     pb::Measurement& measurement) const {
  measurement.set_begin_us(std::max(start_us_, process_start_us_));
  measurement.set_end_us(std::min(start_us_ + options_.timing.epoch_us, process_end_us_));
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
    pb::PortMeasurement& message = *measurement.add_ports();
    message.set_name(options_.port_names[index]);
    message.set_ingress_packet_count(ports_[index].ingress[0]);
    message.set_ingress_byte_count(ports_[index].ingress[1]);
    message.set_egress_packet_count(ports_[index].egress[0]);
    message.set_egress_byte_count(ports_[index].egress[1]);
  }
  if (previous_tail_byte_count_) measurement.set_preceding_byte_count(*previous_tail_byte_count_);
  audit_.write_list(message_indexes, *measurement.mutable_audit_list());
}

}  // namespace flowstitch::router
