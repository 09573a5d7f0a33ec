"""Runs one set of the benchmark suite on the testbed, and prints its losses and targets.

The exit status is 1 if a run failed, broke a promise or missed a target.
"""

import argparse
import json
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from suite_results import (
    Summary,
    format_results,
    list_epochs,
    list_steady_targets,
    list_surge_targets,
    list_targets,
)
from suite_scenarios import (
    SCENARIO_SETS,
    Scale,
    Scenario,
    list_real_topologies,
    list_scenarios,
    scale_routers,
    write_scenario,
)

MAX_CHECKED_FLOW_COUNT = 16_000_000  # Per epoch. The oracle checks a sample of a larger scenario.
MAX_FLOWS_PER_SHARD = 50_000_000


def list_testbed_options(arguments: argparse.Namespace, scenario: Scenario) -> list[str]:
    flow_count = round(scenario.flow_count * arguments.flow_scale)
    return [
        "--offline-coverage",
        f"--check-sample={flow_count // MAX_CHECKED_FLOW_COUNT + 1}",
        f"--shards={flow_count // MAX_FLOWS_PER_SHARD + 1}",
        *(["--controller-option=--allow-overlap"] if arguments.allow_overlap else []),
        f"--controller-option=--min-coverage-cap={arguments.min_coverage_cap}",
        *arguments.testbed_options,
    ]


def run_scenario(arguments: argparse.Namespace, scenario: Scenario) -> None:
    """Keeps the scenario, the logs and the summary, and deletes the nodes' data."""
    directory = arguments.output / scenario.name
    scale = Scale(arguments.flow_scale, arguments.time_scale, arguments.epochs)
    seed_text = f"{arguments.set}/{arguments.seed}"
    write_scenario(arguments.program, scenario, scale, seed_text, directory)
    if arguments.generate_only:
        return
    (directory / "run/summary.json").unlink(missing_ok=True)
    command = [arguments.program, "testbed", directory / "scenario.toml"]
    command += [f"--output={directory / 'run'}", *list_testbed_options(arguments, scenario)]
    with (directory / "testbed.log").open("w") as log:
        status = subprocess.run(command, stdout=log, stderr=log).returncode
    shutil.rmtree(directory / "run/nodes", ignore_errors=True)
    print(f"{scenario.name} ended with status {status}", file=sys.stderr)


def print_results(arguments: argparse.Namespace, scenarios: list[Scenario]) -> int:
    summaries: dict[str, Summary] = {}
    failures = []
    for scenario in scenarios:
        directory = arguments.output / scenario.name
        if not (directory / "run/summary.json").exists():
            failures.append(f"{scenario.name} has no result; see {directory / 'testbed.log'}")
            continue
        summary = json.loads((directory / "run/summary.json").read_text())
        summaries[scenario.name] = summary
        failures += [f"{scenario.name}: {violation}" for violation in summary["violations"]]
    if arguments.set == "steady":
        targets = list_steady_targets(list_epochs(summaries.values()))
    elif arguments.set == "surges":
        targets = list_surge_targets(summaries, arguments.allow_overlap)
    else:
        protects_worst_path = arguments.min_coverage_cap == 1
        targets = list_targets(summaries.values(), arguments.allow_overlap, protects_worst_path)
    if summaries:
        print(format_results(summaries, targets))
    for failure in failures:
        print(f"FAILED {failure}")
    return 1 if failures or any(target.is_missed() for target in targets) else 0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--output", type=Path, required=True, help="directory for scenarios and results")
    add_option("--set", choices=SCENARIO_SETS, default="development")
    add_option("--seed", type=int, default=1, help="selects the networks, traffic and events")
    add_option("--topologies", type=Path, help="directory of real topologies; adds two scenarios")
    add_option("--only", default="", help="run the scenarios whose name contains this text")
    add_option("--flow-scale", type=float, default=1, help="multiplies flows and budgets")
    add_option("--router-scale", type=float, default=1, help="multiplies routers and flows")
    add_option("--time-scale", type=float, default=1, help="multiplies the epoch and all delays")
    add_option("--epochs", type=int, default=5, help="epochs per scenario")
    add_option("--jobs", type=int, default=1, help="scenarios that run at once")
    add_option("--allow-overlap", action="store_true", help="start the controllers with it")
    add_option("--min-coverage-cap", type=float, default=1, help="start the controllers with it")
    add_option("--generate-only", action="store_true", help="write the scenarios and stop")
    add_option("--report-only", action="store_true", help="print the results of an earlier run")
    add_option("--program", type=Path, default=Path(__file__).parents[3] / "build/flowstitch")
    add_option("testbed_options", nargs="*", help="after --, for `flowstitch testbed`")
    arguments = parser.parse_args()
    scales = (arguments.flow_scale, arguments.router_scale, arguments.time_scale)
    if min(*scales, arguments.epochs, arguments.jobs) <= 0:
        parser.error("the three scales, --epochs and --jobs must be positive")
    if arguments.topologies and not arguments.topologies.is_dir():
        parser.error(f"--topologies {arguments.topologies} is not a directory")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.topologies
    topology_paths = list_real_topologies(arguments.program, directory) if directory else []
    scenarios = list_scenarios(arguments.set, topology_paths)
    scenarios = [scenario for scenario in scenarios if arguments.only in scenario.name]
    scenarios = [scale_routers(scenario, arguments.router_scale) for scenario in scenarios]
    if not scenarios:
        sys.exit(f"no scenario of the {arguments.set} set has {arguments.only!r} in its name")
    if not arguments.report_only:
        with ThreadPoolExecutor(arguments.jobs) as pool:
            list(pool.map(partial(run_scenario, arguments), scenarios))
    return 0 if arguments.generate_only else print_results(arguments, scenarios)


if __name__ == "__main__":
    sys.exit(main())
