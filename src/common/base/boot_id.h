#pragma once

#include <string>

#include "common/base/file.h"

namespace flowstitch {

// A text that changes at each boot of the kernel. Throws InputError.
inline std::string read_boot_id() { return read_file("/proc/sys/kernel/random/boot_id"); }

}  // namespace flowstitch
