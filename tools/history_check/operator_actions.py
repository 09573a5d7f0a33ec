"""Applies the events that the testbed does not know to its running cluster."""

import os
import random
import socket
import subprocess
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from .clients import read_clock_us
from .commands import CommandRunner
from .history import REPLICAS_PER_SHARD, REVOCATION_DELAY_US, Fault, Operation, Row
from .publishers import PUBLISHED_PATTERN, publish_concurrently

TOKEN_NAME = "analyst"
STEP_FILE_NAME = "clock-step-us"
STEP_LEAD_SECONDS = 0.5  # The clock steps this long before the node's restart.
MAX_FAULT_LAG_US = 1_000_000
REPAIR_THREAD_COUNT = 4
INDEX_PATTERNS = ("*flows.run", "*.rollup")


class Operator:
    """Registers the processes that it starts with `cleanup`."""

    def __init__(
        self, program: Path, cluster: Row, cleanup: ExitStack, runner: CommandRunner
    ) -> None:
        self._runner = runner
        self.operations: list[Operation] = []
        self.faults: list[Fault] = []
        self._program = program
        self._cluster = cluster
        self._cleanup = cleanup
        self._config_path = Path(cluster["config_path"])
        self._config_option = f"--config={self._config_path}"

    def create_token(self) -> str:
        return self._run_command("token", "create", TOKEN_NAME, self._config_option).strip()

    def apply_events(self, events: list[Row], stop_event: threading.Event) -> None:
        actions = {
            "revoke": self._revoke_node,
            "revoke_token": self._revoke_token,
            "add_shard": self._add_shard,
            "flip_bits": self._flip_bits,
            "repair": self._repair_batches,
            "tear_indexes": self._tear_indexes,
            "publish": self._publish_revision,
            "publish_copies": lambda event: publish_concurrently(self._runner),
            "require_run": self._require_run,
        }
        schedule = []
        for event in events:
            if event["kind"] == "clock_step":
                seconds = event["at"] - STEP_LEAD_SECONDS
                schedule.append((seconds, self._step_clock, event))
                schedule.append((seconds + event["duration"], self._correct_clock, event))
            elif event["kind"] in actions:
                schedule.append((event["at"], actions[event["kind"]], event))
        for seconds, action, event in sorted(schedule, key=lambda entry: float(entry[0])):
            if stop_event.wait((self._get_time_us(seconds) - read_clock_us()) / 1e6):
                raise RuntimeError(f"the run ended before the event {event}")
            action(event)

    def _get_time_us(self, seconds: float) -> int:
        return int(self._cluster["start_us"]) + round(seconds * 1e6)

    def _get_node_directory(self, event: Row) -> Path:
        return Path(self._cluster["nodes"][event["node"]]["data_directory"]).parent

    def _run_command(self, *arguments: str) -> str:
        result = subprocess.run([self._program, *arguments], capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"the command {arguments} failed: {result.stderr}")
        return result.stdout

    def _step_clock(self, event: Row) -> None:
        offset_us = round(event["offset_seconds"] * 1e6)
        (self._get_node_directory(event) / STEP_FILE_NAME).write_text(str(offset_us))

    def _correct_clock(self, event: Row) -> None:
        (self._get_node_directory(event) / STEP_FILE_NAME).unlink()

    def _revoke_node(self, event: Row) -> None:
        """To the other nodes, a revoked node is partitioned until it restarts with its new key."""
        self._run_command("revoke", self._get_node_directory(event).name, self._config_option)
        start_us = read_clock_us() + REVOCATION_DELAY_US
        end_us = self._get_time_us(event["at"] + event["duration"])
        self.faults.append(Fault("partition", event["node"], start_us, end_us))

    def _revoke_token(self, event: Row) -> None:
        start_us = read_clock_us()
        self._run_command("token", "revoke", TOKEN_NAME, self._config_option)
        self.operations.append(Operation(event["kind"], start_us, read_clock_us(), 200, None))

    def _flip_bits(self, event: Row) -> None:
        directory = self._cluster["nodes"][event["node"]]["data_directory"]
        paths = [Path(parent, name) for parent, _, names in os.walk(directory) for name in names]
        for path in random.choices(paths, k=event["count"]):
            # The node may delete or truncate the file meanwhile, and some files are empty.
            with suppress(FileNotFoundError, ValueError), path.open("r+b") as file:
                offset = random.randrange(os.fstat(file.fileno()).st_size)
                [byte] = os.pread(file.fileno(), 1, offset)
                os.pwrite(file.fileno(), bytes([byte ^ 1 << random.randrange(8)]), offset)

    def _repair_batches(self, event: Row) -> None:
        """Each query must succeed at its first attempt, although it finds flipped bits."""
        cluster = self._cluster
        url = cluster["api_urls"][int(event["node"].removeprefix("collector:"))]
        command = [str(self._program), "query", f"--url={url}", "--format=csv"]
        command += [f"--ca-file={cluster['authority_path']}"]
        command += [f"--token-file={cluster['token_path']}"]

        def read_rows(*options: str) -> None:
            result = subprocess.run([*command, *options], capture_output=True, text=True)
            if result.returncode != 0:
                raise RuntimeError(f"{url} did not repair the rows of {options}: {result.stderr}")

        def read_epoch(epoch: int) -> None:
            read_rows(f"--epoch={epoch}", "--records")
            read_rows(f"--epoch={epoch}")

        epochs = range(*(self._get_time_us(at) // cluster["epoch_us"] for at in (0, event["at"])))
        with ThreadPoolExecutor(REPAIR_THREAD_COUNT) as pool:
            list(pool.map(read_epoch, epochs))

    def _tear_indexes(self, event: Row) -> None:
        """The node must be down. Index files are not synced, so a renamed one can be short too."""
        directory = Path(self._cluster["nodes"][event["node"]]["data_directory"])
        paths = [path for pattern in INDEX_PATTERNS for path in directory.rglob(pattern)]
        if not paths:
            raise RuntimeError(f"{directory} has no index file for the event {event}")
        for path in random.sample(paths, (len(paths) + 1) // 2):
            os.truncate(path, random.randrange(path.stat().st_size + 1))
            if random.getrandbits(1):
                path.rename(f"{path}.partial")

    def _require_run(self, event: Row) -> None:
        directory = Path(self._cluster["nodes"][event["node"]]["data_directory"])
        if not any(directory.glob("runs/*.run")):
            raise RuntimeError(f"{directory} has no saved run at the event {event}")

    def _publish_revision(self, event: Row) -> None:
        self._run_command("init", "--renew-certificates", f"--output={self._config_path.parent}")
        self._run_command(event["kind"], "--timeout=3", self._config_option)

    def _add_shard(self, event: Row) -> None:
        directory = self._config_path.parent
        options = [f"--shard-delay-seconds={event['delay_seconds']}", f"--output={directory}"]
        hosts = ["127.0.0.1"] * REPLICAS_PER_SHARD
        self._run_command("init", "--update", "--add-shard", *hosts, *options)
        text = self._config_path.read_text()
        collectors = list(enumerate(tomllib.loads(text)["collector"]))[-REPLICAS_PER_SHARD:]
        # The ports after the testbed's may be in use.
        for _, collector in collectors:
            for key in ("address", "api_address"):
                text = text.replace(collector[key], self._reserve_address())
        self._config_path.write_text(text)
        # Its exit status is 1 while nodes still apply the revision.
        log = self._runner.run_command("publish", "publish", "--timeout=0").body
        if not PUBLISHED_PATTERN.search(log):
            raise RuntimeError(f"the shard was not published: {log}")
        for index, _ in collectors:
            name = f"collector-{index}"
            command = [str(self._program), "collector", f"--index={index}", self._config_option]
            command.append(f"--data-directory={directory.parent / 'nodes' / name}")
            with (directory.parent / "logs" / f"{name}.log").open("w") as log:
                process = self._cleanup.enter_context(subprocess.Popen(command, stderr=log))
            self._cleanup.callback(process.kill)

    def _reserve_address(self) -> str:
        """A bound socket that does not listen keeps its port from other automatic selections."""
        reservation = self._cleanup.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{reservation.getsockname()[1]}"
