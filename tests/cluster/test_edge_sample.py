"""`query --sampled` against the testbed's truth, and on live routers against pmacctd."""

import csv
import io
import json
import signal
import urllib.error
from collections import Counter

import pytest
from cluster_support import (
    append_table,
    parse_json_lines,
    run_flowstitch,
    start_cluster,
    wait_until,
)
from live_cluster import TRAFFIC_COMMAND, requires_namespaces
from live_network import SERVER_ADDRESS, poll_until
from two_live_routers import start_two_live_routers

MARKUP_ROUTER = "<img src=x>"
EDGE_ROUTERS = ("ams", "fra", "par", MARKUP_ROUTER)
EPOCH_COUNT = 4
FLOOD_RATE = 5000
SCENARIO = f"""seed = 7
epoch_seconds = 3
epoch_count = {EPOCH_COUNT}
record_budget = 3000
topology = "links.csv"
demands = "demands.csv"

[traffic]
edge_port_count = 3
reentry_share = 0.2
discard_share = 0.1

[network]
path_delay_ms = 150
clock_skew_ms = 25
"""


def write_scenario(directory):
    links = [f"{router},core,1\n" for router in EDGE_ROUTERS]
    # The routers' thresholds differ, because their traffic does.
    demands = [
        f"{source},{target},{100 * (1 + 2 * index)}\n"
        for index, source in enumerate(EDGE_ROUTERS)
        for target in EDGE_ROUTERS
    ]
    (directory / "links.csv").write_text("source,target,weight\n" + "".join(links))
    (directory / "demands.csv").write_text("source,target,flows\n" + "".join(demands))
    (directory / "scenario.toml").write_text(SCENARIO)
    return directory / "scenario.toml"


def get_period(cluster):
    start, end = (
        (cluster.first_epoch + offset) * cluster.description["epoch_us"] // 10**6
        for offset in (0, EPOCH_COUNT)
    )
    return {"from": start, "to": end}


def query_sample(cluster, collector_index=0, **parameters):
    parameters = get_period(cluster) | {"sampled": "true", "format": "json"} | parameters
    return cluster.get_json("/v1/flows", collector_index, **parameters)


