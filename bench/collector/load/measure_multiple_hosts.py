"""Run the design target with one host per collector, and further hosts for the routers.

Run `prepare` once and copy its directory to the same path on all hosts.
Then run `collector` or `worker` on each.
Worker 0 writes the delays of reports and searches to summary.json. `collector` logs a timeline of
its metrics, and `search` times the query command on any host.
"""

import argparse
import json
import os
import subprocess
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

from collectors import PROGRAM, measure_command

METRICS_PORT = 7300  # Of collector 0.
POLL_INTERVAL_SECONDS = 0.1
TIMELINE_METRICS = ("written_bytes", "copied_objects", "coverage_report", "pipeline_seconds")
SEARCHED_ADDRESS = "192.0.2.1"
SEARCH_COUNT = 15


def get_config_path(arguments: argparse.Namespace) -> Path:
    return Path(arguments.directory.resolve(), "deployment/deployment.toml")


def prepare_directory(arguments: argparse.Namespace) -> None:
    directory = arguments.directory
    limits = ["--budget", arguments.budget, "--epoch-seconds", arguments.epoch_seconds]
    size = ["--routers", arguments.routers, "--flows", arguments.flows]
    traffic = ["--skew=0.15", "--packets-per-flow=1", "--ideal", "--seed", arguments.seed]
    events = ["--epochs", arguments.epochs, "--link-changes", 2 * arguments.epochs]
    measure_command([PROGRAM, "generate", *limits, *size, *traffic, *events, "--output", directory])
    files = ["--topology", directory / "links.csv", "--demands", directory / "demands.csv"]
    hosts = ["--collectors", arguments.collectors, "--controllers", arguments.controllers]
    output = ["--output", get_config_path(arguments).parent]
    measure_command([PROGRAM, "init", *limits, *files, *hosts, "--clock-error-ms=100", *output])


def read_timeline_metrics(address: str) -> dict[str, float]:
    with urllib.request.urlopen(f"http://{address}/metrics") as response:
        lines = response.read().decode().splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
    return {
        name: float(value)
        for name, value in samples
        if any(part in name for part in TIMELINE_METRICS)
    }


def run_collector(arguments: argparse.Namespace) -> None:
    """Print the changed metrics as JSON Lines until the collector exits."""
    address = f"127.0.0.1:{METRICS_PORT + arguments.index}"
    paths = ["--config", get_config_path(arguments), "--data-directory", arguments.output]
    options = [f"--index={arguments.index}", f"--metrics-address={address}"]
    previous: dict[str, float] = {}
    with subprocess.Popen([PROGRAM, "collector", *paths, *options]) as collector:
        while collector.poll() is None:
            time.sleep(POLL_INTERVAL_SECONDS)
            with suppress(OSError):  # It does not listen yet.
                if changed := dict(read_timeline_metrics(address).items() - previous.items()):
                    print(json.dumps({"time": time.time()} | changed), flush=True)
                    previous |= changed


def run_worker(arguments: argparse.Namespace) -> None:
    paths = ["--config", get_config_path(arguments), "--output", arguments.output]
    worker = ["--worker-index", arguments.index, "--worker-count", arguments.count]
    start = ["--host", arguments.host, "--start-time", arguments.start_time, "--keep-running"]
    check = "--no-check" if arguments.index else "--check-sample=4096"
    scenario_path = arguments.directory / "scenario.toml"
    command = [PROGRAM, "testbed", scenario_path, *paths, *worker, *start, check]
    os.execv(PROGRAM, list(map(str, command)))


def time_searches(arguments: argparse.Namespace) -> None:
    options = ["--from", arguments.start_time, "--to", arguments.start_time + 1]
    command = [PROGRAM, "query", "--config", get_config_path(arguments), *options]
    runs = [measure_command([*command, "--address", SEARCHED_ADDRESS]) for _ in range(SEARCH_COUNT)]
    print("seconds per search:", *(f"{run.wall_seconds:.3f}" for run in runs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the scenario and the deployment")
    commands = parser.add_subparsers(required=True)
    prepare, collector, worker, search = map(
        commands.add_parser, ("prepare", "collector", "worker", "search")
    )
    prepare.set_defaults(run=prepare_directory)
    prepare.add_argument("--collectors", required=True, help="three hosts per shard, with commas")
    prepare.add_argument("--controllers", required=True, help="three of the workers' hosts")
    prepare.add_argument("--routers", type=int, default=1000)
    prepare.add_argument("--flows", type=int, default=230_000_000, help="per epoch")
    prepare.add_argument("--budget", type=int, default=150_000)
    prepare.add_argument("--epochs", type=int, default=5)
    prepare.add_argument("--epoch-seconds", type=int, default=60)
    prepare.add_argument("--seed", type=int, default=1)
    collector.set_defaults(run=run_collector)
    worker.set_defaults(run=run_worker)
    search.set_defaults(run=time_searches)
    for command in (collector, worker):
        command.add_argument("--index", type=int, required=True)
        command.add_argument("--output", type=Path, required=True, help="directory for data")
    worker.add_argument("--count", type=int, required=True, help="of all workers")
    worker.add_argument("--host", required=True)
    for command in (worker, search):
        command.add_argument("--start-time", type=int, required=True, help="of an epoch; Unix time")
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
