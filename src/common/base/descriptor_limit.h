#pragma once

#include <sys/resource.h>

namespace flowstitch {

// Raises the soft limit on open files, usually 1,024, to the hard limit.
inline void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace flowstitch
