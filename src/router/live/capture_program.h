#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "router/live/capture_ring.h"

struct bpf_object;

namespace flowstitch::router {

// The program ids of an interface's egress and ingress filters; 0 for a missing one.
using FilterIds = std::array<uint32_t, 2>;

// The loaded eBPF programs of capture.bpf.c, their rings and their tc filters.
class CaptureProgram {
 public:
  // Divides `buffer_kib` among the CPUs; the default is 1 MiB for each. Throws Error.
  explicit CaptureProgram(std::optional<uint32_t> buffer_kib);

  // Adds both filters, or replaces those that an earlier process left. Throws Error.
  FilterIds attach_filters(int interface_index, bool is_ethernet) const;

  std::span<CaptureRing> get_rings() { return rings_; }

 private:
  void load_object(uint32_t cpu_count, uint32_t ring_size);

  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
  std::shared_ptr<uint8_t> ring_states_;
  std::vector<CaptureRing> rings_;
};

FilterIds query_capture_filters(int interface_index);
void detach_capture_filters(int interface_index);

}  // namespace flowstitch::router
