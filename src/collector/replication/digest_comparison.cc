#include "collector/replication/digest_comparison.h"

#include <algorithm>

#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

// Both bound the index files that one reply reads on the event loop.
constexpr size_t kMaxListedEpochCount = 32;
constexpr size_t kMaxOlderIdCount = 2048;

// Newest first. `unreadable_epochs` differ whatever their digests are.
std::vector<Epoch> list_different_epochs(const pb::SyncRequest& request, Epoch first_retained_epoch,
                                         const EpochIntervals& unreadable_epochs,
                                         LocalStore& store) {
  if (request.epochs_size() != request.digests_size()) {
    throw InputError("a sync request has {} epochs and {} digests", request.epochs_size(),
                     request.digests_size());
  }
  std::map<Epoch, uint64_t, std::greater<>> digest_differences;
  for (int index = 0; index < request.epochs_size(); ++index) {
    digest_differences[request.epochs(index)] = request.digests(index);
  }
  // Without this limit, the catch-up of an empty replica takes time quadratic in the epoch count.
  const size_t max_count = request.epochs_size() + kMaxListedEpochCount;
  for (const auto& [first, last] :
       {std::pair(request.first_epoch(), std::min(request.last_epoch(), kFirstTimedEpoch - 1)),
        std::pair(std::max(request.first_epoch(), first_retained_epoch), request.last_epoch())}) {
    for (const auto& selection : store.select_epochs(first, last, max_count)) {
      digest_differences[selection.epoch] -= selection.digest;
    }
  }
  for (const auto& [begin, end] :
       intersect_ranges(unreadable_epochs, {{request.first_epoch(), request.last_epoch() + 1}})) {
    for (Epoch epoch = begin; epoch < end; ++epoch) digest_differences[epoch] = 1;
  }
  std::vector<Epoch> epochs;
  for (const auto& [epoch, difference] : digest_differences) {
    if (difference != 0 && !is_expired(epoch, first_retained_epoch)) epochs.push_back(epoch);
    if (epochs.size() == kMaxListedEpochCount) break;
  }
  return epochs;
}

}  // namespace

pb::SyncReply answer_sync_request(int64_t now_us, ReplicaIndex peer, const pb::SyncRequest& request,
                                  LocalStore& store, PeerGroup& peers) {
  pb::SyncReply reply;
  reply.set_request_id(request.request_id());
  reply.set_first_retained_epoch(
      std::max(request.first_retained_epoch(), store.get_first_retained_epoch()));
  if (request.is_offer()) {
    reply.set_missing_count(
        peers.fetch_objects(now_us, peer, decode_object_ids(request.offered_ids()), false));
    return reply;
  }
  const bool includes_unreadable = request.includes_unreadable_objects();
  const EpochIntervals unreadable_epochs =
      includes_unreadable ? store.list_unreadable_epochs() : EpochIntervals();
  const auto list_ids = [&](Epoch epoch) {
    return includes_unreadable ? store.list_known_ids(epoch) : store.read_inventory(epoch).second;
  };
  Epoch end = request.first_epoch();
  for (const pb::RangeDigest& range : request.older_ranges()) {
    if (range.first_epoch() >= end) {
      throw InputError("a compared range begins at epoch {}, expected one below {}",
                       range.first_epoch(), end);
    }
    reply.add_is_range_equal(
        store.sum_digests(range.first_epoch(), end - 1) == range.digest() &&
        intersect_ranges(unreadable_epochs, {{range.first_epoch(), end}}).empty());
    end = range.first_epoch();
  }
  const std::vector<Epoch> epochs =
      list_different_epochs(request, reply.first_retained_epoch(), unreadable_epochs, store);
  if (epochs.empty()) return reply;
  reply.set_has_difference(true);
  reply.set_epoch(epochs[0]);
  reply.set_ids(encode_object_ids(list_ids(epochs[0])));
  reply.set_first_listed_epoch(epochs[0]);
  for (size_t index = 1, id_count = 0; index < epochs.size() && id_count < kMaxOlderIdCount;
       ++index) {
    const std::vector<ObjectId> ids = list_ids(epochs[index]);
    reply.set_first_listed_epoch(epochs[index]);
    reply.mutable_older_ids()->append(encode_object_ids(ids));
    id_count += ids.size();
  }
  return reply;
}

}  // namespace flowstitch::collector
