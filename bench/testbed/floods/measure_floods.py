"""Runs one network with and without each flood, and compares the missing shares of other flows.

The flood begins in the middle of the third epoch and lasts to the end of the run. The run without
it has the same events at a rate of 0, and is repeated to show how much two runs differ.
"""

import argparse
import collections
import csv
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Iterable, NamedTuple

FIRST_FLOOD_EPOCH_INDEX = 2
Json = dict[str, Any]


class Flood(NamedTuple):
    is_distributed: bool
    settings: str


FLOODS = {
    "address": Flood(False, ""),
    "address-distributed": Flood(True, ""),
    "subnet": Flood(False, "prefix_length = 24\n"),
    "subnet-distributed": Flood(True, "prefix_length = 24\n"),
    "scan": Flood(False, 'pattern = "scan"\n'),
    "ipv6-distributed": Flood(True, "prefix_length = 24\nip_version = 6\n"),
}


def generate_network(arguments: argparse.Namespace) -> tuple[str, str]:
    """Returns the flood's ingress and egress, which are the busiest ones."""
    options = [f"--output={arguments.output}", f"--seed={arguments.seed}", "--realistic"]
    options += [f"--family={arguments.family}", f"--routers={arguments.routers}"]
    options += [f"--flows={arguments.flows}", f"--budget={arguments.budget}"]
    options += [f"--epochs={arguments.epochs}", f"--epoch-seconds={arguments.epoch_seconds}"]
    subprocess.check_output([arguments.program, "generate", "--packets-per-flow=2", *options])
    sent: dict[str, float] = collections.defaultdict(float)
    received: dict[str, float] = collections.defaultdict(float)
    with (arguments.output / "demands.csv").open() as stream:
        for row in csv.DictReader(stream):
            sent[row["source"]] += float(row["flows"])
            received[row["target"]] += float(row["flows"])
    egress = max(received, key=received.__getitem__)
    return max(sent.keys() - {egress}, key=sent.__getitem__), egress


def run_scenario(arguments: argparse.Namespace, ingress: str, egress: str, name: str) -> Json:
    flood = FLOODS.get(name, FLOODS["subnet"])
    scenario = arguments.output / f"{name}.toml"
    scenario.write_text(
        (arguments.output / "scenario.toml").read_text()
        + f'\n[[event]]\nkind = "flood"\nsource = "{"*" if flood.is_distributed else ingress}"\n'
        + f'target = "{egress}"\nat = {(FIRST_FLOOD_EPOCH_INDEX + 0.5) * arguments.epoch_seconds}\n'
        + f"duration = {arguments.epochs * arguments.epoch_seconds}\n"
        + f"flows_per_second = {arguments.rate if name in FLOODS else 0}\n{flood.settings}"
    )
    directory = arguments.output / name
    options = [f"--output={directory}", f"--check-sample={arguments.check_sample}"]
    options += ["--controller-option=--no-standby"] if arguments.no_standby else []
    with (arguments.output / f"{name}.log").open("w") as log:
        subprocess.run([arguments.program, "testbed", scenario, *options], stdout=log, stderr=log)
    shutil.rmtree(directory / "nodes")  # A flood fills every table on its paths.
    summary: Json = json.loads((directory / "summary.json").read_text())
    return summary


def compute_missing_percent(losses: Iterable[Json]) -> float:
    counts = [(loss["missing_flow_count"], loss["flow_count"]) for loss in losses]
    return 100 * float(sum(pair[0] for pair in counts) / max(sum(pair[1] for pair in counts), 1))


def list_missing_percents(epoch: Json, ingress: str, egress: str) -> list[float]:
    by_ingress = epoch["bystander_flows_by_ingress"]
    return [
        compute_missing_percent(by_ingress.values()),
        compute_missing_percent([epoch["bystander_flows_by_egress"][egress]]),
        compute_missing_percent([by_ingress[ingress]]),
        compute_missing_percent([epoch["victim_flows"]]),
        100 * epoch["missing_flow_count"] / epoch["true_flow_count"],
    ]


def find_worst_ingress_increase(epoch: Json, reference: Json) -> float:
    losses, references = (entry["bystander_flows_by_ingress"] for entry in (epoch, reference))
    return max(
        compute_missing_percent([losses[name]]) - compute_missing_percent([references[name]])
        for name in losses.keys() & references.keys()
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="directory for the results")
    parser.add_argument("--program", default=Path(__file__).parents[3] / "build/flowstitch")
    parser.add_argument("--floods", nargs="+", choices=FLOODS, default=list(FLOODS))
    parser.add_argument("--no-standby", action="store_true")
    parser.add_argument("--family", default="hierarchy")
    defaults = {"rate": 1_000_000, "routers": 40, "flows": 1_500_000, "budget": 150_000}
    defaults |= {"epochs": 4, "epoch-seconds": 60, "seed": 1, "check-sample": 4, "jobs": 2}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    ingress, egress = generate_network(arguments)
    names = ["none", "none-again", *arguments.floods]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        summaries = list(pool.map(partial(run_scenario, arguments, ingress, egress), names))
    print("Percent missing. The last column is the greatest increase at any ingress, in points.")
    print(f"{'flood':20} epoch  network   egress  ingress   victim      all increase")
    for name, summary in zip(names, summaries):
        for index in range(FIRST_FLOOD_EPOCH_INDEX, arguments.epochs):
            epoch = summary["epochs"][index]
            percents = list_missing_percents(epoch, ingress, egress)
            percents.append(find_worst_ingress_increase(epoch, summaries[0]["epochs"][index]))
            print(f"{name:20} {index + 1:5}" + "".join(f"{value:9.2f}" for value in percents))
        lag = summary["max_replay_lag_seconds"]
        print(f"{name:20} replay lag {lag:.1f} s, violations: {summary['violations'][:3]}")


if __name__ == "__main__":
    main()
