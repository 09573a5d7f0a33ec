#include "collector/history/unlisted_traffic.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

namespace flowstitch::collector {
namespace {

// Traffic engineering and scrubbing divert a few percent. See journal/unlisted-traffic.md.
constexpr double kMaxDetourShare = 0.1;
// Detours follow the IGP's links. A router that mostly uses others is in an unknown part of it.
constexpr double kMaxUnknownLinkShare = 0.5;
// Fewer packets, such as a traceroute, prove nothing about an idle router or network.
constexpr uint64_t kMinUnlistedPacketCount = 20;
constexpr size_t kMaxNamedCount = 20;

bool exceeds_share(uint64_t packet_count, uint64_t total_count, double share) {
  return packet_count >= kMinUnlistedPacketCount &&
         static_cast<double>(packet_count) > share * static_cast<double>(total_count);
}

template <typename Key>
std::vector<std::pair<Key, uint64_t>> select_busiest(std::vector<std::pair<Key, uint64_t>> counts) {
  std::ranges::stable_sort(counts, std::greater(), &std::pair<Key, uint64_t>::second);
  counts.resize(std::min(counts.size(), kMaxNamedCount));
  return counts;
}

// A diverted packet counts where it leaves the routes, and not at each later hop of its detour.
bool is_departure(const RouteIndex& routes, const Context& context) {
  return context.next != kDiscardHop && !routes.has_context(context) &&
         (context.previous == kNoRouter || routes.has_hop(context.previous, context.router));
}

}  // namespace

std::optional<pb::UnlistedTraffic> find_unlisted_traffic(const EpochHistory& history,
                                                         std::span<const RouterCounters> counters,
                                                         const ThreadOptions& threads) {
  const RouteIndex& routes = history.get_route_index(threads);
  const auto is_silent = [&](RouterId router) {
    return router >= counters.size() || counters[router].contexts.empty();
  };
  uint64_t ingress_count = 0;
  uint64_t departed_count = 0;
  bool has_unknown_router = false;
  std::vector<std::pair<Context, uint64_t>> departures;
  std::map<LinkSets::Ends, uint64_t> unknown_links;
  for (const RouterCounters& router : counters) {
    uint64_t sent_count = 0;
    uint64_t unknown_link_count = 0;
    for (const auto& [context, count] : router.contexts) {
      const uint64_t packet_count = count.traffic.packets;
      if (packet_count == 0 || context.previous == kDiscardHop) continue;
      // What a silent router sends counts as ingress, so that its absence raises no share.
      if (is_silent(context.previous)) ingress_count += packet_count;
      if (is_departure(routes, context)) {
        departed_count += packet_count;
        departures.emplace_back(context, packet_count);
      }
      if (!is_router(context.next)) continue;
      sent_count += packet_count;
      if (routes.has_link(context.router, context.next)) continue;
      unknown_link_count += packet_count;
      unknown_links[{context.router, context.next}] += packet_count;
    }
    has_unknown_router |= exceeds_share(unknown_link_count, sent_count, kMaxUnknownLinkShare);
  }
  if (!has_unknown_router && !exceeds_share(departed_count, ingress_count, kMaxDetourShare)) {
    return std::nullopt;
  }

  pb::UnlistedTraffic traffic;
  traffic.set_is_feed_complete(history.is_complete());
  traffic.set_packet_share(static_cast<double>(departed_count) /
                           static_cast<double>(std::max({ingress_count, departed_count, 1UL})));
  for (const auto& [context, packet_count] : select_busiest(std::move(departures))) {
    pb::UnlistedTraffic::Context& entry = *traffic.add_contexts();
    entry.set_router(context.router);
    entry.set_hops(pack_hops(context.previous, context.next));
    entry.set_packet_count(packet_count);
  }
  for (const auto& [ends, packet_count] :
       select_busiest<LinkSets::Ends>({unknown_links.begin(), unknown_links.end()})) {
    pb::UnlistedTraffic::Link& entry = *traffic.add_links();
    entry.set_source(ends.first);
    entry.set_target(ends.second);
    entry.set_packet_count(packet_count);
  }
  return traffic;
}

std::string describe_contradiction(const EpochHistory& history,
                                   const pb::UnlistedTraffic& traffic) {
  return fmt::format("{}{}{:.1f}% of the packets left the listed routes", history.incomplete_reason,
                     history.is_complete() ? "" : ", and ", 100 * traffic.packet_share());
}

}  // namespace flowstitch::collector
