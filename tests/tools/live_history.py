"""Records and checks a history on three FRR routers with live capture, while a link flaps.

Interfaces deliver packets in batches. A followed query and an export run beside the other clients.
By default some flows take a detour, pass NAT or are discarded, and each node is killed, paused or
wiped. With --upgrade-from, the cluster starts on an older release and is upgraded node by node.
"""

import argparse
import ctypes
import itertools
import json
import os
import random
import shutil
import signal
import socket
import sys
import threading
import time
import tomllib
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from check_history import HISTORY_FILE_NAME, print_verdicts
from cluster_support import PROGRAM
from documented_commands import list_differences, run_commands
from history_check.clients import Clients, read_clock_us
from history_check.followers import Followers
from history_check.history import Fault, History, Setup, write_history
from live_cluster import EPOCH_SECONDS, TRAFFIC_COMMAND, LiveCluster
from live_link_events import sleep_until
from live_network import MANAGEMENT_ADDRESS, OSPF_LINKS, ROUTER_IDS, SERVER_ADDRESS
from live_network import LiveNetwork, poll_until

CLONE_NEWNET = 0x40000000
RECORD_BUDGET = 9000  # Less than an epoch's flows, so that the routers must share them.
SAMPLE_PREFIX = "64.0.0.0/7"
NAT_RULES = """add table ip nat; add chain ip nat forward { type filter hook forward priority 0; };
add rule ip nat forward ip saddr 64.32.0.0/11 ip saddr set 198.51.100.9"""
QUIET_EPOCH_COUNT = 8  # Before the first restart, and after the last.
EPOCHS_PER_NODE = 3
NODE_NAMES = [
    f"{role}-{index}" for role in ("collector", "controller", "etcd") for index in range(3)
]
NODE_NAMES += ["feed", *(f"router-{name}" for name in ROUTER_IDS)]


