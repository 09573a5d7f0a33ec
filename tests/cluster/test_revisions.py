"""Changes a live cluster with `publish` alone, while traffic flows and nodes fail."""

import math
import shutil
import signal
import threading
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster_support import PROGRAM
from live_cluster import TRAFFIC_COMMAND, list_paths, requires_namespaces
from live_network import (
    CLIENT_ADDRESS,
    MANAGEMENT_ADDRESS,
    OSPF_LINKS,
    ROUTER_IDS,
    SERVER_ADDRESS,
    LiveNetwork,
    poll_until,
)
from published_cluster import PublishedCluster

REPLACEMENT_ADDRESS = "10.200.0.2"
GUARD_US = 200_000  # Twice the default clock error, plus the default path delay.


@contextmanager
def start_cluster_without_router_b(tmp_path):
    with ExitStack() as cleanup:
        frr_directory = Path(cleanup.enter_context(TemporaryDirectory()))
        frr_directory.chmod(0o755)
        network = LiveNetwork(cleanup, tmp_path)
        network.create_hosts(list(ROUTER_IDS), [link[:2] for link in OSPF_LINKS])
        set_links_of_router_b(network, "down")
        network.run_ip("management", f"address add {REPLACEMENT_ADDRESS}/32 dev lo")
        for index, router in enumerate(ROUTER_IDS, 1):
            network.run_ip(router, f"route add {REPLACEMENT_ADDRESS} via 10.200.{index}.1")
            network.start_frr(router, frr_directory / router)
        network.start_process("server", "server", *TRAFFIC_COMMAND, "serve", SERVER_ADDRESS)
        cluster = PublishedCluster(network, tmp_path, epoch_seconds=2)
        cluster.write_inputs(["a", "c"], [("a", "c")])
        cluster.start_servers()
        for name in "ac":
            cluster.start_router(name)
        cluster.start_feed(frr_directory / "a" / "ospfd.vty")
        network.wait_for_route(["a", "c"])
        cluster.wait_for_recording("ac")
        yield cluster


@contextmanager
def send_continuous_traffic(cluster):
    """Yields the counters of the flows by source port, which are complete after the block."""
    flows = {}
    stop_event = threading.Event()

    def send_until_stopped():
        while not stop_event.is_set():
            flows.update(cluster.send_flows(10_000 + len(flows), seconds=1))

    with ThreadPoolExecutor(1) as executor:
        sender = executor.submit(send_until_stopped)
        try:
            yield flows
        finally:
            stop_event.set()
        sender.result()


def set_links_of_router_b(network, state):
    for neighbor in "ac":
        network.run_ip("b", f"link set to-{neighbor} {state}")


def publish_topology(cluster, names, links, *init_options):
    cluster.write_inputs(names, links)
    cluster.run_init("--update", cluster.topology_option, *init_options)
    return cluster.run_client("publish", cluster.interfaces_option, cluster.ospf_option)


def start_collector(cluster, index):
    cluster.start_node("management", f"collector-{index}", PROGRAM, "collector", f"--index={index}")


def add_router_and_change_a_budget(cluster):
    budgets_option = cluster.write_input("budgets", ["router,budget", "a,5000"])
    output = publish_topology(cluster, "abc", ["ab", "bc", "ac"], budgets_option)
    assert "router-b" in output and cluster.list_nodes_behind() == ["router-b"]
    cluster.start_router("b")
    set_links_of_router_b(cluster.network, "up")
    cluster.wait_until_up_to_date()


def request_hash_key(cluster):
    cluster.run_client("rotate-key")
    new_keys_path = cluster.directory / "deployment/authority/hash.keys"
    for name in ["router-a", "router-b"]:  # The procedure without `publish`.
        shutil.copy(new_keys_path, cluster.get_host_directory(name) / "nodes" / name)
    poll_until(
        lambda: cluster.read_status()["controller"]["routers_without_requested_key"] == ["c"]
    )
    section = cluster.run_client("status").split("lack the requested hash key 2")[1]
    assert section.split()[:2] == ["ROUTER", "c"]


