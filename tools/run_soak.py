#!/usr/bin/env python3
"""Runs a cluster with short epochs, random faults, retention and clients, and checks for growth.

Each resource's median in the last quarter of the run is compared with that in the second quarter.
The first quarter is the warm-up, in which caches and the retention period fill.
"""

import argparse
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
import zlib
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from statistics import median
from typing import NamedTuple

from history_check.history import Row
from history_check.prefixes import SERVER_PREFIX
from history_check.recorder import wait_for_json

SAMPLE_INTERVAL_SECONDS = 5
CLIENT_INTERVAL_SECONDS = 0.5
RETENTION_SHARE = 1 / 12  # Of the run's duration.
MAX_GROWTH_FACTOR = 1.1
# Growth below these amounts is within the variation between epochs.
GROWTH_TOLERANCES = {
    "anonymous_bytes": 1 << 20,
    "descriptor_count": 4,
    "mapping_count": 16,
    "thread_count": 2,
    "disk_bytes": 1 << 18,
    "report_delay_seconds": 0.25,
}
CLIENT_COMMANDS = (
    ("status",),
    ("coverage",),
    ("query", "--from=2m", "--group-by=dst_addr", "--top=10"),
    ("query", "--from=2h", "--address=64.0.0.0/12"),
    ("billing", "--from=2h"),
    ("matrix", "--from=1m", "--format=csv"),
)


class Trend(NamedTuple):
    node: str
    resource: str
    early_median: float
    late_median: float

    def is_flat(self) -> bool:
        limit = MAX_GROWTH_FACTOR * self.early_median + GROWTH_TOLERANCES[self.resource]
        return self.late_median <= limit


def is_long_lived(node: str) -> bool:
    """A restart would hide a leak, so some nodes of each role are only paused and partitioned."""
    if node.startswith("router:"):
        return zlib.crc32(node.encode()) % 2 == 0
    return node in ("feed", "collector:0", "etcd:0", "controller:0", "controller:leader")


def write_scenario(arguments: argparse.Namespace) -> Path:
    epoch_count = round(60 * arguments.minutes / arguments.epoch_seconds)
    options = {
        "output": arguments.output,
        "seed": arguments.seed,
        "routers": arguments.routers,
        "flows": 1000 * arguments.routers,
        "epoch-seconds": arguments.epoch_seconds,
        "epochs": epoch_count,
        "link-changes": epoch_count // 2,
        "surges": epoch_count // 20,
        "faults": epoch_count // 2,
    }
    command = [arguments.program, "generate", *(f"--{key}={options[key]}" for key in options)]
    subprocess.run(command, check=True)

    def replace_restart(event: re.Match[str]) -> str:
        kind, node = event.groups()
        return f'kind = "{"pause" if is_long_lived(node) else kind}"\nnode = "{node}"'

    path: Path = arguments.output / "scenario.toml"
    path.write_text(
        re.sub(r'kind = "(kill|wipe)"\nnode = "(.*)"', replace_restart, path.read_text())
    )
    return path


def measure_process(process_directory: Path, name: str, node: Row) -> Row:
    status = dict(
        line.split(":", 1) for line in (process_directory / "status").read_text().splitlines()
    )
    resources = {
        "anonymous_bytes": 1024 * int(status["RssAnon"].split()[0]),
        "descriptor_count": len(os.listdir(process_directory / "fd")),
        "mapping_count": (process_directory / "maps").read_text().count("\n"),
        "thread_count": int(status["Threads"]),
    }
    if node["data_directory"]:
        # etcd's quota applies to its database. It preallocates and rotates its log by itself.
        paths = Path(node["data_directory"]).rglob("db" if name.startswith("etcd") else "*")
        resources["disk_bytes"] = sum(path.stat().st_size for path in paths if path.is_file())
    return resources


def take_samples(testbed_process_id: int, cluster: Row) -> list[Row]:
    """Identifies the testbed's children by their log files, because restarts change their ids."""
    names = {node["log_path"]: name for name, node in cluster["nodes"].items()}
    command = ["pgrep", "--parent", str(testbed_process_id)]
    samples = []
    for process_id in subprocess.run(command, capture_output=True, text=True).stdout.split():
        directory = Path("/proc", process_id)
        with suppress(OSError, KeyError):  # The process or one of its files has just disappeared.
            name = names[os.readlink(directory / "fd/2")]
            resources = measure_process(directory, name, cluster["nodes"][name])
            sample = {"time": time.time(), "node": name, "process_id": int(process_id)}
            samples.append(sample | resources)
    return samples


