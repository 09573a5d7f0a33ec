#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <optional>
#include <vector>

#include "router/capture/packet_source.h"
#include "router/node/epoch_encoder.h"

namespace flowstitch::router {

// Holds closed epochs until they are encoded and may be uploaded.
class EpochExporter {
 public:
  // Receives the batches, if any, and then the manifest of an epoch. It must call `remove_files`,
  // from any thread, once they would survive the end of the process.
  using UploadHandler =
      std::function<void(std::vector<UploadObject> objects, std::function<void()> remove_files)>;
  // Receives each epoch once, before it is encoded. It may change a checkpoint that is not closed.
  using CheckpointHandler = std::function<void(pb::EpochCheckpoint&)>;
  using ManifestHandler = std::function<void(Epoch, pb::Manifest&)>;

  struct StreamHandlers {
    // Receives a batch before the UploadHandler receives its whole epoch.
    std::function<void(UploadObject batch)> handle_early_batch;
    // Called on an encoder's thread when upload_ended_epochs may have more to upload.
    std::function<void()> handle_progress;
  };

  // Without `uses_threads`, the call that adds an epoch also encodes it.
  EpochExporter(const ExportOptions& options, bool uses_threads, CheckpointHandler finish_manifest,
                UploadHandler handle_upload)
      : options_(options),
        uses_threads_(uses_threads),
        finish_manifest_(std::move(finish_manifest)),
        handle_upload_(std::move(handle_upload)) {}

  // Applies to the epochs that are added later.
  void set_shards(const ShardLayout& shards) { options_.shards = shards; }

  // `handler` may add to the manifest in each call of add_closed_epoch.
  void set_manifest_handler(ManifestHandler handler) { complete_manifest_ = std::move(handler); }

  // Both are optional. Must precede the first epoch.
  void set_stream_handlers(StreamHandlers handlers) { stream_handlers_ = std::move(handlers); }

  // Uploads all earlier epochs first. This one is not uploaded before finish_measurement.
  void add_closed_epoch(EpochState state);
  // Returns the epoch's record count.
  uint32_t add_recovered_epoch(EpochState state) { return start_encoding(std::move(state)); }
  // `following_byte_count` is TrafficMeter::get_head_byte_count of the next epoch, after its head.
  void finish_measurement(std::optional<uint64_t> following_byte_count);

  // Waits until the closed epochs take at most `max_bytes` of memory, or all are encoded, or
  // `source` is congested.
  void limit_memory(size_t max_bytes, const PacketSource& source) const;

  bool has_closed_epoch() const { return !epochs_.empty(); }
  // The oldest epoch that it holds, or UINT64_MAX.
  Epoch get_first_epoch() const { return epochs_.empty() ? UINT64_MAX : epochs_.front().epoch; }

  // Of the epochs that end no later than `time_us`, uploads those that are encoded and measured,
  // and the encoded batches of the others.
  void upload_ended_epochs(int64_t time_us);
  void upload_all_epochs();

 private:
  struct ClosedEpoch {
    ClosedEpoch(const ExportOptions& options, EpochState state)
        : epoch(state.checkpoint.epoch()),
          encoder(options, std::move(state)),
          memory_bytes(encoder.get_memory_bytes()) {}

    Epoch epoch;
    EpochEncoder encoder;  // Belongs to the thread of `encoding` until that is ready.
    std::optional<uint64_t> following_byte_count;
    std::atomic<size_t> memory_bytes;  // Of the encoder; 0 once it is complete.
    std::mutex early_batch_mutex;
    std::vector<UploadObject> early_batches;  // Encoded since the last upload_ended_epochs.
    std::future<void> encoding;  // The last member, because its destructor waits for the thread.
  };

  uint32_t start_encoding(EpochState state);
  void encode_batches(ClosedEpoch& epoch) const;
  void upload_early_batches(ClosedEpoch& epoch) const;
  void upload_oldest_epoch();

  ExportOptions options_;
  bool uses_threads_;
  CheckpointHandler finish_manifest_;
  UploadHandler handle_upload_;
  ManifestHandler complete_manifest_;
  StreamHandlers stream_handlers_;
  std::deque<ClosedEpoch> epochs_;  // There are several only after a recovery.
  bool awaits_measurement_ = false;
};

}  // namespace flowstitch::router
