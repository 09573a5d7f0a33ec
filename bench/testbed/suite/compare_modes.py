"""Runs one set of the benchmark suite by default, with overlap and with address classes.

The exit status is 1 if a run failed or broke a promise.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from statistics import mean, median
from typing import Any

from suite_scenarios import SCENARIO_SETS, Scale, Scenario, write_scenario

Epochs = list[dict[str, Any]]

MODE_OPTIONS = {
    "classes": ["--controller-option=--address-classes"],
    "overlap": ["--controller-option=--allow-overlap"],
    "default": [],
}
MAX_EXCESS_SHARE = 0.001
MIN_GAIN_FACTOR = 5


def prepare_scenario(arguments: argparse.Namespace, scenario: Scenario) -> None:
    """Scales the prefixes like the flows, so that an epoch reveals as large a part of them."""
    directory = arguments.output / scenario.name
    scale = Scale(arguments.flow_scale, arguments.time_scale, arguments.epochs)
    seed_text = f"{arguments.set}/{arguments.seed}"
    scenario = replace(
        scenario,
        router_count=round(scenario.router_count * arguments.router_scale),
        flow_count=round(scenario.flow_count * arguments.router_scale),
    )
    prefix_scale = arguments.flow_scale * arguments.router_scale
    write_scenario(arguments.program, scenario, scale, seed_text, directory)
    path = directory / "scenario.toml"
    path.write_text(
        re.sub(
            r"(?<=prefix_count = )\d+",
            lambda match: str(round(int(match[0]) * prefix_scale)),
            path.read_text(),
        )
    )


def run_mode(arguments: argparse.Namespace, scenario: Scenario, mode: str) -> None:
    directory = arguments.output / scenario.name
    (directory / mode / "summary.json").unlink(missing_ok=True)
    command = [arguments.program, "testbed", directory / "scenario.toml", "--table-space-bound"]
    command += [f"--output={directory / mode}", *MODE_OPTIONS[mode], *arguments.testbed_options]
    with (directory / f"{mode}.log").open("w") as log:
        status = subprocess.run(command, stdout=log, stderr=log).returncode
    shutil.rmtree(directory / mode / "nodes", ignore_errors=True)
    print(f"{scenario.name} ({mode}) ended with status {status}", file=sys.stderr)


def get_missing_share(epoch: dict[str, Any]) -> float:
    return epoch["missing_flow_count"] / epoch["true_flow_count"]


def get_excess_share(epoch: dict[str, Any]) -> float:
    """The missing share beyond the table space bound."""
    return max(get_missing_share(epoch) - (1 - epoch["table_space_coverage"]), 0)


def print_totals(results: dict[str, dict[str, Epochs]], modes: list[str], first_index: int) -> None:
    """`results` has the epochs by scenario and mode. Ignores the epochs before `first_index`."""
    print(f"\nFrom epoch {first_index + 1}, in {len(results)} scenarios:")
    worst_shares = {}
    for mode in modes:
        runs = [by_mode[mode][first_index:] for by_mode in results.values()]
        epochs = [epoch for run in runs for epoch in run]
        missing_count = sum(epoch["missing_flow_count"] for epoch in epochs)
        worst_shares[mode] = [max(map(get_excess_share, run)) for run in runs]
        print(
            f"{mode:<8} missing {missing_count} flows,"
            f" {missing_count / sum(epoch['true_flow_count'] for epoch in epochs):.3%};"
            f" beyond the bound: mean {mean(map(get_excess_share, epochs)):.3%},"
            f" worst epoch of the median scenario {median(worst_shares[mode]):.3%};"
            f" median extra records {median(epoch['extra_record_share'] for epoch in epochs):.1%}"
        )
    if {"classes", "default"} <= set(modes):
        met_count = sum(
            share <= max(default_share / MIN_GAIN_FACTOR, MAX_EXCESS_SHARE)
            for share, default_share in zip(worst_shares["classes"], worst_shares["default"])
        )
        print(f"classes miss at most a fifth of the default, or 0.1%, in {met_count} scenarios")


def print_results(arguments: argparse.Namespace, scenarios: list[Scenario]) -> int:
    results: dict[str, dict[str, Epochs]] = {}
    failures = []
    print("scenario, mode, replay lag, and per epoch: missing % (beyond the bound, extra records)")
    for scenario in scenarios:
        by_mode = {}
        for mode in arguments.modes:
            path = arguments.output / scenario.name / mode / "summary.json"
            if not path.exists():
                failures.append(f"{scenario.name} ({mode}) has no result")
                continue
            summary = json.loads(path.read_text())
            failures += [f"{scenario.name} ({mode}): {text}" for text in summary["violations"]]
            by_mode[mode] = summary["epochs"]
            cells = "".join(
                f" {100 * get_missing_share(epoch):6.2f} ({100 * get_excess_share(epoch):5.2f},"
                f"{100 * epoch['extra_record_share']:3.0f})"
                for epoch in summary["epochs"]
            )
            print(f"{scenario.name:<16}{mode:<8}{summary['max_replay_lag_seconds']:4.1f} s{cells}")
        if len(by_mode) == len(arguments.modes):
            results[scenario.name] = by_mode
    for first_index in range(min(arguments.epochs, 2) if results else 0):
        print_totals(results, arguments.modes, first_index)
    for failure in failures:
        print(f"FAILED {failure}")
    return 1 if failures else 0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--output", type=Path, required=True, help="directory for scenarios and results")
    add_option("--set", choices=SCENARIO_SETS, default="development")
    add_option("--seed", type=int, default=1, help="selects the networks, traffic and events")
    add_option("--only", default="", help="run the scenarios whose name matches this pattern")
    add_option("--modes", nargs="+", choices=MODE_OPTIONS, default=list(MODE_OPTIONS))
    add_option("--flow-scale", type=float, default=1, help="multiplies flows, budgets and prefixes")
    add_option("--router-scale", type=float, default=1, help="multiplies routers, flows, prefixes")
    add_option("--time-scale", type=float, default=1, help="multiplies the epoch and all delays")
    add_option("--epochs", type=int, default=5, help="epochs per scenario")
    add_option("--jobs", type=int, default=1, help="runs at once")
    add_option("--report-only", action="store_true", help="print the results of earlier runs")
    add_option("--program", type=Path, default=Path(__file__).parents[3] / "build/flowstitch")
    add_option("testbed_options", nargs="*", help="after --, for `flowstitch testbed`")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    scenarios = [
        scenario
        for scenario in SCENARIO_SETS[arguments.set]
        if re.search(arguments.only, scenario.name)
    ]
    if not arguments.report_only:
        for scenario in scenarios:
            prepare_scenario(arguments, scenario)
        runs = [(scenario, mode) for scenario in scenarios for mode in arguments.modes]
        with ThreadPoolExecutor(arguments.jobs) as pool:
            list(pool.map(lambda run: run_mode(arguments, *run), runs))
    return print_results(arguments, scenarios)


if __name__ == "__main__":
    sys.exit(main())