def run_clients(
    arguments: argparse.Namespace, cluster: Row, stop_event: threading.Event
) -> Counter[tuple[str, int]]:
    """Returns the number of calls by command and exit status."""
    customers_path = arguments.output / "customers.csv"
    customers_path.write_text(f"customer,prefix\nservers,{SERVER_PREFIX}\n")
    call_counts: Counter[tuple[str, int]] = Counter()

    def run_client(*command: str) -> int:
        options = [*command, f"--config={cluster['config_path']}"]
        result = subprocess.run([arguments.program, *options], capture_output=True, text=True)
        call_counts[command[0], result.returncode] += 1
        if result.returncode != 0:
            with (arguments.output / "client-errors.log").open("a") as log:
                print(f"{time.time():.1f} {command[0]}: {result.stderr.strip()}", file=log)
        return result.returncode

    while run_client("billing", "register", str(customers_path)) != 0:
        if stop_event.wait(CLIENT_INTERVAL_SECONDS):
            raise RuntimeError("`billing register` never succeeded")
    commands = itertools.cycle(CLIENT_COMMANDS)
    while not stop_event.wait(CLIENT_INTERVAL_SECONDS):
        run_client(*next(commands))
    return call_counts


def run_cluster(arguments: argparse.Namespace) -> None:
    run_directory = arguments.output / "run"
    retention_days = RETENTION_SHARE * arguments.minutes / (24 * 60)
    command = [arguments.program, "testbed", write_scenario(arguments), f"--output={run_directory}"]
    command += ["--no-check", f"--collector-option=--retention-days={retention_days:f}"]
    stop_event = threading.Event()
    with (
        (arguments.output / "testbed.log").open("w") as log,
        (arguments.output / "samples.jsonl").open("w", buffering=1) as output,
        subprocess.Popen(command, stdout=log, stderr=log) as testbed,
        ThreadPoolExecutor(1) as pool,
    ):
        try:
            cluster = wait_for_json(run_directory / "cluster.json", "start_us", testbed)
            clients = pool.submit(run_clients, arguments, cluster, stop_event)
            while testbed.poll() is None:
                for sample in take_samples(testbed.pid, cluster):
                    print(json.dumps(sample), file=output)
                time.sleep(SAMPLE_INTERVAL_SECONDS)
        finally:
            stop_event.set()
            testbed.send_signal(signal.SIGINT)
    if not (run_directory / "summary.json").exists():
        sys.exit(f"the testbed exited early with status {testbed.returncode}; see {log.name}")
    for (name, status), count in sorted(clients.result().items()):
        print(f"`{name}` exited {count} times with status {status}")


def compute_trends(samples: list[Row]) -> list[Trend]:
    start = min(sample["time"] for sample in samples)
    duration = max(sample["time"] for sample in samples) - start
    series: dict[tuple[str, str], list[list[float]]] = defaultdict(lambda: [[], [], [], []])
    for sample in samples:
        quarter = min(int(4 * (sample["time"] - start) / duration), 3)
        for resource in sample.keys() & GROWTH_TOLERANCES.keys():
            series[sample["node"], resource][quarter].append(sample[resource])
    return [
        Trend(node, resource, median(quarters[1]), median(quarters[3]))
        for (node, resource), quarters in sorted(series.items())
    ]


def list_delay_samples(summary: Row) -> list[Row]:
    """An epoch without a complete report has an infinite delay."""
    return [
        {
            "time": epoch["start_us"] / 1e6,
            "node": "cluster",
            "report_delay_seconds": epoch["report_delay_seconds"] or float("inf"),
        }
        for epoch in summary["epochs"]
    ]


def print_trends(trends: list[Trend]) -> None:
    """Prints the node with the largest increase for each role and resource."""
    groups = defaultdict(list)
    for trend in trends:
        groups[re.split("[:-]", trend.node)[0], trend.resource].append(trend)
    for group in groups.values():
        trend = max(
            group, key=lambda item: (not item.is_flat(), item.late_median - item.early_median)
        )
        print(
            f"{trend.node:24}{trend.resource:22}{trend.early_median:14.2f}{trend.late_median:14.2f}"
            f"  {'flat' if trend.is_flat() else 'GROWS'}"
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="directory for the results")
    parser.add_argument("--program", default=Path(__file__).parents[1] / "build/flowstitch")
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--epoch-seconds", type=int, default=2)
    parser.add_argument("--routers", type=int, default=16)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--check-only", action="store_true", help="evaluate a finished run again")
    arguments = parser.parse_args()
    if not arguments.check_only:
        run_cluster(arguments)
    summary = json.loads((arguments.output / "run/summary.json").read_text())
    with (arguments.output / "samples.jsonl").open() as lines:
        trends = compute_trends(list(map(json.loads, lines)))
    trends += compute_trends(list_delay_samples(summary))
    print_trends(trends)
    for violation in summary["violations"]:
        print(f"testbed violation: {violation}")
    return 0 if all(trend.is_flat() for trend in trends) and not summary["violations"] else 1


if __name__ == "__main__":
    sys.exit(main())
