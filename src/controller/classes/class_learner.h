// Learns from load reports which class each destination prefix belongs to, and how the flows of
// each context divide among the classes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "common/flow/class_table.h"
#include "common/protocol/control.pb.h"
#include "controller/config/controller_config.h"

namespace flowstitch::controller {

using ClassShares = std::array<float, kClassCount>;

// Groups nearby edge routers by k-medoids on link weights. The result is indexed by RouterId, and
// has kDefaultClass for all other routers.
std::vector<AddressClass> cluster_egress_routers(const Topology& topology,
                                                 std::span<const RouterId> edge_routers);

class ClassLearner {
 public:
  explicit ClassLearner(const ControllerConfig& config);

  void add_load(RouterId router, const pb::RouterLoad& load);
  // Returns nothing until routers have reported prefixes for a tenth of an epoch.
  std::optional<ClassTable> build_table(int64_t now_us);

  // The shares total 1. A context without reported flows has all in kDefaultClass.
  ClassShares get_shares(const Context& context) const;
  const std::vector<AddressClass>& get_router_classes() const { return router_classes_; }

 private:
  struct PrefixVote {
    AddressClass address_class = kDefaultClass;
    int8_t score = 0;  // Positive while nearly all of the prefix's flows leave in that class.
  };

  void add_vote(uint64_t prefix_hash, AddressClass address_class);

  int64_t epoch_us_;
  std::vector<AddressClass> router_classes_;
  absl::flat_hash_map<uint64_t, PrefixVote> votes_;
  absl::flat_hash_map<uint64_t, ClassShares> recent_counts_;  // By Context::pack().
  std::optional<int64_t> first_vote_us_;
};

}  // namespace flowstitch::controller
