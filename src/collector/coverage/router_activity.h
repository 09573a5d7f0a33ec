// What a router's objects of other epochs prove about an epoch for which it lacks a manifest.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "collector/delivery/delivery.h"
#include "common/base/context.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// What the objects of one epoch state about one router.
struct RouterActivity {
  RouterUploads uploads;
  bool has_manifest = false;
  bool has_lost_records = false;  // A manifest is invalid, or replaces one that was not saved.
  bool may_record_from_start = false;
  int64_t recording_since_us = INT64_MAX;  // May precede the epoch.
  int64_t end_us = 0;                      // Of the last process, or 0 if none ran.
  bool is_drained = false;                 // The last version gave the router no range.
  // The greatest Manifest.first_pending_epoch. UINT64_MAX for a release that states none.
  Epoch first_pending_epoch = 0;
  std::optional<uint32_t> local_flow_count;  // Empty unless a process counted most of the epoch.
  uint32_t last_version = 0;                 // The greatest that it recorded under.
  uint32_t undrained_version = 0;            // The greatest stored one that may give it ranges.

  // Whether a router that stopped after `last` may have been given ranges by this epoch.
  bool ends_drain(const RouterActivity& last) const {
    return undrained_version > last.last_version;
  }
};

// Reads this replica's objects, because a manifest is evidence even before it is saved on a quorum.
// Thread-safe.
class RouterActivityReader {
 public:
  // Returns true to end the search.
  using Visitor = std::function<bool(Epoch, const RouterActivity&)>;

  RouterActivityReader(const Timing& timing, ObjectStore& store) : timing_(timing), store_(store) {}

  RouterActivity read_activity(RouterId router, const EpochDigest& stored);

  // See the function of that name in delivery.h.
  std::optional<ChainVerdict> follow_chain(RouterId router, Epoch epoch, Epoch last_epoch,
                                           Epoch later_epoch);

  // Both visit the stored ones among the 16 epochs next to `epoch`, and then about eight for each
  // doubling of the distance, so that a long outage takes few reads.
  void probe_later_epochs(RouterId router, Epoch epoch, const Visitor& visit);
  void probe_earlier_epochs(RouterId router, Epoch epoch, const Visitor& visit);

  // Whether a later manifest states that `router` has nothing left to upload through `epoch`.
  bool has_finished_uploads(RouterId router, Epoch epoch);

  void evict_epochs_before(Epoch epoch);

 private:
  struct CachedEpoch {
    uint64_t digest = 0;
    std::map<RouterId, RouterActivity> routers;
  };

  bool probe_epoch(RouterId router, Epoch epoch, const Visitor& visit);

  const Timing timing_;
  ObjectStore& store_;
  std::mutex mutex_;
  std::map<Epoch, CachedEpoch> epochs_;
};

}  // namespace flowstitch::collector
