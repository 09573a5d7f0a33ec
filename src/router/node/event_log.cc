#include "router/node/event_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::router {

EventLog::EventLog(const std::string& path, const std::string& router_name)
    : descriptor_(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)) {
  if (descriptor_.get() < 0) throw InputError("cannot open {}: {}", path, strerror(errno));
  quoted_router_name_ = nlohmann::json(router_name).dump();
}

void EventLog::log_recording_start(int64_t time_us, uint32_t version) const {
  append_event("recording", fmt::format(R"("version":{},"time_us":{})", version, time_us));
}

void EventLog::log_saved_batch(const ObjectId& id, uint32_t record_count) const {
  append_event("saved", fmt::format(R"("epoch":{},"batch":"{}-{}","record_count":{})", id.epoch,
                                    id.incarnation, id.sequence, record_count));
}

void EventLog::append_event(std::string_view event, const std::string& fields) const {
  const std::string line =
      fmt::format(R"({{"event":"{}","router":{},{}}})", event, quoted_router_name_, fields) + '\n';
  if (write(descriptor_.get(), line.data(), line.size()) != std::ssize(line)) {
    log_warning("cannot append to the event log: {}", strerror(errno));
  }
}

}  // namespace flowstitch::router
