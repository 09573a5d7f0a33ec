"""The live view during a flood that enters at every edge router, and with some nodes stopped."""

import http.client
import json
import os
import re
import signal
import sys
import urllib.error
import urllib.request
from collections import Counter
from contextlib import contextmanager
from itertools import pairwise
from urllib.parse import urlsplit

import pytest
from browser import start_browser
from cluster_support import PROGRAM, Cluster, append_table, start_cluster, start_testbed, wait_until
from live_cluster import TRAFFIC_COMMAND, requires_namespaces
from live_network import SERVER_ADDRESS, poll_until
from two_live_routers import METRICS_PORT, start_two_live_routers

MARKUP_ROUTER = "<img src=x>"
EDGE_ROUTERS = ("ams", "fra", "par", MARKUP_ROUTER)
FLOOD_RATE = 4000
SCENARIO = """seed = 1
epoch_seconds = 4
epoch_count = {epoch_count}
record_budget = 20000
topology = "links.csv"
demands = "demands.csv"

[traffic]
edge_port_count = 2
reentry_share = {reentry_share}
"""


def write_scenario(directory, epoch_count, reentry_share=0):
    links = [f"{router},core,1\n" for router in EDGE_ROUTERS]
    demands = [f"{source},{target},50\n" for source in EDGE_ROUTERS for target in EDGE_ROUTERS]
    (directory / "links.csv").write_text("source,target,weight\n" + "".join(links))
    (directory / "demands.csv").write_text("source,target,flows\n" + "".join(demands))
    path = directory / "scenario.toml"
    path.write_text(SCENARIO.format(epoch_count=epoch_count, reentry_share=reentry_share))
    return path


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its flood outlasts the tests."""
    directory = tmp_path_factory.mktemp("top")
    path = write_scenario(directory, epoch_count=100)
    flood = {"source": "*", "target": "ams", "flows_per_second": FLOOD_RATE, "duration": 400}
    append_table(path, "event", at=0, kind="flood", **flood)
    with start_testbed(path, directory / "run") as process:
        yield Cluster(process, directory / "run")


def is_complete(answer):
    return not (answer["missing_routers"] or answer["late_routers"] or answer["dropping_routers"])


def wait_for_flood(cluster, get_answer):
    """Returns the first complete answer about a time after the flood's start."""

    def find_answer():
        answer = get_answer()
        has_started = answer["start_us"] > cluster.description["start_us"] + 2 * 10**6
        return has_started and is_complete(answer) and answer

    return wait_until(find_answer, 100)


def get_top(cluster, collector_index=0, **parameters):
    return cluster.wait_for_answer("/v1/top", collector_index, **parameters)


@contextmanager
def pause_node(cluster, name):
    process_id = cluster.description["nodes"][name]["process_id"]
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


@pytest.mark.parametrize("collector_index", range(3))
def test_any_collector_adds_up_the_flood(cluster, collector_index):
    answer = wait_for_flood(cluster, lambda: get_top(cluster, collector_index, seconds=2))
    assert answer["router_count"] == len(EDGE_ROUTERS)
    assert answer["end_us"] - answer["start_us"] == 2 * 10**6
    victim = answer["destinations"]["addresses"][0]
    assert victim["packets_per_second"] == pytest.approx(FLOOD_RATE, rel=0.1)
    assert victim["flows_per_second"] == pytest.approx(FLOOD_RATE, rel=0.1)
    assert victim["bits_per_second"] > 8 * 20 * victim["packets_per_second"]
    assert {entry["router"] for entry in victim["ingress"]} == set(EDGE_ROUTERS)
    assert {entry["port"] for entry in victim["ingress"]} <= {"edge1", "edge2"}
    assert answer["sources"]["addresses"][0]["packets_per_second"] < FLOOD_RATE / 4


def test_after_us_waits_for_a_newer_period(cluster):
    end_us = get_top(cluster, seconds=0.25)["end_us"]
    assert get_top(cluster, seconds=0.25, after_us=end_us)["end_us"] > end_us


