"""Checks of the measured coverage figures against the true totals of each epoch."""

import math

from .content_checks import QUERY_KINDS, get_coverage
from .history import History
from .order_checks import Results

BYTE_COVERAGE_FIELDS = ("byte_coverage", "partial_byte_coverage")
INTERVAL_MISS_PROBABILITY = 0.01
MIN_PLAUSIBLE_PROBABILITY = 0.001
ROUNDING_TOLERANCE = 1e-6  # Bills have six decimal places.


def compute_tail_probability(miss_count: int, epoch_count: int) -> float:
    """The probability that at least `miss_count` correct intervals exclude the truth."""
    return sum(
        math.comb(epoch_count, count)
        * INTERVAL_MISS_PROBABILITY**count
        * (1 - INTERVAL_MISS_PROBABILITY) ** (epoch_count - count)
        for count in range(miss_count, epoch_count + 1)
    )


def check_measured_flows(history: History) -> Results:
    """No interval lies above the truth, and those after recovery contain it, except by chance.

    Chance explains only a few misses, and none by more than the interval's width.
    """
    misses: dict[int, str] = {}
    true_epochs = {row["epoch"]: row for row in history.true_epochs if "missing_flow_count" in row}
    for report in history.list_answers("report"):
        truth = true_epochs.get(report.epoch)
        is_recovered = report.start_us >= history.recovery_us
        interval = report.body.get("measured_flow_coverage_interval")
        if truth and interval:
            low, high = interval
            coverage = 1 - truth["missing_flow_count"] / truth["true_flow_count"]
            distance = max(low - coverage, coverage - high if is_recovered else 0)
            message = f"{report} has the interval {interval}, but the coverage is {coverage}"
            if distance > 0:
                misses[report.epoch] = message
            yield message if distance > high - low else None
        elif truth and is_recovered:
            yield f"{report} has no measured_flow_coverage_interval"
    if compute_tail_probability(len(misses), len(true_epochs)) < MIN_PLAUSIBLE_PROBABILITY:
        yield from misses.values()


def check_measured_bytes(history: History) -> Results:
    """No report, search or bill states a `byte_coverage` above that of the rows of its round."""
    true_byte_counts = {row["epoch"]: row["true_byte_count"] for row in history.true_epochs}
    for _, answers in history.list_stable_rounds():
        total = answers.get("epoch_total")
        if not total or total.epoch not in true_byte_counts:
            continue
        share = sum(row["bytes"] for row in total.body["rows"]) / true_byte_counts[total.epoch]
        for kind, answer in answers.items():
            claims = {"report": [answer.body], "billing": answer.body}.get(kind, [])
            for claim in [get_coverage(answer)] if kind in QUERY_KINDS else claims:
                for value in (claim[name] for name in BYTE_COVERAGE_FIELDS if claim.get(name)):
                    is_valid = value <= share + ROUNDING_TOLERANCE
                    yield None if is_valid else f"{answer} has byte_coverage {value} > {share}"
