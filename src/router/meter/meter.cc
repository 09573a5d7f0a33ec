#include "router/meter/meter.h"

namespace flowstitch::router {
namespace {

constexpr uint32_t kInitialTableCapacity = 4;
constexpr size_t kSlotPrefetchDistance = 40;

}  // namespace

Meter::Meter(const MeterOptions& options, const HashKey& hash_key, RecordHandler handle_record)
    : options_(options), handle_record_(std::move(handle_record)), hasher_(hash_key) {}

void Meter::process_packets(std::span<const Packet> packets) {
  while (!packets.empty()) {
    packets = batch_.load_frames(packets, hasher_);
    for (size_t begin = 0; begin < batch_.size;) begin = process_epoch_run(begin);
    if (options_.reorder_window_us && batch_.size > 0) {
      emit_epochs_before(batch_.parsed[batch_.size - 1].time_us - *options_.reorder_window_us);
    }
  }
}

[[gnu::flatten]] size_t Meter::process_epoch_run(size_t begin) {
  const int64_t start_us = batch_.parsed[begin].time_us / options_.epoch_us * options_.epoch_us;
  FlowTable& table = tables_.try_emplace(start_us, kInitialTableCapacity, 0).first->second;
  std::array<FlowTable::IndexProbe, PacketBatch::kCapacity> probes;
  size_t end = begin;
  for (; end < batch_.size; ++end) {
    const int64_t offset_us = batch_.parsed[end].time_us - start_us;
    if (offset_us < 0 || offset_us >= options_.epoch_us) break;
    probes[end] = table.prefetch_index(0, batch_.hashes[end]);
  }
  std::array<SlotIndex, PacketBatch::kCapacity> predicted_slots;
  const auto predict_slot = [&](size_t index) {
    if (index < end) predicted_slots[index] = table.predict_slot(probes[index]);
  };
  for (size_t index = begin; index < begin + kSlotPrefetchDistance; ++index) predict_slot(index);
  for (size_t index = begin; index < end; ++index) {
    predict_slot(index + kSlotPrefetchDistance);
    const ParsedPacket& parsed = batch_.parsed[index];
    SlotIndex slot = table.find_slot(parsed.key, 0, batch_.hashes[index], predicted_slots[index]);
    if (slot == kNoSlot) {
      if (table.is_full()) table.grow_capacity();
      slot = table.insert_record(parsed.key, 0, batch_.hashes[index], 0);
    }
    table.count_packet(slot, parsed, static_cast<uint32_t>(parsed.time_us - start_us));
  }
  return end;
}

void Meter::emit_epochs_before(int64_t time_us) {
  while (!tables_.empty() && tables_.begin()->first + options_.epoch_us <= time_us) {
    const int64_t start_us = tables_.begin()->first;
    const FlowTable& table = tables_.begin()->second;
    const auto epoch = static_cast<Epoch>(start_us / options_.epoch_us);
    FlowRecord record;
    table.visit_slots([&](SlotIndex slot) {
      table.read_record(slot, start_us, record);
      handle_record_(epoch, record);
    });
    tables_.erase(tables_.begin());
  }
}

}  // namespace flowstitch::router
