"""The scenarios of the benchmark suite, as options of `flowstitch generate`."""

import csv
import json
import re
import subprocess
import zlib
from collections import Counter
from dataclasses import dataclass, replace
from itertools import product
from pathlib import Path

EPOCH_SECONDS = 60
EVENTS_PER_LINK_CHANGE = 1.8  # Four of five changes are a failure and its repair.
SUITE_ROUTER_COUNT = 400
MIN_REAL_ROUTER_COUNT = 100
AMPLE, USUAL, SHORT = 400_000, 150_000, 75_000  # Records per router and epoch.


@dataclass(frozen=True)
class Scenario:
    name: str
    family: str
    record_budget: int
    skew: float
    local_share: float
    link_events_per_hour: int
    surge_factors: tuple[int, int]
    delivery_seconds: tuple[int, int]
    surges_per_epoch: float = 1
    fault_count: int = 0
    router_count: int = SUITE_ROUTER_COUNT
    flow_count: int = 12_000_000
    packets_per_flow: int = 8
    topology_path: Path | None = None  # Replaces family and router_count.
    kills_collector: bool = False
    is_realistic: bool = True  # Otherwise every flow follows a shortest path to its egress.
    # If set, the budget gives the offline plan this peak utilization, and after the first epoch one
    # of the largest routers surges in each.
    peak_utilization: float | None = None


@dataclass(frozen=True)
class Scale:
    flows: float  # Multiplies flows and budgets.
    time: float  # Multiplies the epoch and every delay. Events per epoch stay the same.
    epoch_count: int


# Columns: name, family, budget, skew, local share, link events per hour, surge factors, delivery.
DEVELOPMENT = [
    Scenario("hierarchy-ample", "hierarchy", AMPLE, 1.2, 0.0, 300, (3, 10), (1, 8)),
    Scenario("hierarchy-usual", "hierarchy", USUAL, 1.0, 0.2, 600, (3, 5), (1, 8)),
    Scenario("hierarchy-short", "hierarchy", SHORT, 1.5, 0.4, 1000, (5, 20), (5, 20)),
    Scenario("mesh-ample", "mesh", AMPLE, 1.0, 0.2, 1000, (5, 20), (1, 3)),
    Scenario("mesh-usual", "mesh", USUAL, 1.8, 0.0, 300, (3, 10), (1, 20), fault_count=3),
    Scenario("mesh-short", "mesh", SHORT, 1.2, 0.4, 600, (3, 5), (1, 8)),
    Scenario("rings-ample", "rings", AMPLE, 1.2, 0.4, 600, (3, 10), (5, 20)),
    Scenario("rings-usual", "rings", USUAL, 1.5, 0.0, 1000, (3, 5), (1, 8)),
    Scenario("rings-short", "rings", SHORT, 1.0, 0.2, 300, (5, 20), (1, 3)),
    Scenario("dense-ample", "dense", AMPLE, 1.5, 0.0, 300, (3, 5), (1, 20), fault_count=3),
    Scenario("dense-usual", "dense", USUAL, 1.2, 0.2, 600, (5, 20), (1, 8), surges_per_epoch=3),
    Scenario("dense-short", "dense", SHORT, 1.0, 0.0, 1000, (3, 10), (1, 3)),
]
REPORTING = [
    Scenario("hierarchy-ample", "hierarchy", AMPLE, 1.0, 0.3, 1000, (5, 20), (1, 20)),
    Scenario("hierarchy-usual", "hierarchy", USUAL, 1.2, 0.0, 300, (3, 5), (1, 8)),
    Scenario("hierarchy-short", "hierarchy", SHORT, 1.8, 0.2, 600, (3, 10), (1, 3), fault_count=3),
    Scenario("mesh-ample", "mesh", AMPLE, 1.2, 0.0, 600, (3, 5), (5, 20)),
    Scenario("mesh-usual", "mesh", USUAL, 1.0, 0.4, 1000, (3, 10), (1, 8), surges_per_epoch=3),
    Scenario("mesh-short", "mesh", SHORT, 1.5, 0.2, 300, (5, 20), (1, 3)),
    Scenario("rings-ample", "rings", AMPLE, 1.0, 0.0, 300, (5, 20), (1, 8), fault_count=3),
    Scenario("rings-usual", "rings", USUAL, 1.2, 0.2, 600, (3, 10), (1, 3)),
    Scenario("rings-short", "rings", SHORT, 1.5, 0.4, 1000, (3, 5), (1, 20)),
    Scenario("dense-ample", "dense", AMPLE, 1.2, 0.2, 1000, (3, 10), (1, 8)),
    Scenario("dense-usual", "dense", USUAL, 1.5, 0.0, 300, (3, 5), (1, 3), surges_per_epoch=3),
    Scenario("dense-short", "dense", SHORT, 1.0, 0.4, 600, (5, 20), (5, 20)),
]
DESIGN_TARGET = [
    replace(
        Scenario("hierarchy-1000", "hierarchy", USUAL, 1.0, 0.0, 1000, (3, 5), (1, 8)),
        router_count=1000,
        flow_count=165_000_000,
        packets_per_flow=2,  # More would exceed what 32 cores can replay.
        kills_collector=True,
    )
]
STEADY = [
    Scenario(family, family, USUAL, 1.5, 0.0, 0, (3, 3), (1, 8), 0, is_realistic=False)
    for family in ("mesh", "rings", "dense")
]
HIERARCHIES = [
    Scenario(f"hierarchy-{index}", "hierarchy", USUAL, skew, local_share, 300, (3, 3), (1, 8))
    for index, (skew, local_share) in enumerate(product((1.0, 1.1, 1.2), (0.0, 0.2)))
]
SURGES = [
    Scenario(
        f"hierarchy-{index}",
        "hierarchy",
        AMPLE,
        1.0,
        0.0,
        300,
        (3, 3),
        (1, 8),
        0,
        peak_utilization=utilization,
    )
    for index, utilization in enumerate((0.6, 0.7, 0.8))
] + [
    Scenario(f"other-{family}", family, USUAL, 1.2, 0.2, 300, (3, 5), (1, 8))
    for family in ("mesh", "rings", "dense")
]
SCENARIO_SETS = {
    "development": DEVELOPMENT,
    "reporting": REPORTING,
    "steady": STEADY,
    "hierarchies": HIERARCHIES,
    "surges": SURGES,
    "design-target": DESIGN_TARGET,
}

