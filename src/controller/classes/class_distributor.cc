#include "controller/classes/class_distributor.h"

#include <algorithm>
#include <functional>

namespace flowstitch::controller {

ClassDistributor::ClassDistributor(const ControllerConfig& config, const RouterTracker& routers,
                                   Transport& transport)
    : config_(config),
      routers_(routers),
      transport_(transport),
      router_tables_(config.get_router_count()) {}

void ClassDistributor::offer_table(const ClassTable& table) {
  pb::Assignment assignment;
  pb::ClassTableContent& content = *assignment.mutable_class_table();
  content.set_buckets(table.encode_buckets());
  offered_id_ =
      std::max<uint64_t>(std::hash<std::string>()(content.buckets()), kEmptyClassTableId + 1);
  content.set_id(offered_id_);
  messages_.insert_or_assign(offered_id_, make_message(Channel::kControl, assignment));
}

void ClassDistributor::handle_report(int64_t now_us, RouterId router,
                                     const pb::RouterReport& report) {
  RouterTables& tables = router_tables_[router];
  tables.ids.assign(report.class_table_ids().begin(), report.class_table_ids().end());
  const NodeId destination{Role::kRouter, router};
  if (std::ranges::count(tables.ids, tables.last_sent_id) > 0) tables.last_send_us = 0;
  for (const auto& [id, message] : messages_) {
    if (std::ranges::count(tables.ids, id) > 0 || transport_.get_queued_bytes(destination) > 0 ||
        !has_elapsed(now_us, tables.last_send_us, config_.timing.epoch_us / 4)) {
      continue;
    }
    tables.last_sent_id = id;
    tables.last_send_us = now_us;
    transport_.send_message(destination, message);
  }
}

bool ClassDistributor::is_table_delivered(int64_t now_us, uint64_t id) const {
  for (RouterId router = 0; router < router_tables_.size(); ++router) {
    if (routers_.is_reporting(now_us, router) &&
        std::ranges::count(router_tables_[router].ids, id) == 0)
      return false;
  }
  return id != kNoClassTableId;
}

pb::ClassTableSchedule ClassDistributor::choose_schedule(int64_t now_us, int64_t delivery_us,
                                                         const VersionPointer& newest) {
  const uint64_t initial_id = config_.uses_address_classes ? kEmptyClassTableId : kNoClassTableId;
  pb::ClassTableSchedule schedule;
  schedule.set_next_id(initial_id);
  if (!newest) return schedule;
  schedule = newest->get_info().class_tables();
  std::erase_if(messages_, [&](const auto& entry) {
    return entry.first != offered_id_ && entry.first != schedule.id() &&
           entry.first != schedule.next_id();
  });
  // Routers with late clocks or queued packets need the former table for a little longer.
  const Timing& timing = config_.timing;
  const int64_t margin_us = timing.epoch_us / 8;
  if (timing.get_epoch(now_us - margin_us) < schedule.next_epoch()) return schedule;

  uint64_t id =
      config_.uses_address_classes ? std::max(schedule.next_id(), initial_id) : initial_id;
  if (is_table_delivered(now_us, offered_id_)) id = offered_id_;
  if (id == schedule.next_id() || !routers_.confirms_clock(now_us)) return schedule;
  schedule.set_id(schedule.next_id());
  schedule.set_next_id(id);
  schedule.set_next_epoch(timing.get_epoch(now_us + delivery_us + margin_us) + 1);
  return schedule;
}

}  // namespace flowstitch::controller
