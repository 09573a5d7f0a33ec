"""Runs the collectors of a new deployment as processes, and measures their CPU time."""

import ctypes
import http.client
import json
import resource
import socket
import ssl
import subprocess
import time
import tomllib
from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(__file__).resolve().parents[3] / "build"
PROGRAM = BUILD_DIRECTORY / "flowstitch"
LOADER = BUILD_DIRECTORY / "load_records"
EPOCH_SECONDS = 60
REPLICA_COUNT = 3
START_TIMEOUT_SECONDS = 120
PORT_COUNT = 40
FIRST_PORTS = range(21000, 30000, PORT_COUNT)  # Below the ephemeral ports.


@dataclass
class Measurement:
    output: str
    cpu_seconds: float
    wall_seconds: float

    def parse_rows(self) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.output.splitlines()]


def measure_command(command: Sequence[object], keeps_output: bool = True) -> Measurement:
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    start = time.monotonic()
    stdout = subprocess.PIPE if keeps_output else subprocess.DEVNULL
    result = subprocess.run(
        list(map(str, command)), stdout=stdout, stderr=subprocess.PIPE, text=True
    )
    wall_seconds = time.monotonic() - start
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    if result.returncode != 0:
        raise SystemExit(f"{command} exited with status {result.returncode}: {result.stderr}")
    cpu_seconds = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return Measurement(result.stdout or "", cpu_seconds, wall_seconds)


def read_cpu_seconds(process_id: int) -> float:
    """The CPU time of all threads of a process. /proc has it only in steps of 10 ms."""
    clock_id = ctypes.c_int()
    if ctypes.CDLL(None).clock_getcpuclockid(process_id, ctypes.byref(clock_id)) != 0:
        raise SystemExit(f"process {process_id} has ended")
    return time.clock_gettime(clock_id.value)


def get_directory_bytes(directory: Path) -> int:
    """The allocated size of every file and subdirectory."""
    return int(subprocess.check_output(["du", "-s", "-B1", directory]).split()[0])


