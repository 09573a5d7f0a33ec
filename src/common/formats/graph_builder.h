#pragma once

#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "common/formats/network_files.h"

namespace flowstitch {

inline constexpr size_t kMaxRouterNameBytes = 200;

// kUnstated is undirected, unless the file lists both directions with different weights.
enum class EdgeDirection { kDirected, kUndirected, kUnstated };

// Converts the nodes and edges of a graph file to a Topology. Methods throw InputError.
class GraphBuilder {
 public:
  // The router's name is `label`, or `id` if the label is not a valid name.
  void add_node(std::string_view id, std::string_view label);
  bool has_node(std::string_view id) const { return router_ids_.contains(std::string(id)); }

  // The nodes may be added later. `weight` is finite and not negative.
  void add_edge(std::string_view source_id, std::string_view target_id, double weight,
                EdgeDirection direction);
  void add_asymmetric_edge(std::string_view source_id, std::string_view target_id, double weight,
                           double reverse_weight);

  ImportedTopology build_topology() const;

 private:
  struct Node {
    std::string id;
    std::string name;  // Not yet unique.
  };
  struct Edge {
    std::string source_id;
    std::string target_id;
    double weight = 1;
    double reverse_weight = 1;
    EdgeDirection direction = EdgeDirection::kUndirected;
  };

  RouterId get_router_id(const std::string& node_id) const;
  void assign_names(ImportedTopology& result) const;
  void check_unstated_directions() const;
  void merge_edges(ImportedTopology& result) const;

  std::vector<Node> nodes_;
  std::unordered_map<std::string, RouterId> router_ids_;  // By node id.
  std::vector<Edge> edges_;
};

// The attributes of one node or edge, as names and values.
using GraphAttributes = std::vector<std::pair<std::string, std::string>>;
// Returns `weight` if the edge has it, else its `cost` or `metric`, else 1. Throws InputError if
// the attributes that remain disagree, or instead of returning 1 if another may be the weight.
double select_edge_weight(GraphAttributes attributes);
// True if a node attribute with this name holds the router's name.
bool is_label_attribute(std::string_view name);

}  // namespace flowstitch
