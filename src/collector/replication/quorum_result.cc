#include "collector/replication/quorum_result.h"

#include <algorithm>
#include <iterator>

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

void check_read_result(const LocalStore& store, const QuorumResult& result) {
  if (!result.error.empty()) throw UnavailableError("{}", result.error);
  if (store.get_loss_count() != result.loss_count) {
    throw UnavailableError("this replica is restoring a corrupt object");
  }
}

}  // namespace

std::vector<EpochSnapshotPointer> make_snapshots(LocalStore& store, const QuorumResult& result) {
  std::vector<EpochSnapshotPointer> snapshots;
  for (const EpochSelection& selection : result.selections) {
    if (is_expired(selection.epoch, store.get_first_shard_epoch())) continue;
    EpochSnapshotPointer snapshot = store.make_snapshot(selection);
    if (!snapshot->objects.empty()) snapshots.push_back(std::move(snapshot));
  }
  check_read_result(store, result);
  return snapshots;
}

std::vector<EpochDigest> make_digests(const LocalStore& store, const QuorumResult& result) {
  check_read_result(store, result);
  std::vector<EpochDigest> digests;
  for (const EpochSelection& selection : result.selections) {
    if (is_expired(selection.epoch, store.get_first_served_epoch()) ||
        store.is_deleted(selection.epoch))
      continue;
    digests.push_back({selection.epoch, selection.compute_total_digest()});
  }
  return digests;
}

std::vector<StoredObject> read_selected_objects(LocalStore& store, const QuorumResult& result,
                                                std::span<const ObjectKind> kinds) {
  std::vector<StoredObject> objects;
  for (const EpochSelection& selection : result.selections) {
    if (is_expired(selection.epoch, store.get_first_shard_epoch())) continue;
    std::ranges::move(store.read_objects(selection, kinds), std::back_inserter(objects));
  }
  check_read_result(store, result);
  return objects;
}

bool has_same_objects(const QuorumResult& left, const QuorumResult& right) {
  const auto get_identity = [](const EpochSelection& selection) {
    return std::pair(selection.epoch, selection.compute_total_digest());
  };
  return std::ranges::equal(left.selections, right.selections, {}, get_identity, get_identity);
}

bool has_served_epoch_before(const LocalStore& store, Epoch first, Epoch last, Epoch end) {
  first = std::max(first, store.get_first_shard_epoch());
  return first <= last && first < end;
}

}  // namespace flowstitch::collector
