"""Runs `query --follow`, `export --follow` and `watch` as clients, and checks their output."""

import json
import random
import struct
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from ipaddress import ip_address
from pathlib import Path

from .clients import read_clock_us
from .history import FlowKey, History, Operation, Row, Setup, get_flow_key
from .order_checks import Results
from .prefixes import is_in_prefix

# Followers that print less than this have caught up. Live routers always record some flows.
MAX_QUIET_BYTES = 32_768
QUIET_SECONDS = 12
RESTART_SECONDS = (4, 20)
ADDRESS_ELEMENTS = {8: "src_addr", 12: "dst_addr", 27: "src_addr", 28: "dst_addr"}
NUMBER_ELEMENTS = {7: "src_port", 11: "dst_port", 4: "protocol", 2: "packets", 1: "bytes"}
TEMPLATE_SET_ID = 2
MESSAGE_HEADER_BYTES = 16


def split_by_length(data: memoryview) -> Iterator[tuple[int, memoryview]]:
    """IPFIX messages and sets both start with a 16-bit number and their length."""
    while data:
        number, length = struct.unpack_from("!HH", data)
        if not 4 <= length <= len(data):
            raise ValueError(f"an IPFIX length is {length}, with {len(data)} bytes left")
        yield number, data[:length]
        data = data[length:]


def read_ipfix_rows(path: Path) -> Iterator[Row]:
    templates = {}
    for _, message in split_by_length(memoryview(path.read_bytes())):
        for set_id, body in split_by_length(message[MESSAGE_HEADER_BYTES:]):
            body = body[4:]
            while body and set_id == TEMPLATE_SET_ID:
                template_id, field_count = struct.unpack_from("!HH", body)
                end = 4 + 4 * field_count
                templates[template_id] = list(struct.iter_unpack("!HH", body[4:end]))
                body = body[end:]
            while body:
                row: Row = {}
                for element, size in templates[set_id]:
                    if element in ADDRESS_ELEMENTS:
                        row[ADDRESS_ELEMENTS[element]] = str(ip_address(bytes(body[:size])))
                    elif element in NUMBER_ELEMENTS:
                        row[NUMBER_ELEMENTS[element]] = int.from_bytes(body[:size], "big")
                    body = body[size:]
                yield row


class Followers:
    """Restarts the query with SIGTERM and the export with SIGKILL, which must change no output."""

    def __init__(self, program: Path, cluster: Row, setup: Setup, has_export: bool) -> None:
        self._directory = Path(cluster["config_path"]).parents[1] / "followers"
        self._directory.mkdir()
        self._prefix = setup.sample_prefix
        self._program = program
        start_seconds = setup.get_start_us(setup.first_epoch) / 1e6
        self._options = [f"--config={cluster['config_path']}", f"--from={start_seconds}"]
        self._commands = {"query": ["--follow", f"--address={self._prefix}", "--format=jsonl"]}
        if has_export:
            destination = self._directory / "export.out"
            self._commands["export"] = ["--follow", f"--destination={destination}"]
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def add_hunt(self) -> None:
        """Adds `watch` with a hunt for the sample prefix. It is restarted with SIGTERM."""
        path = self._directory / "rules.toml"
        path.write_text(f'[[hunt]]\nname = "a"\nfilter = "net {self._prefix}"\nmax_hits = 10000\n')
        self._commands["watch"] = [f"--rules={path}"]

    def run_followers(self, stop_event: threading.Event) -> None:
        """Leaves them running."""
        self._start_processes()
        while not stop_event.wait(random.uniform(*RESTART_SECONDS)):
            if "export" in self._processes and self._processes["export"].poll() is None:
                with self._processes.pop("export") as export:
                    export.kill()
            self.stop_processes()
            self._start_processes()

    def start_process(self, name: str, program: Path) -> None:
        path = self._directory / name
        options = [f"--state-directory={path}", *self._options, *self._commands[name]]
        with open(f"{path}.out", "ab") as output, open(f"{path}.log", "ab") as log:
            process = subprocess.Popen([program, name, *options], stdout=output, stderr=log)
        self._processes[name] = process

    def stop_processes(self) -> None:
        processes, self._processes = self._processes, {}
        for process in processes.values():
            process.terminate()
        if any([process.wait() for process in processes.values()]):
            raise RuntimeError(f"a follower failed; see the logs in {self._directory}")

    def collect_output(self) -> list[Operation]:
        outputs = {name: self._directory / f"{name}.out" for name in self._commands}
        paths = outputs.values()
        size = -MAX_QUIET_BYTES
        while size + MAX_QUIET_BYTES <= (size := sum(path.stat().st_size for path in paths)):
            time.sleep(QUIET_SECONDS)
        self.stop_processes()
        bodies = {
            kind: list(map(json.loads, outputs[name].read_text().splitlines()))
            for name, kind in (("query", "followed"), ("watch", "hunted"))
            if name in outputs
        }
        if path := outputs.get("export"):
            bodies["exported"] = [
                row
                for row in read_ipfix_rows(path)
                if any(is_in_prefix(row[end], self._prefix) for end in ("src_addr", "dst_addr"))
            ]
        now_us = read_clock_us()
        return [Operation(kind, now_us, now_us, 200, rows) for kind, rows in bodies.items()]

    def _start_processes(self) -> None:
        for name in self._commands:
            self.start_process(name, self._program)


