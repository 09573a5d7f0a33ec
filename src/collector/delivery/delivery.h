// Decides whether a router has delivered an epoch. See docs/formats/manifest.md.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "common/protocol/manifest.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// No result seals an epoch: collectors accept a later object, and its readers include it.
enum class Delivery : uint8_t {
  kPending,    // No saved object states that the router has nothing more to upload.
  kDelivered,  // Every manifest that it wrote for the epoch is saved.
  kLost,       // It has given up a part of the epoch, or cannot name all of its manifests.
};

struct ManifestOutline {
  ManifestOutline(const Timing& timing, const ObjectId& id, const pb::Manifest& manifest);

  uint64_t incarnation;
  ManifestKind kind;
  bool reaches_end;  // Its process ran until the end of the epoch.
  std::optional<pb::ChainLink> link;
};

// What one epoch holds of one router.
struct RouterUploads {
  std::vector<ManifestOutline> manifests;  // The valid ones, ascending by id.
  bool is_fenced = false;
};

// `successor` is the link of the router's first manifest after `epoch`, or null if that is unknown.
// Only an epoch in which no process ran until the end needs it.
Delivery find_delivery(Epoch epoch, const RouterUploads& uploads,
                       const pb::ChainLink* successor = nullptr);

struct ChainVerdict {
  Delivery delivery = Delivery::kPending;
  Epoch successor_epoch = 0;  // The router has no manifest between the epoch and this one.
};

// Follows a router's chain back from `later_epoch` to the successor of `epoch`, and returns
// find_delivery. `last_epoch` is the latest through `epoch` that has a manifest of the router, if
// any has. Returns nothing if the links say nothing about `epoch`: they begin after manifests of
// release 0.6.0, or have a cycle.
std::optional<ChainVerdict> follow_chain(Epoch epoch, Epoch last_epoch, Epoch later_epoch,
                                         const std::function<RouterUploads(Epoch)>& read_uploads);

// Whether `snapshot` shows of each active router that it is fenced, or that its delivery is not
// pending. Work on the epoch then need not wait. Decodes nothing while a router has no manifest.
bool is_epoch_settled(const Timing& timing, const EpochSnapshot& snapshot, size_t router_count,
                      const std::function<bool(RouterId, Epoch)>& is_router_active);

// is_epoch_settled for the routers of a deployment.
using SettlementTest = std::function<bool(const EpochSnapshot&)>;

}  // namespace flowstitch::collector
