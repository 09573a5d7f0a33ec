#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <unordered_map>

#include "common/base/file_descriptor.h"
#include "router/live/capture_program.h"
#include "router/live/interface_map.h"

namespace flowstitch::router {

// Keeps the capture filter on every interface of the network namespace that is not ignored, while
// interfaces and filters come and go. Destruction detaches the filters.
class InterfaceMonitor {
 public:
  // `program` must outlive the monitor. Throws Error if a filter cannot be attached.
  InterfaceMonitor(InterfaceMap map, const CaptureProgram& program);
  InterfaceMonitor(const InterfaceMonitor&) = delete;
  InterfaceMonitor& operator=(const InterfaceMonitor&) = delete;
  ~InterfaceMonitor() { detach_filters(); }

  // Applies the kernel's pending change notifications. Returns false if a packet may have left
  // through an interface without the filter since the previous call.
  bool maintain_filters(int64_t now_us);

  // The neighbor behind an interface at `time_us`: kNoRouter if it is external, nothing if it is
  // unknown. Logs the first use of an unlisted interface.
  std::optional<RouterId> find_neighbor(int interface_index, int64_t time_us);

 private:
  struct Interface {
    std::string name;
    InterfaceRole role;
    int64_t role_since_us = 0;
    std::optional<int64_t> removed_us;  // The entry stays for the packets that are still queued.
    uint32_t program_id = 0;            // 0 while it has no filter.
    std::string attach_error;
    bool is_use_logged = false;
  };

  struct Notifications {
    bool has_change = false;
    bool has_unverifiable_interface = false;  // One that is gone may have lacked its filter.
  };

  Notifications read_notifications();
  bool scan_interfaces(int64_t now_us);
  void attach_filter(int interface_index, bool is_ethernet, Interface& interface);
  void detach_filters();

  const InterfaceMap map_;
  const CaptureProgram& program_;
  FileDescriptor notification_socket_;
  std::unordered_map<int, Interface> interfaces_;  // By interface index.
  bool has_attach_error_ = false;
  int64_t scan_us_ = 0;
};

}  // namespace flowstitch::router
