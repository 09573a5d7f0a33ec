"""Runs a cluster on FRR routers with live capture, the OSPF feed and real traffic."""

import json
import os
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from cluster_support import PROGRAM
from live_network import (
    CLIENT_ADDRESS,
    FRR_DIRECTORY,
    MANAGEMENT_ADDRESS,
    OSPF_LINKS,
    ROUTER_IDS,
    SERVER_ADDRESS,
    LiveNetwork,
    poll_until,
)

TRAFFIC_COMMAND = [sys.executable, Path(__file__).with_name("live_traffic.py")]
EPOCH_SECONDS = 4

requires_namespaces = pytest.mark.skipif(
    os.geteuid() != 0 or not FRR_DIRECTORY.exists() or subprocess.call(["unshare", "-n", "true"]),
    reason="needs root, network namespaces and FRR",
)


def is_complete(report):
    return report["is_final"] and report["is_history_complete"]


class LiveCluster:
    def __init__(self, network, directory, epoch_seconds):
        self.epoch_seconds = epoch_seconds
        self.network = network
        self.directory = directory
        self.config_option = f"--config={directory}/deployment/deployment.toml"
        self.processes = {}
        self.commands = {}

    def get_current_epoch(self):
        return int(time.time() // self.epoch_seconds)

    def write_input(self, option, lines):
        path = self.directory / f"{option}.csv"
        path.write_text("\n".join(lines))
        return f"--{option}={path}"

    def start_node(self, host, name, *command):
        self.commands[name] = (host, name, *command, self.config_option, "--data-directory=data")
        self.processes[name] = self.network.start_process(*self.commands[name])

    @contextmanager
    def stop_node(self, name):
        self.processes[name].terminate()
        assert self.processes[name].wait(timeout=60) == 0
        yield
        self.processes[name] = self.network.start_process(*self.commands[name])

    def run_init(self, *options):
        output = f"--output={self.directory}/deployment"
        self.network.run_command("management", PROGRAM, "init", output, *options)

    def write_inputs(self, names, links, backup_links=()):
        rows = [f"{source},{target},1" for source, target in links]
        rows += [f"{source},{target},10" for source, target in backup_links]
        self.topology_option = self.write_input("topology", ["source,target,weight", *rows])
        rows = [f"to-{name},{name}" for name in names]
        rows += ["to-scrubber,scrubber", "to-*,external"]
        self.interfaces_option = self.write_input("interfaces", ["interface,neighbor", *rows])
        rows = [f"{name},{ROUTER_IDS[name]}" for name in names if name in ROUTER_IDS]
        self.ospf_option = self.write_input("ospf-routers", ["router,router_id", *rows])

    def start_servers(self, *init_options):
        self.run_init(
            *init_options,
            self.topology_option,
            f"--epoch-seconds={self.epoch_seconds}",
            f"--controllers={MANAGEMENT_ADDRESS}",
            f"--collectors={','.join([MANAGEMENT_ADDRESS] * 3)}",
        )
        etcd_option = f"--config-file={self.directory}/deployment/nodes/etcd-0/etcd.yaml"
        self.network.start_process("management", "etcd", "etcd", etcd_option)
        for role, count in [("controller", 1), ("collector", 3)]:
            for index in range(count):
                self.start_node("management", f"{role}-{index}", PROGRAM, role, f"--index={index}")

    def start_router(self, name, *extra_options):
        command = ["setpriv", "--bounding-set=-all,+bpf,+net_admin,+perfmon", PROGRAM, "router"]
        options = [self.interfaces_option, f"--name={name}", "--trust-clock", *extra_options]
        options += [f"--memory-directory={self.directory}"]
        if name == "b":
            options += ["--classic-tc"]
        self.start_node(name, f"router-{name}", *command, *options)

    def start_feed(self, ospf_socket_path):
        options = [self.ospf_option, f"--ospf-socket={ospf_socket_path}", "--convergence-seconds=2"]
        self.start_node("b", "feed", PROGRAM, "feed", *options)

    def run_client(self, *arguments):
        return self.network.run_command("management", PROGRAM, *arguments, self.config_option)

    def wait_for_report(self, is_expected, *options):
        def find_report():
            try:
                report = json.loads(self.run_client("coverage", "--format=json", *options))
            except subprocess.CalledProcessError:
                return None
            return report if is_expected(report) else None

        return poll_until(find_report)

    def wait_for_merged_report(self, epoch):
        return self.wait_for_report(
            lambda report: report["is_final"] and report["byte_coverage"] is not None,
            f"--epoch={epoch}",
        )

    def wait_for_first_version(self):
        poll_until(lambda: "sending version 1" in (self.directory / "controller-0/log").read_text())

    def wait_for_recording(self, names):
        logs = [self.directory / f"router-{name}" / "log" for name in names]
        poll_until(lambda: all("recording under" in log.read_text() for log in logs))

    def wait_for_tunnel_endpoints(self, router_count, addresses):
        def count_informed_routers():
            paths = self.directory.glob("flowstitch-router-*/tunnel-endpoints-1")
            return sum(
                all(socket.inet_aton(address) in path.read_bytes() for address in addresses)
                for path in paths
            )

        poll_until(lambda: count_informed_routers() == router_count)

    def wait_for_full_coverage(self, path):
        self.network.wait_for_route(path)
        self.wait_for_report(
            lambda report: report["min_coverage"] == 1
            and all(routers in list_paths(report) for routers in [path, ["a", "b"], ["b", "c"]])
        )

    def wait_for_epochs(self, first_epoch, is_expected=is_complete):
        return [
            self.wait_for_report(is_expected, f"--epoch={epoch}")
            for epoch in range(first_epoch, self.get_current_epoch() + 1)
        ]

    def send_flows(self, first_port, seconds=0.2):
        arguments = ["send", SERVER_ADDRESS, first_port, seconds]
        flows = json.loads(self.network.run_command("client", *TRAFFIC_COMMAND, *arguments))
        return {port: counters for port, *counters in flows}

    def query_rows(self, reports, *options):
        outputs = [
            self.run_client("query", f"--epoch={report['epoch']}", "--format=jsonl", *options)
            for report in reports
        ]
        return [json.loads(line) for output in outputs for line in output.splitlines()]

    def query_flows(self, reports):
        flows = {}
        for row in self.query_rows(reports):
            if row["src_addr"] == CLIENT_ADDRESS:
                counters = flows.setdefault(row["src_port"], [0, 0])
                counters[0] += row["packets"]
                counters[1] += row["bytes"]
        return flows


def list_paths(report):
    return [path["routers"] for path in report["paths"]]


@contextmanager
def start_live_cluster(tmp_path, router_names, epoch_seconds=EPOCH_SECONDS):
    with ExitStack() as cleanup:
        frr_directory = Path(cleanup.enter_context(TemporaryDirectory()))
        frr_directory.chmod(0o755)
        network = LiveNetwork(cleanup, tmp_path)
        network.create_hosts(list(ROUTER_IDS), [link[:2] for link in OSPF_LINKS])
        for router in ROUTER_IDS:
            network.start_frr(router, frr_directory / router)
        network.start_process("server", "server", *TRAFFIC_COMMAND, "serve", SERVER_ADDRESS)
        cluster = LiveCluster(network, tmp_path, epoch_seconds)
        # The link from a to c is absent, so only the feed can make it known.
        cluster.write_inputs(router_names, zip(router_names, router_names[1:]))
        cluster.start_servers()
        for name in router_names:
            cluster.start_router(name)
        cluster.start_feed(frr_directory / "b" / "ospfd.vty")
        yield cluster
