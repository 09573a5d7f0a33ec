#include "common/formats/graph_builder.h"

#include <algorithm>
#include <cctype>
#include <cmath>
#include <map>

#include "common/base/error.h"
#include "common/formats/number.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

// Applied to every weight of a graph that has a fractional one.
constexpr double kFractionalWeightScale = 1000;

// Sorts `links` and keeps the least weight of each (source, target).
void remove_parallel_links(std::vector<Link>& links) {
  std::ranges::sort(links);
  const auto repeated = std::ranges::unique(
      links, {}, [](const Link& link) { return std::pair(link.source, link.target); });
  links.erase(repeated.begin(), repeated.end());
}

// In ascending precedence.
enum class AttributeKind { kOther, kPossibleWeight, kProtocolMetric, kWeightAlias, kWeight };

AttributeKind classify_attribute(std::string_view name, std::string_view value) {
  const std::string normalized = normalize_name(name);
  if (normalized == "weight") return AttributeKind::kWeight;
  if (normalized == "cost" || normalized == "metric") return AttributeKind::kWeightAlias;
  const auto has_part = [&](std::initializer_list<std::string_view> parts) {
    return std::ranges::any_of(
        parts, [&](std::string_view part) { return normalized.find(part) != std::string::npos; });
  };
  const bool is_number = value.find_first_of("0123456789") < value.find_first_of("eE") &&
                         value.find_first_not_of("0123456789.,eE+- ") == value.npos;
  if (!is_number) return AttributeKind::kOther;
  if (!has_part({"weight", "cost", "metric"})) {
    return normalized == "label" ? AttributeKind::kPossibleWeight : AttributeKind::kOther;
  }
  return has_part({"igp", "ospf", "isis", "is_is"}) ? AttributeKind::kProtocolMetric
                                                    : AttributeKind::kPossibleWeight;
}

}  // namespace

void GraphBuilder::add_node(std::string_view id, std::string_view label) {
  if (nodes_.size() == kNoRouter) throw InputError("more than {} routers", kNoRouter);
  std::string name(trim_spaces(label));
  std::ranges::replace_if(
      name, [](unsigned char byte) { return std::iscntrl(byte) != 0; }, ' ');
  if (!is_valid_name(name, kMaxRouterNameBytes)) name = id;
  if (!is_valid_name(name, kMaxRouterNameBytes)) {
    throw InputError("router name {} must be 1 to {} bytes of UTF-8 without control characters",
                     quote_text(name), kMaxRouterNameBytes);
  }
  if (!router_ids_.emplace(id, nodes_.size()).second) {
    throw InputError("node id {} appears twice", quote_text(id));
  }
  nodes_.push_back({std::string(id), std::move(name)});
}

void GraphBuilder::add_edge(std::string_view source_id, std::string_view target_id, double weight,
                            EdgeDirection direction) {
  edges_.push_back({std::string(source_id), std::string(target_id), weight, weight, direction});
}

void GraphBuilder::add_asymmetric_edge(std::string_view source_id, std::string_view target_id,
                                       double weight, double reverse_weight) {
  edges_.push_back({std::string(source_id), std::string(target_id), weight, reverse_weight});
}

ImportedTopology GraphBuilder::build_topology() const {
  if (nodes_.empty()) throw InputError("the topology has no routers");
  ImportedTopology result;
  check_unstated_directions();
  assign_names(result);
  merge_edges(result);
  return result;
}

RouterId GraphBuilder::get_router_id(const std::string& node_id) const {
  const auto position = router_ids_.find(node_id);
  if (position == router_ids_.end()) {
    throw InputError("an edge refers to the undefined node {}", quote_text(node_id));
  }
  return position->second;
}

void GraphBuilder::assign_names(ImportedTopology& result) const {
  std::unordered_map<std::string, size_t> use_counts;
  for (const Node& node : nodes_) ++use_counts[node.name];
  for (const Node& node : nodes_) {
    std::string name = node.name;
    if (use_counts[name] > 1) {
      ++result.statistics.renamed_router_count;
      while (!use_counts.emplace(name, 1).second) name += "_" + node.id;
    }
    result.topology.router_names.push_back(std::move(name));
  }
}

