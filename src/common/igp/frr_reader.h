// Reads the database of an FRR daemon through its commands, fetching only the LSAs that changed.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/igp/link_state_database.h"

namespace flowstitch {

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
inline std::unique_ptr<FrrReader> make_frr_reader(Igp igp) {
  return igp == Igp::kOspf ? make_ospf_reader() : make_isis_reader();
}

// By system id. Throws Error.
std::map<IgpId, std::string> read_isis_hostnames(const CommandRunner& run_command);
// isisd prints a system id in place of a hostname that it does not know.
bool is_system_id(std::string_view name);

}  // namespace flowstitch
