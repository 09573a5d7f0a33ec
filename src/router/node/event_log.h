#pragma once

#include <string>

#include "common/base/file_descriptor.h"
#include "common/protocol/object.h"

namespace flowstitch::router {

// An append-only JSON Lines file that lets an observer check a router against the collectors.
// Each line is a single write, so several routers may share the file. See
// docs/internals/router.md.
class EventLog {
 public:
  // Throws InputError if `path` cannot be opened.
  EventLog(const std::string& path, const std::string& router_name);

  void log_recording_start(int64_t time_us, uint32_t version) const;
  void log_saved_batch(const ObjectId& id, uint32_t record_count) const;

 private:
  void append_event(std::string_view event, const std::string& fields) const;

  FileDescriptor descriptor_;
  std::string quoted_router_name_;
};

}  // namespace flowstitch::router
