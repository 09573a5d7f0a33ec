#pragma once

#include <map>
#include <set>
#include <string>

#include "common/igp/frr_reader.h"

namespace flowstitch {

// By interface name: the routers from which it receives hellos.
using InterfaceAdjacencies = std::map<std::string, std::set<IgpId>>;

// Reads the neighbors of an FRR daemon. It includes those whose adjacency is not complete yet, so
// that a neighbor is known before a route uses it.
class NeighborReader {
 public:
  explicit NeighborReader(Igp igp) : igp_(igp) {}

  // Throws Error.
  InterfaceAdjacencies read_adjacencies(const CommandRunner& run_command);

 private:
  Igp igp_;
  // isisd prints hostnames, which need not be unique. Finding the ids takes further commands, so
  // the result stays while the printed names and interfaces do.
  std::set<std::pair<std::string, std::string>> printed_neighbors_;
  InterfaceAdjacencies isis_adjacencies_;
};

}  // namespace flowstitch
