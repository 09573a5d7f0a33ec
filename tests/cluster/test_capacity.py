import json
import math
from collections import Counter
from itertools import pairwise

from cluster_support import run_flowstitch, wait_until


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


def test_totals_equal_the_loads_and_the_merged_flows(cluster):
    period = {**get_period(cluster), "interval": "all"}
    for kind, keys in (("links", ["source", "target"]), ("ports", ["router", "port", "direction"])):
        rows = cluster.get_json("/v1/totals", 2, kind=kind, **period)
        expected = cluster.get_json(f"/v1/{kind}", 1, **get_period(cluster))
        assert list_bytes(rows, keys) == list_bytes(expected, keys)

    epoch_seconds = cluster.description["epoch_us"] / 10**6
    start = cluster.description["start_us"] // 10**6
    options = [f"--from={start}", f"--to={start + 3 * epoch_seconds}", "--format=json"]
    output = cluster.run_client("matrix", "--protocols", f"--interval={epoch_seconds}s", *options)
    flows = list(cluster.read_dump("flows"))
    assert list_bytes(json.loads(output), ["protocol"]) == list_bytes(flows, ["protocol"])
    assert {row["incomplete_epoch_count"] for row in json.loads(output)} == {0}
    ports = json.loads(cluster.run_client("matrix", "--dst-ports", "--limit=3", *options))
    largest = list_bytes(flows, ["protocol", "dst_port"]).most_common(3)
    assert list_bytes(ports[:3], ["protocol", "dst_port"]) == dict(largest)
    assert sum(row["flows"] for row in ports) == len(flows)


def list_bytes(rows, keys):
    byte_counts = Counter()
    for row in rows:
        byte_counts[tuple(row[key] for key in keys)] += row["bytes"]
    return +byte_counts


def test_matrix_in_bits_estimates_the_true_bytes(cluster):
    expected = Counter()
    for row in cluster.read_dump("truth"):
        routers = [router for router in row["paths"][0] if router]
        expected[routers[0], routers[-1]] += row["bytes"]

    def read_complete_rows():
        interval = f"{cluster.description['epoch_us'] / 10**6}s"
        rows = cluster.get_json("/v1/totals", 1, interval=interval, **get_period(cluster))
        return (
            all(row["incomplete_epoch_count"] == 0 for row in rows if row["source"] != "*") and rows
        )

    rows = wait_until(read_complete_rows, 60)
    assert all(row["is_estimate"] for row in rows)
    actual = list_bytes(rows, ["source", "target"])
    error = sum(abs(actual[pair] - expected[pair]) for pair in actual | expected)
    assert error < 0.1 * expected.total()
