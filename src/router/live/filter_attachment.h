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

// Linux has tcx from 6.6 on, and its hooks take half the time of the clsact qdisc's. But attaching
// or detaching a tcx filter waits for an RCU grace period, about 20 ms, under the kernel's global
// network lock. So only this many interfaces use tcx (journal/changing-ports.md).
inline constexpr size_t kMaxTcxInterfaceCount = 12;

// Where a filter goes. Both preferences use the other hook if theirs refuses the filter.
enum class FilterHook : uint8_t { kPreferTcx, kPreferClassic, kOnlyClassic };

inline FilterHook choose_hook(bool uses_classic_tc, size_t tcx_interface_count) {
  if (uses_classic_tc) return FilterHook::kOnlyClassic;
  return tcx_interface_count < kMaxTcxInterfaceCount ? FilterHook::kPreferTcx
                                                     : FilterHook::kPreferClassic;
}

// An eBPF program on a tc hook.
class FilterAttachment {
 public:
  // `program` is a descriptor that must outlive this object. Without a `pin_path`, destruction
  // detaches the filter. With one, the filter stays, and may be attached from an earlier process.
  FilterAttachment(const FilterLocation& location, int program, std::string pin_path = {});
  ~FilterAttachment();

  // False once another program has removed or replaced the filter.
  bool is_attached() const;
  bool uses_tcx() const { return link_.get() >= 0; }
  // Throws Error.
  void attach_filter(FilterHook hook);
  void detach_filter();

 private:
  // Returns false if the kernel refuses.
  bool try_attach_link();
  void remove_link();

  FilterLocation location_;
  int program_;
  std::string pin_path_;
  FileDescriptor link_;  // Only with tcx.
};

// Removes the filter of any program from the clsact qdisc.
void detach_classic_filter(const FilterLocation& location);

}  // namespace flowstitch::router
