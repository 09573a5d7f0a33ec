"""`flowstitch routes` and the BGP fields on two shards, compared with route_model.py."""

import bz2
import csv
import gzip
import ipaddress
import json
import random
import subprocess
import time
import tomllib
from collections import Counter, defaultdict
from contextlib import ExitStack
from dataclasses import dataclass

import pytest
from browser import start_browser
from cluster_support import parse_json_lines, run_flowstitch, wait_until
from collectors import EPOCH_SECONDS, LOADER, Collectors
from frr_bgp import dump_frr_table
from mrt_dumps import encode_dump, encode_records, generate_table, make_route, parse_prefix
from route_model import ROUTE_FIELDS, RouteModel, add_route_fields, draw_routes
from test_following import run_follower, wait_for_lines
from watch_process import Watch, format_rules

FILTER = "src port < 6000"
KEY_FIELDS = ("epoch", "src_addr", "src_port", "dst_addr", "dst_port", "protocol")
EPOCH_COUNT = 6
# By epoch, the index of the table that applies. The second table expires after one epoch.
TABLE_INDEXES = [None, 0, 0, 1, None, 2]


class RouteCluster:
    def __init__(self, directory, stack):
        self.collectors = Collectors(directory, 4)
        self.collectors.initialize_deployment("--collectors", *["127.0.0.1"] * 6)
        self.config_path = self.collectors.get_config_path()
        self.replicas = [stack.enter_context(ExitStack()) for _ in range(6)]
        self.process_ids = {}
        self.start_replicas(*range(6))

    def start_replicas(self, *indexes):
        log_paths = [self.collectors.directory / f"collector-{index}.log" for index in indexes]
        for index, log_path in zip(indexes, log_paths):
            log_path.unlink(missing_ok=True)
            replica = self.collectors.run_replica(index)
            self.process_ids[index] = self.replicas[index].enter_context(replica)
        wait_until(lambda: all("caught up" in path.read_text() for path in log_paths))

    def get_url(self, index):
        return (
            "https://"
            + tomllib.loads(self.config_path.read_text())["collector"][index]["api_address"]
        )

    def run_client(self, *arguments, index=None, expected_status=0):
        url = [] if index is None else ["--url", self.get_url(index)]
        options = ["--config", self.config_path, *url]
        return run_flowstitch(*arguments, *options, expected_status=expected_status)

    def query_rows(self, *options, index=None):
        result = self.run_client("query", "--format=jsonl", *options, index=index)
        return parse_json_lines(result.stdout)

    def list_tables(self):
        return json.loads(self.run_client("routes", "list", "--format=json").stdout)

    def upload_epoch(self, epoch):
        command = [LOADER, "upload", self.config_path, "1", str(epoch), "1"]
        subprocess.check_output(command, stdin=subprocess.DEVNULL)


@dataclass
class History:
    first_epoch: int
    period: list[str]
    flows: list[dict]  # Those that match FILTER, with the model's route fields.


def get_past_epoch(age):
    return int(time.time()) // EPOCH_SECONDS - age


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with ExitStack() as stack:
        yield RouteCluster(tmp_path_factory.mktemp("routes"), stack)


@pytest.fixture(scope="module")
def history(cluster, tmp_path_factory):
    first_epoch = get_past_epoch(20)
    for epoch in range(first_epoch, first_epoch + EPOCH_COUNT):
        cluster.upload_epoch(epoch)
    start = first_epoch * EPOCH_SECONDS
    period = [f"--from={start}", f"--to={start + EPOCH_COUNT * EPOCH_SECONDS}"]
    flows = cluster.query_rows(*period, "--filter", FILTER)
    assert not set(ROUTE_FIELDS) & set(flows[0])
    error = cluster.run_client("query", *period, "--group-by=src_as", expected_status=2).stderr
    assert "flowstitch routes import" in error

    generator = random.Random(1)
    addresses = sorted({flow[field] for flow in flows for field in ("src_addr", "dst_addr")})
    routes = draw_routes(generator, generator.sample(addresses, 300))
    dumps = []
    for offset, compress in [(1, bytes), (3, gzip.compress), (5, bz2.compress)]:
        for prefix in generator.sample(sorted(routes), 20):
            del routes[prefix]
        routes = routes | draw_routes(generator, generator.sample(addresses, 40))
        records = encode_records(start + offset * EPOCH_SECONDS, routes.items(), offset == 5)
        (path := tmp_path_factory.mktemp("dump") / "rib").write_bytes(compress(b"".join(records)))
        dumps.append((path, RouteModel.from_routes(routes)))
    # Out of time order, and through both shards.
    cluster.run_client("routes", "import", dumps[0][0], index=0)
    cluster.run_client("routes", "import", dumps[2][0].parent, "--max-age=1m", index=4)
    cluster.run_client("routes", "import", dumps[1][0], "--max-age=1m", index=2)
    models = [None if index is None else dumps[index][1] for index in TABLE_INDEXES]
    flows = [add_route_fields(flow, models[flow["epoch"] - first_epoch]) for flow in flows]
    return History(first_epoch, period, flows)