class RestartableCluster(LiveCluster):
    def launch_node(self, name, program):
        role, _, suffix = name.partition("-")
        host, command = "management", [program, role, self.config_option, "--data-directory=data"]
        if role == "etcd":
            command = ["etcd", f"--config-file={self.directory}/deployment/nodes/{name}/etcd.yaml"]
        elif role == "feed":
            host = "b"
            command += [self.ospf_option, f"--ospf-socket={self.directory}/frr-b/ospfd.vty"]
        elif role == "router":
            host = suffix
            command += [self.interfaces_option, f"--name={host}", "--trust-clock"]
            command += [f"--event-log={self.directory}/router-events.jsonl"]
        else:
            command += [f"--index={suffix}"]
        self.processes[name] = self.network.start_process(host, name, *command)

    def upgrade_node(self, name):
        self.processes[name].terminate()
        assert self.processes[name].wait(timeout=60) in (0, -signal.SIGTERM)
        self.launch_node(name, PROGRAM)
        if name.startswith("collector"):
            poll_until(lambda: self.run_client("status").count("healthy") == 3)

    def inject_fault(self, name):
        kinds = ["kill", "pause"] if name.startswith("etcd") else ["kill", "pause", "wipe"]
        kind, process = random.choice(kinds), self.processes[name]
        process.send_signal(signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        start_us = read_clock_us()
        time.sleep(random.uniform(0.1, EPOCH_SECONDS))
        fault = Fault(kind, name.replace("-", ":"), start_us, read_clock_us())
        if kind == "wipe":
            shutil.rmtree(self.directory / name / "data", ignore_errors=True)
        if kind == "pause":
            process.send_signal(signal.SIGCONT)
        else:
            self.launch_node(name, PROGRAM)
        return fault


def enable_batched_delivery(network):
    """A veth with GRO queues for a NAPI thread what a peer without TSO sends."""
    script = """for path in /sys/class/net/to-*; do
        ethtool -K ${path##*/} gro on tso off >/dev/null; echo 1 > $path/threaded
    done"""
    for host in [*ROUTER_IDS, "client"]:
        network.run_command(host, "sh", "-ec", script)


def start_cluster(cleanup, directory, program):
    """Moves this process into the management namespace, where it reaches the collectors."""
    network = LiveNetwork(cleanup, directory)
    network.create_hosts(list(ROUTER_IDS), [link[:2] for link in OSPF_LINKS])
    enable_batched_delivery(network)
    with open(f"/run/netns/{network.get_namespace('management')}") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
    for router in ROUTER_IDS:
        network.start_frr(router, directory / f"frr-{router}")
        # No router has a route to the senders' addresses.
        network.run_command(router, "sh", "-c", "echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter")
    network.start_process("server", "server", *TRAFFIC_COMMAND, "serve", SERVER_ADDRESS)
    cluster = RestartableCluster(network, directory, EPOCH_SECONDS)
    cluster.write_inputs(list(ROUTER_IDS), [link[:2] for link in OSPF_LINKS])
    # The default map names a scrubber, which release 0.6.0 refuses.
    rows = ["interface,neighbor", *(f"to-{name},{name}" for name in ROUTER_IDS), "to-*,external"]
    cluster.interfaces_option = cluster.write_input("interfaces", rows)
    hosts = ",".join([MANAGEMENT_ADDRESS] * 3)
    options = [f"--controllers={hosts}", f"--collectors={hosts}", f"--budget={RECORD_BUDGET}"]
    options += [f"--epoch-seconds={EPOCH_SECONDS}", f"--output={directory}/deployment"]
    network.run_command("management", program, "init", cluster.topology_option, *options)
    for name in NODE_NAMES:
        cluster.launch_node(name, program)
    network.wait_for_route(["a", "c"])
    poll_until(lambda: "to-c" in network.run_ip("b", "route show 10.2.0.0/24"))
    cluster.wait_for_recording(ROUTER_IDS)
    return cluster


def create_clients(directory, setup):
    config = tomllib.loads((directory / "deployment.toml").read_text())
    access = {
        "api_urls": [f"https://{collector['api_address']}" for collector in config["collector"]],
        "authority_path": directory / "ca.crt",
        "token_path": directory / "operator/api.token",
    }
    return Clients(access, setup)


def flap_link(network, stop_event):
    for state in itertools.cycle(["down", "up"]):
        if stop_event.wait(random.uniform(1, 3 * EPOCH_SECONDS)):
            return
        network.run_ip("a", f"link set to-c {state}")


def record_history(cluster, setup, restart_node, before_restarts=lambda: None, old_program=None):
    """Calls `restart_node` with each node's name. It may return a Fault.

    With `old_program`, that exports until the collectors are upgraded, and the followers continue.
    """
    truth_path = cluster.directory / "truth.json"
    end_us = setup.get_start_us(setup.list_epochs().stop)
    command = [sys.executable, Path(__file__).resolve().with_name("live_sender.py"), SERVER_ADDRESS]
    command += [setup.epoch_us, end_us, SAMPLE_PREFIX, truth_path]
    sender = cluster.network.start_process("client", "client", *command)
    clients = create_clients(cluster.directory / "deployment", setup)
    access = {"config_path": cluster.directory / "deployment/deployment.toml"}
    followers = Followers(PROGRAM, access, setup, has_export=True)
    followers.add_hunt()
    cluster.network.cleanup.callback(followers.stop_processes)
    collectors_restarted = threading.Event()

    def run_followers():
        if old_program:
            followers.start_process("export", old_program)
            while not collectors_restarted.wait(1) and not clients.stop_event.is_set():
                pass
            followers.stop_processes()
        followers.run_followers(clients.stop_event)

    faults = []
    with clients.start_loops(
        True,
        run_followers,
        partial(clients.run_event_reader, cluster.directory / "router-events.jsonl"),
        partial(flap_link, cluster.network, clients.stop_event),
    ):
        for index, name in enumerate(NODE_NAMES):
            epoch = setup.first_epoch + QUIET_EPOCH_COUNT + EPOCHS_PER_NODE * index
            sleep_until((epoch + random.random()) * EPOCH_SECONDS)
            if index == 0:
                before_restarts()
            if not name.startswith("collector"):
                collectors_restarted.set()
            faults.append(restart_node(name))
        assert sender.wait() == 0
        time.sleep(4 * EPOCH_SECONDS)  # The feed delays the history by OSPF's convergence time.
    clients.operations += followers.collect_output()
    # OSPF's flows outside the run are in the totals too, so only their lower bound is checked.
    clients.read_each_collector(
        lambda index: clients.read_run_totals(index, setup.list_epochs()[-1])
    )
    recovery_us = read_clock_us()
    clients.read_all_epochs(includes_paths=True)
    clients.read_whole_run()
    assert all(process.poll() is None for process in cluster.processes.values())
    # The kernel queues the packets of a paused router, so a short pause leaves no gap.
    faults = [item for item in faults if item and (item.kind, item.node[:6]) != ("pause", "router")]
    true_flows = json.loads(truth_path.read_text())
    return History(setup, clients.operations, faults, recovery_us, true_flows)


def record_upgrade(cluster, setup, old_program):
    """Returns the history, and how the results of either release's commands have changed."""
    expected = {}
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", 0))
        arguments = (cluster, setup.list_epochs()[:3], receiver.getsockname()[1])
        history = record_history(
            cluster,
            setup,
            cluster.upgrade_node,
            lambda: expected.update(run_commands(old_program, *arguments)),
            old_program,
        )
        cluster.run_client("publish")
        return history, [
            f"{program}: {difference}"
            for program in (old_program, PROGRAM)
            for difference in list_differences(expected, run_commands(program, *arguments))
        ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="new directory for the results")
    parser.add_argument("--upgrade-from", type=os.path.abspath, help="an older release's program")
    options = parser.parse_args()
    options.output.mkdir(parents=True)
    differences = []
    with ExitStack() as cleanup:
        cluster = start_cluster(cleanup, options.output.resolve(), options.upgrade_from or PROGRAM)
        setup = Setup(
            first_epoch=cluster.get_current_epoch() + 2,
            epoch_count=2 * QUIET_EPOCH_COUNT + EPOCHS_PER_NODE * len(NODE_NAMES),
            epoch_us=EPOCH_SECONDS * 1_000_000,
            clock_skew_us=25_000,
            record_budget=RECORD_BUDGET,
            collector_count=3,
            sample_prefix=SAMPLE_PREFIX,
            link_event_times_us=[],
            path_delay_us=150_000,
        )
        if options.upgrade_from:
            history, differences = record_upgrade(cluster, setup, options.upgrade_from)
        else:
            cluster.network.run_ip("a", "route add default via 10.0.1.2 table 1")
            cluster.network.run_ip("a", "rule add from 64.0.0.0/10 table 1")
            cluster.network.run_ip("c", "rule add from 65.0.0.0/10 blackhole")
            cluster.network.run_command("b", "nft", NAT_RULES)
            history = record_history(cluster, setup, cluster.inject_fault)
    write_history(options.output / HISTORY_FILE_NAME, history)
    for difference in differences:
        print(difference)
    return 1 if print_verdicts(history) or differences else 0


if __name__ == "__main__":
    sys.exit(main())
