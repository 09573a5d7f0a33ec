#pragma once

#include <algorithm>

#include "common/flow/record.h"

namespace flowstitch::collector {

// Adds `part` to `total`. A `total` without packets has no time window yet.
inline void add_counters(const Counters& part, Counters& total) {
  const bool is_first = total.packets == 0;
  total.first_us = is_first ? part.first_us : std::min(total.first_us, part.first_us);
  total.last_us = is_first ? part.last_us : std::max(total.last_us, part.last_us);
  total.packets += part.packets;
  total.bytes += part.bytes;
}

}  // namespace flowstitch::collector
