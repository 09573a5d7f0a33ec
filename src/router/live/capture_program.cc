#include "router/live/capture_program.h"

#include <bpf/libbpf.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <string>

#include "common/base/error.h"

namespace flowstitch::router {
namespace {

constexpr uint64_t kDefaultRingBytes = 896 << 10;
constexpr uint64_t kMinRingBytes = 4 << 10;    // Every size is a multiple of this.
constexpr uint64_t kMaxRingBytes = 256 << 20;  // The verifier refuses greater offsets.

}  // namespace

CaptureProgram::CaptureProgram(std::optional<uint32_t> buffer_kib)
    : object_(open_capture_object()), drop_tracepoint_(nullptr, bpf_link__destroy) {
  const int cpu_count = libbpf_num_possible_cpus();
  if (cpu_count <= 0) throw Error("cannot count the CPUs: {}", strerror(-cpu_count));
  const uint64_t requested_size =
      buffer_kib ? (uint64_t{*buffer_kib} << 10) / cpu_count : kDefaultRingBytes;
  const uint64_t ring_size =
      std::clamp(requested_size + kMinRingBytes - 1, kMinRingBytes, kMaxRingBytes) / kMinRingBytes *
      kMinRingBytes;
  load_object(cpu_count, ring_size);
  drop_tracepoint_.reset(
      bpf_program__attach(bpf_object__find_program_by_name(object_.get(), "capture_drop")));
  if (!drop_tracepoint_)
    throw Error("cannot attach to the kfree_skb tracepoint: {}", strerror(errno));
  ring_states_ = map_bpf_array(bpf_object__find_map_fd_by_name(object_.get(), "ring_states"), 0,
                               cpu_count * sizeof(CaptureRingState));
  const int rings_descriptor = bpf_object__find_map_fd_by_name(object_.get(), "rings");
  for (CaptureRingState& state :
       std::span(reinterpret_cast<CaptureRingState*>(ring_states_.get()), cpu_count)) {
    rings_.emplace_back(state, rings_descriptor, rings_.size(), ring_size);
  }
}

void CaptureProgram::load_object(uint32_t cpu_count, uint32_t ring_size) {
  const auto resize_map = [&](const char* name, uint32_t value_size) {
    bpf_map* map = bpf_object__find_map_by_name(object_.get(), name);
    return bpf_map__set_max_entries(map, cpu_count) == 0 &&
           bpf_map__set_value_size(map, value_size) == 0;
  };
  const CaptureSettings settings{ring_size - 1, read_namespace_cookie()};
  bpf_map* constants = bpf_object__find_map_by_name(object_.get(), ".rodata");
  if (!resize_map("ring_states", sizeof(CaptureRingState)) ||
      !resize_map("rings", ring_size + kRingOverhangBytes) ||
      bpf_map__set_initial_value(constants, &settings, sizeof(settings)) != 0) {
    throw Error("cannot configure the capture program: {}", strerror(errno));
  }
  load_bpf_object(*object_);
}

int CaptureProgram::find_program(const std::string& name) const {
  return bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name.c_str()));
}

}  // namespace flowstitch::router
