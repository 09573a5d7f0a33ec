#!/usr/bin/python3
"""Print where the time of a testbed run went, as Markdown tables. See docs/testbed.md."""

import argparse
import json
import statistics
from collections.abc import Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]

PHASE_ROLES = {
    "encoded": "router",
    "saved": "router",
    "merged": "collector",
    "reported": "collector",
}
TIME_FIELDS = ("p50_seconds", "p90_seconds", "max_seconds")
SHARE_TITLES = {
    "computing_share": "Computing",
    "other_roles_share": "Other roles, replay",
    "sending_share": "Sending, kernel, others",
    "disk_wait_share": "On disk",
    "steal_share": "Stolen",
    "waiting_share": "Waiting",
    "disk_busy_share": "Disk busy",
}
RATE_FIELDS = ("sent_bytes_per_second", "received_bytes_per_second", "written_bytes_per_second")
USAGE_TITLES = [*SHARE_TITLES.values(), "MB/s sent, received, written"]


def format_number(value: float | None, pattern: str = "{:.2f}") -> str:
    return "-" if value is None else pattern.format(value)


def format_times(times: Json | None) -> str:
    return ", ".join(format_number((times or {}).get(field)) for field in TIME_FIELDS)


def format_usage(usage: Json) -> list[str]:
    rates = ", ".join(f"{usage[field] / 1e6:.0f}" for field in RATE_FIELDS)
    return [*(f"{usage[field]:.0%}" for field in SHARE_TITLES), rates]


def print_table(caption: str, titles: Sequence[str], rows: Sequence[Sequence[object]]) -> None:
    if not rows:
        return
    print(f"{caption}\n")
    for row in (titles, ["---"] * len(titles), *rows):
        print("| " + " | ".join(str(cell).replace("|", "\\|") for cell in row) + " |")
    print()


def compute_missing_share(epoch: Json, excludes_floods: bool) -> float | None:
    true_count: int = epoch.get("true_flow_count", 0)
    missing_count: int = epoch.get("missing_flow_count", 0)
    if excludes_floods:
        true_count -= epoch.get("flood_flow_count", 0)
        missing_count -= epoch.get("missing_flood_flow_count", 0)
    return missing_count / true_count if true_count else None


def print_epochs(epochs: Sequence[Json]) -> None:
    titles = ["Epoch", *map(str.capitalize, PHASE_ROLES), "Client's report", "Query"]
    titles += ["Missing", "Without floods", "Worst listed path"]
    rows = [
        [
            number,
            *(format_times(epoch["timeline"][phase]) for phase in PHASE_ROLES),
            format_number(epoch["report_delay_seconds"]),
            format_number(epoch["query_delay_seconds"]),
            format_number(compute_missing_share(epoch, excludes_floods=False), "{:.2%}"),
            format_number(compute_missing_share(epoch, excludes_floods=True), "{:.2%}"),
            format_number(epoch["min_listed_coverage"]),
        ]
        for number, epoch in enumerate(epochs, 1)
    ]
    print_table("Seconds after each epoch's end: half, 90% and all of the nodes.", titles, rows)


def print_phases(number: int, epoch: Json) -> None:
    rows = []
    for phase, role in PHASE_ROLES.items():
        if not (times := epoch["timeline"][phase]):
            continue
        begin, p90, last = (times[key] for key in ("begin_seconds", "p90_seconds", "max_seconds"))
        roles = ["router", "collector"] if phase == "saved" else [role]
        windows = [(phase, begin, p90, f"{name} hosts", times["usage"][name]) for name in roles]
        windows += [
            (f"{phase}, tail", p90, last, f"{name} hosts", times["tail_usage"][name])
            for name in roles
        ]
        slowest = f"{times['slowest_node']} on {times['slowest_host']}"
        windows.append((f"{phase}, last node", begin, last, slowest, times["slowest_host_usage"]))
        rows += [
            [title, f"{first:.2f} to {end:.2f}", hosts, *format_usage(usage)]
            for title, first, end, hosts, usage in windows
            if usage
        ]
    titles = ["Phase", "Seconds", "Hosts", *USAGE_TITLES]
    print_table(f"Epoch {number}: shares of the hosts' cores, and rates per host.", titles, rows)


def print_versions(versions: Sequence[Json]) -> None:
    timelines = [v["timeline"] for v in versions if v["timeline"] and v["at"] >= 0]
    samples = {
        phase: [timeline[f"{phase}_seconds"] for timeline in timelines]
        for phase in ("solved", "committed", "sent")
    }
    for title, field in zip(("half", "90%", "all"), TIME_FIELDS):
        samples[f"delivered to {title}"] = [timeline["delivered"][field] for timeline in timelines]
    rows = []
    for phase, values in samples.items():
        if known := sorted(value for value in values if value is not None):
            figures = (statistics.median(known), known[len(known) * 9 // 10], known[-1])
            rows.append([phase, len(known), *map(format_number, figures)])
    titles = ["Phase", "Versions", "Median", "90%", "Slowest"]
    print_table("Seconds after the detection of a version's cause.", titles, rows)


def print_hosts(hosts: Sequence[Json]) -> None:
    rows = []
    for field in ("startup_seconds", "max_replay_lag_seconds", "verdict_delay_seconds"):
        slowest = max(hosts, key=lambda host: float(host[field]))
        median = statistics.median(host[field] for host in hosts)
        rows.append([field, format_number(median), format_number(slowest[field]), slowest["host"]])
    print_table("The testbed's own delays.", ["Delay", "Median", "Greatest", "Host"], rows)


def select_epoch_numbers(epochs: Sequence[Json]) -> list[int]:
    """Return the epochs with the median and the greatest delay of the report."""
    numbers = sorted(
        range(1, len(epochs) + 1),
        key=lambda number: epochs[number - 1]["report_delay_seconds"] or float("inf"),
    )
    return sorted({numbers[(len(numbers) - 1) // 2], numbers[-1]})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("summary", type=Path, help="summary.json of a testbed run")
    parser.add_argument(
        "--epoch",
        type=int,
        action="append",
        help="show this epoch's phases, from 1; repeatable. Default: the median and the slowest",
    )
    arguments = parser.parse_args()
    try:
        summary = json.loads(arguments.summary.read_text())
        epochs, hosts = summary["epochs"], summary["hosts"]
    except (OSError, ValueError, KeyError, TypeError) as error:
        parser.error(f"{arguments.summary} is not a summary with a timeline: {error}")
    numbers = arguments.epoch or select_epoch_numbers(epochs)
    if not all(1 <= number <= len(epochs) for number in numbers):
        parser.error(f"--epoch must be from 1 to {len(epochs)}")
    print_epochs(epochs)
    for number in numbers:
        print_phases(number, epochs[number - 1])
    print_versions(summary.get("versions", []))
    print_hosts(hosts)


if __name__ == "__main__":
    main()
