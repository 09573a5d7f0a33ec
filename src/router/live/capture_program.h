#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "router/live/bpf_objects.h"
#include "router/live/capture_ring.h"

struct bpf_link;

namespace flowstitch::router {

// The loaded eBPF programs of capture.bpf.c and their rings.
class CaptureProgram {
 public:
  // Divides `buffer_kib` among the CPUs; the default is 896 KiB for each. Throws Error.
  explicit CaptureProgram(std::optional<uint32_t> buffer_kib);

  // Returns the descriptor of a program of capture.bpf.c.
  int find_program(const std::string& name) const;
  std::span<CaptureRing> get_rings() { return rings_; }
  std::span<const CaptureRing> get_rings() const { return rings_; }

 private:
  void load_object(uint32_t cpu_count, uint32_t ring_size);

  BpfObject object_;
  std::unique_ptr<bpf_link, int (*)(bpf_link*)> drop_tracepoint_;
  std::shared_ptr<uint8_t> ring_states_;
  std::vector<CaptureRing> rings_;
};

}  // namespace flowstitch::router