void GraphBuilder::check_unstated_directions() const {
  std::map<std::pair<std::string_view, std::string_view>, double> least_weights;
  for (const Edge& edge : edges_) {
    if (edge.direction != EdgeDirection::kUnstated) continue;
    double& weight =
        least_weights.try_emplace({edge.source_id, edge.target_id}, edge.weight).first->second;
    weight = std::min(weight, edge.weight);
  }
  for (const auto& [ends, weight] : least_weights) {
    const auto reverse = least_weights.find({ends.second, ends.first});
    if (reverse == least_weights.end() || reverse->second == weight) continue;
    throw InputError(
        "the edges between {} and {} have the weights {} and {}, and may be two directions or "
        "parallel links; state whether the graph is directed",
        quote_text(ends.first), quote_text(ends.second), weight, reverse->second);
  }
}

void GraphBuilder::merge_edges(ImportedTopology& result) const {
  const bool has_fraction = std::ranges::any_of(
      edges_, [](const Edge& edge) { return edge.weight != std::floor(edge.weight); });
  const auto scale_weight = [&](double weight) {
    const double scaled = has_fraction ? std::round(weight * kFractionalWeightScale) : weight;
    return convert_to_integer(std::max(scaled, 1.0), "weight", 1);
  };
  std::vector<Link>& links = result.topology.links;
  std::vector<Link> distinct_edges;
  for (const Edge& edge : edges_) {
    RouterId source = get_router_id(edge.source_id);
    RouterId target = get_router_id(edge.target_id);
    if (source == target) continue;
    links.push_back({source, target, scale_weight(edge.weight)});
    if (edge.direction != EdgeDirection::kDirected) {
      links.push_back({target, source, scale_weight(edge.reverse_weight)});
      if (source > target) std::swap(source, target);
    }
    distinct_edges.push_back({source, target});
  }
  const size_t proper_edge_count = distinct_edges.size();
  remove_parallel_links(distinct_edges);
  remove_parallel_links(links);
  result.statistics.edge_record_count = edges_.size();
  result.statistics.self_loop_count = edges_.size() - proper_edge_count;
  result.statistics.parallel_link_count = proper_edge_count - distinct_edges.size();

  // A routing adjacency has two directions, even if a directed graph lists only one.
  std::vector<Link> reverse_links;
  for (const Link& link : links) {
    if (result.topology.find_link(link.target, link.source) == nullptr) {
      reverse_links.push_back({link.target, link.source, link.weight});
    }
  }
  links.insert(links.end(), reverse_links.begin(), reverse_links.end());
  std::ranges::sort(links);
}

double select_edge_weight(GraphAttributes attributes) {
  const auto get_kind = [](const auto& entry) {
    return classify_attribute(entry.first, entry.second);
  };
  AttributeKind best_kind = AttributeKind::kOther;
  for (const auto& entry : attributes) best_kind = std::max(best_kind, get_kind(entry));
  if (best_kind == AttributeKind::kOther) return 1;
  std::erase_if(attributes, [&](const auto& entry) { return get_kind(entry) != best_kind; });
  if (best_kind == AttributeKind::kPossibleWeight) {
    throw InputError("an edge has {} {} but no weight; name the routing metric weight",
                     quote_text(attributes[0].first), attributes[0].second);
  }
  const auto& [first_name, first_text] = attributes[0];
  const double weight = parse_number(first_text, first_name);
  for (const auto& [name, text] : attributes) {
    if (parse_number(text, name) == weight) continue;
    throw InputError("an edge has both {} {} and {} {}; name only the routing metric weight",
                     first_name, first_text, name, text);
  }
  return weight;
}

bool is_label_attribute(std::string_view name) {
  const std::string normalized = normalize_name(name);
  return normalized == "label" || normalized == "name";
}

}  // namespace flowstitch
