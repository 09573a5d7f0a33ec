// The eBPF objects that are embedded in the program.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

struct bpf_object;

namespace flowstitch::router {

using BpfObject = std::shared_ptr<bpf_object>;

// All functions throw Error.

BpfObject open_capture_object();
BpfObject open_port_counter_object();
void load_bpf_object(bpf_object& object);

// Maps `size` bytes of an eBPF array, until the last copy of the result is destroyed.
std::shared_ptr<uint8_t> map_bpf_array(int descriptor, size_t offset, size_t size);

// Identifies the caller's network namespace until the next reboot.
uint64_t read_namespace_cookie();

}  // namespace flowstitch::router
