// Sends class tables to the routers, and schedules a table once all of them hold it.
#pragma once

#include <map>
#include <vector>

#include "common/flow/class_table.h"
#include "common/protocol/state_machine.h"
#include "common/versions/version.h"
#include "controller/rollout/router_tracker.h"

namespace flowstitch::controller {

class ClassDistributor {
 public:
  // The references must outlive the distributor.
  ClassDistributor(const ControllerConfig& config, const RouterTracker& routers,
                   Transport& transport);

  void offer_table(const ClassTable& table);
  // Sends the router a table that it lacks. Only the leader calls it.
  void handle_report(int64_t now_us, RouterId router, const pb::RouterReport& report);
  // The schedule for the successor of `newest`, which is null before the first version.
  pb::ClassTableSchedule choose_schedule(int64_t now_us, int64_t delivery_us,
                                         const VersionPointer& newest);

 private:
  struct RouterTables {
    std::vector<uint64_t> ids;
    uint64_t last_sent_id = kNoClassTableId;
    int64_t last_send_us = 0;
  };

  bool is_table_delivered(int64_t now_us, uint64_t id) const;

  const ControllerConfig& config_;
  const RouterTracker& routers_;
  Transport& transport_;
  std::map<uint64_t, Message> messages_;  // By table id.
  uint64_t offered_id_ = kNoClassTableId;
  std::vector<RouterTables> router_tables_;
};

}  // namespace flowstitch::controller