def replace_collector_and_renew_certificates_without_a_controller(cluster):
    cluster.processes["controller-0"].send_signal(signal.SIGSTOP)
    cluster.processes["collector-2"].kill()
    cluster.processes["collector-2"].wait()
    shutil.rmtree(cluster.directory / "collector-2")
    source = cluster.directory / "deployment"
    text = (source / "deployment.toml").read_text()
    for address in cluster.read_deployment()["collector"][2].values():
        text = text.replace(address, address.replace(MANAGEMENT_ADDRESS, REPLACEMENT_ADDRESS))
    (source / "deployment.toml").write_text(text)
    former_expiry = cluster.read_status()["deployment"]["next_certificate_expiry"]
    cluster.run_init("--renew-certificates")
    cluster.run_client("publish")
    assert cluster.list_nodes_behind() == ["controller-0", "collector-2"]

    start_collector(cluster, 2)
    cluster.processes["controller-0"].send_signal(signal.SIGCONT)
    cluster.wait_until_up_to_date()
    expiry = cluster.read_status()["deployment"]["next_certificate_expiry"]
    assert expiry["time_us"] > former_expiry["time_us"]
    for address in cluster.read_deployment()["collector"][0].values():
        assert (
            cluster.fetch_certificate(address)
            == (source / "nodes/collector-0/node.crt").read_text()
        )
    for name in cluster.processes:
        directory = cluster.get_host_directory(name)
        for path in set(directory.glob("nodes/*/*")) - set(directory.glob("nodes/*/revision.toml")):
            assert path.read_bytes() == (source / path.relative_to(directory)).read_bytes()


def add_shard_while_router_a_is_cut_off(cluster):
    cluster.network.run_ip("management", "route add blackhole 10.200.1.2")
    hosts = ",".join([MANAGEMENT_ADDRESS] * 3)
    cluster.run_init("--update", f"--add-shard={hosts}", "--shard-delay-seconds=5")
    cluster.run_client("publish")
    for index in range(3, 6):
        start_collector(cluster, index)
    shard_epoch = cluster.read_deployment()["collector"][3]["first_epoch"]
    poll_until(lambda: cluster.get_current_epoch() > shard_epoch)
    poll_until(lambda: cluster.list_nodes_behind() == ["router-a"])
    assert "router-a" in cluster.read_status()["replicas"][0]["nodes_with_outdated_shards"]
    cluster.network.run_ip("management", "route del blackhole 10.200.1.2")
    cluster.wait_until_up_to_date()
    assert not any(row["nodes_with_outdated_shards"] for row in cluster.read_status()["replicas"])


def retire_router_and_revoke_token_while_a_collector_is_down(cluster, token_path):
    assert cluster.is_token_accepted(token_path, 1)
    set_links_of_router_b(cluster.network, "down")
    cluster.run_client("drain", "b")
    cluster.processes.pop("router-b").terminate()
    cluster.run_client("token", "revoke", "analyst")
    with cluster.stop_node("collector-1"):
        assert "collector-1" in publish_topology(cluster, "ac", ["ac"]).split("behind")[1]
    cluster.wait_until_up_to_date()
    poll_until(lambda: not cluster.is_token_accepted(token_path, 1))


def get_min_row_bytes(records, reports):
    """The bytes of the largest of a flow's `records` in one epoch, with one exception.

    If a downstream record reaches the epoch's last guard interval, merge counts only the upstream
    router, provided that this gives up no more than the packets of one guard interval.
    """
    [end_us] = [report["end_us"] for report in reports if report["epoch"] == records[0]["epoch"]]
    largest = max(records, key=lambda record: record["bytes"])
    upstream = min(records, key=lambda record: (record["router"], -record["bytes"]))
    reaches_end = any(
        record["router"] != upstream["router"]
        and record["last_us"] >= end_us - GUARD_US
        and record["first_us"] <= upstream["last_us"] + 3 * GUARD_US
        for record in records
    )
    guard_share = GUARD_US / max(end_us - upstream["first_us"], GUARD_US)
    tolerated_share = math.ceil(upstream["packets"] * guard_share) / upstream["packets"]
    is_tolerated = largest["bytes"] <= round(upstream["bytes"] * (1 + tolerated_share))
    return (upstream if reaches_end and is_tolerated else largest)["bytes"]


