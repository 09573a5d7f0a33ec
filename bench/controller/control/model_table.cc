#include "bench/controller/control/model_table.h"

#include <netinet/in.h>

#include <cstring>

#include "router/node/router_metrics.h"

namespace flowstitch::controller {
namespace {

constexpr router::NumberedHashKey kModelKey{1, {}};
constexpr size_t kLengthOffset = 2;
constexpr size_t kAddressOffset = 12;
constexpr size_t kAddressSize = 4;
constexpr size_t kPortOffset = 20;
// Spreads consecutive flow ids over all prefixes, so that no traffic looks like a flood.
constexpr uint64_t kAddressMultiplier = 0x9E3779B97F4A7C15;

// The ports hold the flow id.
FlowKey make_flow_key(ModelFlow flow) {
  uint64_t addresses = flow.id * kAddressMultiplier;
  addresses = (addresses ^ addresses >> 32) * kAddressMultiplier;
  addresses ^= addresses >> 32;
  FlowKey key{.src_port = static_cast<uint16_t>(flow.id >> 16),
              .dst_port = static_cast<uint16_t>(flow.id),
              .protocol = IPPROTO_UDP};
  memcpy(key.src_addr.data(), &addresses, kAddressSize);
  addresses = flow.is_flood ? kAddressMultiplier : addresses >> 32;
  memcpy(key.dst_addr.data(), &addresses, kAddressSize);
  return key;
}

}  // namespace

uint32_t compute_hash_position(ModelFlow flow) {
  static FlowHasher hasher(kModelKey.bytes);
  return hasher.hash_key(make_flow_key(flow)).position;
}

ModelTable::ModelTable(const Timing& timing, uint32_t record_budget, int64_t start_us)
    : exporter_(
          {.timing = timing}, /*uses_threads=*/false, [](auto&&...) {}, [](auto&&...) {}),
      recorder_({.sampler = {.record_budget = record_budget,
                             .max_context_count = 16384,
                             .measurement = {.timing = timing}},
                 .timing = timing},
                *this, exporter_, std::bind_front(&ModelTable::handle_epoch_end, this)) {
  recorder_.start_measuring(start_us, {.key = kModelKey}, std::nullopt);
}

void ModelTable::accept_assignment(int64_t now_us, const pb::Assignment& message) {
  assignment_ = router::join_assignment(assignment_, message, {{kModelKey.id, kModelKey.bytes}});
  recorder_.schedule_assignment(now_us, assignment_);
}

void ModelTable::add_packet(int64_t time_us, ModelFlow flow, uint16_t length,
                            const Context& context) {
  const FlowKey key = make_flow_key(flow);
  UdpHeaders headers = {0x45, 0, 0, 0, 0, 0, 0, 0, 64, key.protocol};
  const auto write_field = [&](size_t offset, uint16_t value) {
    value = htons(value);
    memcpy(&headers[offset], &value, sizeof(value));
  };
  write_field(kLengthOffset, length);
  memcpy(&headers[kAddressOffset], key.src_addr.data(), kAddressSize);
  memcpy(&headers[kAddressOffset + kAddressSize], key.dst_addr.data(), kAddressSize);
  write_field(kPortOffset, key.src_port);
  write_field(kPortOffset + sizeof(uint16_t), key.dst_port);
  queue_.emplace_back(
      router::Packet{.time_us = time_us,
                     .size = sizeof(UdpHeaders),
                     .previous = context.previous,
                     .next = context.next,
                     .uncaptured_size = static_cast<uint16_t>(length - sizeof(UdpHeaders))},
      headers);
}

void ModelTable::process_packets(int64_t now_us) {
  recorder_.process_packets(now_us);
  queue_.clear();
  read_count_ = 0;
}

size_t ModelTable::read_packets(std::span<router::Packet> packets, int64_t limit_us) {
  size_t count = 0;
  for (; count < packets.size() && read_count_ < queue_.size(); ++count, ++read_count_) {
    const auto& [packet, headers] = queue_[read_count_];
    if (packet.time_us >= limit_us) break;
    packets[count] = packet;
    packets[count].data = headers.data();
  }
  return count;
}

void ModelTable::handle_epoch_end(Epoch /*epoch*/, const router::Sampler& sampler,
                                  pb::Manifest& manifest) {
  closed_ = {{}, decode_claim_table(manifest.claims()), manifest.refused_packet_count() > 0};
  sampler.visit_records([this](const FlowRecord& record) {
    const RecordPart total = record.sum_parts();
    closed_.records.push_back(
        {uint64_t{record.key.src_port} << 16 | record.key.dst_port, total.first_us, total.last_us});
  });
}

pb::RouterLoad ModelTable::make_load() const { return router::measure_load(recorder_); }

}  // namespace flowstitch::controller
