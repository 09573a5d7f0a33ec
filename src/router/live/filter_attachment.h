#pragma once

#include <cstdint>
#include <string>

#include "common/base/file_descriptor.h"

namespace flowstitch::router {

inline constexpr uint32_t kCaptureFilterHandle = 0xF105;
inline constexpr uint32_t kPortFilterHandle = 0xF106;

struct FilterLocation {
  int interface_index = 0;
  bool is_egress = false;
  uint32_t handle = 0;  // In the clsact qdisc.
};

// An eBPF program on a tc hook.
class FilterAttachment {
 public:
  // `program` is a descriptor that must outlive this object. Without a `pin_path`, destruction
  // detaches the filter. With one, the filter stays, and may be attached from an earlier process.
  FilterAttachment(const FilterLocation& location, int program, std::string pin_path = {});
  ~FilterAttachment();

  // False once another program has removed or replaced the filter.
  bool is_attached() const;
  // Unless `uses_classic_tc`, prefers tcx, which Linux has from 6.6 on, and whose hooks take half
  // the time of the clsact qdisc's. Throws Error.
  void attach_filter(bool uses_classic_tc);
  void detach_filter();

 private:
  void remove_link();

  FilterLocation location_;
  int program_;
  std::string pin_path_;
  FileDescriptor link_;  // Only with tcx.
};

// Removes the filter of any program from the clsact qdisc.
void detach_classic_filter(const FilterLocation& location);

}  // namespace flowstitch::router
