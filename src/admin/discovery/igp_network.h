// Takes a deployment's routers and links from the database of a running IGP.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "common/igp/frr_reader.h"
#include "common/topology/topology.h"

namespace flowstitch {

using IgpRouterNames = std::map<IgpId, std::string>;

// What the databases of one or more daemons show.
struct IgpNetwork {
  Igp igp = Igp::kOspf;
  Adjacencies adjacencies;
  IgpRouterNames hostnames;                        // OSPF has none.
  std::map<IgpId, std::set<AreaId>> router_areas;  // Has an entry for each router.
  std::set<IgpId> border_routers;

  // Adds the routers that the daemon can reach. Throws Error, also if there are none.
  void add_daemon(const CommandRunner& run_command);
  void add_database(const LinkStateDatabase& database);
};

// What the deployment has before an update.
struct KnownNetwork {
  Topology topology;
  std::set<std::string> retired_names;
  IgpRouterNames names;  // From its router table.

  // Throws InputError if the deployment lacks the router.
  void rename_router(const std::string& old_name, const std::string& new_name);
};

struct DiscoveredNetwork {
  Topology topology;
  IgpRouterNames names;
  std::vector<std::string> warnings;
};

// A router keeps its known name. Otherwise it gets its hostname, or its id if that is not unique.
// A known router that the IGP lacks may only be down, so it stays with its links unless it is one
// of `excluded_names`. Throws InputError.
DiscoveredNetwork merge_networks(const IgpNetwork& network, const KnownNetwork& known,
                                 const std::set<std::string>& excluded_names);

// Returns the routers and links of the deployment in `directory`. Throws InputError.
KnownNetwork load_known_network(Igp igp, const std::string& directory);
// Throws Error.
IgpNetwork read_igp_network(Igp igp, const std::vector<std::string>& socket_paths);

}  // namespace flowstitch
