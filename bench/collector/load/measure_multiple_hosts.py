"""Run the design target on several hosts. See "Several hosts" in docs/testbed.md.

`prepare` writes the scenario and the plan of the run. `rehearse` runs every host of that plan on
this machine, for which their names must be loopback addresses. `search` times the query command
while the workers keep running.
"""

import argparse
import json
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from collectors import PROGRAM, measure_command

RECORD_BUDGET = 150_000
LINK_CHANGES_PER_SECOND = 80 / 300
PARTITION_LEAD_SECONDS = 4  # Before the end of an epoch.
RESULT_PATTERN = "results/*/host-result.cbor.zst"
POLL_INTERVAL_SECONDS = 0.5
SEARCHED_ADDRESS = "192.0.2.1"
SEARCH_COUNT = 15


def make_command(*arguments: object) -> list[str]:
    return [str(argument) for argument in (PROGRAM, *arguments)]


def prepare_directory(arguments: argparse.Namespace) -> None:
    directory, scale = arguments.directory, arguments.flow_scale
    duration_seconds = arguments.epochs * arguments.epoch_seconds
    options = {
        "family": arguments.family,
        "routers": arguments.routers,
        "flows": round(arguments.flows_per_router * arguments.routers * scale),
        "budget": round(RECORD_BUDGET * scale),
        "skew": arguments.skew,
        "packets-per-flow": 2,
        "epochs": arguments.epochs,
        "epoch-seconds": arguments.epoch_seconds,
        "link-changes": round(duration_seconds * LINK_CHANGES_PER_SECOND),
        "surges": arguments.epochs,
        "seed": arguments.seed,
        "output": directory,
    }
    command = make_command("generate", "--realistic", "--assignment-delay-seconds", 1, 8)
    command += [f"--{name}={value}" for name, value in options.items()]
    subprocess.run(command + arguments.generate_option, check=True)
    scenario_path = directory / "scenario.toml"
    if arguments.partition_epoch:
        begin_seconds = arguments.partition_epoch * arguments.epoch_seconds - PARTITION_LEAD_SECONDS
        with scenario_path.open("a") as stream:
            stream.write(f'\n[[event]]\nat = {begin_seconds}\nkind = "partition"\n')
            stream.write(f'node = "site:0"\nduration = {arguments.epoch_seconds * 2 / 3}\n')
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
    prepare.add_argument("--routers", type=int, default=1000)
    # With a skew of 1, a quarter of the table space lies on no path that needs it.
    prepare.add_argument("--skew", type=float, default=0.3, help="the default fills every table")
    prepare.add_argument("--flows-per-router", type=int, default=185_000)
    prepare.add_argument("--flow-scale", type=float, default=1, help="of flows and budgets")
    prepare.add_argument("--epochs", type=int, default=5)
    prepare.add_argument("--epoch-seconds", type=int, default=60)
    prepare.add_argument("--seed", type=int, default=1)
    prepare.add_argument(
        "--partition-epoch", type=int, help="cut off site 0 just before this epoch ends; from 1"
    )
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
