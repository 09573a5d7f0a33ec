#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "common/protocol/routing.pb.h"
#include "common/topology/areas.h"

namespace flowstitch {

// Follows one feed process for each area, and unites the areas.
class LinkStatesMerger {
 public:
  // Returns the state of the whole network if `update` changes it or its position. With several
  // areas, its incarnation and event_count are sums. Throws InputError.
  std::optional<pb::TopologyUpdate> add_update(int64_t now_us, const pb::TopologyUpdate& update,
                                               size_t router_count);

  // Whether `update` comes from the process that its area follows.
  bool is_followed(const pb::TopologyUpdate& update) const;

 private:
  struct Source {
    uint64_t incarnation = 0;
    uint64_t event_count = 0;
    bool is_unobserved = false;
    int64_t heard_us = 0;
    int64_t observed_us = 0;
  };

  bool remove_abandoned_areas(int64_t now_us);

  std::map<AreaId, Source> sources_;
  LinksByArea links_;
};

}  // namespace flowstitch
