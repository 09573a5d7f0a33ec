#include "common/igp/neighbor_reader.h"

#include <nlohmann/json.hpp>

#include "common/formats/json_input.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

InterfaceAdjacencies read_ospf_adjacencies(const CommandRunner& run_command) {
  const nlohmann::json reply = parse_json_input(run_command("show ip ospf neighbor json"));
  InterfaceAdjacencies adjacencies;
  if (!reply.contains("neighbors")) return adjacencies;
  for (const auto& [id, entries] : reply["neighbors"].items()) {
    for (const nlohmann::json& entry : entries) {
      const std::string name(get_json_string(entry, "ifaceName"));  // INTERFACE:ADDRESS.
      // A virtual link has no interface, and a configured neighbor that is silent has no id.
      if (name.starts_with("VLINK") || id.find('.') == std::string::npos) continue;
      adjacencies[name.substr(0, name.rfind(':'))].insert(parse_router_id(Igp::kOspf, id));
    }
  }
  return adjacencies;
}

// Returns pairs of a hostname or system id and an interface. The output has " NAME", and then
// "    Interface: eth0, Level: 2, State: Up, Expires in 28s". Without `detail`, long names run into
// the next column.
std::set<std::pair<std::string, std::string>> parse_isis_neighbors(std::string_view text) {
  constexpr std::string_view kLabel = "    Interface: ";
  std::set<std::pair<std::string, std::string>> neighbors;
  for (std::string_view previous_line; !text.empty();) {
    const std::string_view line = take_line(text);
    if (line.starts_with(kLabel) && line.find(", State: Down") == std::string_view::npos) {
      neighbors.emplace(trim_spaces(previous_line),
                        line.substr(kLabel.size(), line.rfind(", Level: ") - kLabel.size()));
    }
    previous_line = line;
  }
  return neighbors;
}

}  // namespace

InterfaceAdjacencies NeighborReader::read_adjacencies(const CommandRunner& run_command) {
  if (igp_ == Igp::kOspf) return read_ospf_adjacencies(run_command);
  auto printed_neighbors = parse_isis_neighbors(run_command("show isis neighbor detail"));
  if (printed_neighbors == printed_neighbors_) return isis_adjacencies_;
  std::set<std::string> names;
  std::set<IgpId> candidates;
  for (const auto& [name, interface] : printed_neighbors) {
    names.insert(name);
    if (is_system_id(name)) candidates.insert(parse_router_id(Igp::kIsis, name));
  }
  for (const auto& [id, hostname] : read_isis_hostnames(run_command)) {
    if (names.contains(hostname)) candidates.insert(id);
  }
  InterfaceAdjacencies adjacencies;
  std::set<std::pair<std::string, std::string>> found_neighbors;
  for (const IgpId id : candidates) {
    const std::string command = "show isis neighbor " + format_router_id(Igp::kIsis, id);
    for (const auto& neighbor : parse_isis_neighbors(run_command(command))) {
      adjacencies[neighbor.second].insert(id);
      found_neighbors.insert(neighbor);
    }
  }
  printed_neighbors_ = std::move(found_neighbors);  // A change meanwhile causes another search.
  return isis_adjacencies_ = std::move(adjacencies);
}

}  // namespace flowstitch
