#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/formats/router_index.h"
#include "feed/feed.h"

namespace flowstitch::feed {

// Applies a stream of JSON Lines to a feed. See docs/formats/feed-events.md for the format.
class EventLineParser {
 public:
  // `feed` must outlive the parser and still have the deployment's initial topology.
  EventLineParser(const Timing& timing, Feed& feed);

  // `bytes` may end in the middle of a line. An invalid line is logged, and invalidates the feed's
  // state because it may have been an event.
  void add_bytes(int64_t now_us, std::string_view bytes);

  // Follows Feed::set_nodes.
  void set_initial_topology(const Topology& topology);

 private:
  void apply_line(int64_t now_us, const nlohmann::json& line);
  void apply_state(int64_t now_us, int64_t time_us, const nlohmann::json& line);
  std::vector<Link> parse_links(const nlohmann::json& object, std::optional<bool> is_up) const;
  void apply_overload(int64_t now_us, int64_t time_us, const nlohmann::json& line);
  std::set<RouterId> parse_routers(const nlohmann::json& line, const char* key) const;
  void set_source_flags(Link& link) const;

  const Timing timing_;
  Feed& feed_;
  RouterIndex routers_;
  std::vector<Link> initial_links_;
  std::set<RouterId> overloaded_routers_;
  std::set<RouterId> border_routers_;
  std::set<RouterId> default_route_routers_;
  std::string partial_line_;
  uint64_t line_number_ = 0;
};

}  // namespace flowstitch::feed
