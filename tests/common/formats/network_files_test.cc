#include "common/formats/network_files.h"

#include <fstream>

#include "tests/common/formats/input_error.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch {
namespace {

using DemandTuples = std::vector<std::tuple<RouterId, RouterId, double>>;

const Topology kChain{{"a", "b&ü", "c"}, {{0, 1, 2}, {1, 0, 3}, {1, 2, 5}, {2, 1, 5}}};

// Each has kChain, a heavier parallel link and a self-loop.
constexpr const char* kChainCsv =
    "source,target,weight,reverse_weight\na,b&ü,2,3\nb&ü,c,9,\nb&ü,c,5.0,\nc,c,1,\n";
constexpr const char* kChainGraphml = R"(<?xml version="1.0"?><graphml>
  <key id="n" for="node" attr.name="label"/>
  <key id="w" for="edge" attr.name="Weight"><default>5</default></key>
  <graph edgedefault="directed">
    <edge source="x" target="y"><data key="w">2</data></edge>
    <node id="x"><data key="n">a</data></node>
    <node id="site"><graph><node id="y"><data key="n">b&amp;ü</data></node></graph></node>
    <node id="c"/>
    <edge source="y" target="x"><data key="w">3.0</data></edge>
    <edge source="c" target="y" directed="false"><data key="w">9</data></edge>
    <edge source="y" target="c" directed="false"/><edge source="c" target="c"/>
  </graph></graphml>)";
constexpr const char* kChainGml = R"(# comment
  Creator "x [ y" graph [
  node [ id 7 graphics [ label "no" ] label "a" ] node [id 8 label "b&amp;&#252;"]
  node [ id 9 label "c" ] edge [ source 7 target 8 weight 2 ] edge [ source 8 target 7 weight 3 ]
  edge [ source 8 target 9 cost 9 ] edge [ source 8 target 9 cost 5 ] edge [ source 9 target 9 ]
  directed 1 ])";
constexpr const char* kChainRepetita =
    "NODES 3\r\nlabel x y\r\na 0 0\r\nb&ü 0 0\r\nc 0 0\r\n\r\nEDGES 5\nlabel src dest weight bw\n"
    "l 0 1 2 1\nl 1 0 3 1\nl 1 2 9 1\nl\t1\t2\t5\t1\nl 2 2 1 1\n";
constexpr const char* kChainJson = R"({"directed": true,
  "graph": {"demands": {"c": {"70": 4}, "70": {"70": 0, "80": 1.5}}},
  "nodes": [{"id": 70, "name": "a"}, {"id": 80, "name": "b&ü"}, {"id": "c", "name": null}],
  "edges": [{"source": 70, "target": 80, "weight": 2}, {"source": 80, "target": 70, "weight": 3},
    {"source": 80, "target": "c", "weight": 9}, {"source": 80, "target": "c", "weight": 5},
    {"source": "c", "target": "c"}]})";

class NetworkFiles : public testing::Test {
 protected:
  const std::string& write_input(std::string_view text) {
    std::ofstream(path_) << text;
    return path_;
  }

  static DemandTuples read_demand_tuples(const std::string& path) {
    DemandTuples tuples;
    for (const Demand& demand : read_demands(path, kChain)) {
      tuples.emplace_back(demand.source, demand.target, demand.flow_count);
    }
    return tuples;
  }

  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path() + "/input";
};

TEST_F(NetworkFiles, EveryFormatGivesTheSameTopology) {
  for (const char* text : {kChainCsv, kChainGraphml, kChainGml, kChainRepetita, kChainJson}) {
    const auto [topology, statistics] = import_topology(write_input(text));
    EXPECT_EQ(topology, kChain) << text;
    EXPECT_EQ(statistics.parallel_link_count, 1) << text;
    EXPECT_EQ(statistics.self_loop_count, 1) << text;
  }
}

