"""A cluster of unchanged flowstitch processes with live capture, in private namespaces.

    client -- a -- c -- server        Further routers (b, d) have no traffic.

Every node has its own copy of the deployment directory, as docs/deployment.md describes.
Requires root, etcd, iproute2 and Linux 6.1 or later. All ports are private to the namespace.
"""

import ctypes
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

PROGRAM = str(Path(os.environ.get("FLOWSTITCH", "build/flowstitch")).absolute())
OLD_PROGRAM = os.environ.get("FLOWSTITCH_OLD")
IS_CONTROL = "--control" in sys.argv
MANAGEMENT_ADDRESS = "10.200.0.1"
SPARE_ADDRESS = "10.200.0.2"
CLIENT_ADDRESS = "10.1.0.2"
SERVER_ADDRESS = "10.2.0.2"
SERVER_PORT = 5001
PACKET_BYTES = 128
CLONE_NEWNET = 0x40000000
SHARED_FILES = [
    "deployment.toml", "initial-topology.toml", "demands.csv", "ca.crt", "etcd-ca.crt",
    "access.toml", "revision",
]  # fmt: skip


class HarnessError(Exception):
    pass


def wait_until(get_value, description, timeout_seconds=60, poll_seconds=0.4):
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout after {timeout_seconds} s: {description}")
        time.sleep(poll_seconds)
    return value


def run_ip(namespace, arguments):
    prefix = ["-n", namespace] if namespace else []
    subprocess.run(["ip", *prefix, *arguments.split()], check=True)


def call_in_namespace(namespace, function):
    """Returns the result of `function`, which runs on a thread in the network namespace."""
    results = []

    def run_function():
        with open(f"/run/netns/{namespace}") as stream:
            if ctypes.CDLL(None).setns(stream.fileno(), CLONE_NEWNET) != 0:
                raise HarnessError(f"setns failed for {namespace}")
        results.append(function())

    thread = threading.Thread(target=run_function)
    thread.start()
    thread.join()
    return results[0]


