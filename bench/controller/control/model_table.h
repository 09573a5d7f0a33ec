#pragma once

#include <map>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "common/base/context.h"
#include "common/protocol/control.pb.h"

namespace flowstitch::controller {

struct ModelPacket {
  int64_t time_us = 0;
  uint32_t flow_index = 0;  // Among the flows of the epoch.
  uint32_t position = 0;    // In the hash space.
  uint32_t priority = 0;    // For shedding.
};

// One router's table without counters. It admits, sheds and erases records as a router does.
class ModelTable {
 public:
  explicit ModelTable(uint32_t record_budget) : record_budget_(record_budget) {}

  void set_ranges(const std::map<Context, HashRanges>& ranges, int64_t release_us);
  // `is_first` marks the flow's first packet at this router in the epoch, and `is_new` a flow that
  // the router did not see in the preceding epoch.
  void add_packet(const ModelPacket& packet, uint32_t hops, bool is_first, bool is_new);
  // Empties the table, and returns the flow index of each record.
  std::vector<uint32_t> close_epoch();
  pb::RouterLoad make_load(int64_t now_us) const;

 private:
  struct ContextState {
    HashRanges required_ranges;
    HashRanges recorded_ranges;  // Includes those of released versions.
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

  void revoke_released_ranges();

  uint32_t record_budget_;
  std::unordered_map<uint32_t, ContextState> contexts_;
  std::vector<Record> records_;  // A heap.
  std::unordered_set<uint64_t> record_keys_;
  uint64_t priority_limit_ = kHashSpaceSize;
  bool has_released_ranges_ = false;
};

}  // namespace flowstitch::controller
