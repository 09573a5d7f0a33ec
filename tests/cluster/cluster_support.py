"""Runs `flowstitch testbed` for tests, and gives access to a cluster that keeps running."""

import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.parse
import urllib.request
from contextlib import contextmanager
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("FLOWSTITCH", REPOSITORY / "build/flowstitch"))
SHARED = REPOSITORY.parent / "shared"
RUN_TIMEOUT_SECONDS = 300

requires_shared = pytest.mark.skipif(not SHARED.is_dir(), reason="../shared is absent")


def run_flowstitch(*arguments, expected_status=0):
    result = subprocess.run(
        [PROGRAM, *map(str, arguments)], capture_output=True, text=True, timeout=RUN_TIMEOUT_SECONDS
    )
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result


def generate_scenario(directory, *options, routers=8, flows=4000, seed=1):
    """Returns the path of a new scenario. `options` go to `flowstitch generate`.

    Forwarding is ideal unless they include --realistic, so that tests can expect exact counters.
    """
    sizes = ["--routers", routers, "--flows", flows]
    run_flowstitch("generate", "--ideal", *sizes, "--seed", seed, "--output", directory, *options)
    return directory / "scenario.toml"


def append_table(scenario_path, table_name, **values):
    """Appends an [[event]] or a [[clock]] table."""
    lines = [f"{key} = {json.dumps(value)}\n" for key, value in values.items()]
    with scenario_path.open("a") as stream:
        stream.write(f"\n[[{table_name}]]\n" + "".join(lines))


def remove_etcd_data(output_directory):
    """Each member preallocates 128 MB, which would add up to 9 GB over all tests."""
    for directory in output_directory.glob("nodes/etcd-*/data"):
        shutil.rmtree(directory, ignore_errors=True)


def run_testbed(scenario_path, output_directory, *options):
    """Runs a scenario that must keep every promise, and returns its summary."""
    run_flowstitch("testbed", scenario_path, "--output", output_directory, *options)
    remove_etcd_data(output_directory)
    return json.loads((output_directory / "summary.json").read_text())


def parse_json_lines(text):
    return [json.loads(line) for line in text.splitlines()]


def wait_until(get_value, timeout_seconds=RUN_TIMEOUT_SECONDS, poll_seconds=0.05):
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"no true result within {timeout_seconds} s"
        time.sleep(poll_seconds)
    return value


class Cluster:
    """A testbed process and its nodes. `description` is the content of cluster.json."""

    def __init__(self, process, output_directory):
        self.process = process
        self.output_directory = output_directory
        self.description = self.wait_for_json("cluster.json")
        self.config_path = self.description["config_path"]
        self.api_urls = self.description["api_urls"]
        self.first_epoch = self.description["start_us"] // self.description["epoch_us"]
        self.token = Path(self.description["token_path"]).read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=self.description["authority_path"])

    def wait_for_json(self, file_name):
        path = self.output_directory / file_name

        def read_document():
            assert self.process.poll() is None, "the testbed has exited"
            return path.exists() and json.loads(path.read_text())

        return wait_until(read_document)

    def wait_for_summary(self):
        """Waits for the end of the replay and its check, and returns summary.json."""
        summary = self.wait_for_json("summary.json")
        self.description = self.wait_for_json("cluster.json")
        return summary

    def read_dump(self, name):
        """The rows of a dump file, such as "truth" or "flows"."""
        return parse_json_lines((self.output_directory / f"{name}.jsonl").read_text())

    def run_client(self, *arguments, expected_status=0):
        """Runs a command such as `query` against this cluster and returns its standard output."""
        arguments += ("--config", self.config_path)
        return run_flowstitch(*arguments, expected_status=expected_status).stdout

    def get_text(self, path, collector_index=0, **parameters):
        request = urllib.request.Request(
            f"{self.api_urls[collector_index]}{path}?{urllib.parse.urlencode(parameters)}",
            headers={"Authorization": f"Bearer {self.token}"},
        )
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls_context)
        )
        with opener.open(request, timeout=RUN_TIMEOUT_SECONDS) as response:
            return response.read().decode()

    def get_json(self, path, collector_index=0, **parameters):
        return json.loads(self.get_text(path, collector_index, **parameters))

    def wait_for_answer(self, path, collector_index=0, **parameters):
        """Repeats a request that a collector refuses because its peers are starved of CPU time."""

        def find_answer():
            try:
                return self.get_json(path, collector_index, **parameters)
            except urllib.error.HTTPError as error:
                if error.code != 503:
                    raise

        return wait_until(find_answer, 100)


@contextmanager
def start_testbed(scenario_path, output_directory, *options):
    """Yields a testbed process that keeps running, and interrupts it afterwards."""
    arguments = ["testbed", scenario_path, "--output", output_directory, "--keep-running", *options]
    with subprocess.Popen([PROGRAM, *map(str, arguments)]) as process:
        try:
            yield process
        finally:
            process.send_signal(signal.SIGINT)
    remove_etcd_data(output_directory)


@contextmanager
def start_cluster(scenario_path, output_directory, *options):
    """Yields a Cluster as soon as every router records, before the traffic starts."""
    with start_testbed(scenario_path, output_directory, "--dump", *options) as process:
        yield Cluster(process, output_directory)
