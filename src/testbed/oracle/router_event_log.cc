#include "testbed/oracle/router_event_log.h"

#include <nlohmann/json.hpp>

namespace flowstitch::testbed {

RouterEventLog::RouterEventLog(const std::string& path, const Deployment& deployment)
    : deployment_(deployment), file_(path, std::ios::in | std::ios::app) {}

size_t RouterEventLog::count_recording_routers() {
  read_new_events();
  return recording_routers_.size();
}

std::map<SavedBatchId, uint64_t> RouterEventLog::list_saved_batches(Epoch first_epoch,
                                                                    size_t epoch_count) {
  read_new_events();
  std::map<SavedBatchId, uint64_t> batches;
  for (const auto& [id, record_count] : record_counts_) {
    const auto& [epoch, router, name] = id;
    if (epoch < first_epoch || epoch >= first_epoch + epoch_count) continue;
    batches[{epoch - first_epoch, router, name}] = record_count;
  }
  return batches;
}

void RouterEventLog::read_new_events() {
  file_.clear();
  for (std::string text; std::getline(file_, text);) {
    partial_line_ += text;
    if (file_.eof()) return;
    const auto event = nlohmann::json::parse(std::exchange(partial_line_, {}));
    const RouterId router = deployment_.get_router_id(event.at("router").get<std::string>());
    if (event.at("event") == "recording") recording_routers_.insert(router);
    if (event.at("event") == "saved") {
      record_counts_[{event.at("epoch").get<Epoch>(), router,
                      event.at("batch").get<std::string>()}] = event.at("record_count");
    }
  }
}

}  // namespace flowstitch::testbed
