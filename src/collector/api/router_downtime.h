// Tells a router that was stopped from one that may still hold records.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "collector/coverage/router_activity.h"
#include "common/api/time_range.h"
#include "common/config/deployment.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// For one request. It reads every epoch of a downtime once.
class RouterDowntime {
 public:
  RouterDowntime(const Deployment& deployment, ObjectStore& store, RouterActivityReader& activities)
      : deployment_(deployment), store_(store), activities_(activities) {}

  // Whether the last process of `router` before the end of `epoch`, if any, stopped with its
  // records saved, and either the next one began recording after `epoch` and has finished its
  // uploads, or it stayed drained until it was fenced or retired. Also true for a retired router
  // without any manifest.
  bool is_router_stopped(RouterId router, Epoch epoch);
  // Whether `router`, which is fenced in `epoch`, can deliver nothing more for it.
  bool is_fence_final(RouterId router, Epoch epoch);
  // True unless `router` is retired or has finished its uploads through `epoch`. A drained or
  // stopped router has no flows to deliver, but its manifests may still have port counts.
  bool may_upload_manifest(RouterId router, Epoch epoch);

 private:
  std::optional<EpochRange> find_downtime(RouterId router, Epoch epoch);
  bool has_any_manifest(RouterId router, std::span<const EpochDigest> epochs);
  // Whether the router's newest watermark states that it has nothing left to upload through
  // `epoch`.
  bool has_finished_uploads(RouterId router, Epoch epoch);

  const Deployment& deployment_;
  ObjectStore& store_;
  RouterActivityReader& activities_;
  std::map<RouterId, EpochRange> last_downtimes_;
  std::map<RouterId, Epoch> first_pending_epochs_;
};

}  // namespace flowstitch::collector
