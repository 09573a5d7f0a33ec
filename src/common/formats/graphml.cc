#include <algorithm>
#include <pugixml.hpp>
#include <set>
#include <vector>

#include "common/base/error.h"
#include "common/formats/importers.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

using KeyIds = std::set<std::string_view>;

// The <key> declarations that matter for routing.
struct Keys {
  KeyIds label_ids;
  std::vector<pugi::xml_node> weight_keys;
};

std::string_view get_attribute(pugi::xml_node element, const char* name) {
  return element.attribute(name).value();
}

Keys read_keys(pugi::xml_node root) {
  Keys keys;
  for (const pugi::xml_node key : root.children("key")) {
    const std::string_view name = get_attribute(key, "attr.name");
    if (is_label_attribute(name)) keys.label_ids.insert(get_attribute(key, "id"));
    const std::string_view domain = get_attribute(key, "for");
    if (is_weight_attribute(name) && (domain.empty() || domain == "edge" || domain == "all")) {
      keys.weight_keys.push_back(key);
    }
  }
  return keys;
}

// Returns the first non-empty <data> value of `element` with one of `key_ids`, or an empty string.
std::string_view find_data(pugi::xml_node element, const KeyIds& key_ids) {
  for (const pugi::xml_node data : element.children("data")) {
    const std::string_view value = trim_spaces(data.child_value());
    if (!value.empty() && key_ids.contains(get_attribute(data, "key"))) return value;
  }
  return {};
}

double read_edge_weight(pugi::xml_node edge, const Keys& keys) {
  WeightAttributes weights;
  WeightAttributes default_weights;
  for (const pugi::xml_node key : keys.weight_keys) {
    const std::string_view name = get_attribute(key, "attr.name");
    const std::string_view text = find_data(edge, {get_attribute(key, "id")});
    const std::string_view default_text = trim_spaces(key.child_value("default"));
    if (!text.empty()) weights.emplace_back(name, text);
    if (!default_text.empty()) default_weights.emplace_back(name, default_text);
  }
  // NetworkX declares one key for each type of an attribute, so a value replaces their defaults.
  for (const auto& entry : default_weights) {
    if (std::ranges::count(weights, entry.first, &WeightAttributes::value_type::first) == 0) {
      weights.push_back(entry);
    }
  }
  return select_edge_weight(std::move(weights));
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
      builder.add_node(get_attribute(node, "id"), find_data(node, keys.label_ids));
    }
  }
  const bool is_directed = get_attribute(graph, "edgedefault") == "directed";
  for (const pugi::xml_node edge : graph.children("edge")) {
    builder.add_edge(get_attribute(edge, "source"), get_attribute(edge, "target"),
                     read_edge_weight(edge, keys), edge.attribute("directed").as_bool(is_directed));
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
