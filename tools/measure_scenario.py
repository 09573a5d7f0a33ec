#!/usr/bin/env python3
"""Replays a scenario at a multiple of its speed, and prints its losses, delays and CPU times.

It works with every release since 0.3.0, so that releases can be compared. Flow counts and budgets
are not scaled.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from history_check.history import Row

SCALED_FIELDS = ("at", "duration", "epoch_seconds", "assignment_delay_seconds")
RUN_FIELDS = ("worst_missing_flow_share", "missing_byte_share", "max_replay_lag_seconds")
EPOCH_FIELDS = (
    "missing_flow_count",
    "min_coverage",
    "min_listed_coverage",
    "extra_record_share",
    "report_delay_seconds",
    "query_delay_seconds",
)


def scale_scenario(path: Path, speed_factor: float) -> str:
    """Returns the scenario's text with absolute paths and SCALED_FIELDS divided by the factor."""
    lines = []
    for line in path.read_text().splitlines():
        name, separator, value = line.partition(" = ")
        if name in SCALED_FIELDS:
            value = re.sub(r"[\d.]+", lambda match: f"{float(match[0]) / speed_factor:g}", value)
        elif name in ("topology", "demands"):
            value = json.dumps(str((path.parent / json.loads(value)).resolve()))
        lines.append(f"{name}{separator}{value}\n")
    return "".join(lines)


def print_summary(summary: Row) -> None:
    for name in RUN_FIELDS:
        print(f"{name}: {summary[name]:.4g}")
    for name in EPOCH_FIELDS:
        values = (epoch.get(name) for epoch in summary["epochs"])
        print(f"{name}:", *("none" if value is None else round(value, 3) for value in values))
    print("version_count:", len(summary["versions"]))
    peaks = summary["resources"]["peaks"]
    for role, peak in peaks.items():
        print(f"{role}: {peak['cpu_seconds']:.0f} CPU s, {peak['max_anonymous_bytes'] >> 20} MiB")
    print(f"total: {sum(peak['cpu_seconds'] for peak in peaks.values()):.0f} CPU s")
    for violation in summary["violations"]:
        print(f"testbed violation: {violation}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--program", default=Path(__file__).parents[1] / "build/flowstitch")
    parser.add_argument("--speed-factor", type=float, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, run_directory = Path(directory, "scenario.toml"), Path(directory, "run")
        scenario_path.write_text(scale_scenario(arguments.scenario, arguments.speed_factor))
        options = ["--no-demands", f"--output={run_directory}"]
        result = subprocess.run(
            [arguments.program, "testbed", scenario_path, *options], capture_output=True, text=True
        )
        if not (run_directory / "summary.json").exists():
            sys.exit(f"{result.stderr}the testbed exited early with status {result.returncode}")
        print_summary(json.loads((run_directory / "summary.json").read_text()))
    return result.returncode


if __name__ == "__main__":
    sys.exit(main())
