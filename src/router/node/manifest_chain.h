// Links the manifests of one data directory. See docs/formats/manifest.md.
#pragma once

#include <cstdint>

#include "common/base/task_executor.h"
#include "common/base/time.h"
#include "common/storage/disk.h"
#include "common/upload/uploader.h"
#include "router/node/checkpoint.pb.h"

namespace flowstitch::router {

// Saves each change through the executor, and so before the spool has the manifest concerned. If a
// later process finds that a change may be lost, its first link has a last_unproven_epoch.
class ManifestChain {
 public:
  // Begins a new chain unless `disk` has one. The references must outlive the executor's tasks.
  ManifestChain(const Timing& timing, uint64_t incarnation, Disk& disk, TaskExecutor& executor);

  // Precedes the other calls. An earlier process stopped in `epoch` and wrote a manifest for it.
  void set_previous_stop_epoch(Epoch epoch) { previous_stop_epoch_ = epoch; }
  // For each recovered epoch that is not resumed, and then each one that this process closes, in
  // order. Sets the manifest's link, unless the checkpoint is closed already.
  void append_manifest(pb::EpochCheckpoint& checkpoint);
  // Follows the recovered epochs. `resumed` is the checkpoint that the process continues, or null.
  void start_process(Epoch epoch, const pb::EpochCheckpoint* resumed);
  void handle_upload_result(const UploadResult& result);

 private:
  void load_state();
  void save_state();
  void reopen_epoch(const pb::EpochCheckpoint& checkpoint);
  void update_unproven_epoch(const pb::EpochCheckpoint& checkpoint);
  void abandon_epochs(Epoch first, Epoch last);

  Timing timing_;
  Disk& disk_;
  TaskExecutor& executor_;
  pb::ChainState state_;
  uint64_t file_number_;
  Epoch previous_stop_epoch_ = 0;  // 0 if there is no stop record.
};

}  // namespace flowstitch::router