TEST_F(NetworkFiles, ReadsTheNamesAndWeightsOfOtherTools) {
  const Topology expected{{"a", "b"}, {{0, 1, 10}, {1, 0, 80}}};
  for (const char* text : {
           R"(<graphml><key id="w" for="node" attr.name="weight"/><graph edgedefault="directed">
             <node id="a"/><node id="b"/><edge source="a" target="b"><data key="w">10</data></edge>
             <edge source="b" target="a"><data key="weight">80</data></edge></graph></graphml>)",
           R"(<graphml><key id="c" for="edge" attr.name="OSPF cost"/><graph edgedefault="directed">
             <node id="n0"><data key="g"><y:ShapeNode><y:NodeLabel>a</y:NodeLabel></y:ShapeNode>
             </data></node><node id="b"/><edge source="n0" target="b"><data key="c">10</data></edge>
             <edge source="b" target="n0"><data key="c">80</data></edge></graph></graphml>)",
           R"(graph [ directed 1 node [ id 0 label "a" ] node [ id 1 label "b" ]
             edge [ source 0 target 1 ospf_cost 1.0E1 ] edge [ source 1 target 0 ospf_cost 8e+01 ] ])",
           R"({"type": "NetworkGraph", "nodes": [{"id": "a"}, {"id": "b"}], "links": [
             {"source": "a", "target": "b", "cost": 10}, {"source": "b", "target": "a", "cost": 80}]})",
       }) {
    EXPECT_EQ(import_topology(write_input(text)).topology, expected) << text;
  }
}

TEST_F(NetworkFiles, RefusesAnUncertainWeight) {
  for (const auto& [attributes, message] :
       std::initializer_list<std::pair<std::string, const char*>>{
           {R"("te_metric": 5)", "but no weight"},
           {R"("label": "5")", "but no weight"},
           {R"("data": {"cost": 5})", "but no weight"},
           {R"("cost": 10}, {"source": 1, "target": 0, "cost": 80)",
            "whether the graph is directed"}}) {
    write_input(R"({"nodes": [{}, {}], "links": [{"source": 0, "target": 1, )" + attributes +
                "}]}");
    expect_input_error([&] { import_topology(path_); }, message);
  }
}

TEST_F(NetworkFiles, EveryTruncatedGraphFileIsRefused) {
  for (const std::string_view text : {kChainGraphml, kChainGml, kChainRepetita, kChainJson}) {
    const size_t unused_suffix_size = text == kChainRepetita ? 3 : 0;  // The last bandwidth.
    for (size_t size = 0; size < text.size() - unused_suffix_size; ++size) {
      EXPECT_THROW(read_topology(write_input(text.substr(0, size))), InputError)
          << text.substr(0, size);
    }
  }
}

TEST_F(NetworkFiles, DuplicateLabelsBecomeUniqueNames) {
  const Topology topology = read_topology(write_input(R"(graph [ node [ id 0 label "x" ]
      node [ id 1 label "x" ] node [ id 2 label "x_1" ] node [ id 3 label "" ] ])"));
  EXPECT_EQ(topology.router_names, (std::vector<std::string>{"x_0", "x_1_1", "x_1", "3"}));
}

TEST_F(NetworkFiles, FractionalWeightsKeepTheirRatio) {
  const Topology topology = read_topology(write_input(R"({"nodes": [{}, {}, {}], "links": [
      {"source": 0, "target": 1, "weight": 0.25}, {"source": 1, "target": 2}]})"));
  EXPECT_EQ(topology.find_link(1, 0)->weight * 4, topology.find_link(1, 2)->weight);
}

TEST_F(NetworkFiles, WeightTakesPrecedenceOverCost) {
  for (const char* text :
       {R"({"nodes": [{}, {}], "links": [{"source": 0, "target": 1, "weight": 10, "cost": 9000}]})",
        "graph [ node [ id 0 ] node [ id 1 ] edge [ source 0 target 1 weight 10 cost 9000 ] ]",
        R"(<graphml><key id="c" attr.name="cost"/><key id="w" attr.name="weight"/><graph>
           <node id="a"/><node id="b"/><edge source="a" target="b"><data key="c">9000</data>
           <data key="w">10</data></edge></graph></graphml>)",
        R"(<graphml><key id="w" for="graph" attr.name="weight"><default>9</default></key>
           <key id="m" for="edge" attr.name="metric"/><graph><node id="a"/><node id="b"/>
           <edge source="a" target="b"><data key="m">10</data></edge></graph></graphml>)",
        "source,target,weight\na,b,10\nsum,b,1\nsum,c,1\n",
        "source,target,weight\na,b,10\nsum:1,sum:2,1\n",
        "source,target,cost,weight\nTotal,b,9000,10\nb,c,1,1\n"}) {
    EXPECT_EQ(read_topology(write_input(text)).find_link(0, 1)->weight, 10) << text;
  }
}

