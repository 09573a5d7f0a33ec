#include "testbed/oracle/table_space.h"

#include <algorithm>

namespace flowstitch::testbed {
namespace {

// Dinic's algorithm on the bipartite graph of flow groups and routers. An epoch can have tens of
// millions of edges, so they take 16 bytes each and have no stored reverse.
class RecordPlacement {
 public:
  RecordPlacement(const FlowCountsByRouters& flow_counts, std::span<const uint32_t> budgets) {
    for (const uint32_t budget : budgets) tables_.push_back({budget});
    for (const auto& [routers, flow_count] : flow_counts) {
      const auto first_edge = static_cast<uint32_t>(edges_.size());
      for (const RouterId router : routers) {
        tables_[router].edge_indexes.push_back(static_cast<uint32_t>(edges_.size()));
        edges_.push_back({static_cast<uint32_t>(groups_.size()), router});
      }
      groups_.push_back({flow_count, first_edge, static_cast<uint32_t>(edges_.size())});
    }
  }

  // Returns the number of further flows that it placed. 0 means that the placement is maximal.
  uint64_t run_phase() {
    assign_levels();
    uint64_t total_count = 0;
    for (Group& group : groups_) {
      if (group.unplaced_count == 0) continue;
      const uint32_t placed_count = place_flows(group, group.unplaced_count);
      group.unplaced_count -= placed_count;
      total_count += placed_count;
    }
    return total_count;
  }

 private:
  static constexpr uint32_t kNoLevel = 0;

  struct Edge {
    uint32_t group_index = 0;
    RouterId router = 0;
    uint32_t record_count = 0;
  };

  struct Group {
    uint32_t unplaced_count = 0;
    uint32_t first_edge = 0;
    uint32_t end_edge = 0;
    uint32_t level = kNoLevel;
    uint32_t next_edge = 0;  // The edges before it are blocked in this phase.
  };

  struct Table {
    uint32_t free_count = 0;
    std::vector<uint32_t> edge_indexes;
    uint32_t level = kNoLevel;
    size_t next_index = 0;  // Into edge_indexes; like Group::next_edge.
  };

  // Breadth-first search in the residual graph, from the groups that have unplaced flows.
  void assign_levels() {
    std::vector<Group*> queue;
    for (Group& group : groups_) {
      group.next_edge = group.first_edge;
      group.level = group.unplaced_count > 0 ? 1 : kNoLevel;
      if (group.unplaced_count > 0) queue.push_back(&group);
    }
    for (Table& table : tables_) {
      table.next_index = 0;
      table.level = kNoLevel;
    }
    for (size_t position = 0; position < queue.size(); ++position) {
      const Group& group = *queue[position];
      for (uint32_t index = group.first_edge; index < group.end_edge; ++index) {
        Table& table = tables_[edges_[index].router];
        if (table.level != kNoLevel) continue;
        table.level = group.level + 1;
        enqueue_recorded_groups(table, queue);
      }
    }
  }

  void enqueue_recorded_groups(const Table& table, std::vector<Group*>& queue) {
    for (const uint32_t index : table.edge_indexes) {
      Group& group = groups_[edges_[index].group_index];
      if (edges_[index].record_count == 0 || group.level != kNoLevel) continue;
      group.level = table.level + 1;
      queue.push_back(&group);
    }
  }

  // Places up to `flow_count` flows of `group` in tables of the next level. Returns their number.
  uint32_t place_flows(Group& group, uint32_t flow_count) {
    uint32_t placed_count = 0;
    for (; group.next_edge < group.end_edge; ++group.next_edge) {
      Edge& edge = edges_[group.next_edge];
      if (tables_[edge.router].level != group.level + 1) continue;
      const uint32_t slot_count = acquire_slots(tables_[edge.router], flow_count - placed_count);
      edge.record_count += slot_count;
      placed_count += slot_count;
      if (placed_count == flow_count) break;
    }
    return placed_count;
  }

  // Takes up to `slot_count` slots, first free ones and then those of flows that can move.
  uint32_t acquire_slots(Table& table, uint32_t slot_count) {
    uint32_t acquired_count = std::min(slot_count, table.free_count);
    table.free_count -= acquired_count;
    while (acquired_count < slot_count && table.next_index < table.edge_indexes.size()) {
      Edge& edge = edges_[table.edge_indexes[table.next_index]];
      Group& group = groups_[edge.group_index];
      if (edge.record_count > 0 && group.level == table.level + 1) {
        const uint32_t moved_count =
            place_flows(group, std::min(slot_count - acquired_count, edge.record_count));
        edge.record_count -= moved_count;
        acquired_count += moved_count;
      }
      if (acquired_count < slot_count) ++table.next_index;
    }
    return acquired_count;
  }

  std::vector<Edge> edges_;
  std::vector<Group> groups_;
  std::vector<Table> tables_;  // Indexed by RouterId.
};

}  // namespace

uint64_t count_recordable_flows(const FlowCountsByRouters& flow_counts,
                                std::span<const uint32_t> budgets) {
  RecordPlacement placement(flow_counts, budgets);
  uint64_t flow_count = 0;
  while (const uint64_t placed_count = placement.run_phase()) flow_count += placed_count;
  return flow_count;
}

}  // namespace flowstitch::testbed
