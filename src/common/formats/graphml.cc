#include <algorithm>
#include <map>
#include <pugixml.hpp>
#include <vector>

#include "common/base/error.h"
#include "common/formats/importers.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

struct Keys {
  std::map<std::string_view, std::string_view> names;  // By id.
  GraphAttributes edge_defaults;
};

std::string_view get_attribute(pugi::xml_node element, const char* name) {
  return element.attribute(name).value();
}

Keys read_keys(pugi::xml_node root) {
  Keys keys;
  for (const pugi::xml_node key : root.children("key")) {
    const std::string_view name = get_attribute(key, "attr.name");
    if (!name.empty()) keys.names[get_attribute(key, "id")] = name;
    const std::string_view domain = get_attribute(key, "for");
    const std::string_view default_text = trim_spaces(key.child_value("default"));
    if (!default_text.empty() && (domain.empty() || domain == "edge" || domain == "all")) {
      keys.edge_defaults.emplace_back(name, default_text);
    }
  }
  return keys;
}

// The non-empty <data> values of a node or an edge, whatever domain their keys declare. The label
// that yEd draws comes last.
GraphAttributes read_data(pugi::xml_node element, const Keys& keys) {
  GraphAttributes attributes;
  GraphAttributes drawn_labels;
  for (const pugi::xml_node data : element.children("data")) {
    const std::string_view id = get_attribute(data, "key");
    const auto name = keys.names.find(id);
    const std::string_view value = trim_spaces(data.child_value());
    if (!value.empty())
      attributes.emplace_back(name == keys.names.end() ? id : name->second, value);
    for (const pugi::xml_node part : data.first_child().children()) {
      const std::string_view part_name = part.name();
      const std::string_view label = trim_spaces(part.child_value());
      if ((part_name.ends_with(":NodeLabel") || part_name.ends_with(":EdgeLabel")) &&
          !label.empty()) {
        drawn_labels.emplace_back("label", label);
      }
    }
  }
  attributes.insert(attributes.end(), drawn_labels.begin(), drawn_labels.end());
  return attributes;
}

std::string find_node_label(pugi::xml_node node, const Keys& keys) {
  for (const auto& [name, value] : read_data(node, keys)) {
    if (is_label_attribute(name)) return value;
  }
  return "";
}

double read_edge_weight(pugi::xml_node edge, const Keys& keys) {
  GraphAttributes attributes = read_data(edge, keys);
  // NetworkX declares one key for each type of an attribute, so a value replaces their defaults.
  for (const auto& entry : keys.edge_defaults) {
    if (std::ranges::count(attributes, entry.first, &GraphAttributes::value_type::first) == 0) {
      attributes.push_back(entry);
    }
  }
  return select_edge_weight(std::move(attributes));
}

EdgeDirection read_edge_direction(pugi::xml_node graph, pugi::xml_node edge) {
  if (!edge.attribute("directed") && !graph.attribute("edgedefault"))
    return EdgeDirection::kUnstated;
  const bool is_directed =
      edge.attribute("directed").as_bool(get_attribute(graph, "edgedefault") == "directed");
  return is_directed ? EdgeDirection::kDirected : EdgeDirection::kUndirected;
}

void add_graph(pugi::xml_node graph, const Keys& keys, size_t depth, GraphBuilder& builder) {
  if (depth > kMaxNestingDepth) {
    throw InputError("graphs are nested more than {} levels deep", kMaxNestingDepth);
  }
  if (graph.child("hyperedge")) throw InputError("<hyperedge> elements are not supported");
  for (const pugi::xml_node node : graph.children("node")) {
    // A node that contains a graph is a group, such as a site, and not a router.
    if (const pugi::xml_node nested_graph = node.child("graph")) {
      add_graph(nested_graph, keys, depth + 1, builder);
    } else {
      builder.add_node(get_attribute(node, "id"), find_node_label(node, keys));
    }
  }
  for (const pugi::xml_node edge : graph.children("edge")) {
    builder.add_edge(get_attribute(edge, "source"), get_attribute(edge, "target"),
                     read_edge_weight(edge, keys), read_edge_direction(graph, edge));
  }
}

}  // namespace

GraphBuilder parse_graphml(std::string_view text) {
  // pugixml neither recurses nor expands the entities of a DOCTYPE.
  pugi::xml_document document;
  if (const auto result = document.load_buffer(text.data(), text.size()); !result) {
    throw InputError("invalid XML at byte {}: {}", result.offset, result.description());
  }
  const pugi::xml_node root = document.child("graphml");
  const pugi::xml_node graph = root.child("graph");
  if (!graph || graph.next_sibling("graph")) {
    throw InputError("expected a <graphml> element with exactly one <graph>");
  }
  GraphBuilder builder;
  add_graph(graph, read_keys(root), 1, builder);
  return builder;
}

}  // namespace flowstitch
