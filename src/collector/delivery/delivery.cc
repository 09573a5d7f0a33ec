#include "collector/delivery/delivery.h"

#include <algorithm>
#include <utility>

namespace flowstitch::collector {
namespace {

bool is_abandoned(const pb::ChainLink& link, Epoch epoch) {
  return std::ranges::any_of(link.abandoned_epochs(), [&](const pb::AbandonedEpochs& interval) {
    return interval.first() <= epoch && epoch <= interval.last();
  });
}

// Whether manifests of `epoch` may precede `link` without being in its chain. A chain that follows
// a manifest without a link relies on the upload order instead.
bool may_omit_manifests(const pb::ChainLink& link, Epoch epoch, const RouterUploads& uploads) {
  const auto is_unlinked = [](const ManifestOutline& entry) {
    return entry.kind == ManifestKind::kRecording && !entry.link;
  };
  return link.has_last_unproven_epoch() && epoch <= link.last_unproven_epoch() &&
         (link.has_previous() || std::ranges::none_of(uploads.manifests, is_unlinked));
}

// Null if `uploads` lack the manifest that `link` names.
const pb::ChainLink* find_previous_link(const pb::ChainLink& link, const RouterUploads& uploads) {
  const auto manifest = std::ranges::find_if(uploads.manifests, [&](const ManifestOutline& entry) {
    return entry.link && entry.incarnation == link.previous().incarnation();
  });
  return manifest == uploads.manifests.end() ? nullptr : &*manifest->link;
}

// Whether `uploads` have every manifest of `epoch` that precedes `newest` in its chain.
Delivery check_predecessors(Epoch epoch, const RouterUploads& uploads,
                            const pb::ChainLink& newest) {
  const pb::ChainLink* link = &newest;
  for (size_t count = 0; link != nullptr && count <= uploads.manifests.size(); ++count) {
    if (may_omit_manifests(*link, epoch, uploads)) return Delivery::kLost;
    if (!link->has_previous() || link->previous().epoch() != epoch) return Delivery::kDelivered;
    link = find_previous_link(*link, uploads);
  }
  return is_abandoned(newest, epoch) ? Delivery::kLost : Delivery::kPending;
}

const ManifestOutline* find_newest_linked(const RouterUploads& uploads) {
  const auto manifest = std::find_if(uploads.manifests.rbegin(), uploads.manifests.rend(),
                                     [](const ManifestOutline& entry) { return entry.link; });
  return manifest == uploads.manifests.rend() ? nullptr : &*manifest;
}

std::pair<Epoch, uint64_t> get_previous_position(const pb::ChainLink& link) {
  return {link.previous().epoch(), link.previous().incarnation()};
}

}  // namespace

ManifestOutline::ManifestOutline(const Timing& timing, const ObjectId& id,
                                 const pb::Manifest& manifest)
    : incarnation(id.incarnation),
      kind(get_manifest_kind(id, manifest)),
      reaches_end(kind == ManifestKind::kRecording &&
                  get_process_end_us(manifest) == timing.get_end_us(id.epoch)),
      link(manifest.has_link() ? std::optional(manifest.link()) : std::nullopt) {}

Delivery find_delivery(Epoch epoch, const RouterUploads& uploads, const pb::ChainLink* successor) {
  const auto has_kind = [&](ManifestKind kind) {
    return std::ranges::count(uploads.manifests, kind, &ManifestOutline::kind) > 0;
  };
  if (has_kind(ManifestKind::kLostRecords)) return Delivery::kLost;
  // A manifest without a link was uploaded only after those of earlier processes had their results.
  const auto last = std::ranges::find_if(uploads.manifests, &ManifestOutline::reaches_end);
  if (last != uploads.manifests.end())
    return last->link ? check_predecessors(epoch, uploads, *last->link) : Delivery::kDelivered;
  // Port readings come from a process that began after the epoch. A fence may have refused the
  // rest.
  if (has_kind(ManifestKind::kPortReadings) && !uploads.is_fenced) {
    const ManifestOutline* newest = find_newest_linked(uploads);
    return newest == nullptr ? Delivery::kDelivered
                             : check_predecessors(epoch, uploads, *newest->link);
  }
  if (successor == nullptr) return Delivery::kPending;
  if (!successor->has_previous() ||
      (!has_kind(ManifestKind::kRecording) && is_abandoned(*successor, epoch))) {
    return Delivery::kLost;
  }
  return check_predecessors(epoch, uploads, *successor);
}

std::optional<ChainVerdict> follow_chain(Epoch epoch, Epoch last_epoch, Epoch later_epoch,
                                         const std::function<RouterUploads(Epoch)>& read_uploads) {
  const RouterUploads later = read_uploads(later_epoch);
  const ManifestOutline* start = find_newest_linked(later);
  if (start == nullptr) return std::nullopt;
  pb::ChainLink link = *start->link;
  std::pair position(later_epoch, start->incarnation);
  while (link.has_previous() && link.previous().epoch() > epoch) {
    if (get_previous_position(link) >= position) return std::nullopt;  // A clock stepped back.
    position = get_previous_position(link);
    const RouterUploads uploads = read_uploads(position.first);
    const pb::ChainLink* previous = find_previous_link(link, uploads);
    if (previous == nullptr)
      return ChainVerdict{is_abandoned(link, position.first) ? Delivery::kLost
                                                             : Delivery::kPending};
    link = *previous;
  }
  const RouterUploads last = read_uploads(last_epoch);
  const ManifestOutline* newest = find_newest_linked(last);
  if (!link.has_previous() && newest == nullptr) return std::nullopt;
  // A link that omits a saved manifest comes from a stale chain file, and may omit others too.
  if (link.has_previous() && newest != nullptr &&
      get_previous_position(link) < std::pair(last_epoch, newest->incarnation)) {
    link.set_last_unproven_epoch(epoch);
  }
  return ChainVerdict{find_delivery(epoch, read_uploads(epoch), &link), position.first};
}

bool is_epoch_settled(const Timing& timing, const EpochSnapshot& snapshot, size_t router_count,
                      const std::function<bool(RouterId, Epoch)>& is_router_active) {
  std::vector<bool> is_awaited(router_count);
  for (RouterId router = 0; router < router_count; ++router)
    is_awaited[router] = is_router_active(router, snapshot.epoch);
  std::vector<std::vector<const StoredObject*>> manifests(router_count);
  for (const StoredObject& object : snapshot.objects) {
    const ObjectId& id = object.id;
    if (id.kind == ObjectKind::kFence && id.sequence < router_count)
      is_awaited[id.sequence] = false;
    if (id.kind == ObjectKind::kManifest && id.source < router_count)
      manifests[id.source].push_back(&object);
  }
  for (size_t router = 0; router < router_count; ++router) {
    if (is_awaited[router] && manifests[router].empty()) return false;
  }
  for (size_t router = 0; router < router_count; ++router) {
    if (!is_awaited[router]) continue;
    RouterUploads uploads;
    for (const StoredObject* object : manifests[router]) {
      if (const auto manifest = try_decode_manifest_header(object->content.view()))
        uploads.manifests.emplace_back(timing, object->id, *manifest);
    }
    if (find_delivery(snapshot.epoch, uploads) == Delivery::kPending) return false;
  }
  return true;
}

}  // namespace flowstitch::collector
