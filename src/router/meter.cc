#include "router/meter.h"

namespace flowstitch {
namespace {

constexpr uint32_t kInitialTableCapacity = 4;

}  // namespace

Meter::Meter(const MeterOptions& options, const HashKey& hash_key, RecordHandler handle_record)
    : options_(options), handle_record_(std::move(handle_record)), hasher_(hash_key) {}

void Meter::process_packets(std::span<const Packet> packets) {
  while (!packets.empty()) {
    packets = batch_.load_frames(packets, hasher_);
    process_batch();
    if (options_.reorder_window_us && batch_.size > 0) {
      emit_epochs_before(batch_.parsed[batch_.size - 1].packet->time_us -
                         *options_.reorder_window_us);
    }
  }
}

void Meter::process_batch() {
  for (size_t index = 0; index < batch_.size; ++index) {
    const int64_t time_us = batch_.parsed[index].packet->time_us;
    if (table_ == nullptr || time_us < epoch_start_us_ ||
        time_us >= epoch_start_us_ + options_.epoch_us) {
      select_epoch(time_us);
    }
    const ParsedPacket& parsed = batch_.parsed[index];
    SlotIndex slot = table_->find_slot(parsed.key, 0, batch_.hashes[index]);
    if (slot == kNoSlot) {
      if (table_->is_full()) table_->grow_capacity();
      slot = table_->insert_record(parsed.key, 0, batch_.hashes[index], 0);
    }
    table_->count_packet(slot, parsed, static_cast<uint32_t>(time_us - epoch_start_us_));
  }
}

void Meter::select_epoch(int64_t time_us) {
  epoch_start_us_ = time_us - time_us % options_.epoch_us;
  table_ = &tables_.try_emplace(epoch_start_us_, kInitialTableCapacity, 0).first->second;
}

void Meter::emit_epochs_before(int64_t time_us) {
  while (!tables_.empty() && tables_.begin()->first + options_.epoch_us <= time_us) {
    const int64_t start_us = tables_.begin()->first;
    const FlowTable& table = tables_.begin()->second;
    const auto epoch = static_cast<Epoch>(start_us / options_.epoch_us);
    table.visit_slots(
        [&](SlotIndex slot) { handle_record_(epoch, table.get_record(slot, start_us)); });
    tables_.erase(tables_.begin());
    table_ = nullptr;
  }
}

}  // namespace flowstitch