def find_free_ports() -> int:
    """The first of PORT_COUNT consecutive free loopback ports."""
    for first_port in FIRST_PORTS:
        try:
            for port in range(first_port, first_port + PORT_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first_port
    raise SystemExit(f"found no {PORT_COUNT} consecutive free ports")


@contextmanager
def run_process(command: Sequence[object], log_path: Path) -> Iterator[int]:
    """Yield the process id, and terminate the process afterwards."""
    with log_path.open("ab") as log:
        with subprocess.Popen(list(map(str, command)), stdout=log, stderr=log) as process:
            try:
                yield process.pid
            finally:
                process.terminate()


class ApiConnection:
    """One connection to replica 0, whereas the command-line clients would fail over."""

    def __init__(self, config_path: Path) -> None:
        address = tomllib.loads(config_path.read_text())["collector"][0]["api_address"]
        context = ssl.create_default_context(cafile=config_path.parent / "ca.crt")
        self.connection = http.client.HTTPSConnection(address, context=context)
        self.token = (config_path.parent / "operator/api.token").read_text().strip()

    def measure_request(self, target: str, request_body: bytes | None = None) -> Measurement:
        """The result has no CPU time."""
        start = time.monotonic()
        headers = {"Authorization": f"Bearer {self.token}"}
        self.connection.request("POST" if request_body else "GET", target, request_body, headers)
        response = self.connection.getresponse()
        body = response.read().decode()
        if response.status != http.client.OK:
            raise SystemExit(f"{target} gave status {response.status}: {body}")
        return Measurement(body, 0, time.monotonic() - start)


@dataclass
class Collectors:
    """Measurements describe replica 0, which is also the one that clients ask."""

    directory: Path
    router_count: int
    process_id: int = 0

    def get_config_path(self) -> Path:
        return self.directory / "config" / "deployment.toml"

    def initialize_deployment(self, *options: object) -> None:
        """`options` go to `flowstitch init`."""
        links_path = self.directory / "links.csv"
        links = (f"r{index // 4},r{index},1\n" for index in range(1, self.router_count))
        links_path.write_text("source,target,weight\n" + "".join(links))
        layout = ["--output", self.get_config_path().parent, "--first-port", find_free_ports()]
        measure_command([PROGRAM, "init", "--topology", links_path, *layout, *options])

    def get_data_directory(self, index: int) -> Path:
        return self.directory / f"collector-{index}"

    def run_replica(
        self,
        index: int,
        *options: object,
        launcher: Sequence[object] = (),
        clock_offset_us: int = 0,
    ) -> AbstractContextManager[int]:
        """See run_process. `launcher` is a command prefix, such as taskset with its options."""
        directory = self.get_data_directory(index)
        paths = ["--config", self.get_config_path(), "--data-directory", directory]
        role = ["collector"]
        if clock_offset_us:
            role = ["testbed-node", "collector", f"--clock-offset-us={clock_offset_us}"]
        command = [*launcher, PROGRAM, *role, "--index", index, *paths, *options]
        return run_process(command, directory.with_suffix(".log"))

    def get_stored_bytes(self) -> int:
        return get_directory_bytes(self.get_data_directory(0))

    def upload_epochs(self, seed: int, first_epoch: int) -> Generator[dict[str, Any], None, None]:
        """Upload one epoch per step, over the same connections. Yield the expected results."""
        command = [LOADER, "upload", self.get_config_path(), seed, first_epoch, self.router_count]
        pipe = subprocess.PIPE
        with subprocess.Popen(
            list(map(str, command)), stdin=pipe, stdout=pipe, text=True
        ) as loader:
            for line in loader.stdout or ():
                yield json.loads(line)
                print(file=loader.stdin, flush=True)
        raise SystemExit(f"{command} exited with status {loader.returncode}")

    def wait_for_cache_files(self, index: int, epochs: Iterable[int], file_name: str) -> None:
        for epoch in epochs:
            path = self.get_data_directory(index) / f"epochs/{epoch}/cache/{file_name}"
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while not path.exists():
                if time.monotonic() > deadline:
                    raise SystemExit(f"{path} was not written")
                time.sleep(0.2)

    def measure_request(self, target: str) -> Measurement:
        return ApiConnection(self.get_config_path()).measure_request(target)

    def wait_until_healthy(self) -> None:
        """Wait for replica 0 without any request that would fill its caches."""
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(OSError):  # It does not listen yet.
                if json.loads(self.measure_request("/v1/replica").output)["state"] == "healthy":
                    return
            time.sleep(0.02)
        raise SystemExit("replica 0 did not become healthy")

    def wait_until_ready(self) -> None:
        command = [str(PROGRAM), "query", f"--config={self.get_config_path()}", "--limit=1"]
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while (result := subprocess.run(command, capture_output=True, text=True)).returncode != 0:
            if time.monotonic() > deadline:
                raise SystemExit(f"the collectors do not answer: {result.stderr}")
            time.sleep(0.2)

    def measure_query(self, options: Sequence[object], keeps_output: bool = True) -> Measurement:
        """Its CPU time is that of the client process plus that of the collector."""
        command = [PROGRAM, "query", "--config", self.get_config_path(), *options]
        before = read_cpu_seconds(self.process_id)
        measurement = measure_command(command, keeps_output)
        measurement.cpu_seconds += read_cpu_seconds(self.process_id) - before
        return measurement


@contextmanager
def run_collectors(directory: Path, router_count: int) -> Iterator[Collectors]:
    collectors = Collectors(directory, router_count)
    if not collectors.get_config_path().exists():
        collectors.initialize_deployment()
    with ExitStack() as stack:
        for index in reversed(range(REPLICA_COUNT)):
            collectors.process_id = stack.enter_context(collectors.run_replica(index))
        yield collectors
