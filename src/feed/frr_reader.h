// Reads the database of an FRR daemon through its commands, fetching only the LSAs that changed.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "feed/link_state_database.h"

namespace flowstitch::feed {

// Returns the output of a command. Throws Error.
using CommandRunner = std::function<std::string(const std::string& command)>;

class FrrReader {
 public:
  virtual ~FrrReader() = default;

  // Throws Error, after which the reader must be replaced.
  virtual LinkStateDatabase read_database(const CommandRunner& run_command) = 0;

  // The daemon's estimated CPU time for listing its LSAs in the latest read. See
  // journal/topology-feed.md for the constants.
  virtual int64_t get_listing_cost_us() const = 0;
};

std::unique_ptr<FrrReader> make_ospf_reader();
std::unique_ptr<FrrReader> make_isis_reader();

}  // namespace flowstitch::feed
