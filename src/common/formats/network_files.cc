#include "common/formats/network_files.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <unordered_set>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/formats/csv_field.h"
#include "common/formats/importers.h"
#include "common/formats/router_index.h"
#include "common/formats/table_reader.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

enum PairColumn : size_t { kSource, kTarget, kValue, kReverseValue };

// The schema of a table with one row per pair of routers.
TableSchema make_pair_schema(std::initializer_list<TableColumn> value_columns) {
  TableSchema schema{{{"source", {"src", "from", "origin", "ingress"}},
                      {"target", {"dst", "dest", "destination", "to", "egress"}}}};
  schema.columns.insert(schema.columns.end(), value_columns);
  return schema;
}

// Returns the result of `parse`, and adds `path` to its InputError.
template <typename Parser>
auto run_parser(const std::string& path, const Parser& parse) {
  try {
    return parse();
  } catch (const InputError& error) {
    throw InputError("{}: {}", path, error.what());
  }
}

using GraphParser = GraphBuilder (*)(std::string_view text);

// Returns nullptr for a table.
GraphParser select_graph_parser(std::string_view text) {
  text = trim_spaces(text);
  if (text.starts_with('<')) return parse_graphml;
  if (text.starts_with('{')) return parse_node_link_graph;
  if (has_repetita_section(text, "NODES")) return parse_repetita_graph;
  return is_gml(text) ? parse_gml : nullptr;
}

// Ignoring a second weight column would make an asymmetric link symmetric.
void check_ignored_link_cell(std::string_view column_name, std::string_view /*value*/) {
  const std::string name = normalize_name(column_name);
  const auto contains_any = [&](std::initializer_list<std::string_view> words) {
    return std::ranges::any_of(words, [&](auto word) { return name.find(word) != name.npos; });
  };
  if (contains_any({"weight", "cost", "metric"}) && contains_any({"rev", "back", "return"})) {
    throw InputError("column {} is unknown; name it reverse_weight or remove it",
                     quote_text(column_name));
  }
}

// A router may be named like a total, but then its link joins the links of the other rows.
void check_no_total_row(const std::vector<std::array<std::string, 2>>& links,
                        const std::string& path) {
  const auto is_total_link = [](const auto& names) {
    constexpr std::array kTotalNames = {"total", "totals", "grand_total", "subtotal",
                                        "sum",   "summe",  "gesamt"};
    return std::ranges::count(kTotalNames, normalize_name(names[0].substr(
                                               0, names[0].find_last_not_of(':') + 1))) > 0;
  };
  std::unordered_set<std::string_view> other_names;
  for (const auto& names : links) {
    if (!is_total_link(names)) other_names.insert(names.begin(), names.end());
  }
  for (const auto& [source, target] : links) {
    if (other_names.contains(target)) other_names.insert(source);
  }
  for (const auto& [source, target] : links) {
    if (other_names.empty() || other_names.contains(source) || other_names.contains(target))
      continue;
    throw InputError("{}: the row of {} and {} is a total and not a link; remove it", path,
                     quote_text(source), quote_text(target));
  }
}

GraphBuilder parse_link_table(std::string_view text, const std::string& path) {
  TableSchema schema =
      make_pair_schema({{"weight", {"cost", "metric"}},
                        {"reverse_weight", {"reverse_cost", "reverse_metric"}, false}});
  schema.check_ignored_cell = check_ignored_link_cell;
  GraphBuilder builder;
  std::vector<std::array<std::string, 2>> links;
  parse_table(text, path, schema, [&](const TableRow& row) {
    links.push_back({std::string(row.get_text(kSource)), std::string(row.get_text(kTarget))});
    for (const size_t column : {kSource, kTarget}) {
      if (!builder.has_node(row.get_text(column))) builder.add_node(row.get_text(column), "");
    }
    builder.add_asymmetric_edge(
        row.get_text(kSource), row.get_text(kTarget), row.get_integer(kValue, 1),
        row.get_integer(row.has_value(kReverseValue) ? kReverseValue : kValue, 1));
  });
  check_no_total_row(links, path);
  return builder;
}

std::vector<Demand> parse_demands(std::string_view text, const std::string& path,
                                  const Topology& topology) {
  if (trim_spaces(text).starts_with('{')) {
    return run_parser(path, [&] { return parse_node_link_demands(text, topology); });
  }
  if (has_repetita_section(trim_spaces(text), "DEMANDS")) {
    return run_parser(path,
                      [&] { return parse_repetita_demands(text, topology.get_router_count()); });
  }
  const RouterIndex routers(topology.router_names);
  std::vector<Demand> demands;
  // `flowstitch matrix` adds two columns that describe the precision of flows.
  const TableSchema schema = make_pair_schema({{"flows", {"flow_count", "demand"}},
                                               {"sample_count", {}, false},
                                               {"incomplete_epoch_count", {}, false}});
  parse_table(text, path, schema, [&](const TableRow& row) {
    demands.push_back({routers.get_router_id(row.get_text(kSource)),
                       routers.get_router_id(row.get_text(kTarget)), row.get_number(kValue)});
  });
  return demands;
}

