#!/usr/bin/env python3
"""Generates scenarios with random link changes, surges and faults, and runs each on the testbed."""

import argparse
import json
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

FAMILIES = ("rings", "mesh", "hierarchy")
ROUTER_COUNTS = (12, 20, 30, 48)
SURGE_FACTORS = (3, 3, 5, 10, 40)
MAX_UNDERSTATEMENT = 0.01  # In addition to the flows that only down routers recorded.


def list_generate_options(seed: int) -> list[str]:
    router_count = ROUTER_COUNTS[seed % len(ROUTER_COUNTS)]
    return [
        f"--seed={seed}",
        f"--family={FAMILIES[seed % len(FAMILIES)]}",
        f"--routers={router_count}",
        f"--flows={1000 * router_count}",
        f"--surge-factor={SURGE_FACTORS[seed % len(SURGE_FACTORS)]}",
        "--epochs=6",
        "--link-changes=6",
        "--surges=2",
        "--faults=10",
    ]


def run_scenario(arguments: argparse.Namespace, seed: int) -> bool:
    """Prints one result line. Keeps the stores and dumps of a failed scenario only."""
    directory = arguments.output / f"seed-{seed}"
    scenario_path, run_directory = directory / "scenario.toml", directory / "run"
    run_options = ["--dump", f"--output={run_directory}", f"--shards={2 if seed % 7 == 0 else 1}"]
    run_options += arguments.testbed_options
    commands = {
        "generate": [arguments.program, "generate", f"--output={directory}"]
        + list_generate_options(seed),
        "testbed": [arguments.program, "testbed", scenario_path, *run_options],
    }
    if arguments.checker:
        commands["checker"] = [sys.executable, arguments.checker, scenario_path, run_directory]
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "output.log").open("w") as log:
        failures = [
            f"{name} failed"
            for name, command in commands.items()
            if subprocess.run(command, stdout=log, stderr=log).returncode != 0
        ]

    figures = "no summary"
    if (summary_path := run_directory / "summary.json").exists():
        summary = json.loads(summary_path.read_text())
        shutil.copy(summary_path, directory)
        excess, excess_by_count = (
            max(row["understatement"] - row[share_name] for row in summary["epochs"])
            for share_name in ("down_router_flow_share", "down_router_share")
        )
        if excess > MAX_UNDERSTATEMENT:
            failures.append("a report understates coverage")
        figures = (
            f"worst missing flow share {summary['worst_missing_flow_share']:.4f}, "
            f"understatement beyond the down routers' share of flows {excess:.4f}, "
            f"of routers {excess_by_count:.4f}"
        )
    print(f"seed {seed}: {', '.join(failures) or 'passed'}; {figures}", flush=True)
    if not failures:
        shutil.rmtree(run_directory)
    return not failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="directory for the results")
    parser.add_argument("--program", default=Path(__file__).parents[1] / "build/flowstitch")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=30, help="number of scenarios")
    parser.add_argument("--jobs", type=int, default=1, help="scenarios that run at once")
    parser.add_argument(
        "--checker", type=Path, help="Python program that also checks SCENARIO DUMP_DIRECTORY"
    )
    parser.add_argument("testbed_options", nargs="*", help="after --, for `flowstitch testbed`")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        passed_count = sum(pool.map(partial(run_scenario, arguments), seeds))
    print(f"{passed_count} of {len(seeds)} scenarios passed")
    return 0 if passed_count == len(seeds) else 1


if __name__ == "__main__":
    sys.exit(main())
