#pragma once

#include <cstdint>
#include <string>

namespace flowstitch {

// The memory that this process may use: the host's, or the lowest limit of its control group and
// that group's ancestors. Tests pass another `root` of /proc and /sys.
uint64_t read_memory_limit_bytes(const std::string& root = "/");
// The same without `memory.high`, above which the kernel throttles a process but never ends it.
uint64_t read_hard_memory_limit_bytes(const std::string& root = "/");

// The resident memory of this process that no file backs, which the kernel cannot reclaim.
uint64_t read_anonymous_memory_bytes();

}  // namespace flowstitch
