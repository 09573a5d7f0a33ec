// Turns MRT table dumps into one route table.
#pragma once

#include <string>
#include <vector>

#include "common/bgp/route_table.h"

namespace flowstitch::client {

struct DumpOptions {
  std::vector<NumericAddress> peers;  // If not empty, the routes of other peers are ignored.
  uint32_t local_as = 0;
  size_t thread_count = 1;
  size_t max_prefix_count = kMaxRouteCount;
};

struct DumpedTable {
  RouteTable table;
  int64_t time_us = 0;                // Of the earliest record.
  uint64_t overlong_route_count = 0;  // They are omitted.
};

// Throws InputError, which names the file and the offset of a bad record, or Error.
DumpedTable read_dumps(const std::vector<std::string>& paths, const DumpOptions& options);

}  // namespace flowstitch::client
