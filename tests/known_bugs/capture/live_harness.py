"""Shared harness: unchanged flowstitch processes on Linux routers in private namespaces.

    client -- a -- b -- c -- server        10.9.0.0/16 is routed to the server.

Run the scripts as root from the project's root with /usr/bin/python3 (tests/cluster needs pytest).
Each script re-executes itself in new mount and network namespaces, so all ports are free.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import ExitStack
from pathlib import Path

sys.dont_write_bytecode = True
os.environ["FLOWSTITCH"] = os.path.abspath(os.environ.get("FLOWSTITCH", "build/flowstitch"))
sys.path.insert(0, os.path.abspath("tests/cluster"))

import live_network  # noqa: E402,F401
from cluster_support import PROGRAM  # noqa: E402
from live_cluster import LiveCluster  # noqa: E402
from live_network import LiveNetwork  # noqa: E402

ROUTERS = ["a", "b", "c"]
GUARD_SECONDS = 0.4
PORT_ROWS = ["to-client,external,client", "to-server,external,server"]
# More flows than two tables hold, so that the first plan divides the hashes among a, b and c.
SHARED_DEMAND_FLOWS = 350000

SEND_UDP_SOURCE = """
import socket, sys, time
address, first_port, flow_count, round_count, ip_bytes, seconds = sys.argv[1:]
udp_socket = socket.socket(type=socket.SOCK_DGRAM)
udp_socket.setsockopt(socket.IPPROTO_IP, 10, 0)  # IP_MTU_DISCOVER off.
start_time = time.monotonic()
for index in range(int(round_count)):
    time.sleep(max(0, start_time + float(seconds) * index / int(round_count) - time.monotonic()))
    for port in range(int(first_port), int(first_port) + int(flow_count)):
        udp_socket.sendto(bytes(int(ip_bytes) - 28), (address, port))