def select_fields(rows, fields):
    return Counter(tuple(row[field] for field in fields) for row in rows)


def sum_bytes(rows, fields):
    totals = Counter()
    for row in rows:
        totals[tuple(row[field] for field in fields)] += row["bytes"]
    return totals


@pytest.mark.parametrize("index", [0, 3])
def test_flows_have_the_routes_of_their_time(cluster, history, index):
    rows = cluster.query_rows(*history.period, "--filter", FILTER, "--bgp", index=index)
    fields = [*KEY_FIELDS, *ROUTE_FIELDS]
    assert select_fields(rows, fields) == select_fields(history.flows, fields)
    assert {"(unrouted)", None} < {row["dst_prefix"] for row in rows}


def test_csv_has_the_same_values(cluster, history):
    fields = [*KEY_FIELDS, *ROUTE_FIELDS]
    options = ["--filter", FILTER, "--format=csv", "--fields", ",".join(fields)]
    lines = cluster.run_client("query", *history.period, *options).stdout.splitlines()
    expected = (
        tuple("" if flow[field] is None else str(flow[field]) for field in fields)
        for flow in history.flows
    )
    assert Counter(map(tuple, csv.reader(lines[1:]))) == Counter(expected)


@pytest.mark.parametrize("keys", [*ROUTE_FIELDS, "src_as,dst_prefix,protocol", "epoch,dst_as_path"])
def test_groups_match_the_model(cluster, history, keys):
    options = [*history.period, "--filter", FILTER, "--group-by", keys]
    expected = sum_bytes(history.flows, fields := keys.split(","))
    rows = cluster.query_rows(*options, index=5)
    assert (len(rows), sum_bytes(rows, fields)) == (len(expected), expected)
    top_rows = cluster.query_rows(*options, "--top=3", index=1)
    assert sum_bytes(top_rows, fields) == dict(expected.most_common(3))


def test_distinct_prefixes_match_the_model(cluster, history):
    prefixes = defaultdict(set)
    for flow in history.flows:
        prefixes[flow["src_neighbor_as"]].add(flow["dst_prefix"])
    options = ["--filter", FILTER, "--group-by=src_neighbor_as", "--distinct=dst_prefix"]
    rows = cluster.query_rows(*history.period, *options)
    counts = {row["src_neighbor_as"]: row["distinct"] for row in rows}
    assert counts == {number: len(values) for number, values in prefixes.items()}


def list_words(text):
    return (text or "").translate(str.maketrans("{,}", "   ")).split()


def test_filters_match_the_model(cluster, history):
    sample = next(flow for flow in history.flows if "," in (flow["dst_as_path"] or ""))
    predicates = {
        "src as > 20": lambda flow: (flow["src_as"] or 0) > 20,
        "not src as > 20": lambda flow: (flow["src_as"] or 0) <= 20,
        "dst as 0": lambda flow: flow["dst_as"] == 0,
        "src and dst neighbor-as in [64496 4200000000]": lambda flow: {
            flow["src_neighbor_as"],
            flow["dst_neighbor_as"],
        }
        <= {64496, 4_200_000_000},
        "dst path-as in [7 8]": lambda flow: {"7", "8"} & set(list_words(flow["dst_as_path"])),
        "community NO-EXPORT": lambda flow: "65535:65281"
        in list_words(flow["src_communities"]) + list_words(flow["dst_communities"]),
        "src community in [64496:2, 4200000000:1:2]": lambda flow: {"64496:2", "4200000000:1:2"}
        & set(list_words(flow["src_communities"])),
        "dst communities ''": lambda flow: flow["dst_communities"] == "",
        "dst prefix '(unrouted)'": lambda flow: flow["dst_prefix"] == "(unrouted)",
    }
    for name in ("prefix", "as_path", "communities"):
        field = f"dst_{name}"
        expression = f"dst {name.replace('_', '-')} '{sample[field]}'"
        predicates[expression] = lambda flow, field=field: flow[field] == sample[field]
    for expression, predicate in predicates.items():
        rows = cluster.query_rows(*history.period, "--filter", f"{FILTER} and {expression}")
        expected = list(filter(predicate, history.flows))
        assert 0 < len(expected) < len(history.flows), expression
        assert select_fields(rows, KEY_FIELDS) == select_fields(expected, KEY_FIELDS), expression


