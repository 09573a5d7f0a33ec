#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>
#include <optional>
#include <sstream>

#include "common/base/error.h"
#include "common/formats/json_input.h"
#include "common/formats/text.h"
#include "common/igp/frr_reader.h"

namespace flowstitch {
namespace {

using nlohmann::json;

constexpr int64_t kMaxAgeSeconds = 3600;
constexpr int64_t kDoNotAgeBit = 0x8000;

IgpId get_id(const json& object, const char* key) {
  return parse_router_id(Igp::kOspf, get_json_string(object, key));
}

// FRR may append a word, as in "0.0.0.1 [Stub]".
AreaId parse_area(std::string_view text) {
  return parse_router_id(Igp::kOspf, text.substr(0, text.find_first_of(" )")));
}

uint32_t parse_sequence_number(std::string_view text) {
  if (text.starts_with("0x")) text.remove_prefix(2);
  uint32_t number = 0;
  if (std::from_chars(text.begin(), text.end(), number, 16).ec != std::errc()) {
    throw InputError("LSA sequence number {} is not hexadecimal", quote_text(text));
  }
  return number;
}

std::set<LsaLink> parse_router_links(const json& lsa) {
  using enum LsaLink::Type;
  std::set<LsaLink> links;
  for (const json& link : get_json_member(lsa, "routerLinks")) {
    const auto cost = static_cast<uint32_t>(get_json_integer(link, "tos0Metric", 0, UINT16_MAX));
    if (link.contains("networkAddress")) {
      links.insert({kStubNetwork, get_id(link, "networkAddress"), cost});
      continue;
    }
    const bool is_transit = link.contains("designatedRouterAddress");
    const bool is_virtual = link.contains("linkType") && link["linkType"] == "a Virtual Link";
    links.insert({is_transit ? kTransitNetwork : (is_virtual ? kVirtual : kRouter),
                  get_id(link, is_transit ? "designatedRouterAddress" : "neighborRouterId"), cost,
                  get_id(link, "routerInterfaceAddress")});
  }
  return links;
}

std::set<LsaLink> parse_attached_routers(const json& lsa) {
  const char* key = lsa.contains("attchedRouters") ? "attchedRouters"  // FRR 8's spelling.
                                                   : "attachedRouters";
  std::set<LsaLink> links;
  for (const json& router : get_json_member(lsa, key)) {
    links.insert({LsaLink::Type::kRouter, get_id(router, "attachedRouterId")});
  }
  return links;
}

int64_t get_age_seconds(const json& lsa) {
  return get_json_integer(lsa, "lsaAge", 0, UINT16_MAX) & ~kDoNotAgeBit;
}

Lsa parse_lsa(const json& object, bool is_network) {
  Lsa lsa{parse_sequence_number(get_json_string(object, "lsaSeqNumber"))};
  const int64_t age_seconds = get_age_seconds(object);
  if (age_seconds < kMaxAgeSeconds) {
    lsa.age_seconds = age_seconds;
    lsa.links = is_network ? parse_attached_routers(object) : parse_router_links(object);
    lsa.is_border = object.contains("abr");
  }
  return lsa;
}

// A line of `show ip ospf database`.
struct LsaHeader {
  uint32_t sequence_number = 0;
  bool is_expired = false;