def test_command_filters_and_names_a_paused_router_with_a_collector_paused(cluster):
    def run_top(*options):
        return cluster.run_client("top", f"--min-packets-per-second={FLOOD_RATE / 2}", *options)

    answer = wait_for_flood(cluster, lambda: json.loads(run_top("--format=json")))
    [victim] = answer["destinations"]["addresses"]
    assert victim["address"] not in run_top("--prefix=::/0")
    with pause_node(cluster, "router:fra"), pause_node(cluster, "collector:0"):

        def find_text():
            text = run_top("--direction=destinations")
            return re.search(r"No report +fra\n", text) and victim["address"] in text and text

        assert "SOURCE" not in wait_until(find_text, 100)
    wait_for_flood(cluster, lambda: get_top(cluster))


@pytest.mark.parametrize(
    "option", ["--seconds=0", "--seconds=6", "--sort=size", "--prefix=10.0.0.0/33", "--limit=0"]
)
def test_invalid_option_is_refused(cluster, option):
    cluster.run_client("top", option, expected_status=2)


@pytest.mark.parametrize(
    "threshold",
    [
        {"prefixes": ["10.0.0.0/8"]},
        {"prefixes": [], "min_bits_per_second": 1},
        {"prefixes": ["10.0.0.0/33"], "min_bits_per_second": 1},
        {"prefixes": ["10.0.0.0/8"], "min_bits_per_second": "1"},
        {"prefixes": ["10.0.0.0/8"], "min_bits_per_second": -1},
        {"prefixes": ["10.0.0.0/8"], "min_bits_per_second": 1, "min_bytes_per_second": 1},
        "10.0.0.0/8",
    ],
)
def test_invalid_threshold_is_refused(cluster, threshold):
    address = urlsplit(cluster.api_urls[0]).netloc
    connection = http.client.HTTPSConnection(address, context=cluster.tls_context)
    headers = {"Authorization": f"Bearer {cluster.token}"}
    connection.request("POST", "/v1/top", json.dumps([threshold]), headers)
    assert connection.getresponse().status == 400


def test_request_needs_a_token(cluster, monkeypatch):
    monkeypatch.setattr(cluster, "token", "wrong")
    with pytest.raises(urllib.error.HTTPError, match="401"):
        cluster.get_json("/v1/top")


def test_web_page_refreshes_the_flood_and_names_a_paused_router(cluster, tmp_path):
    victim = wait_for_flood(cluster, lambda: get_top(cluster))["destinations"]["addresses"][0]
    with start_browser(tmp_path, cluster.description["authority_path"]) as page:
        page.open_url(cluster.api_urls[1])
        page.sign_in(cluster.token)
        page.click_element("#views a", "Live")
        page.wait_for_text("#live-destinations tbody tr:first-child", victim["address"])
        page.wait_for_text("#live-sources", "Enters at")
        assert page.get_text("#period") == ""
        with pause_node(cluster, "router:fra"):
            page.wait_for_text("#live-summary", "No report: fra")
            page.wait_for_text("#live-destinations tbody tr:first-child", MARKUP_ROUTER)
            assert page.count_elements("main img") == 0
        page.wait_for_text("#live-summary", "No report", is_present=False)
        page.click_element("#live-summary a", "bits")
        wait_until(lambda: page.list_requests("top")[-1]["sort"] == "bits", 60)
        page.wait_for_text("#live-destinations", victim["address"])
        page.click_element("#live-destinations a", victim["address"])
        assert page.evaluate_all("#address", "element.value") == [victim["address"]]


def parse_byte_counters(text):
    pattern = r'^flowstitch_router_(link|port)_bytes_total{\w+="(.*)",direction="(\w+)"} (.*)$'
    return {tuple(key): float(value) for *key, value in re.findall(pattern, text, re.MULTILINE)}


