"""Checks of the edge sample, the long-term totals and the live view."""

from collections import Counter
from typing import Any

from .history import History, Operation, Row
from .order_checks import Counts, Results, compare_with_predecessors
from .retention_checks import list_final_answers

# A 99% interval that is widened by this factor spans about six standard deviations each way.
INTERVAL_FACTOR = 2.4
MAX_LIVE_REPORT_AGE_US = 2_500_000  # A late router's report counts for 1 s, and its period is 1 s.


def list_sample_answers(history: History) -> list[Operation]:
    answers = history.list_answers("sampled")
    return [answer for answer in answers if not history.setup.may_be_expired(answer)]


def check_saved_samples(history: History) -> Results:
    """A router's sampled packets stay in every later answer, and equal counts have equal rows."""

    def count_samples(answer: Operation) -> Counts:
        return {row["ingress_router"]: row["samples"] for row in answer.body["rows"]}

    answers = list_sample_answers(history)
    yield from compare_with_predecessors(answers, answers, count_samples)
    first_rows: dict[tuple[Any, ...], Row] = {}
    for answer in answers:
        for row in answer.body["rows"]:
            expected = first_rows.setdefault(
                (answer.epoch, row["ingress_router"], row["samples"]), row
            )
            yield None if row == expected else f"{answer} has {row}, expected {expected}"


def widen_bound(row: Row, name: str) -> float:
    return float(row["bytes"] + INTERVAL_FACTOR * (row[name] - row["bytes"]))


def check_sampled_bytes(history: History) -> Results:
    """No interval is above the truth, and none of a router without a gap is below it."""
    if not history.true_arrivals:
        return
    setup = history.setup
    min_bytes: dict[int, Counter[str]] = {epoch: Counter() for epoch in setup.list_epochs()}
    max_bytes: Counter[tuple[int, str]] = Counter()
    for flow in history.true_arrivals:
        first_epoch = (flow["first_us"] - setup.clock_skew_us) // setup.epoch_us
        last_epoch = (flow["last_us"] + setup.clock_skew_us) // setup.epoch_us
        if first_epoch == last_epoch:
            min_bytes[first_epoch][flow["ingress"]] += flow["bytes"]
        for epoch in range(first_epoch, last_epoch + 1):
            max_bytes[epoch, flow["ingress"]] += flow["bytes"]
    for answer in list_sample_answers(history):
        rows = {row["ingress_router"]: row for row in answer.body["rows"]}
        for router, row in rows.items():
            limit = max_bytes[answer.epoch, router]
            yield None if widen_bound(row, "bytes_low") <= limit else f"{answer}: {row} > {limit}"
        routers_with_gaps = {gap["router"] for gap in answer.body["summary"]["sample"]["gaps"]}
        for router in min_bytes[answer.epoch].keys() - routers_with_gaps:
            limit = min_bytes[answer.epoch][router]
            is_valid = router in rows and widen_bound(rows[router], "bytes_high") >= limit
            yield None if is_valid else f"{answer} has no gap, but {rows.get(router)} < {limit}"


def check_long_term_totals(history: History) -> Results:
    """The totals of the run include every earlier final answer, also of an expired epoch.

    They never exceed the truth, and after recovery they are equal on all replicas.
    """
    finals: dict[int, Operation] = {}
    for answer in sorted(list_final_answers(history), key=lambda answer: answer.end_us):
        if answer.kind == "epoch_total":
            finals.setdefault(answer.epoch, answer)
    max_bytes = sum(row["true_byte_count"] for row in history.true_epochs)
    recovered_bytes = None
    for answer in history.list_answers("run_totals"):
        byte_count = sum(row["bytes"] for row in answer.body)
        min_bytes = sum(
            row["bytes"]
            for final in finals.values()
            if final.epoch <= answer.epoch and final.end_us < answer.start_us
            for row in final.body["rows"]
        )
        yield None if byte_count >= min_bytes else f"{answer} has {byte_count} < {min_bytes} bytes"
        if history.true_epochs:
            yield None if byte_count <= max_bytes else f"{answer} has {byte_count} > {max_bytes}"
        if answer.start_us >= history.recovery_us:
            has_all_epochs = finals.keys() >= set(history.setup.list_epochs())
            recovered_bytes = recovered_bytes or (min_bytes if has_all_epochs else byte_count)
            is_equal = byte_count == recovered_bytes
            yield None if is_equal else f"{answer} has {byte_count}, expected {recovered_bytes}"


def check_live_gaps(history: History) -> Results:
    """The live view names each edge router that is down, paused or cut off."""
    edge_routers = {f"router:{flow['ingress']}" for flow in history.true_arrivals}
    faults = [fault for fault in history.faults if fault.node in edge_routers]
    for answer in history.list_answers("live_top"):
        for fault in faults:
            start_us = fault.start_us + MAX_LIVE_REPORT_AGE_US
            if start_us < answer.start_us and answer.end_us < fault.end_us:
                is_named = fault.node.removeprefix("router:") in answer.body["missing_routers"]
                yield None if is_named else f"{answer} does not name the router of {fault}"