  bool operator==(const LsaHeader&) const = default;
};

using LsaHeaders = std::map<std::pair<AreaId, LsaKey>, LsaHeader>;

// The text costs the daemon a fraction of the JSON.
LsaHeaders parse_lsa_headers(std::string_view text) {
  LsaHeaders headers;
  std::optional<std::pair<AreaId, bool>> section;  // The area, and whether it lists networks.
  while (!text.empty()) {
    const std::string_view line = trim_spaces(take_line(text));
    if (line.empty() || line.starts_with("Link ID")) continue;
    if (line.front() < '0' || line.front() > '9') {
      section.reset();
      const bool is_network = line.starts_with("Net Link States (Area ");
      if (is_network || line.starts_with("Router Link States (Area ")) {
        section.emplace(parse_area(line.substr(line.find('(') + 6)), is_network);
      }
    } else if (section) {
      // FRR pads the first id to 15 characters, and puts no space after it.
      constexpr size_t kIdWidth = 15;
      std::istringstream fields(std::string(line.substr(std::min(kIdWidth, line.size()))));
      std::string router;
      int64_t age = 0;
      std::string sequence;
      if (!(fields >> router >> age >> sequence)) {
        throw InputError("the LSA header {} lacks an age or sequence number", quote_text(line));
      }
      const LsaKey key{section->second,
                       parse_router_id(Igp::kOspf, trim_spaces(line.substr(0, kIdWidth))),
                       parse_router_id(Igp::kOspf, router)};
      headers[{section->first, key}] = {parse_sequence_number(sequence),
                                        (age & ~kDoNotAgeBit) >= kMaxAgeSeconds};
    }
  }
  return headers;
}

// What changes with every router or network LSA. An LSA that expires keeps its checksum, but
// causes a route calculation. Empty if `status` has no areas.
std::string make_fingerprint(const json& status) {
  if (!status.contains("areas")) return {};
  json values = {status.value("routerId", json())};
  for (const auto& [name, area] : status["areas"].items()) {
    values.push_back(name);
    for (const char* key : {"lsaRouterNumber", "lsaRouterChecksum", "lsaNetworkNumber",
                            "lsaNetworkChecksum", "spfExecutedCounter"}) {
      values.push_back(get_json_member(area, key));
    }
  }
  return values.dump();
}

// The metrics of the default routes that the border routers advertise into area `id`.
std::set<int64_t> fetch_default_costs(const CommandRunner& run_command, AreaId id) {
  const json reply = parse_json_input(run_command("show ip ospf database summary 0.0.0.0 json"));
  const json& link_states = get_json_member(reply, "summaryLinkStates");
  std::set<int64_t> costs;
  for (const auto& [name, objects] : get_json_member(link_states, "areas").items()) {
    if (parse_area(name) != id) continue;
    for (const json& object : objects) {
      if (get_age_seconds(object) < kMaxAgeSeconds) {
        costs.insert(get_json_integer(object, "tos0Metric", 0, UINT32_MAX));
      }
    }
  }
  return costs;
}

class OspfReader : public FrrReader {
 public:
  LinkStateDatabase read_database(const CommandRunner& run_command) override {
    const json status = parse_json_input(run_command("show ip ospf json"));
    const std::string fingerprint = make_fingerprint(status);
    listed_line_count_ = 0;
    if (fingerprint.empty()) {
      database_.clear();
      for (const bool is_network : {false, true}) fetch_lsas(run_command, is_network, "");
    } else if (fingerprint != fingerprint_) {
      fetch_changed_lsas(run_command);
    }
    fingerprint_ = fingerprint;
    for (auto& [id, area] : database_) {
      area.own_router_id = get_id(status, "routerId");
      area.has_default_route_only = id != kBackboneArea && has_default_route_only(status, id);
      area.has_unequal_default_costs = area.has_default_route_only && count_borders(area) > 1 &&
                                       fetch_default_costs(run_command, id).size() > 1;
    }
    return database_;
  }

  int64_t get_listing_cost_us() const override { return listed_line_count_ * 6 / 5; }

 private:
  // In a totally stubby area, each border router originates one summary LSA.
  bool has_default_route_only(const json& status, AreaId id) const {
    const json::json_pointer key("/areas/" + format_router_id(Igp::kOspf, id) +
                                 "/lsaSummaryNumber");
    return status.contains(key) && status[key] <= count_borders(database_.at(id));
  }

  void fetch_changed_lsas(const CommandRunner& run_command) {
    const std::string listing = run_command("show ip ospf database");
    listed_line_count_ = std::ranges::count(listing, '\n');
    LsaHeaders headers = parse_lsa_headers(listing);
    std::set<std::pair<bool, IgpId>> changed_ids;
    for (const auto& [key, header] : headers) {
      const auto known = headers_.find(key);
      if (known == headers_.end() || known->second != header) {
        changed_ids.emplace(key.second.is_network, key.second.link_state_id);
      }
    }
    for (const auto& [key, header] : headers_) {
      if (!headers.contains(key)) database_[key.first].lsas.erase(key.second);
    }
    headers_ = std::move(headers);
    // One command for each, because a whole database would block the daemon for too long.
    for (const auto& [is_network, id] : changed_ids) {
      fetch_lsas(run_command, is_network, format_router_id(Igp::kOspf, id) + " ");
    }
  }

  void fetch_lsas(const CommandRunner& run_command, bool is_network, std::string_view selector) {
    const std::string type = is_network ? "network" : "router";
    const json reply = parse_json_input(
        run_command(fmt::format("show ip ospf database {} {}json", type, selector)));
    const json& link_states = get_json_member(reply, (type + "LinkStates").c_str());
    for (const auto& [name, objects] : get_json_member(link_states, "areas").items()) {
      for (const json& object : objects) {
        const LsaKey key{is_network, get_id(object, "linkStateId"),
                         get_id(object, "advertisingRouter")};
        database_[parse_area(name)].lsas[key] = parse_lsa(object, is_network);
        headers_.try_emplace({parse_area(name), key});  // So that its removal is noticed.
      }
    }
  }

  std::string fingerprint_;
  int64_t listed_line_count_ = 0;
  LsaHeaders headers_;
  LinkStateDatabase database_;
};

}  // namespace

std::unique_ptr<FrrReader> make_ospf_reader() { return std::make_unique<OspfReader>(); }

}  // namespace flowstitch
