"""Starts a small deployment. The collectors are ordinary `flowstitch collector` processes, each
with its own copy of the deployment directory; `flowstitch testbed` runs the other nodes."""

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
import tomllib
import traceback
import urllib.parse
from pathlib import Path

PROGRAM = str(Path(os.environ.get("FLOWSTITCH", "build/flowstitch")).resolve())
IS_CONTROL = "--control" in sys.argv
COLLECTOR_HOST = "127.0.0.2"
TESTBED_HOST = "127.0.0.1"
EPOCH_SECONDS = 2
PORT_COUNT = 24


def run_program(*arguments, check=True, **options):
    options.setdefault("stdout", subprocess.PIPE)
    command = [PROGRAM, *map(str, arguments)]
    result = subprocess.run(command, stderr=subprocess.PIPE, text=True, timeout=150, **options)
    if check and result.returncode != 0:
        raise RuntimeError(f"{command} exited with status {result.returncode}: {result.stderr}")
    return result


def wait_until(get_value, description, timeout_seconds=120):
    """Returns the first true result of get_value. A failed request counts as false."""
    deadline = time.monotonic() + timeout_seconds
    last_error = None
    while time.monotonic() < deadline:
        try:
            if value := get_value():
                return value
        except (OSError, RuntimeError, http.client.HTTPException) as error:
            last_error = error
        time.sleep(0.5)
    raise TimeoutError(f"{description}: no result within {timeout_seconds} s ({last_error})")


def find_free_ports():
    for _ in range(100):
        first_port = random.randrange(10000, 20000)
        try:
            for port in range(first_port, first_port + PORT_COUNT):
                for host in (COLLECTOR_HOST, TESTBED_HOST):
                    socket.create_server((host, port)).close()
            return first_port
        except OSError:
            continue
    raise RuntimeError(f"found no {PORT_COUNT} consecutive free ports")


