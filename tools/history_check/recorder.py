"""Runs a scenario on the testbed and records the clients' history."""

import csv
import json
import re
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime
from pathlib import Path

from .clients import Clients, read_clock_us
from .history import Fault, History, Row, Setup
from .prefixes import is_in_prefix, select_sample_prefix

FILE_POLL_SECONDS = 0.05
DAY_US = 86_400_000_000
RETENTION_PATTERN = re.compile(r"--retention-(days|bytes)=(\S+)")
FAULT_START_PATTERN = re.compile(r"^(\S+) info \S+ s: (\w+) of (\S+) begins$", re.MULTILINE)


def wait_for_json(path: Path, key: str, testbed: subprocess.Popen[bytes]) -> Row:
    """Returns the document at `path` once `key` has a nonzero value."""
    while testbed.poll() is None:
        with suppress(FileNotFoundError, json.JSONDecodeError):
            document: Row = json.loads(path.read_text())
            if document.get(key):
                return document
        time.sleep(FILE_POLL_SECONDS)
    raise RuntimeError(f"the testbed exited with status {testbed.returncode} before writing {path}")


def build_setup(scenario_directory: Path, scenario: Row, cluster: Row) -> Setup:
    with (scenario_directory / scenario["demands"]).open() as demands:
        flow_count = sum(float(row["flows"]) for row in csv.DictReader(demands))
    return Setup(
        first_epoch=cluster["start_us"] // cluster["epoch_us"],
        epoch_count=scenario["epoch_count"],
        epoch_us=cluster["epoch_us"],
        clock_skew_us=round(1000 * scenario.get("network", {}).get("clock_skew_ms", 0)),
        record_budget=scenario["record_budget"],
        collector_count=len(cluster["api_urls"]),
        sample_prefix=select_sample_prefix(flow_count),
        link_event_times_us=sorted(
            cluster["start_us"] + round(event["at"] * 1e6)
            for event in scenario.get("event", [])
            if event["kind"].startswith("link_")
        ),
    )


def compute_retention_us(testbed_options: list[str], epoch_us: int) -> int | None:
    """A size limit guarantees only the last ended epoch. An age is rounded down to whole epochs."""
    limits = dict(RETENTION_PATTERN.findall(" ".join(testbed_options)))
    if not limits:
        return None
    age_us = 0 if "bytes" in limits else int(float(limits["days"]) * DAY_US)
    return max(age_us // epoch_us, 1) * epoch_us


def list_faults(scenario: Row, start_us: int, testbed_log: str) -> list[Fault]:
    """The testbed logs a fault after applying it, and never ends it before the scheduled time."""
    events = sorted(scenario.get("event", []), key=lambda event: float(event["at"]))
    faults = []
    for timestamp, kind, node in FAULT_START_PATTERN.findall(testbed_log):
        if node.startswith(("router:", "collector:")):
            event = next(
                item for item in events if (item["kind"], item.get("node")) == (kind, node)
            )
            events.remove(event)
            # The log truncates timestamps to milliseconds.
            logged_us = round(datetime.fromisoformat(timestamp).timestamp() * 1e6) + 1000
            end_us = start_us + round((event["at"] + event["duration"]) * 1e6)
            faults.append(Fault(kind, node, logged_us, end_us))
    return faults


def read_true_flows(path: Path, prefix: str) -> list[Row]:
    with path.open() as lines:
        return [
            row
            for row in map(json.loads, lines)
            if is_in_prefix(row["src_addr"], prefix) or is_in_prefix(row["dst_addr"], prefix)
        ]


def record_history(
    program: Path, scenario_path: Path, output_directory: Path, testbed_options: list[str]
) -> tuple[History, Row]:
    """Returns the history and the testbed's summary. `output_directory` must not exist."""
    scenario = tomllib.loads(scenario_path.read_text())
    if "budgets" in scenario or "clock" in scenario:
        raise ValueError(f"{scenario_path}: the keys `budgets` and `clock` are unsupported")
    output_directory.mkdir(parents=True)
    run_directory, log_path = output_directory / "run", output_directory / "testbed.log"
    has_dump = "--dump" in testbed_options
    command = [str(program), "testbed", str(scenario_path), f"--output={run_directory}"]
    with log_path.open("w") as log:
        testbed = subprocess.Popen(
            [*command, "--keep-running", *testbed_options], stdout=log, stderr=log
        )
    try:
        cluster = wait_for_json(run_directory / "cluster.json", "start_us", testbed)
        setup = build_setup(scenario_path.parent, scenario, cluster)
        setup.retention_us = compute_retention_us(testbed_options, setup.epoch_us)
        clients = Clients(cluster, setup)
        with ThreadPoolExecutor(1 + 3 * setup.collector_count) as pool:
            tasks = [pool.submit(clients.run_event_reader, run_directory / "router-events.jsonl")]
            for collector in range(setup.collector_count):
                tasks.append(pool.submit(clients.run_reader, collector, has_dump))
                tasks.append(pool.submit(clients.run_writer, collector))
                tasks.append(pool.submit(clients.run_report_poller, collector))
            try:
                summary = wait_for_json(run_directory / "summary.json", "epochs", testbed)
            finally:
                clients.stop_event.set()
            for task in tasks:
                task.result()
        recovery_us = read_clock_us()
        for collector in range(setup.collector_count):
            for epoch in setup.list_epochs():
                clients.read_round(collector, epoch, has_dump, includes_unpruned=True)
            clients.read_registries(collector)
    finally:
        testbed.send_signal(signal.SIGINT)
        testbed.wait()
    faults = list_faults(scenario, cluster["start_us"], log_path.read_text())
    history = History(setup, clients.operations, faults, recovery_us)
    if has_dump:
        history.true_flows = read_true_flows(run_directory / "truth.jsonl", setup.sample_prefix)
    return history, summary
