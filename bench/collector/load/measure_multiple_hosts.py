"""Run one of three sizes of network on several hosts. See "Several hosts" in docs/testbed.md.

`prepare` writes the scenario and the plan of the run. `rehearse` runs every host of that plan on
this machine, for which their names must be loopback addresses. `search` times the query command
while the workers keep running.
"""

import argparse
import csv
import json
import random
import subprocess
import sys
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from collectors import PROGRAM, measure_command

BURST_SECONDS = 10
FLOOD_SECONDS = 30
FLOOD_FLOWS_PER_SECOND = 1_000_000
PARTITION_LEAD_SECONDS = 4  # Before the end of an epoch.
RESULT_PATTERN = "results/*/host-result.cbor.zst"
POLL_INTERVAL_SECONDS = 0.5
SEARCHED_ADDRESS = "192.0.2.1"
SEARCH_COUNT = 15


@dataclass(frozen=True)
class Target:
    router_count: int
    flow_count: int
    min_budget: int
    max_budget: int
    link_changes_per_hour: int
    burst_link_change_count: int
    packets_per_flow: int


TARGETS = {
    "suvara": Target(400, 12_000_000, 150_000, 150_000, 300, 0, 8),
    "design": Target(1000, 185_000_000, 150_000, 150_000, 960, 0, 2),
    "next": Target(2000, 650_000_000, 64_000, 4_000_000, 2000, 50, 2),
}


def make_command(*arguments: object) -> list[str]:
    return [str(argument) for argument in (PROGRAM, *arguments)]


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open() as stream:
        return list(csv.DictReader(stream))


def list_extra_events(arguments: argparse.Namespace) -> list[dict[str, object]]:
    """Returns the events that `generate` cannot time: a partition, a burst and a flood."""
    epoch_seconds, generator = arguments.epoch_seconds, random.Random(arguments.seed)
    events: list[dict[str, object]] = []
    if arguments.partition_epoch:
        at = arguments.partition_epoch * epoch_seconds - PARTITION_LEAD_SECONDS
        events.append(dict(at=at, kind="partition", node="site:0", duration=epoch_seconds * 2 / 3))
    links = read_rows(arguments.directory / "links.csv")
    for link in generator.sample(links, TARGETS[arguments.target].burst_link_change_count):
        at = 1.5 * epoch_seconds + generator.uniform(0, BURST_SECONDS)
        events.append({"at": at, "kind": "link_weight", **link, "weight": 2 * int(link["weight"])})
    if arguments.flood_epoch:
        at = (arguments.flood_epoch - 0.75) * epoch_seconds
        target = generator.choice(read_rows(arguments.directory / "demands.csv"))["target"]
        rate = round(FLOOD_FLOWS_PER_SECOND * arguments.flow_scale)
        flood = dict(source="*", target=target, flows_per_second=rate, duration=FLOOD_SECONDS)
        events.append(dict(at=at, kind="flood", **flood))
    return events


def prepare_directory(arguments: argparse.Namespace) -> None:
    directory, scale, target = arguments.directory, arguments.flow_scale, TARGETS[arguments.target]
    duration_hours = arguments.epochs * arguments.epoch_seconds / 3600
    options = {
        "family": arguments.family,
        "routers": target.router_count,
        "flows": round(target.flow_count * scale),
        "budget": round(target.min_budget * scale),
        "skew": arguments.skew,
        "packets-per-flow": target.packets_per_flow,
        "epochs": arguments.epochs,
        "epoch-seconds": arguments.epoch_seconds,
        "link-changes": round(duration_hours * target.link_changes_per_hour),
        "surges": arguments.epochs,
        "seed": arguments.seed,
        "output": directory,
    }
    if target.max_budget > target.min_budget:
        options["max-budget"] = round(target.max_budget * scale)
    command = make_command("generate", "--realistic", "--assignment-delay-seconds", 1, 8)
    command += [f"--{name}={value}" for name, value in options.items()]
    subprocess.run(command + arguments.generate_option, check=True)
    scenario_path = directory / "scenario.toml"
    with scenario_path.open("a") as stream:
        for event in list_extra_events(arguments):
            stream.write("\n[[event]]\n")
            stream.writelines(f"{key} = {json.dumps(value)}\n" for key, value in event.items())
    command = make_command("testbed-prepare", scenario_path, "--hosts", arguments.hosts)
    subprocess.run(command + arguments.prepare_option, check=True)


