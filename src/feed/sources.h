// The feed's inputs. They read descriptors, so a simulation calls Feed directly instead.
#pragma once

#include <memory>
#include <string>

#include "feed/area_tracker.h"
#include "feed/feed.h"

namespace flowstitch::feed {

// An input and the feeds that it drives. No method blocks.
class FeedSource : public StateMachine {
 public:
  // Adopts a new revision, which lacks none of the former nodes. Throws InputError.
  virtual void set_nodes(const Topology& initial_topology, uint16_t controller_count) = 0;
};

struct FeedEnvironment {
  FeedOptions options;
  Topology initial_topology;
  Transport& transport;  // Outlives the source.
  HistoryHandler handle_history;
};

struct FrrOptions {
  Igp igp = Igp::kOspf;
  IgpTiming timing;
  std::string socket_path;
  std::string routers_path;
  bool limits_daemon_load = true;  // Lengthens the poll interval for a large database.
};

// Reads JSON Lines from `descriptor`, which stays open.
std::unique_ptr<FeedSource> make_event_line_source(int descriptor,
                                                   const FeedEnvironment& environment);

// Polls the database of FRR's ospfd or isisd, and reconnects after a failure. Throws InputError if
// the socket's path is too long or the table of routers is invalid.
std::unique_ptr<FeedSource> make_frr_source(const FrrOptions& options,
                                            const FeedEnvironment& environment);

}  // namespace flowstitch::feed