def test_times_without_a_table_are_stated(cluster, history):
    result = cluster.run_client(
        "query", *history.period, "--group-by=src_as", "--format=json", "-q"
    )
    starts_us = [(history.first_epoch + offset) * EPOCH_SECONDS * 10**6 for offset in (0, 4)]
    assert json.loads(result.stdout)["summary"]["route_tables"] == {
        "table_count": 3,
        "epochs_without_table": 2,
        "gaps": [{"start_us": start, "end_us": start + 60 * 10**6} for start in starts_us],
    }
    assert "No route table applies from" in result.stderr
    covered = cluster.run_client("query", f"--epoch={history.first_epoch + 1}", "--group-by=src_as")
    assert "No route table" not in covered.stderr


def test_uploaded_as_table_decides_only_the_origin(cluster, history, tmp_path):
    (tmp_path / "origins").write_text("0.0.0.0/0,7\n::/0,7\n")
    options = ["--filter", FILTER, "--as-table", tmp_path / "origins"]
    rows = cluster.query_rows(*history.period, *options, "--group-by=src_as,src_prefix")
    assert {row["src_as"] for row in rows} == {7}
    assert sum_bytes(rows, ["src_prefix"]) == sum_bytes(history.flows, ["src_prefix"])


def test_hunts_filter_and_group_by_routes(cluster, history, tmp_path):
    watch = Watch(cluster.config_path, tmp_path)
    (tmp_path / "list").write_text("0.0.0.0/1\n")
    hunts = [
        {"name": "blackholed", "filter": f"{FILTER} and dst community no-export"},
        {"name": "paths", "filter": FILTER, "group_by": "src_as_path", "prefix_file": "list"},
    ]
    watch.rules_path.write_text(
        format_rules("hunt", *[{**hunt, "max_hits": 9000} for hunt in hunts])
    )
    blackholed = [flow for flow in history.flows if "65535:" in (flow["dst_communities"] or "")]
    network = ipaddress.ip_network("0.0.0.0/1")
    listed = [
        flow
        for flow in history.flows
        if any(ipaddress.ip_address(flow[field]) in network for field in ("src_addr", "dst_addr"))
    ]
    groups = sum_bytes(listed, group_fields := ["epoch", "src_as_path"])
    with watch.run_process(history.period[0], "--revision-window=1000"):
        flow_hits = watch.wait_for_alerts(len(blackholed), rule="blackholed", kind="hit")
        group_hits = watch.wait_for_alerts(len(groups), rule="paths", kind="hit")
    fields = [*KEY_FIELDS, "dst_communities"]
    assert select_fields([hit["match"] for hit in flow_hits], fields) == select_fields(
        blackholed, fields
    )
    assert sum_bytes([hit["match"] for hit in group_hits], group_fields) == groups
    errors = watch.read_alerts(rule="blackholed", kind="error")
    epochs = {
        error["start_us"] // 10**6 // EPOCH_SECONDS - history.first_epoch for error in errors
    }
    assert epochs & set(range(EPOCH_COUNT)) == {0, 4}
    assert all("No route table applies" in error["error"] for error in errors)


def test_followed_query_has_the_routes_and_names_the_epochs_without(cluster, history, tmp_path):
    options = [history.period[0], "--filter", FILTER, "--bgp", "--revision-window=1000"]
    with run_follower(cluster.config_path, tmp_path, "query", "--format=jsonl", *options):
        wait_for_lines(tmp_path, len(history.flows))
    rows = parse_json_lines((tmp_path / "output").read_text())
    fields = [*KEY_FIELDS, *ROUTE_FIELDS]
    assert select_fields(rows, fields) == select_fields(history.flows, fields)
    assert (tmp_path / "log").read_text().count("No route table applies") >= 2