class Cluster:
    def __init__(self, directory, epoch_seconds=2):
        self.directory = Path(directory)
        self.admin_directory = self.directory / "admin"
        self.epoch_seconds = epoch_seconds
        self.program = PROGRAM
        self.processes = {}
        self.node_options = {}  # Additional options by node name or role.
        self.namespaces = {}  # Of the collectors that run outside the main namespace.
        self.collector_hosts = None
        self.next_source_port = 10_000
        self.stop_event = threading.Event()

    # Network

    def create_network(self, routers):
        run_ip(None, "link set lo up")
        for address in (MANAGEMENT_ADDRESS, SPARE_ADDRESS):
            run_ip(None, f"address add {address}/32 dev lo")
        for host in [*routers, "client", "server"]:
            run_ip(None, f"netns add {host}")
            run_ip(host, "link set lo up")
            settings = "echo 1 >/proc/sys/net/ipv4/ip_forward"
            subprocess.run(["ip", "netns", "exec", host, "sh", "-c", settings], check=True)
        for index, router in enumerate(routers, 1):
            self.connect_hosts(None, router, f"10.200.{index}")
            run_ip(router, f"route add 10.200.0.0/24 via 10.200.{index}.1")
        self.connect_hosts("a", "c", "10.0.0")
        for router, host, prefix in [("a", "client", "10.1.0"), ("c", "server", "10.2.0")]:
            self.connect_hosts(router, host, prefix)
            run_ip(host, f"route add default via {prefix}.1")
        run_ip("a", "route add 10.2.0.0/24 via 10.0.0.2")
        run_ip("c", "route add 10.1.0.0/24 via 10.0.0.1")
        self.server_socket = call_in_namespace(
            "server", lambda: socket.socket(type=socket.SOCK_DGRAM)
        )
        self.server_socket.bind((SERVER_ADDRESS, SERVER_PORT))
        self.send_flows(1)  # Resolves the neighbors.

    def connect_hosts(self, first, second, prefix):
        peer_name = f"to-{first}" if first else "management"
        run_ip(first, f"link add to-{second} type veth peer name {peer_name} netns {second}")
        for number, (host, name) in enumerate([(first, f"to-{second}"), (second, peer_name)], 1):
            run_ip(host, f"address add {prefix}.{number}/24 dev {name}")
            run_ip(host, f"link set {name} up")

    def send_flows(self, flow_count, ports=None):
        """Sends one packet of PACKET_BYTES per flow, and returns the source ports."""
        if ports is None:
            ports = range(self.next_source_port, self.next_source_port + flow_count)
            self.next_source_port += flow_count

        def send_packets():
            for port in ports:
                with socket.socket(type=socket.SOCK_DGRAM) as sender:
                    sender.bind((CLIENT_ADDRESS, port))
                    sender.sendto(bytes(PACKET_BYTES - 28), (SERVER_ADDRESS, SERVER_PORT))

        call_in_namespace("client", send_packets)
        return list(ports)

    def get_epoch(self):
        return int(time.time() // self.epoch_seconds)

    def sleep_until_epoch(self, epoch):
        time.sleep(max(0, epoch * self.epoch_seconds - time.time()))

    def send_epoch(self, flow_count=200):
        """Sends `flow_count` new flows within the next epoch, and returns that epoch."""
        epoch = int(time.time() / self.epoch_seconds - 0.25) + 1
        self.sleep_until_epoch(epoch + 0.25)
        self.send_flows(flow_count)
        if self.get_epoch() != epoch:
            raise HarnessError(f"sending outlasted epoch {epoch}")
        return epoch

    # Commands

    def run_program(self, *arguments, check=True, program=None):
        command = [program or self.program, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        if check and result.returncode != 0:
            raise HarnessError(f"{arguments} exited with {result.returncode}: "
                               f"{result.stdout}{result.stderr}")  # fmt: skip
        return result

    def run_client(self, *arguments, **options):
        config_option = f"--config={self.admin_directory}/deployment.toml"
        return self.run_program(*arguments, config_option, **options)

    def run_init(self, *arguments, **options):
        return self.run_program("init", f"--output={self.admin_directory}", *arguments, **options)

    def write_table(self, name, lines):
        path = self.directory / name
        path.write_text("\n".join(lines) + "\n")
        return path

    def write_topology(self, links):
        rows = [f"{source},{target},1" for source, target in links]
        return f"--topology={self.write_table('links.csv', ['source,target,weight', *rows])}"

    def write_interfaces(self, name_a="a", name_c="c"):
        rows = ["router,interface,neighbor,port", f"{name_a},to-c,{name_c},"]
        rows += [f"{name_c},to-a,{name_a},", f"{name_a},to-client,external,client-port"]
        rows += [",to-*,external,", ",management,ignore,"]
        return f"--interfaces={self.write_table('interfaces.csv', rows)}"

    def read_deployment(self):
        return tomllib.loads((self.admin_directory / "deployment.toml").read_text())

    def request_api(self, collector_index, path, token=None, method="GET", body=None, **parameters):
        """Returns (status, parsed body). The status is 0 if the connection failed."""
        address = self.read_deployment()["collector"][collector_index]["api_address"]
        token = token or (self.admin_directory / "operator/api.token").read_text().strip()
        url = f"https://{address}{path}?{urllib.parse.urlencode(parameters)}"
        headers = {"Authorization": f"Bearer {token}"}
        context = ssl.create_default_context(cafile=self.admin_directory / "ca.crt")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        try:
            request = urllib.request.Request(url, body, headers, method=method)
            with opener.open(request, timeout=60) as response:
                status, text = response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            status, text = error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)
        try:
            return status, json.loads(text)
        except ValueError:
            return status, text

    def read_json(self, *arguments):
        """The JSON output of a client command, or None if it failed."""
        result = self.run_client(*arguments, "--format=json", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def wait_for_json(self, *arguments):
        return wait_until(lambda: self.read_json(*arguments), f"output of {arguments}")

    def get_url_option(self, collector_index):
        return "--url=" + self.read_deployment()["collector"][collector_index]["api_address"]

    def format_time(self, epoch):
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(epoch * self.epoch_seconds))

    def get_period_options(self, first_epoch, last_epoch):
        return [
            f"--from={self.format_time(first_epoch)}",
            f"--to={self.format_time(last_epoch + 1)}",
        ]

    # Nodes

    def get_config_directory(self, name):
        return self.directory / name / "config"

    def copy_files(self, name):
        """Copies the files that docs/deployment.md lists to the node's host."""
        target = self.get_config_directory(name)
        nodes = [name, name.replace("controller", "etcd")] if "controller" in name else [name]
        for node in nodes:
            source = self.admin_directory / "nodes" / node
            shutil.copytree(source, target / "nodes" / node, dirs_exist_ok=True)
        for file_name in SHARED_FILES:
            if (self.admin_directory / file_name).exists():
                shutil.copy(self.admin_directory / file_name, target / "temporary")
                os.rename(target / "temporary", target / file_name)
        if name.startswith("router"):
            shutil.copy(self.directory / "interfaces.csv", target)

    def start_node(self, name, router_name=None):
        role, suffix = name.split("-", 1)
        host_name = name.replace("etcd", "controller")
        config_directory = self.get_config_directory(host_name)
        if not config_directory.exists():
            self.copy_files(host_name)
        directory = self.directory / name
        directory.mkdir(exist_ok=True)
        command = [self.program, role, f"--config={config_directory}/deployment.toml"]
        command += [f"--data-directory={directory}/data"]
        if role == "etcd":
            # etcd.yaml has absolute paths, which are equal on all hosts of a real deployment.
            script = 'mount --bind "$0" "$1" && exec etcd --config-file "$1/nodes/$2/etcd.yaml"'
            command = ["unshare", "-m", "sh", "-c", script, config_directory, self.admin_directory]
            command.append(name)
        elif role == "router":
            command = ["nsenter", f"--net=/run/netns/{suffix}", *command, "--trust-clock"]
            command += [f"--name={router_name or suffix}", f"--memory-directory={directory}"]
            command += [f"--interfaces={config_directory}/interfaces.csv"]
        elif role != "feed":
            command.append(f"--index={suffix}")
        if name in self.namespaces:
            command = ["nsenter", f"--net=/run/netns/{self.namespaces[name]}", *command]
        command += self.node_options.get(name, self.node_options.get(role, []))
        with (directory / "log").open("ab") as log:
            self.processes[name] = process = subprocess.Popen(
                command, cwd=directory, stdin=subprocess.PIPE, stdout=log, stderr=log, bufsize=0
            )
        if role == "feed":
            threading.Thread(target=self.write_feed_events, args=[process], daemon=True).start()

    def write_feed_events(self, process):
        self.next_feed_event = "state"
        while not self.stop_event.wait(0.2) and process.poll() is None:
            kind, self.next_feed_event = self.next_feed_event, "heartbeat"
            event = {"kind": kind, "time_us": int(time.time() * 1e6)}
            try:
                process.stdin.write(json.dumps(event).encode() + b"\n")
            except OSError:
                return

    def stop_nodes(self, *names, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(timeout=60)

    def read_log(self, name):
        return (self.directory / name / "log").read_text()

    def start(self, links=("ac",), shard_count=1, controller_count=1, init_options=(), spare=""):
        routers = sorted({name for link in links for name in link})
        self.create_network([*routers, *spare])
        self.write_interfaces()
        self.run_init(
            self.write_topology(links),
            f"--epoch-seconds={self.epoch_seconds}",
            "--budget=5000",
            "--collectors="
            + ",".join(self.collector_hosts or [MANAGEMENT_ADDRESS] * 3 * shard_count),
            f"--controllers={','.join([MANAGEMENT_ADDRESS] * controller_count)}",
            *init_options,
        )
        # The default of three epochs would fence a router within seconds.
        self.node_options.setdefault("controller", ["--fence-after-epochs=0"])
        for role, count in [
            ("etcd", controller_count), ("controller", controller_count),
            ("collector", 3 * shard_count), ("feed", 1),
        ]:  # fmt: skip
            for index in range(count):
                self.start_node(f"{role}-{index}")
        for router in routers:
            self.start_node(f"router-{router}")
        self.wait_for_full_coverage()

    def wait_for_full_coverage(self):
        first_epoch = self.get_epoch()

        def has_full_coverage():
            report = self.read_json("coverage")
            return report and report["epoch"] >= first_epoch and report["min_coverage"] == 1

        wait_until(has_full_coverage, "a report with min_coverage 1", 90, 1)

    def wait_for_healthy_replicas(self):
        def is_healthy():
            status = self.read_json("status")
            return status and {replica["state"] for replica in status["replicas"]} == {"healthy"}

        wait_until(is_healthy, "all replicas healthy", 60, 1)

    def wait_for_final_report(self, epoch):
        self.sleep_until_epoch(epoch + 1)

        def read_final_report():
            report = self.read_json("coverage", f"--epoch={epoch}")
            return report if report and report["is_final"] else None

        return wait_until(read_final_report, f"final report of epoch {epoch}")

    def back_up_collector(self, index):
        """Runs the documented tar command, and returns the archive's path."""
        archive_path = self.directory / f"collector-{index}-{time.time_ns()}.tar"
        command = [
            "tar",
            "-cf",
            archive_path,
            "--exclude=merge.overlay",
            "--ignore-failed-read",
            ".",
        ]
        data_directory = self.directory / f"collector-{index}/data"
        if subprocess.run(command, cwd=data_directory, capture_output=True).returncode > 1:
            raise HarnessError("tar failed")
        return archive_path

    def restore_shard(self, shard, archive_path):
        """Follows docs/deployment.md#back-up-and-restore."""
        names = [f"collector-{3 * shard + replica}" for replica in range(3)]
        self.stop_nodes(*(name for name in names if name in self.processes))
        for name in names:
            shutil.rmtree(self.directory / name / "data", ignore_errors=True)
            (self.directory / name / "data").mkdir(parents=True)
        command = ["tar", "-xf", archive_path, "-C", self.directory / names[0] / "data"]
        subprocess.run(command, check=True)
        for name in names:
            self.start_node(name)

    def stop(self):
        self.stop_event.set()
        self.stop_nodes(*self.processes, signal_number=signal.SIGKILL)


def run_scenario(check_scenario, epoch_seconds=2):
    """Exits with 1 if check_scenario(cluster) returns true, 0 if not, and 2 if it raises."""
    if os.environ.get("HAS_PRIVATE_NAMESPACES") != "1":
        os.environ["HAS_PRIVATE_NAMESPACES"] = "1"
        if subprocess.call(["unshare", "-n", "-m", "true"]) != 0:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-B", "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = tempfile.mkdtemp(prefix="flowstitch-operations-")
    cluster = Cluster(directory, epoch_seconds)
    status = 2
    try:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        os.mkdir("/run/flowstitch")
        subprocess.run(["mount", "-t", "bpf", "bpf", "/run/flowstitch"], check=True)
        status = 1 if check_scenario(cluster) else 0
        print("RESULT:", "the bug shows" if status else "the bug does not show")
    except Exception:
        traceback.print_exc()
    finally:
        cluster.stop()
        if status == 2 or os.environ.get("PRINT_LOGS"):
            for path in sorted(cluster.directory.glob("*/log")):
                lines = path.read_text().splitlines()[-int(os.environ.get("PRINT_LOGS", 6)) :]
                print(f"--- {path.parent.name}", *(line[:260] for line in lines), sep="\n")
        shutil.rmtree(directory, ignore_errors=True)
    sys.exit(status)