def run_sampled_query(cluster, *options, expected_status=0):
    period = [f"--{name}={time}" for name, time in get_period(cluster).items()]
    arguments = ["query", "--sampled", "--config", cluster.config_path, *period, *options]
    return run_flowstitch(*arguments, expected_status=expected_status)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A flood overflows its tables."""
    directory = tmp_path_factory.mktemp("sample")
    path = write_scenario(directory)
    flood = {"source": "ams", "target": "fra", "flows_per_second": FLOOD_RATE, "duration": 6}
    append_table(path, "event", at=3, kind="flood", **flood)
    with start_cluster(path, directory / "run", "--shards=2") as running_cluster:
        assert running_cluster.wait_for_summary()["violations"] == []
        wait_until(lambda: query_sample(running_cluster)["summary"]["sample"]["gap_count"] == 0)
        yield running_cluster


@pytest.fixture(scope="module")
def true_flows(cluster):
    flows = cluster.read_dump("truth")
    for flow in flows:
        (path,) = flow["paths"]
        flow["ingress_router"], flow["egress_router"] = path[0], path[-1]
    return flows


def sum_flows(flows, keys, counter="bytes"):
    sums = Counter()
    for flow in flows:
        sums[tuple(flow[key] for key in keys)] += flow[counter]
    return sums


def check_estimates(rows, flows, keys):
    """An interval may fail by chance, but by a further half of its width once in 100,000."""
    for counter in ("bytes", "packets"):
        sums = sum_flows(flows, keys, counter)
        assert {tuple(row[key] for key in keys) for row in rows} <= set(sums)
        for row in rows:
            low, high = row[f"{counter}_low"], row[f"{counter}_high"]
            assert low <= row[counter] <= high
            margin = (high - low) / 2
            assert low - margin <= sums[tuple(row[key] for key in keys)] <= high + margin, row


@pytest.mark.parametrize("collector_index", [0, 3])
@pytest.mark.parametrize(
    "keys", [[], ["ingress_router"], ["protocol"], ["ingress_router", "egress_router"]]
)
def test_estimates_the_entering_packets(cluster, true_flows, keys, collector_index):
    grouping = {"group_by": ",".join(keys)} if keys else {}
    rows = query_sample(cluster, collector_index, **grouping)["rows"]
    assert len(rows) == len(sum_flows(true_flows, keys))
    check_estimates(rows, true_flows, keys)
    largest = max(rows, key=lambda row: row["bytes"])
    assert largest["bytes_high"] < 1.2 * largest["bytes_low"]


def test_estimates_the_leaving_packets_without_those_to_a_scrubber(cluster, true_flows):
    result = query_sample(cluster, group_by="egress_router")
    assert result["summary"]["sample"]["packets"] == "leaving"
    assert {row["egress_router"] for row in result["rows"]} == set(EDGE_ROUTERS)
    check_estimates(result["rows"], true_flows, ["egress_router"])


def test_finds_the_packets_that_never_left(cluster, true_flows):
    rows = query_sample(cluster, egress_router="-")["rows"]
    check_estimates(rows, [flow for flow in true_flows if flow["egress_router"] is None], [])
    assert rows[0]["samples"] > 100


def test_shows_the_true_size_of_a_flood_that_the_tables_refuse(cluster, true_flows):
    ((victim,), _) = Counter((flow["dst_addr"],) for flow in true_flows).most_common(1)[0]
    flood = [flow for flow in true_flows if flow["dst_addr"] == victim]
    rows = query_sample(cluster, dst_addr=victim, group_by="ingress_router,egress_router")["rows"]
    check_estimates(rows, flood, ["ingress_router", "egress_router"])
    (estimate,) = query_sample(cluster, dst_addr=victim)["rows"]
    check_estimates([estimate], flood, [])
    exact = cluster.get_json("/v1/flows", dst_addr=victim, total="true", **get_period(cluster))
    assert exact["packets"] < 0.7 * estimate["packets_low"]


def test_a_port_filter_selects_its_group(cluster):
    for end in ("ingress", "egress"):
        rows = query_sample(cluster, group_by=f"{end}_router,{end}_port")["rows"]
        assert {row[f"{end}_port"] for row in rows} == {"edge1", "edge2", "edge3"}
        (expected,) = (
            row for row in rows if (row[f"{end}_router"], row[f"{end}_port"]) == ("par", "edge2")
        )
        by_option = query_sample(cluster, **{f"{end}_router": "par", f"{end}_port": "edge2"})
        expression = f"{end}-port in [edge2 unused] and {end}-router par"
        by_expression = query_sample(cluster, 3, filter=expression)
        assert by_option["rows"] == by_expression["rows"]
        assert by_option["rows"][0].items() <= expected.items()
        assert by_option["summary"]["sample"]["router_count"] == 1
        assert by_expression["summary"]["sample"]["unseen_port_count"] == 1


def test_the_first_groups_equal_those_of_the_whole_result(cluster):
    rows = query_sample(cluster, group_by="src_addr/16,dst_port")["rows"]
    first_rows = query_sample(cluster, group_by="src_addr/16,dst_port", top=5)["rows"]
    assert [row["bytes"] for row in first_rows] == sorted(row["bytes"] for row in rows)[:-6:-1]


def test_the_command_prints_a_time_series(cluster, true_flows):
    result = run_sampled_query(cluster, "--interval=3s", "--protocol=udp", "--format=jsonl")
    rows = parse_json_lines(result.stdout)
    assert [row["duration_us"] for row in rows] == [3 * 10**6] * EPOCH_COUNT
    for row in rows:
        row["epoch"] = row["start_us"] // cluster.description["epoch_us"]
    check_estimates(rows, [flow for flow in true_flows if flow["protocol"] == 17], ["epoch"])
    assert "Estimates of the entering packets at 4 edge router(s)" in result.stderr
    assert "Gap" not in result.stderr


def test_a_group_without_samples_has_an_upper_limit(cluster):
    output = run_sampled_query(cluster, "--protocol=200", "--format=csv").stdout
    (row,) = csv.DictReader(io.StringIO(output))
    assert (row["bytes"], row["bytes_low"], row["samples"]) == ("0", "0", "0")
    assert int(row["bytes_high"]) > 1000


def test_filters_by_packet_length(cluster):
    (small,), (large,), (total,) = (
        query_sample(cluster, filter=expression)["rows"]
        for expression in ("bpp < 200", "bpp >= 200", "any")
    )
    assert small["bytes"] + large["bytes"] == total["bytes"]
    assert 0 < small["bytes"] < 200 * small["packets"] and large["bytes"] > 200 * large["packets"]


@pytest.mark.parametrize(
    "options, message",
    [
        (["--distinct=src_addr"], "sampled and distinct exclude each other"),
        (["--filter=bytes > 1000"], "sampled excludes bytes"),
        (["--group-by=router"], "sampled excludes router"),
        (["--records"], "sampled does not apply to records"),
        (["--order-by=flows"], "is not one of packets, bytes"),
        (["--ingress-router=nowhere"], "nowhere"),
    ],
)
def test_refuses_what_a_sample_cannot_answer(cluster, options, message):
    assert message in run_sampled_query(cluster, *options, expected_status=2).stderr


def test_flows_have_no_port(cluster):
    with pytest.raises(urllib.error.HTTPError) as error:
        cluster.get_text("/v1/flows", group_by="ingress_port")
    assert "ingress_port requires sampled" in error.value.read().decode()


def test_states_the_time_without_samples(tmp_path):
    path = write_scenario(tmp_path)
    append_table(path, "event", at=4, kind="kill", node="router:par", duration=3)
    append_table(path, "event", at=1, kind="kill", node="collector:1", duration=20)
    with start_cluster(path, tmp_path / "run") as cluster:
        cluster.wait_for_summary()

        def find_sample():
            sample = query_sample(cluster)["summary"]["sample"]
            last_end_us = sample["end_us"]
            return all(gap["end_us"] < last_end_us for gap in sample["gaps"]) and sample

        sample = wait_until(find_sample)
        assert {gap["router"] for gap in sample["gaps"]} == {"par"}
        # The crash also loses the sample of the second before it.
        missing_us = sum(gap["missing_us"] for gap in sample["gaps"])
        assert missing_us >= 4 * 10**6
        assert sample["observed_share"] == pytest.approx(1 - missing_us / (4 * 12 * 10**6))
        assert "Gap: par has no sample" in run_sampled_query(cluster).stderr
        assert "The estimates lack the rest" in run_sampled_query(cluster, "--quiet").stderr
        assert query_sample(cluster, ingress_router="ams")["summary"]["sample"]["gaps"] == []


def start_pmacctd(cluster, router, interface):
    """Returns the process once it captures, and the file that it writes when it is interrupted."""
    output_path = cluster.directory / f"pmacct-{router}.csv"
    config_path = cluster.directory / f"pmacct-{router}.conf"
    config_path.write_text(
        f"pcap_interface: {interface}\npcap_filter: udp and dst host {SERVER_ADDRESS}\n"
        "snaplen: 128\npmacctd_pipe_size: 33554432\nplugin_pipe_size: 134217728\n"
        "plugins: print\naggregate: dst_port\nprint_output: csv\nprint_refresh_time: 1\n"
        f"print_output_file: {output_path}\nprint_output_file_append: true\n"
    )
    name = f"pmacct-{router}"
    process = cluster.network.start_process(router, name, "/usr/sbin/pmacctd", "-f", config_path)
    poll_until(lambda: "link type" in (cluster.directory / name / "log").read_text())
    return process, output_path


def read_pmacct_counters(path):
    with open(path) if path.exists() else io.StringIO() as stream:
        rows = [row for row in csv.DictReader(stream) if row["BYTES"]]
    return [
        {
            "dst_port": int(row["DST_PORT"]),
            "bytes": int(row["BYTES"]),
            "packets": int(row["PACKETS"]),
        }
        for row in rows
    ]


@requires_namespaces
def test_live_ports_agree_with_pmacctd(tmp_path):
    bursts = [(20, 500, 1400), (5, 2000, 200), (2, 5000, 700)]  # Ports, packets per port, length.
    packet_count = sum(port_count * count for port_count, count, _ in bursts)
    with start_two_live_routers(tmp_path) as cluster:
        ports = {"ingress": ("a", "client"), "egress": ("c", "server")}
        meters = {
            end: start_pmacctd(cluster, router, f"to-{port}")
            for end, (router, port) in ports.items()
        }
        first_epoch = cluster.get_current_epoch() + 1  # The routers have missed a part of this one.
        poll_until(lambda: cluster.get_current_epoch() >= first_epoch)
        for burst in bursts:
            arguments = ["burst", SERVER_ADDRESS, *burst, 64, 2]
            cluster.network.run_command("client", *TRAFFIC_COMMAND, *arguments)
        seconds = cluster.epoch_seconds
        period = [
            f"--from={first_epoch * seconds}",
            f"--to={(cluster.get_current_epoch() + 1) * seconds}",
        ]
        cluster.wait_for_epochs(first_epoch, lambda report: True)

        def query_ports(*options):
            arguments = ["--sampled", "--protocol=udp", "--group-by=dst_port", "--format=json"]
            result = json.loads(cluster.run_client("query", *arguments, *period, *options))
            return result["summary"]["sample"]["gap_count"] == 0 and result["rows"]

        for end, (process, path) in meters.items():
            poll_until(
                lambda: sum_flows(read_pmacct_counters(path), [], "packets")[()] >= packet_count
            )
            process.send_signal(signal.SIGINT)
            counters = read_pmacct_counters(path)
            for options in (
                [f"--{end}-port={ports[end][1]}"],
                ["--ingress-port=client", "--egress-port=server"],
            ):
                rows = poll_until(lambda: query_ports(*options))
                assert len(rows) == 20 and sum(row["samples"] for row in rows) < packet_count / 2
                check_estimates(rows, counters, ["dst_port"])
                total = sum(row["bytes"] for row in rows)
                assert total == pytest.approx(sum_flows(counters, [])[()], rel=0.08)