def test_web_page_groups_by_origin_and_links_to_its_flows(cluster, history, tmp_path):
    directory = cluster.config_path.parent
    state = dict(option.removeprefix("--").split("=") for option in history.period)
    with start_browser(tmp_path, directory / "ca.crt") as page:
        page.open_url(cluster.get_url(3))
        page.sign_in((directory / "operator/api.token").read_text().strip())
        page.open_url(cluster.get_url(3), view="search", filter=FILTER, **state)
        page.select_option("#search-preset", "Top destination origin AS")
        page.wait_for_text("#search-results th", "Destination AS")
        assert "No route table applies in 2 of these epochs" in page.get_text("#search-results")
        rows = page.read_table("#search-results")
        expected = sum_bytes(history.flows, ["dst_as"]).most_common(5)
        assert [(row["Destination AS"], row["Bytes"]) for row in rows[:5]] == [
            ("–" if number is None else str(number), f"{total:,}") for (number,), total in expected
        ]
        page.click_element("#search-results td a", "64496")
        page.wait_for_text("#search-results th", "Source port")
        page.click_element("#search-options summary")
        page.select_option("#bgp", "Shown")
        page.click_element("#search .primary")
        page.wait_for_text("#search-results th", "Destination AS path")
        rows = page.read_table("#search-results")
        assert {(row["Destination AS"], row["Destination AS path"][:5]) for row in rows} == {
            ("64496", "64496")
        }


def test_frr_dump_gives_the_routes_that_frr_selects(cluster, history, tmp_path):
    cluster.upload_epoch(epoch := get_past_epoch(60))
    flows = cluster.query_rows(f"--epoch={epoch}", "--filter", FILTER)
    dump_path, values = dump_frr_table(tmp_path, [flow["dst_addr"] for flow in flows])
    options = ["--time", epoch * EPOCH_SECONDS, "--max-age=1m", "--local-as=64500"]
    cluster.run_client("routes", "import", dump_path, *options)
    rows = cluster.query_rows(f"--epoch={epoch}", "--filter", FILTER, "--bgp")
    model = RouteModel(values)
    fields = [*KEY_FIELDS, *ROUTE_FIELDS]
    expected = [add_route_fields(flow, model) for flow in flows]
    assert select_fields(rows, fields) == select_fields(expected, fields)
    neighbors = {(row["dst_neighbor_as"], ":" in row["dst_addr"]) for row in rows}
    assert neighbors >= {
        (number, is_ipv6) for number in (64500, 64501, 64502) for is_ipv6 in (False, True)
    }


def test_refused_dump_leaves_the_former_table_in_force(cluster, history, tmp_path):
    dump_time = get_past_epoch(200) * EPOCH_SECONDS
    table = generate_table(random.Random(2), 5000)
    (path := tmp_path / "rib").write_bytes(encode_dump(dump_time, table))
    cluster.run_client("routes", "import", path, "--max-age=10m")
    tables = cluster.list_tables()
    cluster.run_client("routes", "import", path, "--max-age=10m")
    records = list(encode_records(dump_time + 60, ((prefix, [table[prefix]]) for prefix in table)))
    head = b"".join(records[:2000])
    for content, message in [
        (head + records[2000][:-1], f"offset {len(head)}: the dump is truncated"),
        (gzip.compress(b"".join(records))[:-9000], "cannot decompress"),
        (head, "may be incomplete; pass --allow-shrink"),
        (encode_dump(int(time.time()) + 7200, table), "check the dump's clock"),
    ]:
        path.write_bytes(content)
        assert message in cluster.run_client("routes", "import", path, expected_status=2).stderr
    assert cluster.list_tables() == tables
    path.write_bytes(head)
    cluster.run_client("routes", "import", path, "--allow-shrink", "--max-age=1m")
    assert len(cluster.list_tables()) == len(tables) + 1


def test_tables_change_while_a_shard_and_a_replica_are_down(cluster, history, tmp_path):
    cluster.upload_epoch(epoch := get_past_epoch(500))

    def import_default_route(origin, age_seconds):
        table = {parse_prefix(text): make_route(origin) for text in ("0.0.0.0/0", "::/0")}
        (tmp_path / "rib").write_bytes(encode_dump(epoch * EPOCH_SECONDS - age_seconds, table))
        options = [tmp_path / "rib", "--max-age=1h", "--format=json"]
        return json.loads(cluster.run_client("routes", "import", *options).stdout)[0]["time"]

    def list_origins(index):
        rows = cluster.query_rows(f"--epoch={epoch}", "--group-by=src_as", index=index)
        return [row["src_as"] for row in rows]

    import_default_route(1, 600)
    assert list_origins(3) == [1]
    for index in (0, 3, 4, 5):
        cluster.replicas[index].close()
    table_time = import_default_route(2, 300)
    cluster.start_replicas(0, 3, 4, 5)
    assert list_origins(0) == list_origins(4) == [2]
    cluster.run_client("routes", "remove", table_time, index=5)
    assert list_origins(1) == list_origins(4) == [1]
    error = cluster.run_client("routes", "remove", "2020-01-01", expected_status=2).stderr
    assert "no route table has the time 2020-01-01" in error
