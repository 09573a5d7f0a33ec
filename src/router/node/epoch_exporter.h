#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "router/node/epoch_encoder.h"

namespace flowstitch::router {

// Holds closed epochs until they are encoded and may be uploaded. The caller spreads the encoding
// over its reads of the capture queue, so that no single pause is longer than one batch takes.
class EpochExporter {
 public:
  // Receives the batches, if any, and then the manifest of an epoch. It must call `remove_files`,
  // from any thread, once they would survive the end of the process.
  using UploadHandler =
      std::function<void(std::vector<UploadObject> objects, std::function<void()> remove_files)>;

  EpochExporter(const ExportOptions& options, UploadHandler handle_upload)
      : options_(options), handle_upload_(std::move(handle_upload)) {}

  // Uploads all earlier epochs first. This one is not uploaded before finish_measurement.
  void add_closed_epoch(EpochState state);
  // Returns the epoch's record count.
  uint32_t add_recovered_epoch(EpochState state);
  // `following_byte_count` is TrafficMeter::get_head_byte_count of the next epoch, after its head.
  void finish_measurement(std::optional<uint64_t> following_byte_count);

  void encode_batches(size_t max_batch_count);
  // Encodes until the closed epochs take at most `max_bytes` of memory, or nothing is left.
  void limit_memory(size_t max_bytes);

  // Uploads the epochs that are encoded, measured, and end no later than `time_us`.
  void upload_ended_epochs(int64_t time_us);
  void upload_all_epochs();

 private:
  void upload_oldest_epoch();

  ExportOptions options_;
  UploadHandler handle_upload_;
  std::deque<EpochEncoder> encoders_;  // There are several only after a recovery.
  bool awaits_measurement_ = false;
};

}  // namespace flowstitch::router
