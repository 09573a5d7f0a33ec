"""Count how often the intervals of `query --sampled` contain the testbed's true traffic."""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

PROGRAM = os.environ.get(
    "FLOWSTITCH", str(Path(__file__).resolve().parents[3] / "build/flowstitch")
)
EPOCH_COUNT = 60  # As many samples as an hour has.
# The name of a grouping, and its keys.
GROUPINGS = {
    "ingress": ("ingress_router", "dst_port"),
    "ingress by epoch": ("ingress_router", "protocol", "epoch"),
    "egress": ("egress_router", "dst_port"),
    "both ends": ("ingress_router", "egress_router", "dst_port"),
    "both ends by epoch": ("ingress_router", "egress_router", "epoch"),
}
MIN_EXPECTED_SAMPLE_COUNT = 10  # A smaller group often has no row, which would bias the count.
Row = dict[str, Any]


@dataclass
class Tally:
    group_count: int = 0
    covered_counts: Counter[str] = field(default_factory=Counter)
    estimated_bytes: int = 0
    true_bytes: int = 0
    # Of the groups with at least 1% of their router's bytes.
    large_group_errors: list[float] = field(default_factory=list)

    def add_result(self, keys: tuple[str, ...], rows: list[Row], flows: list[Row]) -> None:
        sums: defaultdict[tuple[object, ...], Counter[str]] = defaultdict(Counter)
        router_bytes: Counter[object] = Counter()
        for flow in flows:
            if flow[keys[0]] is None:
                continue
            counters = sums[tuple(flow[key] for key in keys)]
            counters["bytes"] += flow["bytes"]
            counters["packets"] += flow["packets"]
            router_bytes[flow[keys[0]]] += flow["bytes"]
        estimates = {tuple(row[key] for key in keys): row for row in rows}
        sample_counts: Counter[object] = Counter()
        for row in rows:
            sample_counts[row[keys[0]]] += row["samples"]
        self.estimated_bytes += sum(row["bytes"] for row in rows)
        self.true_bytes += router_bytes.total()
        for key, counters in sums.items():
            share = counters["bytes"] / router_bytes[key[0]]
            if share * sample_counts[key[0]] < MIN_EXPECTED_SAMPLE_COUNT:
                continue
            row = estimates.get(key, defaultdict(int))
            self.group_count += 1
            for name, value in counters.items():
                self.covered_counts[name] += row[f"{name}_low"] <= value <= row[f"{name}_high"]
            if share >= 0.01 and "epoch" not in keys:
                self.large_group_errors.append(abs(row["bytes"] / counters["bytes"] - 1))

    def format_figures(self) -> str:
        shares = [self.covered_counts[name] / self.group_count for name in ("bytes", "packets")]
        errors = self.large_group_errors
        text = (
            f"{self.group_count} groups, bytes covered {shares[0]:.2%}, packets {shares[1]:.2%}, "
        )
        text += f"total {self.estimated_bytes / self.true_bytes - 1:+.3%}"
        if errors:
            within_count = sum(error <= 0.1 for error in errors)
            text += f"; {within_count} of {len(errors)} large groups within 10%"
            text += f", worst {max(errors):.1%}"
        return text


def read_true_flows(path: Path) -> list[Row]:
    flows = [json.loads(line) for line in path.read_text().splitlines()]
    for flow in flows:
        flow["ingress_router"], flow["egress_router"] = flow["paths"][0][0], flow["paths"][0][-1]
    return flows


def query_groups(directory: Path, keys: tuple[str, ...]) -> list[Row]:
    description = json.loads((directory / "cluster.json").read_text())
    start = description["start_us"] // 10**6
    options = [f"--from={start}", f"--to={start + EPOCH_COUNT}", f"--group-by={','.join(keys)}"]
    command = [PROGRAM, "query", "--sampled", "--format=json", "--quiet", *options]
    result = json.loads(subprocess.check_output([*command, "--config", description["config_path"]]))
    if result["summary"]["sample"]["gap_count"] > 0:
        raise SystemExit(f"samples are missing: {result['summary']['sample']}")
    return list(result["rows"])


def measure_seed(directory: Path, seed: int, router_count: int, tallies: dict[str, Tally]) -> None:
    sizes = [
        f"--routers={router_count}",
        "--flows=5000",
        "--packets-per-flow=30",
        "--epoch-seconds=1",
    ]
    generate = [PROGRAM, "generate", *sizes, f"--epochs={EPOCH_COUNT}", f"--seed={seed}"]
    subprocess.run([*generate, f"--output={directory}"], check=True, stdout=subprocess.DEVNULL)
    # The truth has no clock error, which would move 2% of so short an epoch's packets to another.
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(re.sub(r"clock_skew_ms = .*", "", scenario_path.read_text()))
    run_directory = directory / "run"
    testbed = [PROGRAM, "testbed", str(scenario_path), f"--output={run_directory}"]
    quiet = subprocess.DEVNULL
    with subprocess.Popen(
        [*testbed, "--dump", "--keep-running"], stdout=quiet, stderr=quiet
    ) as run:
        try:
            while not (run_directory / "summary.json").exists():
                if run.poll() is not None:
                    raise SystemExit(f"the testbed exited with status {run.returncode}")
                time.sleep(1)
            flows = read_true_flows(run_directory / "truth.jsonl")
            for name, keys in GROUPINGS.items():
                tallies[name].add_result(keys, query_groups(run_directory, keys), flows)
        finally:
            run.send_signal(signal.SIGINT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3, 4, 5])
    parser.add_argument("--routers", type=int, default=6)
    arguments = parser.parse_args()
    tallies = {name: Tally() for name in GROUPINGS}
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory() as directory:
            measure_seed(Path(directory), seed, arguments.routers, tallies)
        print(f"Up to seed {seed}:")
        for name, tally in tallies.items():
            print(f"  {name}: {tally.format_figures()}", flush=True)


if __name__ == "__main__":
    main()
