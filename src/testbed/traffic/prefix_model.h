// Destination addresses that follow from a flow's egress router. See docs/testbed.md.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/flow/record.h"
#include "testbed/traffic/flow_model.h"

namespace flowstitch::testbed {

struct Destination {
  IpAddress address{};
  bool is_ipv6 = false;
  bool has_one_egress = false;  // All flows of the run to its prefix leave at the same router.
};

class PrefixModel {
 public:
  // `scenario` must outlive the model.
  explicit PrefixModel(const Scenario& scenario);

  // `cohort` must contain the connection, and a demand must have `egress` as its target.
  Destination select_destination(const FlowModel::Cohort& cohort, uint64_t connection_id,
                                 RouterId egress) const;
  // An IPv4 address in a prefix that has other traffic and leaves only at `egress`, if it finds
  // one.
  std::optional<Destination> select_victim(uint64_t seed, RouterId egress) const;

 private:
  // Prefixes with consecutive numbers, by descending traffic.
  struct PrefixPool {
    uint32_t first_number = 0;
    uint32_t size = 0;
  };

  struct EgressPools {
    PrefixPool own;
    PrefixPool shared;   // With other egress routers.
    PrefixPool partner;  // A prefix that moves is exchanged for the one of its rank in this pool.
    PrefixPool idle;     // Only surges use it.
  };

  Destination select_routed_destination(size_t epoch_index, uint64_t random, RouterId egress) const;
  Destination make_destination(uint32_t prefix_number, uint64_t random, bool has_one_egress) const;

  const Scenario& scenario_;
  uint64_t seed_;
  std::vector<EgressPools> pools_;  // Indexed by RouterId.
  PrefixPool anycast_pool_;         // Each has one busy address, which leaves at every egress.
};

}  // namespace flowstitch::testbed
