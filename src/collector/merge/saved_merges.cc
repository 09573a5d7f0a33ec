#include "collector/merge/saved_merges.h"

#include <algorithm>

#include "common/base/log.h"

namespace flowstitch::collector {

SavedMerges::SavedMerges(ObjectStore& store, const Timing& timing, Epoch first, Epoch last) {
  for (const std::string& path : store.list_saved_runs(first, last)) {
    try {
      if (RunFilePointer file =
              open_run_file(path, std::bind_front(&ObjectStore::repair_run_page, &store, path))) {
        std::ranges::copy(Run(std::move(file)).get_epochs(), std::back_inserter(epochs_));
      }
    } catch (const Error& error) {
      log_warning("cannot read {}: {}", path, error.what());
    }
  }
  std::erase_if(epochs_, [&](const RunEpoch& epoch) { return !epoch.has_current_merge(timing); });
}

const RunEpoch* SavedMerges::find_merge(const EpochIdentity& identity) const {
  const auto epoch = std::ranges::find(epochs_, identity, &RunEpoch::identity);
  return epoch == epochs_.end() ? nullptr : &*epoch;
}

}  // namespace flowstitch::collector
