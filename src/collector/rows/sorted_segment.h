#pragma once

#include <compare>
#include <cstdint>

#include "common/base/time.h"

namespace flowstitch::collector {

// A sequence of chunks that one thread reads from a run. Their rows ascend by Conversation, and
// include every matching row of the scope between the first and the last. Sent between collectors.
struct SortedSegment {
  struct Scope {
    Epoch first_epoch = 0;
    uint64_t epoch_mask = 0;  // Bit N stands for first_epoch + N.
    uint32_t order = 0;       // A RunOrder.
    // If 1, the order by server has only the rows whose server is a searched address, and the order
    // by client has only the others.
    uint32_t is_by_address = 0;

    auto operator<=>(const Scope&) const = default;
  };

  uint64_t id = 0;  // Unique within a scan.
  Scope scope;
};

}  // namespace flowstitch::collector
