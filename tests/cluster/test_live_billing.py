"""Compares rows and bills with what was sent and delivered, on routers that receive in batches.

    client -- a -- b -- c -- server

Each seed draws kernel features, a packet size and a fault, and has its own destination and epochs.
FIRST_SEED and SEED_COUNT in the environment choose the seeds.
"""

import json
import os
import random
import signal
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass

import pytest
from live_cluster import TRAFFIC_COMMAND, LiveCluster, requires_namespaces
from live_network import LiveNetwork, poll_until

pytestmark = requires_namespaces

ROUTERS = ["a", "b", "c"]
HOSTS = ["client", *ROUTERS]
EPOCH_SECONDS = 2
GUARD_SECONDS = 0.3
FLOW_COUNT = 30
PACKETS_PER_FLOW = 4  # A veth's ring holds all 240 fragments.
FIRST_SEED = int(os.environ.get("FIRST_SEED", 1))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("SEED_COUNT", 6)))


@dataclass
class Case:
    destination: str
    nat_router: str | None
    packet_bytes: int
    has_shaper: bool
    stop_signal: signal.Signals | None
    stopped_router: str

    def compute_sent_bytes(self):
        fragment_header_bytes = 20 * (self.packet_bytes > 1500)
        return FLOW_COUNT * PACKETS_PER_FLOW * (self.packet_bytes + fragment_header_bytes)


def draw_case(seed):
    generator = random.Random(seed)
    return Case(
        destination=f"10.9.{seed // 256}.{seed % 256}",
        nat_router=[None, *ROUTERS][seed % 4],
        packet_bytes=generator.choice([100, 1000, 2000]),
        has_shaper=generator.random() < 0.5,
        stop_signal={4: signal.SIGTERM, 5: signal.SIGKILL}.get(seed % 7),
        stopped_router=generator.choice("ac"),
    )


def create_network(network):
    network.create_hosts(ROUTERS, list(zip(ROUTERS, ROUTERS[1:])))
    for router, gateway in zip(ROUTERS, ["10.0.0.2", "10.0.1.2", "10.2.0.2"]):
        network.run_ip(router, f"route add 10.9.0.0/16 via {gateway}")
        chain = "add table t; add chain t nat { type nat hook postrouting priority 100; }"
        network.run_command(router, "nft", chain)
    for sender, receiver in zip(HOSTS, [*ROUTERS, "server"]):
        network.run_ip(sender, f"ntable change name arp_cache dev to-{receiver} queue 1000")
    chain = "add table t; add chain t input { type filter hook prerouting priority 0; }"
    network.run_command("server", "nft", chain + "; add counter t delivered")
    network.run_command("server", "nft", "add rule t input counter name delivered")


def register_customers(cluster):
    ports = [
        "customer,router,port,from",
        "client,a,client,2020-01-01",
        "server,c,server,2020-01-01",
    ]
    prefixes = ["customer,prefix,from", "prefix,10.9.0.0/16,2020-01-01"]
    for lines in (ports, prefixes):
        path = cluster.write_input("customers", lines).partition("=")[2]
        cluster.run_client("billing", "register", path)


def announce_translation(cluster):
    """Returns once all routers know that b translates addresses."""
    cluster.network.run_command("b", "nft", "add rule t nat ip daddr 10.9.255.1 snat to 10.8.0.1")
    cluster.network.run_command("client", *TRAFFIC_COMMAND, "burst", "10.9.255.1", 1, 1, 100, 64)
    cluster.wait_for_tunnel_endpoints(len(ROUTERS), ["10.8.0.1"])
    cluster.network.run_command("server", "nft", "reset counter t delivered")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("live-billing")
    pin_directory = tmp_path_factory.mktemp("pins")
    with ExitStack() as cleanup:
        subprocess.run(["mount", "-t", "bpf", "bpf", pin_directory], check=True)
        cleanup.callback(subprocess.call, ["umount", pin_directory])
        cluster = LiveCluster(
            LiveNetwork(cleanup, directory, is_batched=True), directory, EPOCH_SECONDS
        )
        create_network(cluster.network)
        cluster.write_inputs(ROUTERS, zip(ROUTERS, ROUTERS[1:]))
        rows = [f"to-{name},{name}," for name in ROUTERS]
        rows += ["to-client,external,client", "to-server,external,server", "*,ignore,"]
        cluster.interfaces_option = cluster.write_input(
            "interfaces", ["interface,neighbor,port", *rows]
        )
        cluster.start_servers(cluster.write_input("demands", ["source,target,flows", "a,c,350000"]))
        cluster.wait_for_first_version()  # Reports of idle routers would override the demands.
        for router in ROUTERS:
            cluster.start_router(router, f"--pin-directory={pin_directory}")
        cluster.wait_for_recording(ROUTERS)
        announce_translation(cluster)
        # The first plan divides the flows among all routers.
        cluster.processes["controller-0"].send_signal(signal.SIGSTOP)
        register_customers(cluster)
        yield cluster


