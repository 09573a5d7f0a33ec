#include "feed/event_lines.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/log.h"
#include "common/formats/json_input.h"
#include "common/formats/text.h"

namespace flowstitch::feed {
namespace {

using nlohmann::json;

constexpr size_t kMaxLineBytes = size_t{16} << 20;
constexpr int64_t kEventFormatVersion = 2;
// An older state starts the history this many epochs ago.
constexpr int64_t kMaxBacklogEpochCount = 60;

uint32_t get_weight(const json& object, const char* key) {
  return static_cast<uint32_t>(get_json_integer(object, key, 1, UINT32_MAX));
}

}  // namespace

EventLineParser::EventLineParser(const Timing& timing, Feed& feed)
    : timing_(timing),
      feed_(feed),
      routers_(feed.get_topology().router_names),
      initial_links_(feed.get_topology().links) {}

void EventLineParser::set_initial_topology(const Topology& topology) {
  routers_ = RouterIndex(feed_.get_topology().router_names);
  initial_links_ = topology.links;
}

void EventLineParser::add_bytes(int64_t now_us, std::string_view bytes) {
  while (true) {
    const size_t line_end = bytes.find('\n');
    if (partial_line_.size() <= kMaxLineBytes) partial_line_ += bytes.substr(0, line_end);
    if (line_end == std::string_view::npos) return;
    bytes.remove_prefix(line_end + 1);
    ++line_number_;
    try {
      if (partial_line_.size() > kMaxLineBytes) {
        throw InputError("the line exceeds {} bytes", kMaxLineBytes);
      }
      if (!trim_spaces(partial_line_).empty()) apply_line(now_us, parse_json_input(partial_line_));
    } catch (const InputError& error) {
      log_error("input line {}: {}; routing history is incomplete until the next state line",
                line_number_, error.what());
      feed_.invalidate_state();
    }
    partial_line_.clear();
  }
}

void EventLineParser::apply_line(int64_t now_us, const json& line) {
  const int64_t max_time_us = now_us + timing_.get_guard_us() + kSecondUs;
  const std::string& kind = get_json_string(line, "kind");
  // The time of receipt would be wrong after any delay, so the source must state the time.
  const int64_t time_us = get_json_integer(line, "time_us", 0, max_time_us);
  if (line.contains("version")) get_json_integer(line, "version", 1, kEventFormatVersion);
  if (kind == "heartbeat") {
    feed_.advance_watermark(time_us);
  } else if (kind == "state") {
    apply_state(now_us, time_us, line);
  } else if (kind == "link_up" || kind == "link_down") {
    feed_.add_event(now_us, time_us, parse_links(line, kind == "link_up"));
  } else if (kind == "link_weight") {
    if (!line.contains("weight")) throw InputError("a link_weight event needs a weight");
    feed_.add_event(now_us, time_us, parse_links(line, std::nullopt));
  } else if (kind == "overload") {
    apply_overload(now_us, time_us, line);
  } else {
    throw InputError("kind {} is not state, heartbeat, link_up, link_down, link_weight or overload",
                     quote_text(kind));
  }
  if (line_number_ == 1 && !feed_.is_observing()) {
    log_warning("the first input line is not a state; routing history starts at the first state");
  }
}

void EventLineParser::apply_state(int64_t now_us, int64_t time_us, const json& line) {
  Topology state;
  if (line.contains("links")) {
    for (const json& object : get_json_array(line, "links")) {
      const json is_up = object.contains("is_up") ? object["is_up"] : json(true);
      if (!is_up.is_boolean()) throw InputError("\"is_up\" must be true or false");
      for (const Link& link : parse_links(object, is_up.get<bool>())) state.set_link(link);
    }
  } else {
    state.links = initial_links_;
  }
  overloaded_routers_ = parse_routers(line, "overloaded_routers");
  border_routers_ = parse_routers(line, "border_routers");
  default_route_routers_ = parse_routers(line, "default_route_routers");
  for (Link& link : state.links) set_source_flags(link);
  std::optional<uint64_t> event_count;
  if (line.contains("event_count")) {
    event_count = get_json_integer(line, "event_count", 0, INT64_MAX);
  }
  feed_.set_state(now_us, std::max(time_us, now_us - kMaxBacklogEpochCount * timing_.epoch_us),
                  std::move(state.links), event_count);
}

void EventLineParser::apply_overload(int64_t now_us, int64_t time_us, const json& line) {
  const RouterId router = routers_.get_router_id(get_json_string(line, "router"));
  const json& is_overloaded = get_json_member(line, "is_overloaded");
  if (!is_overloaded.is_boolean()) throw InputError("\"is_overloaded\" must be true or false");
  overloaded_routers_.erase(router);
  if (is_overloaded.get<bool>()) overloaded_routers_.insert(router);
  const auto own_links =
      std::ranges::equal_range(feed_.get_topology().links, router, {}, &Link::source);
  std::vector<Link> links(own_links.begin(), own_links.end());
  for (Link& link : links) set_source_flags(link);
  feed_.add_event(now_us, time_us, std::move(links));
}

std::set<RouterId> EventLineParser::parse_routers(const json& line, const char* key) const {
  std::set<RouterId> routers;
  if (!line.contains(key)) return routers;
  for (const json& name : get_json_array(line, key)) {
    if (!name.is_string()) throw InputError("\"{}\" must be a list of router names", key);
    routers.insert(routers_.get_router_id(name.get<std::string>()));
  }
  return routers;
}

void EventLineParser::set_source_flags(Link& link) const {
  link.is_source_overloaded = overloaded_routers_.contains(link.source);
  link.areas.clear();
  const bool has_default_route = default_route_routers_.contains(link.source);
  if (has_default_route || border_routers_.contains(link.source)) {
    // An OSPF border router's own address is taken to be in the backbone.
    link.areas = {{feed_.get_area(), link.weight, true, has_default_route,
                   !has_default_route && feed_.get_area() != kBackboneArea}};
  }
}

// Returns both directions of the link that `object` names. Omitted properties keep their values.
std::vector<Link> EventLineParser::parse_links(const json& object,
                                               std::optional<bool> is_up) const {
  const std::string& source_name = get_json_string(object, "source");
  const std::string& target_name = get_json_string(object, "target");
  const RouterId source = routers_.get_router_id(source_name);
  const RouterId target = routers_.get_router_id(target_name);
  if (source == target) throw InputError("source and target are both {}", quote_text(source_name));
  std::vector<Link> links = {{source, target}, {target, source}};
  for (Link& link : links) {
    if (const Link* current = feed_.get_topology().find_link(link.source, link.target)) {
      link = *current;
    } else if (!object.contains("weight")) {
      throw InputError("there is no link from {} to {}; a new link needs a weight",
                       quote_text(source_name), quote_text(target_name));
    }
    if (object.contains("weight")) link.weight = get_weight(object, "weight");
    link.is_up = is_up.value_or(link.is_up);
  }
  if (object.contains("reverse_weight")) links[1].weight = get_weight(object, "reverse_weight");
  for (Link& link : links) set_source_flags(link);
  return links;
}

}  // namespace flowstitch::feed
