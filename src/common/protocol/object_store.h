#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/snapshot_scope.h"
#include "common/protocol/object.h"
#include "common/protocol/retention.h"

namespace flowstitch {

// The largest content that one message between replicas holds.
inline constexpr size_t kMaxObjectBytes = (size_t{64} << 20) - 4096;

using ObjectIdFilter = std::function<bool(const ObjectId& id)>;

// A snapshot lists these objects without their content, which read_matching_objects returns.
constexpr bool is_read_on_request(ObjectKind kind) {
  return kind == ObjectKind::kEdgeSample || kind == ObjectKind::kRouteTable;
}

struct EpochDigest {
  Epoch epoch = 0;
  uint64_t digest = 0;  // A function of the set of object ids; equal on replicas with equal sets.
};

// The objects of one epoch at one moment. Immutable; stays readable after retention deletes it.
struct EpochSnapshot {
  Epoch epoch = 0;
  uint64_t digest = 0;
  // Sorted by id. A batch is an 8-byte aligned file mapping, whose sections BatchReader verifies.
  // It is empty if a run has replaced the batch; see ObjectStore::load_batches. See
  // also is_read_on_request. Any other content is a verified copy in memory.
  std::vector<StoredObject> objects;

  size_t count_copied_bytes() const {
    size_t byte_count = 0;
    for (const StoredObject& object : objects) {
      if (object.id.kind != ObjectKind::kBatch) byte_count += object.content.size();
    }
    return byte_count;
  }
};

using EpochSnapshotPointer = std::shared_ptr<const EpochSnapshot>;

// One shard's replicated store, as merge, coverage, queries and billing use it. Thread-safe.
// The quorum calls block, so the event loop thread must not make them.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Answers omit the earlier timed epochs: they or their predecessor have expired on the shard,
  // without which merge could count a packet in two epochs.
  virtual Epoch get_first_served_epoch() = 0;

  // The non-empty, served epochs in [first, last] on this replica, ascending. Cheap enough to poll.
  virtual std::vector<EpochDigest> list_local_epochs(Epoch first, Epoch last) = 0;

  // This replica's durable objects, which may be incomplete or not yet saved on a quorum. For
  // work ahead of a request; never the basis of an answer.
  virtual EpochSnapshotPointer read_local(Epoch epoch) = 0;

  // The verified content of one of those objects. Empty if this replica lacks it.
  virtual std::optional<SharedBytes> read_local_object(const ObjectId& id) {
    const EpochSnapshotPointer snapshot = read_local(id.epoch);
    const auto object = std::ranges::find(snapshot->objects, id, &StoredObject::id);
    return object == snapshot->objects.end() ? std::nullopt : std::optional(object->content);
  }

  // The non-empty epochs in [first, last], ascending. Each holds every object that was saved
  // before the call and only objects that two replicas hold. Throws UnavailableError.
  virtual std::vector<EpochSnapshotPointer> read_retained(Epoch first, Epoch last) = 0;

  // The served epochs among those of read_retained.
  std::vector<EpochSnapshotPointer> read_quorum(Epoch first, Epoch last) {
    std::vector<EpochSnapshotPointer> snapshots = read_retained(first, last);
    std::erase_if(snapshots, [first_served = get_first_served_epoch()](const auto& snapshot) {
      return is_expired(snapshot->epoch, first_served);
    });
    return snapshots;
  }

  // The digests of the result of read_quorum. A replica finds them without opening any epoch.
  virtual std::vector<EpochDigest> read_quorum_digests(Epoch first, Epoch last) {
    std::vector<EpochDigest> digests;
    for (const auto& snapshot : read_quorum(first, last)) {
      digests.push_back({snapshot->epoch, snapshot->digest});
    }
    return digests;
  }

  // The objects of `kinds` that read_retained returns for `epoch`. A replica reads no others.
  virtual std::vector<StoredObject> read_quorum_objects(Epoch epoch,
                                                        const std::vector<ObjectKind>& kinds) {
    std::vector<StoredObject> objects;
    for (const auto& snapshot : read_retained(epoch, epoch)) {
      for (const StoredObject& object : snapshot->objects) {
        if (std::ranges::count(kinds, object.id.kind) > 0) objects.push_back(object);
      }
    }
    return objects;
  }

  // Those of `kind` among them that pass `is_selected`. A replica reads no others.
  virtual std::vector<StoredObject> read_matching_objects(Epoch epoch, ObjectKind kind,
                                                          const ObjectIdFilter& is_selected) {
    std::vector<StoredObject> objects = read_quorum_objects(epoch, {kind});
    std::erase_if(objects, [&](const StoredObject& object) { return !is_selected(object.id); });
    return objects;
  }

  // Compares [first, last] with a quorum once. Within a SnapshotScope of the result, quorum reads
  // of these epochs return the objects of that moment without a round trip, except in an epoch that
  // the scope has written to. Null if the store has no replicas. Throws as read_retained does.
  virtual std::shared_ptr<PinnedSnapshot> pin_epochs(Epoch /*first*/, Epoch /*last*/) {
    return nullptr;
  }

  // Returns once two replicas hold `object`. Throws UnavailableError, or InputError without storing
  // anything if the content exceeds kMaxObjectBytes.
  virtual void write_quorum(const StoredObject& object) = 0;

  // Reports that the content of `id` failed a checksum, so that it is restored from a peer.
  virtual void report_corruption(const ObjectId& id) = 0;

  // `snapshot`, which may be null, with the content of the batches that a run has replaced. They
  // have their original records and row order. That costs a scan of the run unless a recent call
  // has restored the epoch. Throws UnavailableError.
  virtual EpochSnapshotPointer load_batches(const EpochSnapshotPointer& snapshot) {
    return snapshot;
  }
  // Call it before a scan of a whole saved run for one epoch. If true, the reader continues such
  // scans of the preceding epochs, and load_batches shares one scan with the following ones.
  virtual bool should_restore_epoch(Epoch /*epoch*/) { return false; }

  // The paths of the saved runs that overlap [first, last]. Opens no file. One hour may have two
  // runs, and a run may be deleted at any time, after which another call lists its successor.
  virtual std::vector<std::string> list_saved_runs(Epoch /*first*/, Epoch /*last*/) { return {}; }
  // Has a page of a saved run restored from a peer, and waits a few seconds for that. Returns true
  // if the page is intact now.
  virtual bool repair_run_page(const std::string& /*path*/, uint64_t /*page_index*/) {
    return false;
  }

  // An existing directory for files that can be recomputed from the objects of `epoch`.
  // Retention counts its size and deletes it with the epoch.
  virtual std::string get_cache_directory(Epoch epoch) = 0;
  // The same path for readers. The directory need not exist.
  virtual std::string get_cache_path(Epoch epoch) { return get_cache_directory(epoch); }

  // The files in that directory. A missing or unreadable file is empty, and a failed write is
  // logged and returns false, because the caller can recompute the file. Callers verify the
  // content.
  virtual SharedBytes read_cache_file(Epoch epoch, std::string_view name);
  virtual bool write_cache_file(Epoch epoch, std::string_view name, std::string_view content);
  virtual void remove_cache_file(Epoch epoch, std::string_view name);
};

}  // namespace flowstitch
