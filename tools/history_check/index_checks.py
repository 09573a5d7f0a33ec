"""Checks of answers from indexes and rollups against scans and single epochs."""

from collections import Counter
from collections.abc import Iterable
from typing import Any

from .content_checks import format_rows
from .followers import list_final_rows
from .history import History, Row
from .order_checks import Results

GROUP_COUNTERS = ("flows", "packets", "bytes")


def sum_groups(rows: Iterable[Row], fields: list[str]) -> Counter[tuple[Any, ...]]:
    """A row without `flows` is one flow."""
    totals: Counter[tuple[Any, ...]] = Counter()
    for row in rows:
        key = tuple(row[name] for name in fields)
        totals.update({(*key, name): row.get(name, 1) for name in GROUP_COUNTERS})
    return totals


def check_period_totals(history: History) -> Results:
    """A period's total for its last epoch equals the total of that epoch alone."""
    for _, answers in history.list_stable_rounds():
        if answers.keys() >= {"epoch_total", "period_totals"}:
            period = answers["period_totals"]
            rows = [row for row in period.body["rows"] if row["epoch"] == period.epoch]
            actual = sum_groups(rows, [])
            expected = sum_groups(answers["epoch_total"].body["rows"], [])
            yield None if actual == expected else f"{period} has {actual}, expected {expected}"


def check_run_queries(history: History) -> Results:
    """After recovery, queries of the whole run equal a scan, or the rows of its single epochs."""
    final_rows = list_final_rows(history)
    fields = ["epoch", "src_addr", "dst_addr", "src_port", "dst_port", "protocol", "unproven_bytes"]
    for answer in history.list_answers("run_flows"):
        actual, expected = sum_groups(answer.body["rows"], fields), sum_groups(final_rows, fields)
        differences = list((actual - expected) + (expected - actual))
        yield f"{answer} differs from its epochs in {differences[:3]}" if differences else None
    scans = {scan.argument: scan for scan in history.list_answers("run_scan")}
    for answer in history.list_answers("run_rollup"):
        scan = scans.get(answer.argument)
        is_equal = scan is not None and format_rows(answer) == format_rows(scan)
        yield None if is_equal else f"{answer} differs from the scan for {answer.argument}"