def test_reentering_packets_count_once_and_metrics_equal_the_truth(tmp_path):
    path = write_scenario(tmp_path, epoch_count=2, reentry_share=0.5)
    with start_cluster(path, tmp_path / "run") as cluster:
        start_us = cluster.description["start_us"]
        end_us = start_us + 2 * cluster.description["epoch_us"]
        answers = {}
        after_us = 0
        while after_us < end_us:
            answer = get_top(
                cluster, seconds=0.25, after_us=after_us, direction="sources", limit=1000
            )
            after_us = answer["end_us"]
            if is_complete(answer) and start_us < after_us <= end_us:
                answers[after_us] = answer
        assert cluster.wait_for_summary()["violations"] == []
        truth = cluster.read_dump("truth")
        url = cluster.description["nodes"]["router:ams"]["metrics_url"] + "/metrics"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        counters = parse_byte_counters(opener.open(url, timeout=60).read().decode())

    # The sources that sent a single packet have a known window.
    rows_by_source = Counter(row["src_addr"] for row in truth)
    single_rows = {
        row["src_addr"]: row
        for row in truth
        if row["packets"] == 1 and rows_by_source[row["src_addr"]] == 1
    }
    reentering_count = 0
    for answer in answers.values():
        for source in answer["sources"]["addresses"]:
            if row := single_rows.get(source["address"]):
                assert source["packets_per_second"] == 4
                assert source["bits_per_second"] == 4 * 8 * row["bytes"]
                assert [entry["router"] for entry in source["ingress"]] == row["paths"][0][:1]
                reentering_count += None in row["paths"][0]
    assert reentering_count > 0

    expected = Counter()
    for row in truth:
        [hops] = row["paths"]
        for first, second in pairwise([None, *hops, None]):
            for router, other, direction in [(first, second, "egress"), (second, first, "ingress")]:
                if router == "ams":
                    expected["link" if other else "port", direction] += row["bytes"]
    actual = Counter()
    for (kind, name, direction), byte_count in counters.items():
        assert name in ("core", "edge1", "edge2")
        actual[kind, direction] += byte_count
    assert actual == expected


@requires_namespaces
def test_live_routers_count_each_packet_once_at_its_port(tmp_path):
    flow_count, burst_count, packet_bytes = 100, 10, 200
    byte_count = flow_count * burst_count * packet_bytes
    with start_two_live_routers(tmp_path) as cluster:
        network = cluster.network
        options = ["--format=json", "--seconds=5", f"--prefix={SERVER_ADDRESS}", "--follow"]
        network.start_process("management", "top", PROGRAM, "top", cluster.config_option, *options)

        def list_answers():
            lines = (tmp_path / "top/log").read_text().split("\n")[:-1]
            return [json.loads(line) for line in lines]

        poll_until(lambda: any(map(is_complete, list_answers())))
        burst = ["burst", SERVER_ADDRESS, flow_count, burst_count, packet_bytes, 64]
        network.run_command("client", *TRAFFIC_COMMAND, *burst)

        def find_row():
            rows = [row for answer in list_answers() for row in answer["destinations"]["addresses"]]
            row = max(rows, key=lambda row: row["bits_per_second"], default=None)
            return row and row["bits_per_second"] >= byte_count * 8 / 5 and row

        row = poll_until(find_row)
        assert (row["packets_per_second"], row["bits_per_second"]) == (200, byte_count * 8 / 5)
        assert 15 <= row["flows_per_second"] <= 20
        assert (row["protocol"], row["dst_port"]) == (17, None) and row["src_port"] > 0
        assert row["ingress"] == [{"router": "a", "port": "client", "packets_per_second": 200}]

        cluster.wait_for_epochs(cluster.get_current_epoch(), lambda report: True)
        url = f"http://127.0.0.1:{METRICS_PORT}/metrics"
        script = f"import urllib.request as r; print(r.urlopen('{url}').read().decode())"
        command = ["env", "no_proxy=*", sys.executable, "-c", script]
        counters = {name: parse_byte_counters(network.run_command(name, *command)) for name in "ac"}
        assert counters["a"]["port", "client", "ingress"] == byte_count
        assert counters["a"]["link", "c", "egress"] == byte_count
        assert counters["c"]["link", "a", "ingress"] == byte_count
        assert counters["c"]["port", "server", "egress"] == byte_count
