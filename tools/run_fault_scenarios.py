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
from typing import Any, NamedTuple

FAMILIES = ("rings", "mesh", "hierarchy")
ROUTER_COUNTS = (12, 20, 30, 48)
SURGE_FACTORS = (3, 3, 5, 10, 40)
MIN_INTERVAL_HIT_SHARE = 0.97  # Of all epochs; the reports' intervals are for 99%.


class ScenarioResult(NamedTuple):
    has_passed: bool
    interval_hits: list[bool]  # By epoch.


def is_truth_in_interval(epoch: dict[str, Any]) -> bool:
    """An epoch without an interval counts as a miss."""
    interval = epoch["measured_flow_coverage_interval"]
    true_coverage = 1 - epoch["missing_flow_count"] / epoch["true_flow_count"]
    return bool(interval and interval[0] <= true_coverage <= interval[1])


def list_generate_options(seed: int) -> list[str]:
    router_count = ROUTER_COUNTS[seed % len(ROUTER_COUNTS)]
    return [
        f"--seed={seed}",
        f"--family={FAMILIES[seed % len(FAMILIES)]}",
        f"--routers={router_count}",
        f"--flows={1000 * router_count}",
        f"--surge-factor={SURGE_FACTORS[seed % len(SURGE_FACTORS)]}",
        "--realistic",
        "--epochs=6",
        "--link-changes=6",
        "--surges=2",
        "--faults=10",
    ]


def run_scenario(arguments: argparse.Namespace, seed: int) -> ScenarioResult:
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
    hits = []
    if (summary_path := run_directory / "summary.json").exists():
        summary = json.loads(summary_path.read_text())
        shutil.copy(summary_path, directory)
        hits = [is_truth_in_interval(epoch) for epoch in summary["epochs"]]
        figures = (
            f"worst missing flow share {summary['worst_missing_flow_share']:.4f}, "
            f"missing byte share {summary['missing_byte_share']:.4f}, "
            f"truth in the measured interval in {sum(hits)} of {len(hits)} epochs"
        )
    print(f"seed {seed}: {', '.join(failures) or 'passed'}; {figures}", flush=True)
    if not failures:
        shutil.rmtree(run_directory)
    return ScenarioResult(not failures, hits)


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
        results = list(pool.map(partial(run_scenario, arguments), seeds))
    passed_count = sum(result.has_passed for result in results)
    hits = [is_hit for result in results for is_hit in result.interval_hits]
    print(f"{passed_count} of {len(seeds)} scenarios passed")
    print(
        f"the true flow coverage was in the measured interval in {sum(hits)} of {len(hits)} epochs"
    )
    has_enough_hits = sum(hits) >= int(MIN_INTERVAL_HIT_SHARE * len(hits))
    return 0 if passed_count == len(seeds) and has_enough_hits else 1


if __name__ == "__main__":
    sys.exit(main())
