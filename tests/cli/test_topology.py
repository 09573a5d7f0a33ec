import json
import subprocess

import pytest
from cluster_support import PROGRAM, SHARED, generate_scenario, requires_shared
from graph_files import GRAPH_FORMATTERS, read_table, write_graph

TOPOLOGY_DIRECTORY = SHARED / "data" / "topologies"
PUBLIC_TOPOLOGY_COUNTS = {
    "3356.json": (404, 1997, 1),
    "Abilene.graphml": (11, 14, 1),
    "Cogentco.graphml": (197, 243, 1),
    "DeutscheTelekom.gml": (39, 62, 4),
    "Geant2012.graphml": (40, 61, 1),
    "germany50.json": (50, 88, 1),
    "Interoute.gml": (110, 146, 1),
    "Kdl.graphml": (754, 895, 1),
    "rf1239_real_hard.graph": (315, 972, 1),
    "rf3257_real_hard.graph": (161, 328, 1),
}


def run_topology(path, output_format, text=None):
    command = [PROGRAM, "topology", path, "--format", output_format]
    return subprocess.run(command, input=text, capture_output=True, text=True)


def read_counts(path, text=None):
    counts = json.loads(run_topology(path, "json", text).stdout)
    return counts["router_count"], counts["link_count"], counts["component_count"]


def test_counts_and_converts_a_disconnected_topology():
    text = "From;To;Cost;Reverse cost\na;b;2;3\nb;a;9\nc;d;1\n"
    assert read_counts("/dev/stdin", text) == (4, 2, 2)
    expected = "source,target,weight,reverse_weight\na,b,2,3\nc,d,1,1\n"
    assert run_topology("/dev/stdin", "csv", text).stdout == expected


def test_invalid_file_gives_status_2_and_its_line():
    result = run_topology("/dev/stdin", "json", "source,target,weight\na,b,x\n")
    assert (result.returncode, result.stdout) == (2, "")
    assert '/dev/stdin:2: weight "x"' in result.stderr


@pytest.mark.parametrize("format_graph", GRAPH_FORMATTERS)
@pytest.mark.parametrize("family", ["mesh", "rings"])
def test_reads_generated_graph(family, format_graph, tmp_path):
    generate_scenario(tmp_path, f"--family={family}", "--budget=1", routers=200)
    links = read_table(tmp_path / "links.csv")
    path = write_graph(tmp_path / "links.csv", format_graph)
    assert read_counts(path) == (201, len(links), 2)


@requires_shared
def test_reads_public_topologies():
    counts = {name: read_counts(TOPOLOGY_DIRECTORY / name) for name in PUBLIC_TOPOLOGY_COUNTS}
    assert counts == PUBLIC_TOPOLOGY_COUNTS
