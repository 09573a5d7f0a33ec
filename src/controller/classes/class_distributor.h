// Sends class tables to the routers, and schedules a table once all of them hold it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/flow/class_table.h"
#include "common/protocol/state_machine.h"
#include "common/versions/version.h"
#include "controller/rollout/router_tracker.h"

namespace flowstitch::controller {

// The part of the hash space for which a version has ranges.
enum class RangeLayout : uint8_t {
  kPlain,         // Without address classes.
  kDefaultClass,  // A plain plan, scaled to the band of the default class. For the empty table.
  kAllClasses,
};

RangeLayout get_range_layout(const pb::VersionInfo& info);

// What a leader knows when it proposes a version.
struct RolloutState {
  int64_t now_us = 0;
  int64_t delivery_us = 0;
  std::span<const VersionPointer> versions;  // The unreleased ones, ascending.
  bool has_frozen_router = false;
};

class ClassDistributor {
 public:
  // The references must outlive the distributor.
  ClassDistributor(const ControllerConfig& config, const RouterTracker& routers,
                   Transport& transport);

  bool is_table_due(const RolloutState& state) const;
  void offer_table(int64_t now_us, const ClassTable& table);
  // Sends `router` a table that it lacks. `newest` is the schedule of the newest version.
  void send_missing_table(int64_t now_us, RouterId router, const pb::ClassTableSchedule& newest);
  // The schedule of the next version. If it is a new one, its first_version is 0.
  pb::ClassTableSchedule choose_schedule(const RolloutState& state) const;

 private:
  struct Transmission {
    uint64_t id = kNoClassTableId;
    int64_t time_us = 0;
  };

  bool holds_table(RouterId router, uint64_t id) const;
  bool is_offer_delivered(int64_t now_us) const;
  bool has_switch_passed(int64_t now_us, const pb::ClassTableSchedule& schedule) const;

  const ControllerConfig& config_;
  const RouterTracker& routers_;
  Transport& transport_;
  std::map<uint64_t, Message> messages_;  // By table id.
  uint64_t offered_id_ = kNoClassTableId;
  int64_t offer_us_ = 0;
  int64_t offer_interval_us_ = 0;
  std::vector<std::optional<Transmission>> unacknowledged_;  // Indexed by RouterId.
};

}  // namespace flowstitch::controller