void append_router_pair(std::string& output, const Topology& topology, RouterId source,
                        RouterId target) {
  append_csv_field(output, topology.router_names[source]);
  output += ',';
  append_csv_field(output, topology.router_names[target]);
}

}  // namespace

ImportedTopology import_topology(const std::string& path) {
  const std::string content = read_file(path, kMaxInputFileBytes);
  const std::string_view text = remove_byte_order_mark(content);
  if (has_repetita_section(text, "DEMANDS")) {
    throw InputError("{} holds Repetita demands; the topology is the matching .graph file", path);
  }
  const GraphParser parse_graph = select_graph_parser(text);
  const GraphBuilder builder = parse_graph == nullptr
                                   ? parse_link_table(text, path)
                                   : run_parser(path, [&] { return parse_graph(text); });
  return run_parser(path, [&] { return builder.build_topology(); });
}

Topology read_topology(const std::string& path) { return import_topology(path).topology; }

std::vector<Demand> read_demands(const std::string& path, const Topology& topology) {
  return parse_demand_file(read_file(path, kMaxInputFileBytes), path, topology);
}

std::vector<Demand> parse_demand_file(std::string_view content, const std::string& path,
                                      const Topology& topology) {
  constexpr double kMaxFlowCount = 1e15;
  std::vector<Demand> rows = parse_demands(remove_byte_order_mark(content), path, topology);
  if (rows.empty()) throw InputError("{} has no demands", path);
  const auto get_pair = [](const Demand& row) { return pack_hops(row.source, row.target); };
  if (!std::ranges::is_sorted(rows, {}, get_pair)) std::ranges::stable_sort(rows, {}, get_pair);
  std::vector<Demand> demands;
  demands.reserve(rows.size());
  for (const Demand& row : rows) {
    if (row.flow_count > kMaxFlowCount) {
      throw InputError("{}: a demand of {} flows exceeds {}", path, row.flow_count, kMaxFlowCount);
    }
    if (!demands.empty() && get_pair(demands.back()) == get_pair(row)) {
      demands.back().flow_count += row.flow_count;
    } else {
      demands.push_back(row);
    }
  }
  return demands;
}

std::vector<uint32_t> read_budgets(const std::string& path, const Topology& topology,
                                   uint32_t default_budget) {
  enum Column : size_t { kRouter, kBudget };
  const TableSchema schema{{{"router", {"name", "node"}}, {"budget", {"record_budget"}}}};
  const RouterIndex routers(topology.router_names);
  std::vector<uint32_t> budgets(topology.get_router_count(), default_budget);
  std::vector<bool> is_listed(budgets.size());
  read_table(path, schema, [&](const TableRow& row) {
    const RouterId router = routers.get_router_id(row.get_text(kRouter));
    const uint32_t budget = row.get_integer(kBudget, 0);
    if (is_listed[router] && budgets[router] != budget) {
      throw InputError("router {} has two budgets, {} and {}", quote_text(row.get_text(kRouter)),
                       budgets[router], budget);
    }
    is_listed[router] = true;
    budgets[router] = budget;
  });
  return budgets;
}

std::string format_links(const Topology& topology) {
  const auto get_reverse_weight = [&](const Link& link) {
    const Link* reverse_link = topology.find_link(link.target, link.source);
    return reverse_link == nullptr ? link.weight : reverse_link->weight;
  };
  const bool is_asymmetric = std::ranges::any_of(
      topology.links, [&](const Link& link) { return get_reverse_weight(link) != link.weight; });
  std::string output =
      is_asymmetric ? "source,target,weight,reverse_weight\n" : "source,target,weight\n";
  for (const Link& link : topology.links) {
    if (!link.is_up || link.source > link.target) continue;
    append_router_pair(output, topology, link.source, link.target);
    output += is_asymmetric ? fmt::format(",{},{}\n", link.weight, get_reverse_weight(link))
                            : fmt::format(",{}\n", link.weight);
  }
  return output;
}

void write_links(const std::string& path, const Topology& topology) {
  write_file(path, format_links(topology));
}

void write_demands(const std::string& path, const Topology& topology,
                   std::span<const Demand> demands) {
  std::string output = "source,target,flows\n";
  for (const Demand& demand : demands) {
    append_router_pair(output, topology, demand.source, demand.target);
    fmt::format_to(std::back_inserter(output), ",{}\n", demand.flow_count);
  }
  write_file(path, output);
}

}  // namespace flowstitch
