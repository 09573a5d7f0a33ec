#include "router/node/epoch_exporter.h"

#include <chrono>
#include <utility>

namespace flowstitch::router {
namespace {

constexpr auto kMemoryPollInterval = std::chrono::milliseconds(1);

bool wait_for_result(const std::future<void>& future, std::chrono::milliseconds timeout) {
  return future.wait_for(timeout) == std::future_status::ready;
}

}  // namespace

void EpochExporter::add_closed_epoch(EpochState state) {
  if (complete_manifest_)
    complete_manifest_(state.checkpoint.epoch(), *state.checkpoint.mutable_manifest());
  upload_all_epochs();
  start_encoding(std::move(state));
  awaits_measurement_ = true;
}

uint32_t EpochExporter::start_encoding(EpochState state) {
  finish_manifest_(state.checkpoint);
  ClosedEpoch& epoch = epochs_.emplace_back(options_, std::move(state));
  const uint32_t record_count = epoch.encoder.get_record_count();
  const bool needs_thread = uses_threads_ && !epoch.encoder.is_complete();
  epoch.encoding = std::async(needs_thread ? std::launch::async : std::launch::deferred, [&epoch] {
    while (!epoch.encoder.is_complete()) {
      epoch.encoder.encode_next_batch();
      epoch.memory_bytes = epoch.encoder.get_memory_bytes();
    }
    epoch.memory_bytes = 0;
  });
  if (!needs_thread) epoch.encoding.wait();
  return record_count;
}

void EpochExporter::finish_measurement(std::optional<uint64_t> following_byte_count) {
  if (std::exchange(awaits_measurement_, false)) {
    epochs_.back().following_byte_count = following_byte_count;
  }
}

void EpochExporter::limit_memory(size_t max_bytes, const PacketSource& source) const {
  for (const ClosedEpoch& epoch : epochs_) {
    while (epoch.memory_bytes * epochs_.size() > max_bytes && !source.is_congested() &&
           !wait_for_result(epoch.encoding, kMemoryPollInterval)) {
    }
  }
}

void EpochExporter::upload_ended_epochs(int64_t time_us) {
  while (!awaits_measurement_ && !epochs_.empty() &&
         wait_for_result(epochs_.front().encoding, {}) &&
         options_.timing.get_end_us(epochs_.front().encoder.get_epoch()) <= time_us) {
    upload_oldest_epoch();
  }
}

void EpochExporter::upload_all_epochs() {
  while (!epochs_.empty()) upload_oldest_epoch();
  awaits_measurement_ = false;
}

void EpochExporter::upload_oldest_epoch() {
  auto& [epoch, encoder, following_byte_count, memory_bytes, encoding] = epochs_.front();
  encoding.get();
  if (following_byte_count) encoder.set_following_byte_count(*following_byte_count);
  handle_upload_(encoder.list_objects(),
                 [files = encoder.get_files()]() mutable { files.remove_all(); });
  epochs_.pop_front();
}

}  // namespace flowstitch::router