class Cluster:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.deployment_directory = self.directory / "deployment"
        self.config_path = self.deployment_directory / "deployment.toml"
        self.scenario_path = self.directory / "scenario/scenario.toml"
        self.processes = {}

    def create(
        self,
        *generate_options,
        shard_count=1,
        router_count=5,
        flow_count=600,
        epoch_count=4,
        demands=None,
    ):
        """Writes the scenario and the deployment. generate_options go to `flowstitch generate`."""
        scenario_directory = self.scenario_path.parent
        if router_count:
            generate_options += ("--routers", router_count)
        run_program(
            "generate",
            "--flows",
            flow_count,
            "--epochs",
            epoch_count,
            "--epoch-seconds",
            EPOCH_SECONDS,
            "--output",
            scenario_directory,
            *generate_options,
        )
        if demands:
            (scenario_directory / "demands.csv").write_text(demands)
        scenario = tomllib.loads(self.scenario_path.read_text())
        network = scenario.get("network", {})
        run_program(
            "init",
            "--output",
            self.deployment_directory,
            "--topology",
            scenario_directory / "links.csv",
            "--demands",
            scenario_directory / "demands.csv",
            "--budget",
            scenario["record_budget"],
            "--epoch-seconds",
            EPOCH_SECONDS,
            "--clock-error-ms",
            network.get("clock_skew_ms") or 25,
            "--path-delay-ms",
            network.get("path_delay_ms") or 150,
            "--first-port",
            find_free_ports(),
            "--controllers",
            TESTBED_HOST,
            "--collectors",
            *[COLLECTOR_HOST] * (3 * shard_count),
        )
        self.collector_count = 3 * shard_count
        self.epoch_count = epoch_count

    def start_process(self, name, *arguments, program=PROGRAM):
        with open(self.directory / f"{name}.log", "ab") as log:
            command = [program, *map(str, arguments)]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_processes(self, names, stop_signal=signal.SIGINT):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.send_signal(signal.SIGCONT)
            process.send_signal(stop_signal)
        for process in processes:
            try:
                process.wait(30)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()

    def get_data_directory(self, index):
        return self.directory / f"collector-{index}/data"

    def get_config_directory(self, index):
        return self.directory / f"collector-{index}/config"

    def start_collectors(self, indexes, *options, program=PROGRAM):
        for index in indexes:
            config_directory = self.get_config_directory(index)
            if not config_directory.exists():
                shutil.copytree(self.deployment_directory, config_directory)
            self.start_process(
                f"collector-{index}",
                "collector",
                "--index",
                index,
                "--config",
                config_directory / "deployment.toml",
                "--data-directory",
                self.get_data_directory(index),
                *options,
                program=program,
            )

    def stop_collectors(self, indexes, stop_signal=signal.SIGTERM):
        self.stop_processes([f"collector-{index}" for index in indexes], stop_signal)

    def wait_until_healthy(self, indexes):
        for index in indexes:
            wait_until(
                lambda: self.send_request(index, "/healthz")[0] == 200,
                f"health of collector {index}",
            )

    def start_testbed(self, *options):
        """Starts etcd, the controller, the feed and the routers, and sets first_epoch."""
        output_directory = Path(tempfile.mkdtemp(dir=self.directory)) / "run"
        self.start_process(
            "testbed",
            "testbed",
            self.scenario_path,
            "--output",
            output_directory,
            "--config",
            self.config_path,
            "--host",
            TESTBED_HOST,
            "--no-check",
            "--keep-running",
            *options,
        )
        path = output_directory / "cluster.json"

        def read_description():
            log_text = (self.directory / "testbed.log").read_text()
            assert self.processes["testbed"].poll() is None, log_text
            return json.loads(path.read_text())

        self.description = wait_until(read_description, "start of the testbed")
        self.first_epoch = self.description["start_us"] // self.description["epoch_us"]
        self.period = {"epoch": self.first_epoch, "epoch_count": self.epoch_count}

    def wait_until_saved(self):
        """Waits until every shard has all records of the scenario's epochs."""
        time.sleep(max(0, (self.first_epoch + self.epoch_count + 1) * EPOCH_SECONDS - time.time()))
        for index in range(0, self.collector_count, 3):
            wait_until(
                lambda: self.get_json(index, "/v1/coverage", **self.period)["is_complete"],
                f"complete period on collector {index}",
            )

    def record_scenario(self):
        """Replays the scenario, and leaves only the collectors running."""
        self.start_collectors(range(self.collector_count))
        self.start_testbed()
        self.wait_until_saved()
        self.stop_processes(["testbed"])

    def get_api_address(self, index):
        return tomllib.loads(self.config_path.read_text())["collector"][index]["api_address"]

    def send_request(self, index, path, body=None, **parameters):
        """Returns the status, the headers and the body. A request with a body is a POST."""
        context = ssl.create_default_context(cafile=self.deployment_directory / "ca.crt")
        token = (self.deployment_directory / "operator/api.token").read_text().strip()
        connection = http.client.HTTPSConnection(
            self.get_api_address(index), context=context, timeout=90
        )
        try:
            target = f"{path}?{urllib.parse.urlencode(parameters)}"
            connection.request(
                "GET" if body is None else "POST",
                target,
                body,
                {"Authorization": f"Bearer {token}"},
            )
            response = connection.getresponse()
            return response.status, dict(response.getheaders()), response.read().decode()
        finally:
            connection.close()

    def get_text(self, index, path, body=None, **parameters):
        """Retries after status 503, as docs/api.md advises."""
        for _ in range(20):
            status, _, text = self.send_request(index, path, body, **parameters)
            if status != 503:
                break
            time.sleep(0.5)
        if status != 200:
            raise RuntimeError(f"{path} gave status {status} on collector {index}: {text}")
        return text

    def get_json(self, index, path, **parameters):
        return json.loads(self.get_text(index, path, **parameters))

    def get_rows(self, index, body=None, **parameters):
        text = self.get_text(index, "/v1/flows", body, **parameters)
        return [json.loads(line) for line in text.splitlines()]

    def get_client_options(self, index):
        return ["--config", self.config_path, "--url", f"https://{self.get_api_address(index)}"]


def run_check(has_bug):
    """Exits with 1 if has_bug(cluster) is true, with 0 if it is false, and with 2 if it throws."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(directory)
        try:
            status = int(bool(has_bug(cluster)))
        except Exception:
            traceback.print_exc()
            status = 2
        finally:
            cluster.stop_processes([name for name in cluster.processes if name == "testbed"])
            cluster.stop_processes(list(cluster.processes), signal.SIGKILL)
    print(["PASS", "BUG", "HARNESS FAILURE"][status])
    sys.exit(status)
