#include "collector/replication/run_contents.h"

#include <numeric>

#include "collector/runs/run_records.h"

namespace flowstitch::collector {

RunSummary read_run_summary(const RunFilePointer& file) {
  const Run run(file);
  RunSummary summary{{run.get_epochs().front().identity.epoch,
                      run.get_epochs().back().identity.epoch, file->get_page_count(),
                      run.get_content_checksum()}};
  for (const RunEpoch& epoch : run.get_epochs()) {
    summary.epochs.push_back({epoch.identity.epoch, epoch.identity.digest});
  }
  return summary;
}

// A batch of format 1 would be restored in the current format, for which merge has other rules.
std::vector<ObjectId> list_run_batches(const RunFilePointer& file, Epoch first, Epoch last) {
  const Run run(file);
  std::vector<ObjectId> ids;
  for (const RunEpoch& epoch : run.get_epochs()) {
    if (epoch.identity.epoch < first || epoch.identity.epoch > last) continue;
    for (const RunBatch& batch : run.list_batches(epoch.identity.epoch)) {
      if (batch.has_ttls != 0) ids.push_back(batch.get_id());
    }
  }
  return ids;
}

std::vector<StoredObject> restore_run_batches(const RunFilePointer& file, Epoch first, Epoch last,
                                              const ThreadOptions& threads) {
  std::vector<Epoch> epochs(last + 1 - first);
  std::iota(epochs.begin(), epochs.end(), first);
  return restore_batches(Run(file), epochs, threads);
}

}  // namespace flowstitch::collector