TEST_F(NetworkFiles, InvalidTopologiesNameTheCause) {
  std::string deep_gml = "graph [";
  std::string deep_graphml;
  for (int depth = 0; depth < 100; ++depth) {
    deep_gml += " list [";
    deep_graphml = "<graph><node>" + deep_graphml + "</node></graph>";
  }
  for (const auto& [text, expected_error] : std::vector<std::pair<std::string, std::string>>{
           {"source,target,weight\n", "no routers"},
           {"source,target,weight\na,b,0\n", ":2: weight 0 is not an integer from 1"},
           {"source,target,cost,Cost back\na,b,1,2\n", "name it reverse_weight"},
           {"source,target,weight\nZ\xFCrich,b,1\n", "UTF-8"},
           {"graph [ node [ id 1 ] node [ id 1 ] ]", "node id \"1\" appears twice"},
           {"graph [ node [ id 1 ] edge [ source 1 target 2 ] ]", "undefined node \"2\""},
           {"source|target|weight\na|b|10.000\nb|c|1.000.000\n", ":3: \"10.000\" is ambiguous"},
           {"source,target,weight\na,b,1\nTotal,all,1\n", "is a total and not a link"},
           {"source,target,weight\na,b,1\nTotal:,2,2\n", "is a total and not a link"},
           {"graph [ edge [ cost 1 metric 2 ] ]", "both cost 1 and metric 2"},
           {"<html/>", "expected a <graphml> element"},
           {R"({"nodes": [1], "links": []})", "node 0 must be an object"},
           {deep_gml, "nested more than"},
           {"<graphml>" + deep_graphml + "</graphml>", "nested more than"},
           {"{\"nodes\":" + std::string(100, '['), "nested more than"}}) {
    expect_input_error([&, &text = text] { read_topology(write_input(text)); }, expected_error);
  }
}

TEST_F(NetworkFiles, EveryFormatGivesTheSameDemands) {
  for (const char* text : {"source,target,flows\nc,a,1\na,b&ü,1.5\na,a,0\nc,a,3\n", kChainJson,
                           "DEMANDS 3\nlabel src dest bw\nd 2 0 4\nd 0 1 1.5\nd 0 0 0\n"}) {
    EXPECT_EQ(read_demand_tuples(write_input(text)),
              (DemandTuples{{0, 0, 0}, {0, 1, 1.5}, {2, 0, 4}}))
        << text;
  }
}

TEST_F(NetworkFiles, DemandsMustNameRoutersOfTheTopology) {
  expect_input_error([&] { read_demand_tuples(write_input("source,target,flows\na,z,1\n")); },
                     ":2: router \"z\" is not in the topology");
  expect_input_error([&] { read_demand_tuples(write_input("DEMANDS 1\nlabel\nd 0 3 1\n")); },
                     "line 3: node index 3 is not an integer from 0 to 2");
}

TEST_F(NetworkFiles, BudgetsOverrideTheDefault) {
  EXPECT_EQ(read_budgets(write_input("Router;Budget\nc;20\na;0\n"), kChain, 7),
            (std::vector<uint32_t>{0, 7, 20}));
  expect_input_error([&] { read_budgets(write_input("router,budget\na,1\na,2\n"), kChain, 7); },
                     "two budgets");
}

TEST_F(NetworkFiles, WrittenFilesAreReadBackUnchanged) {
  Topology topology = kChain;
  topology.router_names = {"#a", "=b", "c,\"d\""};
  write_links(path_, topology);
  EXPECT_EQ(read_topology(path_), topology);
  write_demands(path_, kChain, std::vector<Demand>{{0, 1, 0.1}, {2, 2, 12e6}});
  EXPECT_EQ(read_demand_tuples(path_), (DemandTuples{{0, 1, 0.1}, {2, 2, 12e6}}));
}

}  // namespace
}  // namespace flowstitch
