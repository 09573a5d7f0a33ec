#include "common/protocol/link_states_merger.h"

#include <utility>

#include "common/base/elapsed.h"
#include "common/base/time.h"
#include "common/protocol/link_states.h"

namespace flowstitch {
namespace {

constexpr int64_t kSourceTimeoutUs = 2 * kSecondUs;
// An area keeps its last links for this long while other areas are observed. It may no longer
// exist.
constexpr int64_t kAreaTimeoutUs = 3600 * kSecondUs;

}  // namespace

bool LinkStatesMerger::is_followed(const pb::TopologyUpdate& update) const {
  const auto source = sources_.find(update.area());
  return source != sources_.end() && source->second.incarnation == update.incarnation();
}

// An incarnation is a start time, so it falls if the feed's clock was corrected. A delayed message
// of a former process differs from that case in that the present process keeps sending.
std::optional<pb::TopologyUpdate> LinkStatesMerger::add_update(int64_t now_us,
                                                               const pb::TopologyUpdate& update,
                                                               size_t router_count) {
  const auto known = sources_.find(update.area());
  const bool is_same_process = is_followed(update);
  if (known != sources_.end() && !is_same_process &&
      !has_elapsed(now_us, known->second.heard_us, kSourceTimeoutUs) &&
      std::pair(!update.is_unobserved(), update.incarnation()) <
          std::pair(!known->second.is_unobserved, known->second.incarnation)) {
    return std::nullopt;
  }
  bool is_changed = !is_same_process || update.event_count() > known->second.event_count;
  if (is_changed) {
    Topology topology;
    apply_links(update.links(), router_count, topology);
    links_[update.area()] = std::move(topology.links);
  }
  Source& source = sources_.try_emplace(update.area(), Source{.observed_us = now_us}).first->second;
  if (is_changed) source.event_count = update.event_count();
  source.incarnation = update.incarnation();
  source.is_unobserved = update.is_unobserved();
  source.heard_us = now_us;
  if (!source.is_unobserved) {
    source.observed_us = now_us;
    is_changed |= remove_abandoned_areas(now_us);
  }
  if (!is_changed) return std::nullopt;

  pb::TopologyUpdate merged;
  merged.set_last_event_us(update.last_event_us());
  merged.set_time_us(update.time_us());
  for (const auto& [area, followed] : sources_) {
    merged.set_incarnation(merged.incarnation() + followed.incarnation);
    merged.set_event_count(merged.event_count() + followed.event_count);
  }
  encode_links(unite_areas(links_), *merged.mutable_links());
  return merged;
}

bool LinkStatesMerger::remove_abandoned_areas(int64_t now_us) {
  std::erase_if(sources_, [&](const auto& entry) {
    return has_elapsed(now_us, entry.second.observed_us, kAreaTimeoutUs);
  });
  return std::erase_if(links_, [&](const auto& entry) { return !sources_.contains(entry.first); }) >
         0;
}

}  // namespace flowstitch