def check_flows(cluster, reports, sent_flows):
    """Merge may understate only a flow that a new version moved to another router.

    The records of such a flow still hold every packet, and its first row at least one record.
    After a move at an epoch boundary, the row states exactly the omitted bytes as unproven.
    """
    records = cluster.query_rows(reports, "--records", f"--filter=src host {CLIENT_ADDRESS}")
    routers = defaultdict(set)
    byte_counts = defaultdict(lambda: defaultdict(list))
    for record in records:
        routers[record["src_port"], record["epoch"]].add(record["router"])
        byte_counts[record["src_port"]][record["epoch"]].append(record["bytes"])
    moved_ports = {port for (port, _), names in routers.items() if len(names) > 1}
    flows = cluster.query_flows(reports)
    unproven_bytes = Counter()
    for row in cluster.query_rows(reports, f"--filter=src host {CLIENT_ADDRESS}"):
        port, epoch = row["src_port"], row["epoch"]
        unproven_bytes[port] += row["unproven_bytes"]
        has_one_owner = routers.get((port, epoch - 1), set()) <= routers[port, epoch]
        if has_one_owner and len(byte_counts[port][epoch]) == 1:
            assert row["unproven_bytes"] == 0, row
    assert flows.keys() == sent_flows.keys() and len(moved_ports) < len(flows) / 2
    for port, counters in flows.items():
        if port in moved_ports:
            assert all(count <= sent_count for count, sent_count in zip(counters, sent_flows[port]))
            recorded_bytes = sum(map(sum, byte_counts[port].values()))
            assert counters[1] + unproven_bytes[port] == recorded_bytes >= sent_flows[port][1]
            first_records = [
                record
                for record in records
                if (record["src_port"], record["epoch"]) == (port, min(byte_counts[port]))
            ]
            assert counters[1] >= get_min_row_bytes(first_records, reports), first_records
        elif len(set().union(*(routers[port, epoch] for epoch in byte_counts[port]))) > 1:
            assert counters[0] <= sent_flows[port][0]
            assert counters[1] + unproven_bytes[port] == sent_flows[port][1]
            assert counters[1] >= sum(byte_counts[port][min(byte_counts[port])])
        else:
            assert counters == sent_flows[port]


@requires_namespaces
def test_published_changes_need_no_restart_and_lose_no_flow(tmp_path):
    with start_cluster_without_router_b(tmp_path) as cluster:
        token_path = tmp_path / "analyst.token"
        token_path.write_text(cluster.run_client("token", "create", "analyst"))
        first_epoch = cluster.get_current_epoch()
        with send_continuous_traffic(cluster) as flows:
            add_router_and_change_a_budget(cluster)
            request_hash_key(cluster)
            replace_collector_and_renew_certificates_without_a_controller(cluster)
            poll_until(lambda: cluster.read_status()["controller"]["requested_hash_key_id"] == 0)
            cluster.wait_for_full_coverage(["a", "c"])  # Including the paths of router b.
            add_shard_while_router_a_is_cut_off(cluster)
            retire_router_and_revoke_token_while_a_collector_is_down(cluster, token_path)

        def has_both_routers(report):
            gap_routers = {gap["router"] for gap in report["gaps"]}
            return report["epoch"] == first_epoch or not gap_routers & {"a", "c"}

        reports = cluster.wait_for_epochs(first_epoch, has_both_routers)
        check_flows(cluster, reports, flows)
        assert all(process.poll() is None for process in cluster.processes.values())
        report = cluster.wait_for_report(
            lambda report: report["min_coverage"] == 1 and ["b"] not in list_paths(report)
        )
        assert ["a", "c"] in list_paths(report)
        controller = cluster.read_status()["controller"]
        budgets = {router["router"]: router["record_budget"] for router in controller["routers"]}
        assert budgets == {"a": 5000, "c": 150_000}
        assert controller["versions"][-1]["hash_key_id"] == 2
