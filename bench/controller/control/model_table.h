#pragma once

#include <functional>
#include <map>
#include <span>
#include <unordered_map>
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

  void set_ranges(const std::map<Context, HashRanges>& ranges,
                  std::span<const ContextRanges> oldest_ranges, int64_t release_us);
  // `is_first` marks the flow's first packet at this router in the epoch, and `is_new` a flow that
  // the router did not see in the preceding epoch.
  bool add_packet(const ModelPacket& packet, uint32_t hops, bool is_first, bool is_new);
  // Empties the table, and returns the flow index of each record.
  std::vector<uint32_t> close_epoch();
  pb::RouterLoad make_load(int64_t now_us) const;
  bool was_full() const { return has_withdrawn_ || priority_limit_ < kHashSpaceSize; }

  std::vector<uint8_t>* record_counts = nullptr;
  std::span<const ContextRanges> newest_ranges;
  int64_t now_us = 0;
  int64_t epoch_start_us = 0;
  int64_t cutover_us = 0;

 private:
  struct ContextState {
    HashRanges required_ranges;
    HashRanges recorded_ranges;  // Includes those of released versions.
    HashRanges oldest_ranges;
    HashRanges newest_ranges;
    HashRanges base_ranges;
    HashRanges epoch_ranges;
    HashRanges withdrawn_ranges;
    uint64_t flow_count = 0;
    uint64_t new_flow_count = 0;
  };
  struct Record {
    ModelPacket first_packet;
    uint32_t hops = 0;
    bool is_optional = false;
    bool is_gained = false;
    bool is_repeat = false;
    int64_t release_us = INT64_MAX;
    bool is_pending = false;
    int64_t cutover_us = 0;
    int64_t lost_us = 0;

    uint64_t get_key() const { return uint64_t{hops} << 32 | first_packet.flow_index; }
    bool operator<(const Record& other) const {
      return first_packet.priority < other.first_packet.priority;
    }
  };

  void revoke_released_ranges(uint64_t min_position = 0);
  void erase_records(const std::function<bool(const Record&)>& matches);
  void make_room();
  void withdraw_lost_ranges();
  void withdraw_gained_ranges(bool Record::*is_candidate, bool& has_ranges);
  void withdraw_duplicate_slices();
  size_t get_step_count() const { return record_budget_ / 64 + 1; }

  uint32_t record_budget_;
  std::unordered_map<uint32_t, ContextState> contexts_;
  std::vector<Record> records_;  // A heap.
  std::unordered_map<uint64_t, int64_t> last_times_us_;
  uint64_t priority_limit_ = kHashSpaceSize;
  bool has_released_ranges_ = false;
  bool has_gained_ranges_ = false;
  bool has_pending_ranges_ = false;
  int64_t last_release_us_ = 0;
  bool has_lost_ranges_ = false;
  bool has_withdrawn_ = false;
  size_t scan_delay_ = 0;
};

}  // namespace flowstitch::controller
