"""Runs unchanged flowstitch processes on loopback addresses for the billing reproductions.

The script starts the collectors itself, so that it can signal and restart them.
`flowstitch testbed`
starts etcd, one controller, the feed and the routers, and replays the traffic.
"""

import argparse
import http.client
import ipaddress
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
import tomllib
import traceback
import urllib.parse
from collections import Counter
from pathlib import Path

PROGRAM = str(Path(os.environ.get("FLOWSTITCH", "build/flowstitch")).absolute())
PORT_COUNT = 30
CLOCK_SHIM_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock_id, struct timespec* time) {
  static int (*read_real_clock)(clockid_t, struct timespec*);
  if (!read_real_clock) read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int status = read_real_clock(clock_id, time);
  if (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE)
    time->tv_sec += OFFSET_SECONDS;
  return status;
}
"""


def find_free_ports():
    for _ in range(100):
        first_port = random.randrange(12000, 20000, PORT_COUNT)
        try:
            for port in range(first_port, first_port + PORT_COUNT):
                for host in ("127.0.0.1", "127.0.0.2"):
                    socket.create_server((host, port)).close()
        except OSError:
            continue
        return first_port
    raise RuntimeError(f"found no {PORT_COUNT} consecutive free ports")


def wait_until(get_value, timeout_seconds=60, poll_seconds=0.3, description="a condition"):
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_seconds} s while waiting for {description}")
        time.sleep(poll_seconds)
    return value


def sleep_until(unix_seconds):
    time.sleep(max(0, unix_seconds - time.time()))


def sum_prefix_bytes(rows, customers_by_prefix):
    """Returns the bytes by (customer, "inbound_bytes" or "outbound_bytes"), by longest prefix."""
    networks = [(ipaddress.ip_network(text), name) for text, name in customers_by_prefix.items()]
    networks.sort(key=lambda entry: -entry[0].prefixlen)
    totals = Counter()
    for row in rows:
        for column, field in (("dst_addr", "inbound_bytes"), ("src_addr", "outbound_bytes")):
            address = ipaddress.ip_address(row[column])
            customer = next((name for network, name in networks if address in network), None)
            if customer:
                totals[customer, field] += row["bytes"]
    return totals


class Deployment:
    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "deployment/deployment.toml"
        self.scenario_path = directory / "scenario.toml"
        self.collectors = {}
        self.processes = []
        self.testbed = None
        self.file_count = 0

    def run_program(self, *arguments, check=True, timeout_seconds=170):
        command = [PROGRAM, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_seconds)
        if check and result.returncode != 0:
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
        return result

    def generate_scenario(self, *options, epoch_seconds=2, epoch_count=5, routers=4, flows=500):
        self.epoch_seconds = epoch_seconds
        if "--realistic" not in options:
            options += ("--ideal",)
        if "--topology" not in options:
            options += (f"--routers={routers}",)
        self.run_program(
            "generate",
            f"--flows={flows}",
            f"--epochs={epoch_count}",
            f"--epoch-seconds={epoch_seconds}",
            "--output",
            self.directory,
            *options,
        )

    def append_event(self, **values):
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in values.items()]
        with self.scenario_path.open("a") as stream:
            stream.write("\n[[event]]\n" + "".join(lines))

    def initialize_deployment(self, shard_count=1):
        budget = tomllib.loads(self.scenario_path.read_text())["record_budget"]
        self.run_program(
            "init",
            "--topology",
            self.directory / "links.csv",
            "--demands",
            self.directory / "demands.csv",
            f"--budget={budget}",
            f"--epoch-seconds={self.epoch_seconds}",
            "--controllers=127.0.0.2",
            "--collectors=" + ",".join(["127.0.0.1"] * 3 * shard_count),
            f"--first-port={find_free_ports()}",
            "--output",
            self.config_path.parent,
        )

    def read_config(self):
        return tomllib.loads(self.config_path.read_text())

    def make_clock_environment(self, offset_seconds):
        """Returns an environment in which a process's wall clock is off by `offset_seconds`."""
        library_path = self.directory / f"clock{offset_seconds:+}.so"
        command = [
            "cc",
            "-shared",
            "-fPIC",
            f"-DOFFSET_SECONDS={offset_seconds}",
            "-xc",
            "-",
            "-o",
            library_path,
        ]
        subprocess.run(command, input=CLOCK_SHIM_SOURCE, text=True, check=True)
        return {**os.environ, "LD_PRELOAD": str(library_path)}

    def start_process(self, name, command, **options):
        with (self.directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, **options)
        self.processes.append(process)
        return process

    def start_collector(self, index, *options, env=None):
        command = [
            PROGRAM,
            "collector",
            f"--index={index}",
            "--config",
            self.config_path,
            "--data-directory",
            self.directory / f"collector-{index}",
            *options,
        ]
        self.collectors[index] = self.start_process(f"collector-{index}", command, env=env)

    def start_collectors(self, *options):
        indexes = range(len(self.read_config()["collector"]))
        for index in indexes:
            self.start_collector(index, *options)
        self.wait_until_healthy(indexes)

    def stop_collector(self, index, stop_signal=signal.SIGTERM):
        self.collectors[index].send_signal(stop_signal)
        self.collectors[index].wait(30)

    def send_request(self, index, path, body=None, method=None, timeout_seconds=60, **parameters):
        """Returns the status and the body of one request to one collector, without failover."""
        context = ssl.create_default_context(cafile=self.config_path.parent / "ca.crt")
        address = self.read_config()["collector"][index]["api_address"]
        token = (self.config_path.parent / "operator/api.token").read_text().strip()
        connection = http.client.HTTPSConnection(address, context=context, timeout=timeout_seconds)
        try:
            connection.request(
                method or ("POST" if body else "GET"),
                f"{path}?{urllib.parse.urlencode(parameters)}",
                body.encode() if body else None,
                {"Authorization": f"Bearer {token}"},
            )
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        finally:
            connection.close()

    def wait_until_healthy(self, indexes):
        def is_healthy(index):
            status, body = self.send_request(index, "/v1/replica")
            return status == 200 and json.loads(body)["state"] == "healthy"

        wait_until(lambda: all(map(is_healthy, indexes)), description="healthy collectors")

    def start_traffic(self, *options, name="run", env=None):
        """Sets start_seconds, first_epoch and nodes. The truth is dumped when the replay ends."""
        self.run_directory = self.directory / name
        command = [
            PROGRAM,
            "testbed",
            self.scenario_path,
            "--output",
            self.run_directory,
            "--config",
            self.config_path,
            "--host=127.0.0.2",
            "--keep-running",
            *options,
        ]
        if "--no-check" not in options:
            command.append("--dump")
        self.testbed = self.start_process(name, command, env=env)
        description = self.wait_for_json("cluster.json")
        self.nodes = description["nodes"]
        self.start_seconds = description["start_us"] // 10**6
        self.first_epoch = description["start_us"] // description["epoch_us"]

    def wait_for_json(self, file_name, timeout_seconds=170):
        path = self.run_directory / file_name

        def read_document():
            if self.testbed.poll() is not None:
                log = self.run_directory.with_suffix(".log").read_text()
                raise RuntimeError(f"the testbed exited with {self.testbed.returncode}: {log}")
            return path.exists() and json.loads(path.read_text())

        return wait_until(read_document, timeout_seconds, description=file_name)

    def read_truth(self):
        self.wait_for_json("summary.json")
        return [json.loads(line) for line in (self.run_directory / "truth.jsonl").open()]

    def stop_traffic(self):
        if self.testbed and self.testbed.poll() is None:
            self.testbed.send_signal(signal.SIGINT)
            try:
                self.testbed.wait(30)
            except subprocess.TimeoutExpired:
                self.testbed.kill()

    def get_client_options(self, collector_index=None):
        options = ["--config", str(self.config_path)]
        if collector_index is not None:
            address = self.read_config()["collector"][collector_index]["api_address"]
            options.append(f"--url=https://{address}")
        return options

    def run_client(self, *arguments, collector_index=None, check=True):
        return self.run_program(*arguments, *self.get_client_options(collector_index), check=check)

    def write_table(self, text):
        self.file_count += 1
        path = self.directory / f"table-{self.file_count}.csv"
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        return path

    def send_table(self, action, text, *options, **keywords):
        """`action` is register or withdraw."""
        return self.run_client("billing", action, self.write_table(text), *options, **keywords)

    def list_assignments(self, *options, **keywords):
        result = self.run_client("billing", "customers", "--format=json", *options, **keywords)
        return json.loads(result.stdout)

    def get_period_options(self, first_index, end_index):
        """The epochs of the replay with indexes in [first_index, end_index)."""
        return [
            f"--from={self.start_seconds + first_index * self.epoch_seconds}",
            f"--to={self.start_seconds + end_index * self.epoch_seconds}",
        ]

    def fetch_bills(self, *options, **keywords):
        result = self.run_client("billing", "--format=json", *options, **keywords)
        return {bill["customer"]: bill for bill in json.loads(result.stdout)}

    def query_rows(self, *options, **keywords):
        result = self.run_client("query", "--format=jsonl", *options, **keywords)
        return [json.loads(line) for line in result.stdout.splitlines()]

    def stop_processes(self):
        for process in self.processes:
            process.send_signal(signal.SIGCONT)
        self.stop_traffic()
        for process in self.processes:
            process.kill()
            process.wait()


def run_reproduction(reproduce_bug, add_arguments=None):
    """Exits with 1 if reproduce_bug(deployment, arguments) is true, 0 if false, 2 if it raises."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    deployment = Deployment(Path(tempfile.mkdtemp(prefix="flowstitch-billing-")))
    try:
        status = 1 if reproduce_bug(deployment, arguments) else 0
        print("RESULT:", "the bug shows" if status else "the bug does not show")
    except Exception:
        traceback.print_exc()
        status = 2
    finally:
        deployment.stop_processes()
        shutil.rmtree(deployment.directory, ignore_errors=True)
    sys.exit(status)
