"""A loopback deployment whose servers and routers can be signaled, partitioned and restarted.

`flowstitch testbed` supplies the feed, the routers and their traffic. This module starts etcd,
the collectors and the controllers, and restarts routers on the testbed's packet rings.
"""

import argparse
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from pathlib import Path

PROGRAM = str(Path(os.environ.get("FLOWSTITCH", "build/flowstitch")).resolve())
FLOW_FIELDS = ("src_addr", "dst_addr", "src_port", "dst_port", "protocol")

FAULT_FIELDS = ("clock_offset_seconds", "has_read_error", "spool_open_errno")
COLLECTORS = [f"collector:{index}" for index in range(3)]
LINKS = [("ams", "fra", 1)]
DEMANDS = [("ams", "fra", 200), ("fra", "ams", 200)]


class HarnessError(Exception):
    pass


def wait_until(get_value, timeout_seconds, description, poll_seconds=0.2):
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout of {timeout_seconds} s: {description}")
        time.sleep(poll_seconds)
    return value


def find_free_ports(port_count):
    """Returns the first of `port_count` consecutive free ports below the ephemeral range."""
    for _ in range(200):
        first_port = random.SystemRandom().randrange(12000, 30000)
        try:
            for port in range(first_port, first_port + port_count):
                with socket.socket() as listener:
                    listener.bind(("127.0.0.1", port))
            return first_port
        except OSError:
            continue
    raise HarnessError(f"no {port_count} consecutive free ports")


def get_flow_key(row):
    return tuple(row[name] for name in FLOW_FIELDS)


def format_toml_table(header, table):
    return header + "".join(f"\n{key} = {json.dumps(value)}" for key, value in table.items()) + "\n"


