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
  epoch.encoding = std::async(needs_thread ? std::launch::async : std::launch::deferred,
                              [this, &epoch] { encode_batches(epoch); });
  if (!needs_thread) epoch.encoding.wait();
  return record_count;
}

void EpochExporter::encode_batches(ClosedEpoch& epoch) const {
  EpochEncoder& encoder = epoch.encoder;
  for (size_t batch_count = 0; !encoder.is_complete();) {
    encoder.encode_next_batch();
    {
      const std::scoped_lock lock(epoch.early_batch_mutex);
      while (batch_count < encoder.get_batch_count()) {
        epoch.early_batches.push_back(encoder.get_batch(batch_count++));
      }
    }
    epoch.memory_bytes = encoder.is_complete() ? 0 : encoder.get_memory_bytes();
    if (stream_handlers_.handle_progress) stream_handlers_.handle_progress();
  }
  epoch.memory_bytes = 0;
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
  const auto has_ended = [&](const ClosedEpoch& epoch) {
    return options_.timing.get_end_us(epoch.epoch) <= time_us;
  };
  // The future is not ready yet when handle_progress follows the last batch.
  const auto is_encoded = [](const ClosedEpoch& epoch) {
    return epoch.memory_bytes == 0 || wait_for_result(epoch.encoding, {});
  };
  while (!awaits_measurement_ && !epochs_.empty() && has_ended(epochs_.front()) &&
         is_encoded(epochs_.front())) {
    upload_oldest_epoch();
  }
  // The uploader must receive the epochs in order, to tell whether one is delayed.
  if (!epochs_.empty() && has_ended(epochs_.front())) upload_early_batches(epochs_.front());
}

void EpochExporter::upload_early_batches(ClosedEpoch& epoch) const {
  std::unique_lock lock(epoch.early_batch_mutex);
  std::vector<UploadObject> batches = std::exchange(epoch.early_batches, {});
  lock.unlock();
  if (!stream_handlers_.handle_early_batch) return;
  for (UploadObject& batch : batches) stream_handlers_.handle_early_batch(std::move(batch));
}

void EpochExporter::upload_all_epochs() {
  while (!epochs_.empty()) upload_oldest_epoch();
  awaits_measurement_ = false;
}

void EpochExporter::upload_oldest_epoch() {
  ClosedEpoch& epoch = epochs_.front();
  EpochEncoder& encoder = epoch.encoder;
  epoch.encoding.get();
  if (epoch.following_byte_count) encoder.set_following_byte_count(*epoch.following_byte_count);
  handle_upload_(encoder.list_objects(),
                 [files = encoder.get_files()]() mutable { files.remove_all(); });
  epochs_.pop_front();
}

}  // namespace flowstitch::router
