// The node-link JSON of NetworkX, D3 and TopoHub.
#include <nlohmann/json.hpp>

#include "common/base/error.h"
#include "common/formats/importers.h"
#include "common/formats/json_input.h"
#include "common/formats/number.h"
#include "common/formats/router_index.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

using nlohmann::json;

std::string format_scalar(const json& value) {
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string find_label(const json& node) {
  for (const auto& [name, value] : node.items()) {
    if (!value.is_null() && is_label_attribute(name)) return format_scalar(value);
  }
  return "";
}

double read_link_weight(const json& edge) {
  GraphAttributes attributes;
  for (const auto& [name, value] : edge.items()) {
    if (value.is_object()) {
      for (const auto& [member_name, member] : value.items()) {
        attributes.emplace_back(name + '.' + member_name, format_scalar(member));
      }
    }
    if (!value.is_null()) attributes.emplace_back(name, format_scalar(value));
  }
  return select_edge_weight(std::move(attributes));
}

// A NetworkGraph of NetJSON lists each direction with its own cost.
EdgeDirection read_direction(const json& document) {
  if (!document.contains("directed")) {
    const bool is_netjson = document.contains("type") && document["type"] == "NetworkGraph";
    return is_netjson ? EdgeDirection::kDirected : EdgeDirection::kUnstated;
  }
  const std::string text = normalize_name(format_scalar(document["directed"]));
  if (text == "true" || text == "1") return EdgeDirection::kDirected;
  if (text == "false" || text == "0") return EdgeDirection::kUndirected;
  throw InputError("\"directed\" is {}, but must be true or false", quote_text(text));
}

// D3 files identify nodes by their index.
std::string get_node_id(const json& nodes, size_t index) {
  if (!nodes[index].is_object()) throw InputError("node {} must be an object", index);
  return nodes[index].contains("id") ? format_scalar(nodes[index]["id"]) : std::to_string(index);
}

GraphBuilder convert_graph(const json& document) {
  GraphBuilder builder;
  const json& nodes = get_json_array(document, "nodes");
  for (size_t index = 0; index < nodes.size(); ++index) {
    builder.add_node(get_node_id(nodes, index), find_label(nodes[index]));
  }
  const EdgeDirection direction = read_direction(document);
  for (const json& edge :
       get_json_array(document, document.contains("links") ? "links" : "edges")) {
    builder.add_edge(format_scalar(get_json_member(edge, "source")),
                     format_scalar(get_json_member(edge, "target")), read_link_weight(edge),
                     direction);
  }
  return builder;
}

}  // namespace

GraphBuilder parse_node_link_graph(std::string_view text) {
  return convert_graph(parse_json_input(text));
}

std::vector<Demand> parse_node_link_demands(std::string_view text, const Topology& topology) {
  const json document = parse_json_input(text);
  const Topology own_topology = convert_graph(document).build_topology().topology;
  std::unordered_map<std::string, std::string_view> names_by_id;
  for (size_t index = 0; index < own_topology.get_router_count(); ++index) {
    names_by_id.emplace(get_node_id(document["nodes"], index), own_topology.router_names[index]);
  }
  const RouterIndex routers(topology.router_names);
  const auto get_router_id = [&](const std::string& node_id) {
    const auto position = names_by_id.find(node_id);
    if (position == names_by_id.end()) {
      throw InputError("a demand refers to the undefined node {}", quote_text(node_id));
    }
    return routers.get_router_id(position->second);
  };
  std::vector<Demand> demands;
  const json& matrix = get_json_member(get_json_member(document, "graph"), "demands");
  for (const auto& [source_id, row] : matrix.items()) {
    for (const auto& [target_id, value] : row.items()) {
      demands.push_back({get_router_id(source_id), get_router_id(target_id),
                         parse_number(format_scalar(value), "demand")});
    }
  }
  return demands;
}

}  // namespace flowstitch
