"""Rewrites a generated links.csv in the formats of public topology collections.

Like those files, the results have repeated labels, a parallel link and a self-loop.
"""

import csv
import json


def read_table(path):
    """Returns the rows of a links.csv or demands.csv as (source, target, integer)."""
    rows = list(csv.reader(path.read_text().splitlines()))[1:]
    return [(source, target, int(value)) for source, target, value in rows]


def format_graphml(labels, edges):
    return (
        '<?xml version="1.0"?>\n<graphml xmlns="http://graphml.graphdrawing.org/xmlns">'
        '<key id="l" for="node" attr.name="label"/><key id="w" for="edge" attr.name="weight"/>'
        '<graph edgedefault="undirected">'
        + "".join(
            '<node id="{}"><data key="l">{}</data></node>'.format(*node)
            for node in enumerate(labels)
        )
        + "".join(
            '<edge source="{}" target="{}"><data key="w">{}</data></edge>'.format(*edge)
            for edge in edges
        )
        + "</graph></graphml>"
    )


def format_gml(labels, edges):
    lines = ['node [ id {} label "{}" ]'.format(*node) for node in enumerate(labels)]
    lines += ["edge [ source {} target {} weight {} ]".format(*edge) for edge in edges]
    return "\n".join(["graph [", *lines, "]"])


def format_node_link(labels, edges):
    nodes = [{"id": index, "name": label} for index, label in enumerate(labels)]
    links = [dict(zip(("source", "target", "weight"), edge)) for edge in edges]
    return json.dumps({"directed": False, "nodes": nodes, "edges": links})


def format_repetita(labels, edges):
    arcs = edges + [(target, source, weight) for source, target, weight in edges]
    lines = [f"NODES {len(labels)}", "label x y", *(f"{label} 0.0 0.0" for label in labels), ""]
    lines += [f"EDGES {len(arcs)}", "label src dest weight bw delay"]
    return "\n".join(lines + ["edge {} {} {} 1000 1".format(*arc) for arc in arcs])


GRAPH_FORMATTERS = [format_graphml, format_gml, format_node_link, format_repetita]


def write_graph(links_path, format_graph):
    """Adds one isolated router, and returns the path of the new file."""
    links = read_table(links_path)
    names = sorted({name for link in links for name in link[:2]})
    edges = [(names.index(source), names.index(target), weight) for source, target, weight in links]
    path = links_path.with_name("graph")
    path.write_text(format_graph([*names, names[0]], [*edges, edges[0], (1, 1, 1)]))
    return path