def rehearse_run(arguments: argparse.Namespace) -> None:
    scenario_path, output = arguments.directory / "scenario.toml", arguments.output
    output.mkdir(parents=True)
    plan = json.loads((arguments.directory / "run.json").read_text())
    start_time = int(time.time()) + arguments.startup_seconds
    with ExitStack() as stack:
        workers = {}
        for name in (host["name"] for host in plan["hosts"]):
            command = make_command("testbed-worker", scenario_path, "--host", name)
            command += [f"--start-time={start_time}", f"--output={output}/results/{name}"]
            command += [f"--data-directory={output}/data/{name}"]
            log = stack.enter_context((output / f"{name}.log").open("w"))
            workers[name] = stack.enter_context(subprocess.Popen(command, stderr=log))
            stack.callback(workers[name].terminate)
        while len(list(output.glob(RESULT_PATTERN))) < len(workers):
            for name, worker in workers.items():
                if worker.poll() is not None:
                    sys.exit(f"the worker of {name} has exited; see {output}/{name}.log")
            time.sleep(POLL_INTERVAL_SECONDS)
    command = make_command("testbed-collect", scenario_path, output / "results", "--output", output)
    sys.exit(subprocess.run(command).returncode)


def time_searches(arguments: argparse.Namespace) -> None:
    options = ["--from", arguments.start_time, "--to", arguments.start_time + 1]
    config_path = arguments.directory / "deployment/deployment.toml"
    command = [PROGRAM, "query", "--config", config_path, *options]
    runs = [measure_command([*command, "--address", SEARCHED_ADDRESS]) for _ in range(SEARCH_COUNT)]
    print("seconds per search:", *(f"{run.wall_seconds:.3f}" for run in runs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the scenario and the deployment")
    commands = parser.add_subparsers(required=True)
    prepare, rehearse, search = map(commands.add_parser, ("prepare", "rehearse", "search"))
    prepare.set_defaults(run=prepare_directory)
    prepare.add_argument("--hosts", type=Path, required=True, help="table of host,site,roles")
    prepare.add_argument("--family", default="hierarchy")
    prepare.add_argument("--target", choices=TARGETS, default="design")
    # With a skew of 1, a quarter of the table space lies on no path that needs it.
    prepare.add_argument("--skew", type=float, default=0.3, help="the default fills every table")
    prepare.add_argument("--flow-scale", type=float, default=1, help="of flows and budgets")
    prepare.add_argument("--epochs", type=int, default=5)
    prepare.add_argument("--epoch-seconds", type=int, default=60)
    prepare.add_argument("--seed", type=int, default=1)
    prepare.add_argument(
        "--partition-epoch", type=int, help="cut off site 0 just before this epoch ends; from 1"
    )
    prepare.add_argument("--flood-epoch", type=int, help="has a spoofed flood; from 1")
    for option, name in [
        ("--generate-option", "generate"),
        ("--prepare-option", "testbed-prepare"),
    ]:
        prepare.add_argument(option, action="append", default=[], help=f"for {name}; repeatable")
    rehearse.set_defaults(run=rehearse_run)
    rehearse.add_argument("--output", type=Path, required=True, help="a new directory")
    rehearse.add_argument("--startup-seconds", type=int, default=60)
    search.set_defaults(run=time_searches)
    search.add_argument("--start-time", type=int, required=True, help="of an epoch; Unix time")
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
