"""Runs a cluster on FRR routers with live capture, the OSPF feed and real traffic."""

import json
import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Timer

import pytest
from live_network import (
    CLIENT_ADDRESS,
    FRR_DIRECTORY,
    MANAGEMENT_ADDRESS,
    ROUTER_IDS,
    SERVER_ADDRESS,
    LiveNetwork,
    wait_until,
)

PROGRAM = Path(__file__).resolve().parents[2] / "build" / "flowstitch"
TRAFFIC_COMMAND = [sys.executable, Path(__file__).with_name("live_traffic.py")]
EPOCH_SECONDS = 4

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not FRR_DIRECTORY.exists() or subprocess.call(["unshare", "-n", "true"]),
    reason="needs root, network namespaces and FRR",
)


def get_current_epoch():
    return int(time.time() // EPOCH_SECONDS)


class LiveCluster:
    def __init__(self, network, directory):
        self.network = network
        self.directory = directory
        self.config_option = f"--config={directory}/deployment/deployment.toml"
        self.routers = {}

    def write_input(self, option, lines):
        path = self.directory / f"{option}.csv"
        path.write_text("\n".join(lines))
        return f"--{option}={path}"

    def start_node(self, host, name, *command):
        options = [self.config_option, "--data-directory=data"]
        return self.network.start_process(host, name, *command, *options)

    def start_servers(self):
        # The link from a to c is absent, so only the feed can make it known.
        self.network.run_command(
            "management",
            PROGRAM,
            "init",
            self.write_input("topology", ["source,target,weight", "a,b,1", "b,c,1"]),
            f"--output={self.directory}/deployment",
            f"--epoch-seconds={EPOCH_SECONDS}",
            f"--controllers={MANAGEMENT_ADDRESS}",
            f"--collectors={','.join([MANAGEMENT_ADDRESS] * 3)}",
        )
        etcd_option = f"--config-file={self.directory}/deployment/nodes/etcd-0/etcd.yaml"
        self.network.start_process("management", "etcd", "etcd", etcd_option)
        for role, count in [("controller", 1), ("collector", 3)]:
            for index in range(count):
                self.start_node("management", f"{role}-{index}", PROGRAM, role, f"--index={index}")

    def start_routers(self, ospf_socket_path):
        rows = [f"to-{name},{name}" for name in ROUTER_IDS]
        interfaces = self.write_input("interfaces", ["interface,neighbor", *rows, "to-*,external"])
        command = ["setpriv", "--bounding-set=-all,+bpf,+net_admin", PROGRAM, "router", interfaces]
        for name in ROUTER_IDS:
            self.routers[name] = self.start_node(
                name, f"router-{name}", *command, f"--name={name}", "--trust-clock"
            )
        rows = [f"{name},{router_id}" for name, router_id in ROUTER_IDS.items()]
        options = [
            self.write_input("ospf-routers", ["router,router_id", *rows]),
            f"--ospf-socket={ospf_socket_path}",
            "--convergence-seconds=2",
        ]
        self.start_node("b", "feed", PROGRAM, "feed", *options)

    def run_client(self, *arguments):
        return self.network.run_command("management", PROGRAM, *arguments, self.config_option)

    def wait_for_report(self, is_expected, *options):
        def find_report():
            try:
                report = json.loads(self.run_client("coverage", "--format=json", *options))
            except subprocess.CalledProcessError:
                return None
            return report if report["is_history_complete"] and is_expected(report) else None

        return wait_until(find_report)

    def wait_for_full_coverage(self, path):
        self.network.wait_for_route(path)
        self.wait_for_report(
            lambda report: report["min_coverage"] == 1
            and all(routers in list_paths(report) for routers in [path, ["a", "b"], ["b", "c"]])
        )

    def wait_for_epochs(self, first_epoch):
        return [
            self.wait_for_report(lambda report: report["is_final"], f"--epoch={epoch}")
            for epoch in range(first_epoch, get_current_epoch() + 1)
        ]

    def send_flows(self, first_port, seconds=0.2):
        arguments = ["send", SERVER_ADDRESS, first_port, seconds]
        flows = json.loads(self.network.run_command("client", *TRAFFIC_COMMAND, *arguments))
        return {port: counters for port, *counters in flows}

    def query_flows(self, reports):
        flows = {}
        for report in reports:
            output = self.run_client("query", f"--epoch={report['epoch']}", "--format=jsonl")
            for row in map(json.loads, output.splitlines()):
                if row["src_addr"] == CLIENT_ADDRESS:
                    counters = flows.setdefault(row["src_port"], [0, 0])
                    counters[0] += row["packets"]
                    counters[1] += row["bytes"]
        return flows


def list_paths(report):
    return [path["routers"] for path in report["paths"]]


@pytest.fixture
def live_cluster(tmp_path):
    with ExitStack() as cleanup:
        frr_directory = Path(cleanup.enter_context(TemporaryDirectory()))
        frr_directory.chmod(0o755)
        network = LiveNetwork(cleanup, tmp_path)
        network.create_hosts()
        for router in ROUTER_IDS:
            network.start_frr(router, frr_directory / router)
        network.start_process("server", "server", *TRAFFIC_COMMAND, "serve", SERVER_ADDRESS)
        cluster = LiveCluster(network, tmp_path)
        cluster.start_servers()
        cluster.start_routers(frr_directory / "b" / "ospfd.vty")
        yield cluster


def test_totals_are_exact_around_a_link_failure_and_lost_capture_is_reported(live_cluster):
    network = live_cluster.network
    live_cluster.wait_for_full_coverage(["a", "c"])
    first_epoch = get_current_epoch()
    steady_flows = live_cluster.send_flows(10_000)

    Timer(1, network.run_ip, ["a", "link set to-c down"]).start()
    rerouted_flows = live_cluster.send_flows(11_000, seconds=3)
    live_cluster.wait_for_full_coverage(["a", "b", "c"])
    steady_flows |= live_cluster.send_flows(12_000)

    recorded_flows = live_cluster.query_flows(live_cluster.wait_for_epochs(first_epoch))
    assert recorded_flows.keys() == steady_flows.keys() | rerouted_flows.keys()
    assert {port: recorded_flows[port] for port in steady_flows} == steady_flows
    for port, (packet_count, byte_count) in rerouted_flows.items():
        assert recorded_flows[port][0] <= packet_count and recorded_flows[port][1] <= byte_count

    live_cluster.routers["b"].send_signal(signal.SIGSTOP)
    first_epoch = get_current_epoch()
    network.run_command("b", "tc", "qdisc", "del", "dev", "to-c", "clsact")
    live_cluster.routers["b"].send_signal(signal.SIGCONT)
    gaps = live_cluster.wait_for_epochs(first_epoch)[0]["gaps"]
    assert ("b", "capture_drop") in [(gap["router"], gap["reason"]) for gap in gaps]