class Cluster:
    """`links` are (source, target, weight) and `demands` are (source, target, flows)."""

    def __init__(
        self,
        links,
        demands,
        epoch_seconds,
        epoch_count,
        record_budget,
        *,
        events=(),
        budgets=None,
        controller_count=1,
        shard_count=1,
        traffic=None,
        network=None,
        controller_options=(),
        router_options=(),
        has_truth=False,
        has_prior=True,
        has_partition_flags=False,
        seed=1,
        collector_options=(),
    ):
        self.collector_options = list(collector_options)
        self.path_delay_ms = (network or {}).get("path_delay_ms", 50)
        self.directory = Path(tempfile.mkdtemp(prefix="flowstitch-durability-"))
        self.deployment = self.directory / "deployment"
        self.config_path = self.deployment / "deployment.toml"
        self.run_directory = self.directory / "run"
        self.epoch_seconds, self.epoch_count = epoch_seconds, epoch_count
        self.controller_count, self.collector_count = controller_count, 3 * shard_count
        self.controller_options, self.router_options = list(controller_options), router_options
        self.has_truth, self.has_prior = has_truth, has_prior
        self.has_partition_flags = has_partition_flags
        self.record_budget, self.budgets = record_budget, budgets or {}
        self.routers = sorted({name for link in links for name in link[:2]})
        self.processes, self.commands, self.ring_descriptors = {}, {}, {}
        self.testbed = None
        self.traffic_delay_seconds = 0
        self.write_table("links.csv", "source,target,weight", links)
        self.write_table("demands.csv", "source,target,flows", demands)
        settings = {
            "seed": seed,
            "epoch_seconds": epoch_seconds,
            "epoch_count": epoch_count,
            "record_budget": record_budget,
            "topology": "links.csv",
            "demands": "demands.csv",
        }
        if budgets:
            self.write_table("budgets.csv", "router,budget", budgets.items())
            settings["budgets"] = "budgets.csv"
        tables = [
            format_toml_table("", settings),
            format_toml_table("[traffic]", traffic or {}),
            format_toml_table("[network]", network or {}),
        ]
        tables += [
            format_toml_table("[[event]]", event)
            for event in sorted(events, key=lambda event: event["at"])
        ]
        (self.directory / "scenario.toml").write_text("".join(tables))

    def write_table(self, name, header, rows):
        lines = [header] + [",".join(map(str, row)) for row in rows]
        (self.directory / name).write_text("\n".join(lines) + "\n")

    def __enter__(self):
        try:
            self.start_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
            process.wait()
        if self.testbed:
            self.testbed.send_signal(signal.SIGINT)
            self.testbed.wait()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in [
                *self.directory.glob("*.log"),
                *self.run_directory.glob("logs/*"),
                *self.run_directory.glob("summary.json"),
            ]:
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_cluster(self):
        subprocess.run(
            [
                "cc",
                "-O1",
                "-shared",
                "-fPIC",
                "-o",
                self.directory / "faults.so",
                Path(__file__).with_name("faults.c"),
                "-ldl",
            ],
            check=True,
        )
        first_port = find_free_ports(2 * self.collector_count + 3 * self.controller_count)
        options = ["--demands", self.directory / "demands.csv"] * self.has_prior
        options += ["--budgets", self.directory / "budgets.csv"] * bool(self.budgets)
        self.run_command(
            "init",
            "--topology",
            self.directory / "links.csv",
            "--output",
            self.deployment,
            "--budget",
            self.record_budget,
            "--epoch-seconds",
            self.epoch_seconds,
            "--first-port",
            first_port,
            "--path-delay-ms",
            self.path_delay_ms,
            "--collectors",
            ",".join(["127.0.0.1"] * self.collector_count),
            "--controllers",
            ",".join(["127.0.0.1"] * self.controller_count),
            *options,
        )
        for index in range(self.controller_count):
            self.commands[f"etcd:{index}"] = [
                "etcd",
                "--config-file",
                str(self.deployment / f"nodes/etcd-{index}/etcd.yaml"),
            ]
        for role, count in (
            ("collector", self.collector_count),
            ("controller", self.controller_count),
        ):
            for index in range(count):
                node = f"{role}:{index}"
                self.commands[node] = [
                    PROGRAM,
                    role,
                    f"--index={index}",
                    f"--config={self.config_path}",
                    f"--data-directory={self.get_node_directory(node)}/data",
                    *(self.controller_options if role == "controller" else self.collector_options),
                ]
                if self.has_partition_flags:
                    flag_path = self.get_node_directory(node) / "partition.flag"
                    flag_path.write_text("0")
                    self.commands[node].insert(1, "testbed-node")
                    self.commands[node].append(f"--partition-flag={flag_path}")
        for node in self.commands:
            self.start_node(node)
        self.api_addresses = [
            f"127.0.0.1:{first_port + 2 * index + 1}" for index in range(self.collector_count)
        ]
        self.token = (self.deployment / "operator/api.token").read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=self.deployment / "ca.crt")
        self.start_routers()

    def start_routers(self):
        with (self.directory / "testbed.log").open("w") as log:
            self.testbed = subprocess.Popen(
                [
                    PROGRAM,
                    "testbed",
                    self.directory / "scenario.toml",
                    "--output",
                    self.run_directory,
                    "--config",
                    self.config_path,
                    "--host",
                    "routers-only",
                    "--keep-running",
                    "--dump" if self.has_truth else "--no-check",
                    *[f"--start-time={time.time() + self.traffic_delay_seconds}"]
                    * bool(self.traffic_delay_seconds),
                    *[f"--router-option={option}" for option in self.router_options],
                ],
                stdout=log,
                stderr=log,
            )
        self.description = self.wait_for_json("cluster.json", 120)
        self.start_seconds = self.description["start_us"] / 1e6
        self.first_epoch = self.description["start_us"] // self.description["epoch_us"]

    def wait_for_json(self, name, timeout_seconds):
        def read_document():
            if self.testbed.poll() is not None:
                raise HarnessError((self.directory / "testbed.log").read_text()[-1000:])
            path = self.run_directory / name
            return path.exists() and json.loads(path.read_text())

        return wait_until(read_document, timeout_seconds, name)

    def read_truth(self):
        """Waits for the end of the traffic, and returns {epoch: {flow key: true flow}}."""
        self.summary = self.wait_for_json(
            "summary.json", self.epoch_count * self.epoch_seconds + 200
        )
        truth = {}
        with (self.run_directory / "truth.jsonl").open() as lines:
            for flow in map(json.loads, lines):
                truth.setdefault(flow["epoch"], {})[get_flow_key(flow)] = flow
        return truth

    def get_node_directory(self, node):
        parent = self.run_directory / "nodes" if node.startswith("router") else self.directory
        path = parent / node.replace(":", "-")
        path.mkdir(exist_ok=True)
        return path

    def get_log_path(self, node):
        parent = self.run_directory / "logs" if node.startswith("router") else self.directory
        return parent / (node.replace(":", "-") + ".log")

    def get_process_id(self, node):
        if node in self.processes:
            return self.processes[node].pid
        return self.description["nodes"][node]["process_id"]

    def set_fault(self, node, name, value):
        """Sets a field of faults.c. It affects only processes that start_node has started."""
        path = self.directory / f"{node}.faults"
        if not path.exists():
            path.write_bytes(bytes(8 * len(FAULT_FIELDS)))
        with path.open("r+b") as stream:
            stream.seek(8 * FAULT_FIELDS.index(name))
            stream.write(int(value).to_bytes(8, sys.byteorder, signed=True))

    def get_current_epoch(self):
        return int(time.time() // self.epoch_seconds)

    def sleep_until_epoch(self, epoch):
        time.sleep(max(0, epoch * self.epoch_seconds - time.time()))

    def count_saved_records(self, epoch, router=None):
        """The records of `epoch` for which a router has received two acknowledgements."""
        counts = {}
        for path in self.run_directory.glob("*events*"):
            for event in map(json.loads, path.read_text().splitlines()):
                if (
                    event["event"] == "saved"
                    and event["epoch"] == epoch
                    and router in (None, event["router"])
                ):
                    counts[event["batch"]] = event["record_count"]
        return sum(counts.values())

    def count_served_records(self, epoch, collector_index=0, **parameters):
        return len(self.get_rows("/v1/records", collector_index, epoch=epoch, **parameters))

    def get_replica_state(self, index):
        status, text, _ = self.send_request("/v1/replica", index)
        return json.loads(text)["state"] if status == 200 else None

    def wait_until_healthy(self, indexes=range(3)):
        for index in indexes:
            wait_until(
                lambda: self.get_replica_state(index) == "healthy", 40, f"healthy collector {index}"
            )

    def restart_collectors(self, signal_number=signal.SIGTERM):
        for node in COLLECTORS:
            self.stop_node(node, signal_number)
            self.start_node(node)
            self.wait_until_healthy()

    def find_log_lines(self, node, substring):
        return [
            line for line in self.get_log_path(node).read_text().splitlines() if substring in line
        ]

    def start_node(self, node):
        fault_path = self.directory / f"{node}.faults"
        if not fault_path.exists():
            self.set_fault(node, "clock_offset_seconds", 0)
        environment = {
            **os.environ,
            "LD_PRELOAD": str(self.directory / "faults.so"),
            "FAULT_FILE": str(fault_path),
        }
        with self.get_log_path(node).open("a") as log:
            self.processes[node] = subprocess.Popen(
                self.commands[node],
                cwd=self.get_node_directory(node),
                stdout=log,
                stderr=log,
                stdin=self.ring_descriptors.get(node, subprocess.DEVNULL),
                env=environment,
            )

    def start_client(self, name, *arguments):
        """Runs a command in the background; its output goes to NAME.out and NAME.log."""
        with (self.directory / f"{name}.out").open("a") as output, (
            self.directory / f"{name}.log"
        ).open("a") as log:
            self.processes[name] = subprocess.Popen(
                [PROGRAM, *map(str, arguments), f"--config={self.config_path}"],
                stdout=output,
                stderr=log,
            )

    def stop_node(self, node, signal_number=signal.SIGKILL):
        if node in self.processes:
            process = self.processes.pop(node)
            process.send_signal(signal_number)
            return process.wait(60)
        process_id = self.get_process_id(node)
        self.ring_descriptors[node] = os.open(f"/proc/{process_id}/fd/0", os.O_RDWR)
        self.commands[node] = self.description["nodes"][node]["arguments"]
        os.kill(process_id, signal_number)

        def has_exited():
            try:
                return (
                    "State:\tZ" in Path(f"/proc/{process_id}/status").read_text()
                    and len(os.listdir(f"/proc/{process_id}/task")) == 1
                )
            except OSError:
                return True

        wait_until(has_exited, 30, f"exit of {node}", 0.01)

    def set_partition(self, node, is_partitioned):
        with (self.get_node_directory(node) / "partition.flag").open("r+") as flag:
            flag.write("1" if is_partitioned else "0")

    def get_elapsed_seconds(self):
        return time.time() - self.start_seconds

    def sleep_until(self, elapsed_seconds):
        time.sleep(max(0, elapsed_seconds - self.get_elapsed_seconds()))

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [PROGRAM, *map(str, arguments)],
            capture_output=True,
            text=True,
            env={**os.environ, "FLOWSTITCH_CONFIG": str(self.config_path)},
            timeout=150,
        )
        if check and result.returncode != 0:
            raise HarnessError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def send_request(self, path, collector_index=0, body=None, timeout_seconds=20, **parameters):
        """Returns (status, text, headers). The status is 0 after a transport error."""
        address = self.api_addresses[collector_index]
        connection = http.client.HTTPSConnection(
            address, context=self.tls_context, timeout=timeout_seconds
        )
        try:
            connection.request(
                "GET" if body is None else "POST",
                f"{path}?{urllib.parse.urlencode(parameters)}",
                body,
                {"Authorization": f"Bearer {self.token}"},
            )
            response = connection.getresponse()
            return response.status, response.read().decode(), dict(response.headers)
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error), {}
        finally:
            connection.close()

    def get_text(self, path, collector_index=0, **parameters):
        for _ in range(60):
            status, text, _ = self.send_request(path, collector_index, **parameters)
            if status in (200, 400):
                break
            time.sleep(0.5)
        if status != 200:
            raise HarnessError(f"{path} {parameters} has status {status}: {text}")
        return text

    def get_json(self, path, collector_index=0, **parameters):
        return json.loads(self.get_text(path, collector_index, **parameters))

    def get_rows(self, path, collector_index=0, **parameters):
        return list(
            map(json.loads, self.get_text(path, collector_index, **parameters).splitlines())
        )


def run_main(shows_bug, description):
    """Exits with 1 if `shows_bug(is_control)` is true, 0 if it is false, and 2 if it raises."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    is_control = parser.parse_args().control
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug = shows_bug(is_control)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if has_bug else "no bug")
    sys.exit(1 if has_bug else 0)


def list_gaps(report):
    return sorted({(gap["router"] or "", gap["reason"]) for gap in report["gaps"]})
