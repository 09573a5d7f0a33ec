#include "router/node/epoch_exporter.h"

#include <utility>

namespace flowstitch::router {

void EpochExporter::add_closed_epoch(EpochState state) {
  upload_all_epochs();
  encoders_.emplace_back(options_, std::move(state));
  awaits_measurement_ = true;
}

uint32_t EpochExporter::add_recovered_epoch(EpochState state) {
  return encoders_.emplace_back(options_, std::move(state)).get_record_count();
}

void EpochExporter::finish_measurement(std::optional<uint64_t> following_byte_count) {
  if (std::exchange(awaits_measurement_, false) && following_byte_count) {
    encoders_.back().set_following_byte_count(*following_byte_count);
  }
}

void EpochExporter::encode_batches(size_t max_batch_count) {
  for (EpochEncoder& encoder : encoders_) {
    for (; max_batch_count > 0 && !encoder.is_complete(); --max_batch_count) {
      encoder.encode_next_batch();
    }
  }
}

void EpochExporter::limit_memory(size_t max_bytes) {
  for (EpochEncoder& encoder : encoders_) {
    while (!encoder.is_complete() && encoder.get_memory_bytes() * encoders_.size() > max_bytes) {
      encoder.encode_next_batch();
    }
  }
}

void EpochExporter::upload_ended_epochs(int64_t time_us) {
  while (!awaits_measurement_ && !encoders_.empty() && encoders_.front().is_complete() &&
         options_.timing.get_end_us(encoders_.front().get_epoch()) <= time_us) {
    upload_oldest_epoch();
  }
}

void EpochExporter::upload_all_epochs() {
  encode_batches(SIZE_MAX);
  while (!encoders_.empty()) upload_oldest_epoch();
  awaits_measurement_ = false;
}

void EpochExporter::upload_oldest_epoch() {
  const EpochEncoder& encoder = encoders_.front();
  handle_upload_(encoder.list_objects(),
                 [files = encoder.get_files()]() mutable { files.remove_all(); });
  encoders_.pop_front();
}

}  // namespace flowstitch::router
