import json
import math
from collections import Counter
from itertools import pairwise

from cluster_support import run_flowstitch


def get_period(cluster):
    return {"epoch": cluster.first_epoch, "epoch_count": 3}


def test_link_and_port_loads_are_exact(cluster):
    link_bytes = Counter()
    ingress_bytes = Counter()
    for row in cluster.read_dump("truth"):
        [path] = row["paths"]
        for source, target in pairwise([None, *path]):
            if source and target:
                link_bytes[source, target] += row["bytes"]
            elif target:
                ingress_bytes[target] += row["bytes"]
    links = cluster.get_json("/v1/links", 1, **get_period(cluster))
    assert {(row["source"], row["target"]): row["bytes"] for row in links} == link_bytes
    for row in links:
        assert row["mean_bps"] == row["bytes"] * 8 * 10**6 // (
            3 * cluster.description["epoch_us"]
        )
        assert row["peak_bps"] >= row["mean_bps"] and row["incomplete_epoch_count"] == 0
    start = cluster.description["start_us"] // 10**6
    ports = json.loads(cluster.run_client("matrix", "--ports", "--from", start, "--format=json"))
    rows = [row for row in ports if row["direction"] == "ingress" and row["bytes"]]
    assert {row["router"]: row["bytes"] for row in rows} == ingress_bytes


def test_matrix_estimates_the_true_demands_and_plan_accepts_it(cluster, tmp_path):
    expected = Counter()
    for row in cluster.read_dump("truth"):
        routers = [router for router in row["paths"][0] if router]
        expected[routers[0], routers[-1]] += 1 / 3
    rows = cluster.get_json("/v1/matrix", 2, **get_period(cluster))
    assert {(row["source"], row["target"]) for row in rows if row["flows"]} <= expected.keys()
    relative_error = sum(row["flows"] for row in rows) / expected.total() - 1
    assert abs(relative_error) < 5 / math.sqrt(sum(row["sample_count"] for row in rows))

    start = cluster.description["start_us"] // 10**6
    demands_path = tmp_path / "demands.csv"
    demands_path.write_text(cluster.run_client("matrix", "--from", start, "--format=csv"))
    inputs = [
        "--topology",
        cluster.output_directory.parent / "links.csv",
        "--demands",
        demands_path,
    ]
    result = run_flowstitch("plan", *inputs, "--output", tmp_path / "plan.json")
    assert "ignored columns" not in result.stderr
    assert json.loads((tmp_path / "plan.json").read_text())["min_coverage"] == 1


def test_period_of_any_length_is_answered_unless_it_has_no_counters(cluster):
    cluster.run_client("matrix", "--epoch", cluster.first_epoch - 1000, expected_status=2)
    cluster.run_client("matrix", "--links", "--from=10d", expected_status=0)