def list_final_rows(history: History) -> list[Row]:
    answers = {answer.epoch: answer for answer in history.list_answers("flows")}
    return [row for answer in answers.values() for row in answer.body["rows"]]


def sum_counters(rows: Iterable[Row]) -> Counter[tuple[FlowKey, str]]:
    totals: Counter[tuple[FlowKey, str]] = Counter()
    for row in rows:
        totals.update({(get_flow_key(row), name): row[name] for name in ("packets", "bytes")})
    return totals


def check_followed_rows(history: History) -> Results:
    """A flow is new once per epoch, and the changes add up to the final answers."""
    for output in history.list_answers("followed"):
        counters = {}
        for row in output.body:
            key = (row["epoch"], get_flow_key(row))
            yield None if (key in counters) != (row["change"] == "new") else f"misplaced: {row}"
            counters[key] = (row["packets"], row["bytes"])
            if row["change"] == "removed":
                del counters[key]
        for row in list_final_rows(history):
            printed = counters.pop((row["epoch"], get_flow_key(row)), None)
            yield None if printed == (row["packets"], row["bytes"]) else f"{printed} for {row}"
        epochs = history.setup.list_epochs()
        yield from (f"{key} is in no final answer" for key in counters if key[0] in epochs)


def check_hunted_rows(history: History) -> Results:
    """Without a crash, `watch` sends exactly one hit for each row of the final answers."""
    for output in history.list_answers("hunted"):
        yield from (f"watch sent {alert}" for alert in output.body if alert["kind"] != "hit")
        matches = [alert["match"] for alert in output.body if alert["kind"] == "hit"]
        hit_counts = Counter((row["epoch"], get_flow_key(row)) for row in matches)
        for row in list_final_rows(history):
            hit_count = hit_counts.pop((row["epoch"], get_flow_key(row)), 0)
            yield None if hit_count == 1 else f"watch sent {hit_count} hits for {row}"
        yield from (f"the hit {key} is in no final answer" for key in hit_counts)


def check_exported_rows(history: History) -> Results:
    """Each flow's export is at least its final rows, and at most the truth."""
    for output in history.list_answers("exported"):
        final, exported, true = map(
            sum_counters, (list_final_rows(history), output.body, history.true_flows)
        )
        for key in final | exported:
            counts = [final[key], exported[key], true[key]]
            yield None if counts == sorted(counts) else f"{key}: final, exported and true {counts}"
