"""Time series, ordering and the beacon search on a running cluster."""

from collections import Counter, defaultdict

from test_query import query_rows


def test_time_series_and_rows_are_in_time_order(cluster):
    flows = cluster.read_dump("flows")
    epoch_us = cluster.description["epoch_us"]
    expected = Counter()
    for flow in flows:
        expected[flow["epoch"] * epoch_us] += flow["bytes"]
    series = query_rows(cluster, "--interval", f"{epoch_us // 10**6}s")
    assert [(row["start_us"], row["bytes"]) for row in series] == sorted(expected.items())
    rows = query_rows(cluster, "--order-by=time", "--limit=50")
    assert [row["first_us"] for row in rows] == sorted(flow["first_us"] for flow in flows)[:50]


def test_beacon_search_finds_the_connections_that_recur(cluster):
    fields = ("src_addr", "dst_addr", "dst_port")
    epochs = defaultdict(set)
    for flow in cluster.read_dump("flows"):
        epochs[tuple(map(flow.get, fields))].add(flow["epoch"])
    rows = query_rows(
        cluster, "--group-by", ",".join(fields), "--distinct=epoch", "--min-distinct=3"
    )
    expected = {key for key, values in epochs.items() if len(values) >= 3}
    assert 0 < len(expected) < len(epochs)
    assert {tuple(map(row.get, fields)) for row in rows} == expected