def sleep_until_next_epoch():
    time.sleep(-time.time() % EPOCH_SECONDS + GUARD_SECONDS)


def send_case(cluster, case):
    """Returns the epochs that hold the packets, and the delivered bytes."""
    network = cluster.network
    if case.nat_router:
        rule = f"add rule t nat ip daddr {case.destination} snat to 10.8.0.1"
        network.run_command(case.nat_router, "nft", rule)
    if case.has_shaper:
        for qdisc in [
            "root handle 1: tbf rate 1kbit burst 5000 limit 1",
            "parent 1: pfifo_head_drop limit 5",
        ]:
            network.run_command("c", "tc", "qdisc", "add", "dev", "to-server", *qdisc.split())
    name = f"router-{case.stopped_router}"
    if case.stop_signal:
        sleep_until_next_epoch()
        cluster.processes[name].send_signal(case.stop_signal)
        cluster.processes[name].wait()
    sleep_until_next_epoch()
    first_epoch = cluster.get_current_epoch()
    arguments = [case.destination, FLOW_COUNT, PACKETS_PER_FLOW, case.packet_bytes, 64]
    network.run_command("client", *TRAFFIC_COMMAND, "burst", *arguments)
    time.sleep(GUARD_SECONDS)
    if case.has_shaper:
        network.run_command("c", "tc", "qdisc", "del", "dev", "to-server", "root")
    counters = json.loads(network.run_command("server", "nft", "-j", "reset counter t delivered"))
    if case.stop_signal:
        log_path = cluster.directory / name / "log"
        log_path.write_text("")
        sleep_until_next_epoch()
        cluster.processes[name] = network.start_process(*cluster.commands[name])
        cluster.wait_for_recording([case.stopped_router])
    epochs = range(first_epoch, cluster.get_current_epoch() + 1)
    return epochs, counters["nftables"][-1]["counter"]["bytes"]


@pytest.fixture(scope="module")
def sent_cases(cluster):
    return {seed: send_case(cluster, draw_case(seed)) for seed in SEEDS}


@pytest.mark.parametrize("seed", SEEDS)
def test_port_bills_are_exact_and_no_row_is_too_high(cluster, sent_cases, seed):
    case = draw_case(seed)
    epochs, delivered_bytes = sent_cases[seed]
    sent_bytes = case.compute_sent_bytes()
    assert 0 < delivered_bytes <= sent_bytes and (delivered_bytes < sent_bytes) == case.has_shaper
    cluster.wait_for_report(lambda report: report["is_final"], f"--epoch={epochs[-1]}")
    period = [f"--from={epochs.start * EPOCH_SECONDS}", f"--to={epochs.stop * EPOCH_SECONDS}"]

    def fetch_complete_bills():
        rows = json.loads(cluster.run_client("billing", *period, "--format=json"))
        bills = {row["customer"]: row for row in rows}
        return bills["client"]["min_coverage"] == bills["server"]["min_coverage"] == 1 and bills

    bills = poll_until(fetch_complete_bills)
    assert bills["client"]["outbound_bytes"] == sent_bytes, case
    assert bills["server"]["inbound_bytes"] == delivered_bytes, case
    rows = cluster.query_rows([{"epoch": epoch} for epoch in epochs])
    row_bytes = sum(row["bytes"] for row in rows if row["dst_addr"] == case.destination)
    for byte_count in (row_bytes, bills["prefix"]["inbound_bytes"]):
        assert byte_count <= sent_bytes if case.stop_signal else byte_count == sent_bytes, case


def test_translated_rows_raise_no_bill_while_the_nat_router_is_down(cluster, sent_cases):
    case = Case("10.9.255.2", "b", 100, False, signal.SIGKILL, "b")
    epochs, _ = send_case(cluster, case)
    cluster.wait_for_report(lambda report: report["is_final"], f"--epoch={epochs[-1]}")
    rows = cluster.query_rows([{"epoch": epoch} for epoch in epochs])
    rows = [row for row in rows if row["dst_addr"] == case.destination]
    translated_rows = [row for row in rows if row["src_addr"] == "10.8.0.1"]
    assert {(row["bytes"], row["unproven_bytes"]) for row in translated_rows} == {(0, 400)}
    period = [f"--from={epochs.start * EPOCH_SECONDS}", f"--to={epochs.stop * EPOCH_SECONDS}"]
    [bill] = json.loads(
        cluster.run_client("billing", *period, "--customer=prefix", "--format=json")
    )
    assert bill["inbound_bytes"] == 400 * (len(rows) - len(translated_rows)) > 0
    assert bill["unproven_bytes"] == 400 * len(translated_rows)


def test_a_second_process_of_a_router_is_refused(cluster, tmp_path):
    host, _, *command = cluster.commands["router-a"]
    command = cluster.network.wrap_command(host, *command)
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1
    assert 'another process of router "a" is running' in result.stderr
