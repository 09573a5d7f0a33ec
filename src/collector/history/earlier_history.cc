#include "collector/history/earlier_history.h"

#include <algorithm>
#include <iterator>

namespace flowstitch::collector {

EpochSnapshotPointer add_earlier_history(ObjectStore& store, const EpochSnapshotPointer& snapshot) {
  constexpr Epoch kMaxSearchedEpochCount = 32;
  if (std::ranges::any_of(snapshot->objects, is_routing_history)) return snapshot;
  for (const Epoch epoch_count : {Epoch{1}, kMaxSearchedEpochCount}) {
    // A replica with a smaller size limit than its peers cannot read below the predecessor of its
    // oldest listed epoch.
    Epoch first = snapshot->epoch - epoch_count;
    const auto listed = store.list_local_epochs(first, snapshot->epoch);
    if (!listed.empty()) first = std::max(first, listed.front().epoch - 1);
    const auto earlier = store.read_retained(first, snapshot->epoch - 1);
    for (auto candidate = earlier.rbegin(); candidate != earlier.rend(); ++candidate) {
      EpochSnapshot extended{snapshot->epoch, snapshot->digest};
      std::ranges::copy_if((*candidate)->objects, std::back_inserter(extended.objects),
                           is_routing_history);
      if (extended.objects.empty()) continue;
      std::ranges::copy(snapshot->objects, std::back_inserter(extended.objects));
      return std::make_shared<EpochSnapshot>(std::move(extended));
    }
  }
  return snapshot;
}

}  // namespace flowstitch::collector