# For the real topologies of one set, in order.
REAL_TOPOLOGY_SCENARIOS = [
    Scenario("", "", USUAL, 1.2, 0.2, 600, (3, 10), (1, 8)),
    Scenario("", "", AMPLE, 1.5, 0.0, 300, (3, 20), (1, 20)),
]


def list_real_topologies(program: Path, directory: Path) -> list[Path]:
    """Returns the large connected topologies in `directory`, nearest to the suite's size first."""
    router_counts: dict[Path, int] = {}
    for path in sorted(directory.iterdir()):
        result = subprocess.run([program, "topology", path, "--format=json"], capture_output=True)
        if result.returncode != 0:
            continue
        graph = json.loads(result.stdout)
        if graph["component_count"] == 1 and graph["router_count"] >= MIN_REAL_ROUTER_COUNT:
            router_counts[path] = graph["router_count"]
    return sorted(router_counts, key=lambda path: abs(router_counts[path] - SUITE_ROUTER_COUNT))


def list_scenarios(set_name: str, topology_paths: list[Path]) -> list[Scenario]:
    """The two halves take turns in `topology_paths`, so they share no topology."""
    paths = {"development": topology_paths[0::2], "reporting": topology_paths[1::2]}
    return SCENARIO_SETS[set_name] + [
        replace(scenario, name=path.stem, topology_path=path)
        for scenario, path in zip(REAL_TOPOLOGY_SCENARIOS, paths.get(set_name, []))
    ]


def scale_routers(scenario: Scenario, factor: float) -> Scenario:
    """Keeps the flows per router. A real topology stays as it is."""
    if scenario.topology_path:
        return scenario
    return replace(
        scenario,
        router_count=round(scenario.router_count * factor),
        flow_count=round(scenario.flow_count * factor),
    )


