#include "router/live/filter_attachment.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include <cerrno>
#include <cstring>
#include <utility>

#include "common/base/error.h"

namespace flowstitch::router {
namespace {

// The first priority, because a filter that gives a verdict hides the packet from later ones.
constexpr uint32_t kFilterPriority = 1;

// BPF_TCX_EGRESS, BPF_TCX_INGRESS and BPF_F_BEFORE, which the headers of Linux 6.1 lack.
constexpr int kTcxEgressType = 47;
constexpr int kTcxIngressType = 46;
constexpr uint32_t kTcxFirstFlag = 1 << 3;

bpf_tc_hook make_hook(const FilterLocation& location) {
  bpf_tc_hook hook;
  memset(&hook, 0, sizeof(hook));  // libbpf requires the padding to be zero.
  hook.sz = sizeof(hook);
  hook.ifindex = location.interface_index;
  hook.attach_point = location.is_egress ? BPF_TC_EGRESS : BPF_TC_INGRESS;
  return hook;
}

bpf_tc_opts make_filter(const FilterLocation& location) {
  bpf_tc_opts filter;
  memset(&filter, 0, sizeof(filter));
  filter.sz = sizeof(filter);
  filter.handle = location.handle;
  filter.priority = kFilterPriority;
  return filter;
}

// Returns the id of the filter's program, or 0.
uint32_t query_classic_filter(const FilterLocation& location) {
  const bpf_tc_hook hook = make_hook(location);
  bpf_tc_opts filter = make_filter(location);
  return bpf_tc_query(&hook, &filter) == 0 ? filter.prog_id : 0;
}

void attach_classic_filter(const FilterLocation& location, int program) {
  bpf_tc_hook hook = make_hook(location);
  if (bpf_tc_hook_create(&hook) != 0 && errno != EEXIST) {
    throw Error("cannot add the clsact qdisc: {}", strerror(errno));
  }
  bpf_tc_opts filter = make_filter(location);
  filter.flags = BPF_TC_F_REPLACE;
  filter.prog_fd = program;
  if (const int result = bpf_tc_attach(&hook, &filter); result != 0) {
    throw Error("cannot add an {} filter with priority {}: {}",
                location.is_egress ? "egress" : "ingress", kFilterPriority, strerror(-result));
  }
  // The ingress qdisc accepts an egress filter, but takes it for an ingress filter.
  if (location.is_egress &&
      query_classic_filter({location.interface_index, false, location.handle}) == filter.prog_id) {
    detach_classic_filter(location);
    throw Error("it has the ingress qdisc, which must be replaced by clsact");
  }
}

// The result is negative if the kernel refuses.
FileDescriptor create_tcx_link(const FilterLocation& location, int program) {
  bpf_link_create_opts options;
  memset(&options, 0, sizeof(options));
  options.sz = sizeof(options);
  options.flags = kTcxFirstFlag;
  const auto type =
      static_cast<bpf_attach_type>(location.is_egress ? kTcxEgressType : kTcxIngressType);
  return FileDescriptor(bpf_link_create(program, location.interface_index, type, &options));
}

// All fields are 0 if `descriptor` is invalid.
template <typename Information>
Information query_bpf_information(int descriptor) {
  Information information;
  memset(&information, 0, sizeof(information));
  uint32_t size = sizeof(information);
  bpf_obj_get_info_by_fd(descriptor, &information, &size);
  return information;
}

}  // namespace

void detach_classic_filter(const FilterLocation& location) {
  const bpf_tc_hook hook = make_hook(location);
  const bpf_tc_opts filter = make_filter(location);
  bpf_tc_detach(&hook, &filter);
}

FilterAttachment::FilterAttachment(const FilterLocation& location, int program,
                                   std::string pin_path)
    : location_(location),
      program_(program),
      pin_path_(std::move(pin_path)),
      link_(pin_path_.empty() ? -1 : bpf_obj_get(pin_path_.c_str())) {}

FilterAttachment::~FilterAttachment() {
  if (pin_path_.empty()) detach_filter();
}

bool FilterAttachment::is_attached() const {
  // The interface of a tcx link has the offset of that of an XDP link.
  if (link_.get() >= 0) return query_bpf_information<bpf_link_info>(link_.get()).xdp.ifindex != 0;
  return query_classic_filter(location_) == query_bpf_information<bpf_prog_info>(program_).id;
}

void FilterAttachment::attach_filter(FilterHook hook) {
  remove_link();
  if (hook == FilterHook::kPreferTcx && try_attach_link()) return;
  try {
    attach_classic_filter(location_, program_);
  } catch (const Error&) {
    if (hook != FilterHook::kPreferClassic || !try_attach_link()) throw;
  }
}

bool FilterAttachment::try_attach_link() {
  link_ = create_tcx_link(location_, program_);
  if (link_.get() < 0) return false;
  detach_classic_filter(location_);  // An earlier process may have left it.
  if (!pin_path_.empty() && bpf_obj_pin(link_.get(), pin_path_.c_str()) != 0) {
    throw Error("cannot pin the filter as {}: {}", pin_path_, strerror(errno));
  }
  return true;
}

void FilterAttachment::detach_filter() {
  if (link_.get() < 0 && is_attached()) detach_classic_filter(location_);
  remove_link();
}

void FilterAttachment::remove_link() {
  if (!pin_path_.empty()) unlink(pin_path_.c_str());
  link_ = FileDescriptor();
}

}  // namespace flowstitch::router
