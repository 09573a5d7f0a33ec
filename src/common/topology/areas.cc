#include "common/topology/areas.h"

#include <algorithm>
#include <utility>

namespace flowstitch {
namespace {

void add_area_link(AreaId area, const Link& link, Link& united) {
  if (!link.is_up) return;
  united.weight = united.is_up ? std::min(united.weight, link.weight) : link.weight;
  united.is_up = true;
  united.is_source_overloaded |= link.is_source_overloaded;
  LinkArea& entry = united.areas.emplace_back(link.areas.empty() ? LinkArea{} : link.areas.front());
  entry.area = area;
  entry.weight = link.weight;
}

}  // namespace

std::vector<Link> unite_areas(const LinksByArea& areas) {
  std::vector<std::pair<AreaId, const Link*>> area_links;
  for (const auto& [area, links] : areas) {
    for (const Link& link : links) area_links.emplace_back(area, &link);
  }
  if (areas.size() > 1) {
    std::ranges::stable_sort(area_links, {}, [](const auto& entry) {
      return std::pair(entry.second->source, entry.second->target);
    });
  }
  std::vector<Link> links;
  for (const auto& [area, link] : area_links) {
    if (links.empty() || links.back().source != link->source ||
        links.back().target != link->target) {
      links.push_back({link->source, link->target, link->weight, false});
    }
    add_area_link(area, *link, links.back());
  }
  const auto first_up = std::ranges::find_if(links, &Link::is_up);
  const auto is_flat = [&](const Link& link) {
    return !link.is_up ||
           (std::ranges::equal(link.areas, first_up->areas, {}, &LinkArea::area, &LinkArea::area) &&
            std::ranges::all_of(
                link.areas, [&](const LinkArea& entry) { return entry.weight == link.weight; }));
  };
  if (std::ranges::all_of(links, is_flat)) {
    for (Link& link : links) link.areas = std::vector<LinkArea>();
  }
  return links;
}

}  // namespace flowstitch