def list_generate_options(scenario: Scenario, scale: Scale) -> list[str]:
    event_count = scenario.link_events_per_hour * scale.epoch_count * EPOCH_SECONDS / 3600
    network = [f"--family={scenario.family}", f"--routers={scenario.router_count}"]
    return [
        *([f"--topology={scenario.topology_path}"] if scenario.topology_path else network),
        "--realistic" if scenario.is_realistic else "--ideal",
        f"--flows={round(scenario.flow_count * scale.flows)}",
        f"--budget={round(scenario.record_budget * scale.flows)}",
        f"--epochs={scale.epoch_count}",
        f"--epoch-seconds={EPOCH_SECONDS * scale.time:g}",
        f"--packets-per-flow={scenario.packets_per_flow}",
        f"--skew={scenario.skew}",
        f"--local-share={scenario.local_share}",
        f"--link-changes={round(event_count / EVENTS_PER_LINK_CHANGE)}",
        f"--surges={round(scenario.surges_per_epoch * scale.epoch_count)}",
        f"--surge-factor={scenario.surge_factors[0]}",
        f"--max-surge-factor={scenario.surge_factors[1]}",
        f"--faults={scenario.fault_count}",
        "--assignment-delay-seconds",
        *(f"{seconds * scale.time:g}" for seconds in scenario.delivery_seconds),
    ]


def add_largest_router_surges(scenario: Scenario, scale: Scale, directory: Path) -> None:
    """Each lasts from 40% of an epoch to its end, in both directions."""
    flow_counts: Counter[str] = Counter()
    with (directory / "demands.csv").open() as stream:
        for row in csv.DictReader(stream):
            flow_counts[row["source"]] += round(float(row["flows"]))
    epoch_seconds = EPOCH_SECONDS * scale.time
    with (directory / "scenario.toml").open("a") as stream:
        for index, (router, _) in enumerate(flow_counts.most_common(scale.epoch_count - 1)):
            for source, target in ((router, "*"), ("*", router)):
                stream.write(
                    f'\n[[event]]\nat = {(index + 1.4) * epoch_seconds:g}\nkind = "surge"\n'
                    f'source = "{source}"\ntarget = "{target}"\n'
                    f"factor = {scenario.surge_factors[0]}\nduration = {0.6 * epoch_seconds:g}\n"
                )


def set_peak_utilization(program: Path, utilization: float, directory: Path) -> None:
    """Replaces the scenario's budget, which must suffice for a level plan."""
    path = directory / "scenario.toml"
    before, budget, after = re.split(r"(?<=record_budget = )(\d+)", path.read_text())
    options = [f"--topology={directory / 'links.csv'}", f"--demands={directory / 'demands.csv'}"]
    options += [f"--budget={budget}", f"--output={directory / 'plan.json'}"]
    output = subprocess.check_output([program, "plan", *options], text=True)
    (planned,) = re.findall(r"Peak utilization +([\d.]+)", output)
    path.write_text(f"{before}{round(int(budget) * float(planned) / utilization)}{after}")


def write_scenario(
    program: Path, scenario: Scenario, scale: Scale, seed_text: str, directory: Path
) -> None:
    seed = zlib.crc32(f"{seed_text}/{scenario.name}".encode())
    options = [f"--seed={seed}", f"--output={directory}", *list_generate_options(scenario, scale)]
    subprocess.run([program, "generate", *options], check=True, stdout=subprocess.DEVNULL)
    if scenario.peak_utilization:
        set_peak_utilization(program, scenario.peak_utilization, directory)
        add_largest_router_surges(scenario, scale, directory)
    if scenario.kills_collector:
        epoch_seconds = EPOCH_SECONDS * scale.time
        with (directory / "scenario.toml").open("a") as stream:
            stream.write(
                f'\n[[event]]\nat = {1.9 * epoch_seconds:g}\nkind = "kill"\n'
                f'node = "collector:0"\nduration = {0.5 * epoch_seconds:g}\n'
            )
