#!/usr/bin/env python3
"""Records API clients during a testbed scenario and checks their history against the promises.

Other options go to `flowstitch testbed`. `--dump` enables the comparisons with the true flows.
`--collector-option=--retention-days=DAYS` or `--collector-option=--retention-bytes=SIZE` allows
old epochs to disappear, and needs `--no-check`. With both
`--no-check` and `--dump`, the scenario runs a second time to obtain the true flows.
"""

import argparse
import gc
import sys
from collections import Counter
from pathlib import Path

from history_check.checker import check_history
from history_check.history import History, read_history, write_history
from history_check.recorder import record_history

HISTORY_FILE_NAME = "history.jsonl.gz"
PRINTED_VIOLATION_COUNT = 3
WORKER_COUNT = 4


def print_latencies(history: History) -> None:
    requests = [operation for operation in history.operations if operation.request]
    print(f"{len(requests)} requests; by status: {dict(Counter(item.status for item in requests))}")
    for kind in sorted({item.kind for item in requests if item.status == 200}):
        times = sorted((item.end_us - item.start_us) / 1000 for item in history.list_answers(kind))
        print(
            f"{kind:20}{len(times):8} answers, median {times[len(times) // 2]:.0f} ms, "
            f"maximum {times[-1]:.0f} ms"
        )


def print_verdicts(history: History) -> int:
    """Returns the number of violations."""
    violation_count = 0
    print_latencies(history)
    for name, verdict in check_history(history, WORKER_COUNT).items():
        print(
            f"{name:20}{verdict.comparison_count:8} comparisons, {len(verdict.violations)} failed"
        )
        for violation in verdict.violations[:PRINTED_VIOLATION_COUNT]:
            print(f"  {violation}")
        violation_count += len(verdict.violations)
    return violation_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scenario", type=Path, help="omit it to check a recorded history again")
    parser.add_argument("--output", type=Path, required=True, help="new directory for the results")
    parser.add_argument(
        "--program", type=Path, default=Path(__file__).parents[1] / "build/flowstitch"
    )
    arguments, testbed_options = parser.parse_known_args()
    gc.disable()  # Scanning the millions of recorded rows would pause all clients for seconds.
    history_path = arguments.output / HISTORY_FILE_NAME
    violation_count = 0
    if arguments.scenario:
        history, summary = record_history(
            arguments.program, arguments.scenario, arguments.output, testbed_options
        )
        write_history(history_path, history)
        violation_count = len(summary["violations"])
        for violation in summary["violations"]:
            print(f"testbed violation: {violation}")
    else:
        history = read_history(history_path)
    violation_count += print_verdicts(history)
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
