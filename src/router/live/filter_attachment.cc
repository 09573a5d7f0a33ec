#include "router/live/filter_attachment.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "common/base/error.h"
#include "common/base/file_descriptor.h"

namespace flowstitch::router {
namespace {

// The first priority, because a filter that gives a verdict hides the packet from later ones.
constexpr uint32_t kFilterPriority = 1;
constexpr uint32_t kFilterHandle = 0xF105;

// In the order of FilterPrograms.
constexpr std::array kAttachPoints = {BPF_TC_EGRESS, BPF_TC_INGRESS};
// BPF_TCX_EGRESS, BPF_TCX_INGRESS and BPF_F_BEFORE, which the headers of Linux 6.1 lack.
constexpr std::array kTcxAttachTypes = {47, 46};
constexpr uint32_t kTcxFirstFlag = 1 << 3;

bpf_tc_hook make_hook(int interface_index, bpf_tc_attach_point point) {
  bpf_tc_hook hook;
  memset(&hook, 0, sizeof(hook));  // libbpf requires the padding to be zero.
  hook.sz = sizeof(hook);
  hook.ifindex = interface_index;
  hook.attach_point = point;
  return hook;
}

bpf_tc_opts make_filter() {
  bpf_tc_opts filter;
  memset(&filter, 0, sizeof(filter));
  filter.sz = sizeof(filter);
  filter.handle = kFilterHandle;
  filter.priority = kFilterPriority;
  return filter;
}

uint32_t query_filter(const bpf_tc_hook& hook) {
  bpf_tc_opts filter = make_filter();
  return bpf_tc_query(&hook, &filter) == 0 ? filter.prog_id : 0;
}

void detach_classic_filters(int interface_index) {
  for (const bpf_tc_attach_point point : {BPF_TC_INGRESS, BPF_TC_EGRESS}) {
    const bpf_tc_hook hook = make_hook(interface_index, point);
    const bpf_tc_opts filter = make_filter();
    bpf_tc_detach(&hook, &filter);
  }
}

// Returns the program's id.
uint32_t attach_classic_filter(bpf_tc_hook hook, int program) {
  if (bpf_tc_hook_create(&hook) != 0 && errno != EEXIST) {
    throw Error("cannot add the clsact qdisc: {}", strerror(errno));
  }
  bpf_tc_opts filter = make_filter();
  filter.flags = BPF_TC_F_REPLACE;
  filter.prog_fd = program;
  if (const int result = bpf_tc_attach(&hook, &filter); result != 0) {
    detach_classic_filters(hook.ifindex);
    throw Error("cannot add an {} filter with priority {}: {}",
                hook.attach_point == BPF_TC_EGRESS ? "egress" : "ingress", kFilterPriority,
                strerror(-result));
  }
  return filter.prog_id;
}

struct ClassicAttachment final : FilterAttachment {
  ~ClassicAttachment() override {
    if (is_attached()) detach_classic_filters(interface_index);
  }

  bool is_attached() const override {
    return std::ranges::equal(kAttachPoints, program_ids, {}, [this](bpf_tc_attach_point point) {
      return query_filter(make_hook(interface_index, point));
    });
  }

  int interface_index = 0;
  std::array<uint32_t, 2> program_ids{};
};

struct TcxAttachment final : FilterAttachment {
  bool is_attached() const override {
    return std::ranges::all_of(links, [](const FileDescriptor& link) {
      bpf_link_info information;
      memset(&information, 0, sizeof(information));
      uint32_t size = sizeof(information);
      // The interface of a tcx link has the offset of that of an XDP link.
      return bpf_obj_get_info_by_fd(link.get(), &information, &size) == 0 &&
             information.xdp.ifindex != 0;
    });
  }

  std::array<FileDescriptor, 2> links;
};

}  // namespace

std::unique_ptr<FilterAttachment> attach_tcx_filters(int interface_index,
                                                     const FilterPrograms& programs) {
  auto attachment = std::make_unique<TcxAttachment>();
  bpf_link_create_opts options;
  memset(&options, 0, sizeof(options));
  options.sz = sizeof(options);
  options.flags = kTcxFirstFlag;
  for (size_t index = 0; index < programs.size(); ++index) {
    const int link =
        bpf_link_create(programs[index], interface_index,
                        static_cast<bpf_attach_type>(kTcxAttachTypes[index]), &options);
    if (link < 0) return nullptr;
    attachment->links[index] = FileDescriptor(link);
  }
  detach_classic_filters(interface_index);  // An earlier process may have left them.
  return attachment;
}

std::unique_ptr<FilterAttachment> attach_classic_filters(int interface_index,
                                                         const FilterPrograms& programs) {
  auto attachment = std::make_unique<ClassicAttachment>();
  attachment->interface_index = interface_index;
  for (size_t index = 0; index < programs.size(); ++index) {
    attachment->program_ids[index] =
        attach_classic_filter(make_hook(interface_index, kAttachPoints[index]), programs[index]);
  }
  // The ingress qdisc accepts an egress filter, but takes it for an ingress filter.
  if (!attachment->is_attached()) {
    detach_classic_filters(interface_index);
    throw Error("it has the ingress qdisc, which must be replaced by clsact");
  }
  return attachment;
}

}  // namespace flowstitch::router
