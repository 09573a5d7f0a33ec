#pragma once

#include <string>

#include "common/base/shared_bytes.h"

namespace flowstitch {

// Maps a whole file read-only. The file may be replaced or deleted, but not truncated, while the
// mapping exists. A page fault reads only its own page, so load a longer range with
// is_memory_readable first. Throws Error.
SharedBytes map_file(const std::string& path);

}  // namespace flowstitch
