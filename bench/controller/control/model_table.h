#pragma once

#include <functional>
#include <unordered_map>
#include <vector>

#include "common/base/hash_ranges.h"
#include "common/protocol/control.pb.h"
#include "router/sampling/range_eviction.h"

namespace flowstitch::controller {

struct ModelPacket {
  int64_t time_us = 0;
  uint32_t flow_index = 0;  // Among the flows of the epoch.
  uint32_t position = 0;    // In the hash space.
  uint32_t priority = 0;    // For shedding.
};

// One router's table without counters. It admits, sheds and erases records as a router does, except
// that it has no reserve for large flows.
class ModelTable {
 public:
  ModelTable(const Timing& timing, uint32_t record_budget)
      : timing_(timing),
        record_budget_(record_budget),
        range_eviction_policy_(timing, record_budget) {}

  void accept_assignment(int64_t now_us, const pb::Assignment& message);
  // Starts the versions whose cutover is the next boundary, if that is at most a guard interval
  // away.
  void start_due_versions(int64_t now_us);
  // `is_first` marks the flow's first packet at this router in the epoch, and `is_new` a flow that
  // the router did not see in the preceding epoch. Returns true if the context owns the packet.
  bool add_packet(const ModelPacket& packet, uint32_t hops, bool is_first, bool is_new);
  bool has_overflowed() const { return has_overflowed_; }
  double get_retained_share() const { return compute_hash_share({{0, priority_limit_}}); }
  // One bit for each 64th of the epoch from `start_us` in which a report would count the hash.
  uint64_t find_recorded_times(int64_t start_us, uint32_t hops, uint32_t position) const;
  // Empties the table, and returns the flow index of each record.
  std::vector<uint32_t> close_epoch();
  pb::RouterLoad make_load(int64_t now_us) const;

 private:
  struct ContextState {
    HashRanges required_ranges;
    HashRanges recorded_ranges;  // Includes those of deactivated versions.
    HashRanges evicted_ranges;
    uint64_t flow_count = 0;
    uint64_t new_flow_count = 0;
  };
  struct Record {
    ModelPacket first_packet;
    uint32_t hops = 0;
    bool is_optional = false;

    uint64_t get_key() const { return uint64_t{hops} << 32 | first_packet.flow_index; }
    bool operator<(const Record& other) const {
      return first_packet.priority < other.first_packet.priority;
    }
  };

  void erase_records(const std::function<bool(const Record&)>& matches);
  void revoke_inactive_ranges();
  std::vector<router::EvictableRecord> list_records(const router::RangesByHops& ranges) const;
  void evict_moved_ranges(int64_t now_us);

  Timing timing_;
  uint32_t record_budget_;
  router::RangeEvictionPolicy range_eviction_policy_;
  router::RouterAssignment received_;
  router::RouterAssignment assignment_;  // The part of received_ that has started.
  // By version. A period ends at its deactivation only if the table revokes it.
  std::map<uint32_t, int64_t> deactivation_times_us_;
  std::map<uint32_t, int64_t> end_times_us_;
  std::vector<router::ReceivedVersion> epoch_versions_;
  std::unordered_map<uint32_t, ContextState> contexts_;
  std::vector<Record> records_;                          // A heap.
  std::unordered_map<uint64_t, int64_t> last_times_us_;  // By Record::get_key().
  uint64_t priority_limit_ = kHashSpaceSize;
  bool has_inactive_ranges_ = false;
  bool has_overflowed_ = false;
};

}  // namespace flowstitch::controller