"""


class Harness(LiveCluster):
    def __init__(self, cleanup, directory, epoch_seconds):
        super().__init__(LiveNetwork(cleanup, directory), directory, epoch_seconds)
        self.cleanup = cleanup
        self.pin_directory = directory / "pins"
        self.pin_directory.mkdir()
        subprocess.run(["mount", "-t", "bpf", "bpf", self.pin_directory], check=True)
        cleanup.callback(subprocess.call, ["umount", "-l", self.pin_directory])

    def run_commands(self, text):
        """Runs lines of the form `HOST COMMAND`."""
        for line in text.strip().splitlines():
            self.network.run_command(*line.split())

    def create_line_network(self):
        self.network.create_hosts(ROUTERS, list(zip(ROUTERS, ROUTERS[1:])))
        self.run_commands(
            """
            a ip route add 10.9.0.0/16 via 10.0.0.2
            a ip route add 10.2.0.0/24 via 10.0.0.2
            a ip route add 10.0.1.0/24 via 10.0.0.2
            b ip route add 10.9.0.0/16 via 10.0.1.2
            b ip route add 10.2.0.0/24 via 10.0.1.2
            b ip route add 10.1.0.0/24 via 10.0.0.1
            c ip route add 10.9.0.0/16 via 10.2.0.2
            c ip route add 10.1.0.0/24 via 10.0.1.1
            c ip route add 10.0.0.0/24 via 10.0.1.1"""
        )
        self.add_delivery_counter("server")

    def add_delivery_counter(self, host, prefix="10.9.0.0/16"):
        self.network.run_command(
            host,
            "nft",
            "add table ip t; add chain ip t input { type filter hook prerouting priority -500; };"
            f"add counter ip t delivered; add rule ip t input ip daddr {prefix} counter name "
            f"delivered",
        )

    def take_delivered_counts(self, host="server"):
        """Returns the (packets, IP bytes) that `host` received since the previous call."""
        output = self.network.run_command(host, "nft", "-j", "reset counter ip t delivered")
        counter = json.loads(output)["nftables"][-1]["counter"]
        return counter["packets"], counter["bytes"]

    def write_interface_map(self, rows=PORT_ROWS):
        rows = [f"to-{name},{name}," for name in ROUTERS] + list(rows) + ["to-management,ignore,"]
        self.interfaces_option = self.write_input("interfaces", ["interface,neighbor,port", *rows])

    def start_cluster(
        self, map_rows=PORT_ROWS, demand_flows=1000, backup_links=(), init_options=(), pins=True
    ):
        self.write_inputs(ROUTERS, zip(ROUTERS, ROUTERS[1:]), backup_links)
        self.write_interface_map(map_rows)
        demands = self.write_input("demands", ["source,target,flows", f"a,c,{demand_flows}"])
        self.start_servers(demands, *init_options)
        self.wait_for_first_version()
        for name in ROUTERS:
            self.start_live_router(name, self.pin_directory if pins else self.directory / "no-pins")
        self.wait_for_recording(ROUTERS)

    def start_live_router(self, name, pin_directory, *options):
        self.start_node(
            name,
            f"router-{name}",
            *[PROGRAM, "router", self.interfaces_option, f"--name={name}", "--trust-clock"],
            *[f"--memory-directory={self.directory}", f"--pin-directory={pin_directory}", *options],
        )

    def stop_router(self, name, stop_signal=signal.SIGTERM):
        self.processes[f"router-{name}"].send_signal(stop_signal)
        return self.processes[f"router-{name}"].wait(timeout=30)

    def restart_router(self, name):
        key = f"router-{name}"
        self.processes[key] = self.network.start_process(*self.commands[key])

    def read_log(self, name):
        return (self.directory / name / "log").read_text()

    def register_customers(self, header, rows):
        path = self.write_input("customers", [header, *rows]).partition("=")[2]
        self.run_quietly("billing", "register", path)

    def register_ports(self, rows=("client,a,client", "server,c,server")):
        self.register_customers("customer,router,port,from", [f"{row},2020-01-01" for row in rows])

    def register_prefixes(self, rows=("prefix,10.9.0.0/16",)):
        self.register_customers("customer,prefix,from", [f"{row},2020-01-01" for row in rows])

    def run_quietly(self, *arguments):
        command = self.network.wrap_command("management", PROGRAM, *arguments, self.config_option)
        return subprocess.run(
            command, capture_output=True, text=True, timeout=60, check=True
        ).stdout

    run_client = run_quietly

    def sleep_until_next_epoch(self, offset_seconds=GUARD_SECONDS):
        time.sleep(-time.time() % self.epoch_seconds + offset_seconds)
        return self.get_current_epoch()

    def get_udp_command(self, address, flow_count, round_count, ip_bytes, seconds, first_port=1):
        arguments = [address, first_port, flow_count, round_count, ip_bytes, seconds]
        return [sys.executable, "-S", "-c", SEND_UDP_SOURCE, *arguments]

    def send_udp(self, address, flow_count, round_count, ip_bytes, seconds=0.2, host="client"):
        """Returns the IP bytes sent, without the headers of later fragments."""
        command = self.get_udp_command(address, flow_count, round_count, ip_bytes, seconds)
        self.network.run_command(host, *command)
        return flow_count * round_count * ip_bytes

    def resolve_neighbors(self):
        self.send_udp("10.9.255.1", 1, 3, 100)
        self.take_delivered_counts()

    def get_period_options(self, first_epoch, last_epoch):
        bounds = [first_epoch * self.epoch_seconds, (last_epoch + 1) * self.epoch_seconds]
        return [f"--from={bounds[0]}", f"--to={bounds[1]}"]

    def wait_for_final_report(self, epoch):
        time.sleep(max(0, (epoch + 1) * self.epoch_seconds + 1 - time.time()))
        return self.wait_for_report(lambda report: report["is_final"], f"--epoch={epoch}")

    def fetch_bills(self, first_epoch, last_epoch):
        options = self.get_period_options(first_epoch, last_epoch)
        rows = json.loads(self.run_client("billing", *options, "--format=json"))
        return {row["customer"]: row for row in rows}

    def fetch_rows(self, first_epoch, last_epoch, *options):
        period = self.get_period_options(first_epoch, last_epoch)
        output = self.run_client("query", *period, "--format=jsonl", *options)
        return [json.loads(line) for line in output.splitlines()]

    def fetch_loads(self, first_epoch, last_epoch, table_option):
        period = self.get_period_options(first_epoch, last_epoch)
        return json.loads(self.run_client("matrix", *period, table_option, "--format=json"))


def select_fields(row, *names):
    return {name: row[name] for name in names}


def list_gaps(report):
    return [(gap.get("router"), gap["reason"]) for gap in report["gaps"]]


def run_scenario(scenario, epoch_seconds=2, add_arguments=None):
    """Exits with 1 if `scenario(harness, arguments)` returns True, 0 if not, and 2 if it raises."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    if "LIVE_HARNESS_IS_UNSHARED" not in os.environ:
        if subprocess.call(["unshare", "-m", "-n", "true"]) != 0:
            sys.exit(2)
        os.environ["LIVE_HARNESS_IS_UNSHARED"] = "1"
        os.execvp("unshare", ["unshare", "-m", "-n", sys.executable, "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with ExitStack() as cleanup:
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
            directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
            cleanup.callback(subprocess.call, ["umount", "-l", directory])
            has_bug = scenario(Harness(cleanup, directory, epoch_seconds), arguments)
    except BaseException as error:
        traceback.print_exc()
        print("HARNESS FAILED", getattr(error, "stderr", "") or "")
        sys.exit(2)
    print("BUG SHOWN" if has_bug else "bug not shown")
    sys.exit(1 if has_bug else 0)
