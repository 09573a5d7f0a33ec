// Prints what igraph reads from each GML or GraphML file, to compare with `flowstitch topology`.
#include <igraph/igraph.h>

#include <cstdio>
#include <ctime>
#include <string_view>

int main(int argument_count, char** arguments) {
  igraph_set_attribute_table(&igraph_cattribute_table);
  igraph_set_error_handler(igraph_error_handler_printignore);
  for (int index = 1; index < argument_count; ++index) {
    FILE* file = fopen(arguments[index], "r");
    igraph_t graph;
    const clock_t start = clock();
    const bool is_gml = std::string_view(arguments[index]).ends_with(".gml");
    if ((is_gml ? igraph_read_graph_gml(&graph, file)
                : igraph_read_graph_graphml(&graph, file, 0)) != IGRAPH_SUCCESS) {
      printf("%s: refused\n", arguments[index]);
      continue;
    }
    const bool has_label = igraph_cattribute_has_attr(&graph, IGRAPH_ATTRIBUTE_VERTEX, "label");
    printf("%s: %ld nodes, %ld edges, directed %d, first label '%s', %ld us\n", arguments[index],
           igraph_vcount(&graph), igraph_ecount(&graph), igraph_is_directed(&graph),
           has_label ? VAS(&graph, "label", 0) : "", clock() - start);
  }
}
