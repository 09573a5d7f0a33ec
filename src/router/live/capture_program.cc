#include "router/live/capture_program.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <poll.h>

#include <cerrno>
#include <cstring>
#include <numeric>
#include <utility>
#include <vector>

#include "common/base/error.h"

asm(".pushsection .rodata\n"
    ".balign 8\n"
    "kCaptureObjectBegin: .incbin \"" BPF_OBJECT_PATH
    "\"\n"
    "kCaptureObjectEnd:\n"
    ".popsection");
extern "C" const char kCaptureObjectBegin[], kCaptureObjectEnd[];

namespace flowstitch::router {
namespace {

// The first priority, because a filter that gives a verdict hides the packet from later ones.
constexpr uint32_t kFilterPriority = 1;
constexpr uint32_t kFilterHandle = 0xF105;

bpf_tc_hook make_hook(int interface_index, bpf_tc_attach_point point = BPF_TC_EGRESS) {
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

}  // namespace

CaptureProgram::CaptureProgram(uint32_t buffer_bytes, RecordHandler handle_record)
    : handle_record_(std::move(handle_record)),
      object_(nullptr, bpf_object__close),
      ring_(nullptr, ring_buffer__free) {
  libbpf_set_print(nullptr);  // It prints a warning for each absent filter and existing qdisc.
  object_.reset(
      bpf_object__open_mem(kCaptureObjectBegin, kCaptureObjectEnd - kCaptureObjectBegin, nullptr));
  bpf_map* records = object_ ? bpf_object__find_map_by_name(object_.get(), "records") : nullptr;
  if (records == nullptr || bpf_map__set_max_entries(records, buffer_bytes) != 0 ||
      bpf_object__load(object_.get()) != 0) {
    if (errno == EACCES) {
      throw Error(
          "this kernel's verifier or security policy refuses the capture program; CAP_PERFMON "
          "relaxes the verifier");
    }
    throw Error("cannot load the capture program: {}; it needs CAP_BPF and CAP_NET_ADMIN",
                strerror(errno));
  }
  records_descriptor_ = bpf_map__fd(records);
  drop_counts_descriptor_ = bpf_object__find_map_fd_by_name(object_.get(), "drop_counts");
  ring_.reset(ring_buffer__new(records_descriptor_, receive_record, this, nullptr));
  if (!ring_) throw Error("cannot map the capture buffer: {}", strerror(errno));
}

uint32_t CaptureProgram::attach_filter(int interface_index, bool is_ethernet) const {
  bpf_tc_hook hook = make_hook(interface_index);
  if (bpf_tc_hook_create(&hook) != 0 && errno != EEXIST) {
    throw Error("cannot add the clsact qdisc: {}", strerror(errno));
  }
  bpf_tc_opts filter = make_filter();
  filter.flags = BPF_TC_F_REPLACE;
  filter.prog_fd = bpf_program__fd(bpf_object__find_program_by_name(
      object_.get(), is_ethernet ? "capture_ethernet" : "capture_raw_ip"));
  if (bpf_tc_attach(&hook, &filter) != 0) {
    throw Error("cannot add an egress filter with priority {}: {}", kFilterPriority,
                strerror(errno));
  }
  // The ingress qdisc accepts an egress filter, but runs it on received packets.
  if (query_filter(make_hook(interface_index, BPF_TC_INGRESS)) == filter.prog_id) {
    detach_capture_filter(interface_index);
    throw Error("it has the ingress qdisc, which must be replaced by clsact");
  }
  return filter.prog_id;
}

int CaptureProgram::receive_record(void* program, void* data, size_t size) {
  const auto headers = std::span(static_cast<uint8_t*>(data), size).subspan(sizeof(CaptureRecord));
  const RecordHandler& handle_record = static_cast<CaptureProgram*>(program)->handle_record_;
  return handle_record(*static_cast<CaptureRecord*>(data), headers) ? 0 : -ECANCELED;
}

bool CaptureProgram::read_records() {
  // libbpf also stops at a record that another CPU is still writing; the map is readable then.
  pollfd request{records_descriptor_, POLLIN};
  return ring_buffer__consume(ring_.get()) >= 0 && poll(&request, 1, 0) == 0;
}

uint64_t CaptureProgram::read_drop_count() const {
  const uint32_t key = 0;
  std::vector<uint64_t> counts(libbpf_num_possible_cpus());
  if (bpf_map_lookup_elem(drop_counts_descriptor_, &key, counts.data()) != 0) {
    throw Error("cannot read the capture drop count: {}", strerror(errno));
  }
  return std::reduce(counts.begin(), counts.end());
}

uint32_t query_capture_filter(int interface_index) {
  return query_filter(make_hook(interface_index));
}

void detach_capture_filter(int interface_index) {
  const bpf_tc_hook hook = make_hook(interface_index);
  const bpf_tc_opts filter = make_filter();
  bpf_tc_detach(&hook, &filter);
}

}  // namespace flowstitch::router
