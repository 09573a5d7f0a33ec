#include "collector/history/earlier_history.h"

#include <algorithm>
#include <iterator>

namespace flowstitch::collector {
namespace {

std::vector<StoredObject> list_histories(const EpochSnapshot& snapshot) {
  std::vector<StoredObject> histories;
  std::ranges::copy_if(snapshot.objects, std::back_inserter(histories), is_routing_history);
  return histories;
}

EpochSnapshotPointer prepend_objects(std::vector<StoredObject> objects,
                                     const EpochSnapshot& snapshot) {
  std::ranges::copy(snapshot.objects, std::back_inserter(objects));
  return std::make_shared<EpochSnapshot>(
      EpochSnapshot{snapshot.epoch, snapshot.digest, std::move(objects)});
}

}  // namespace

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
      std::vector<StoredObject> histories = list_histories(**candidate);
      if (!histories.empty()) return prepend_objects(std::move(histories), *snapshot);
    }
  }
  return snapshot;
}

EpochSnapshotPointer EarlierHistoryCache::add_history(const EpochSnapshotPointer& snapshot) {
  if (std::ranges::any_of(snapshot->objects, is_routing_history)) return snapshot;
  const Epoch epoch = snapshot->epoch - 1;
  const std::vector<EpochDigest> local = store_.list_local_epochs(epoch, epoch);
  if (local.empty()) return add_earlier_history(store_, snapshot);
  std::unique_lock lock(mutex_);
  if (source_.epoch == epoch && source_.digest == local[0].digest)
    return prepend_objects(histories_, *snapshot);
  lock.unlock();
  EpochSnapshotPointer extended = add_earlier_history(store_, snapshot);
  std::vector<StoredObject> histories = list_histories(*extended);
  // A pinned read may lack objects that this replica has.
  if (!histories.empty() && histories[0].id.epoch == epoch && !SnapshotScope::get_snapshot()) {
    lock.lock();
    source_ = local[0];
    histories_ = std::move(histories);
  }
  return extended;
}

}  // namespace flowstitch::collector
