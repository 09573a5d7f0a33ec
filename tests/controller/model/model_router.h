#pragma once

#include <map>
#include <random>
#include <span>

#include "common/protocol/control.h"
#include "controller/planner/planner.h"

namespace flowstitch::controller {

// Follows control.proto like a router, but counts expected flows instead of recording packets.
class ModelRouter {
 public:
  ModelRouter(const Timing& timing, RouterId id, uint32_t record_budget, uint64_t incarnation);

  // Returns true if the versions changed.
  bool accept_assignment(const pb::Assignment& assignment);

  // Adds the flows of [begin_us, end_us), which must lie within one epoch. Of `steady_loads`, a
  // fixed share continues from the preceding epoch; `surge_loads` are all new flows.
  void add_traffic(int64_t begin_us, int64_t end_us, std::span<const ContextLoad> steady_loads,
                   std::span<const ContextLoad> surge_loads, std::mt19937_64& random);

  pb::RouterReport make_report(bool has_load);

  HashRanges get_ranges(Context context) const;
  bool has_ranges() const { return !ranges_.empty(); }
  uint64_t get_incarnation() const { return report_.incarnation(); }
  uint32_t get_oldest_version() const { return report_.oldest_version(); }
  uint32_t get_newest_version() const { return report_.newest_version(); }
  const pb::HashKeySchedule& get_hash_keys() const { return hash_keys_; }
  double get_shed_count() const { return shed_count_; }
  // As after a restart in an epoch whose budget the previous process has used.
  void exhaust_budget() { is_budget_exhausted_ = true; }
  void set_ignores_assignments(bool ignores) { ignores_assignments_ = ignores; }
  // Replaces a key with the same id.
  void add_hash_key(uint32_t key_id, uint32_t key_check = 0);

 private:
  struct Counts {
    uint64_t flow_count = 0;
    uint64_t new_flow_count = 0;
    double active_flow_count = 0;
    double flows_per_us = 0;  // In the last call of add_traffic.
  };

  Timing timing_;
  RouterId id_;
  uint32_t record_budget_;
  pb::RouterReport report_;
  pb::HashKeySchedule hash_keys_;
  std::map<uint32_t, uint32_t> key_checks_;  // By key id.
  std::map<uint32_t, std::vector<ContextRanges>> versions_;
  std::map<Context, HashRanges> ranges_;  // The union of versions_.
  std::map<Context, Counts> counts_;
  bool is_budget_exhausted_ = false;
  bool ignores_assignments_ = false;
  Epoch first_epoch_ = 0;
  int64_t time_us_ = 0;
  double offered_count_ = 0;
  double shed_count_ = 0;
};

}  // namespace flowstitch::controller
