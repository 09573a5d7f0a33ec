#include "collector/history/route_proof.h"

#include <algorithm>
#include <functional>

#include "common/protocol/manifest.h"

namespace flowstitch::collector {
namespace {

// True if one packet can meet several states: they overlap in time, or it is in flight at a change.
bool can_mix_states(const EpochHistory& history, const Timing& timing) {
  const auto can_mix = [&](const RoutingPeriod& earlier, const RoutingPeriod& later) {
    return earlier.state_index != later.state_index &&
           later.begin_us < earlier.end_us + timing.path_delay_us;
  };
  return std::ranges::adjacent_find(history.periods, can_mix) != history.periods.end();
}

}  // namespace

RouteProof::RouteProof(const Timing& timing, const EpochSnapshot& snapshot,
                       const EpochHistoryPointer& history) {
  if (!history->is_complete()) return;
  if (can_mix_states(*history, timing)) {
    indexes_.emplace_back(history->states);
  } else {
    for (const RoutingStatePointer& state : history->states) {
      indexes_.emplace_back(std::span(&state, 1)).remove_unreached_links();
    }
  }
  is_valid_ =
      std::ranges::all_of(snapshot.objects, std::bind_front(&RouteProof::explains_manifest, this));
}

bool RouteProof::may_share_path(const Context& first, const Context& second) const {
  if (!is_valid_ || first == second) return true;
  return std::ranges::any_of(indexes_, [&](const RouteIndex& index) {
    return index.has_contexts_in_order(first, second) || index.has_contexts_in_order(second, first);
  });
}

bool RouteProof::explains_manifest(const StoredObject& object) const {
  if (object.id.kind != ObjectKind::kManifest) return true;
  const auto manifest = try_decode_manifest(object.content.view());
  return manifest && std::ranges::all_of(manifest->observed_hops(), [&](uint32_t hops) {
           return explains_context(unpack_hops(object.id.source, hops));
         });
}

bool RouteProof::explains_context(const Context& context) const {
  return std::ranges::any_of(indexes_,
                             [&](const RouteIndex& index) { return index.has_context(context); });
}

}  // namespace flowstitch::collector
