// The feed's inputs. They read descriptors, so a simulation calls Feed directly instead.
#pragma once

#include <memory>
#include <string>

#include "feed/feed.h"
#include "feed/ospf_tracker.h"

namespace flowstitch::feed {

// Each source reads what is available at every tick, without blocking. `feed` must outlive it.
class FeedSource : public StateMachine {
 public:
  // Follows Feed::set_nodes. Throws InputError.
  virtual void set_initial_topology(const Topology& topology) = 0;
};

// Reads JSON Lines from `descriptor`, which stays open.
std::unique_ptr<FeedSource> make_event_line_source(int descriptor, const Timing& timing,
                                                   Feed& feed);

// Polls the database of FRR's ospfd through the Unix socket that vtysh uses, and reconnects after a
// failure. Throws InputError if `socket_path` is too long or the table `routers_path` is invalid.
std::unique_ptr<FeedSource> make_frr_source(const std::string& socket_path,
                                            const OspfTiming& timing,
                                            const std::string& routers_path, Feed& feed);

}  // namespace flowstitch::feed
