"""Checks that retention only expires whole epochs, oldest first, and changes no counter or bill.

An *expired* answer claims nothing about an epoch that is older than Setup.retention_us. All other
answers, including every one that claims coverage, remain subject to all other checks.
"""

from collections import Counter
from dataclasses import replace
from typing import Any

from .content_checks import QUERY_KINDS, format_rows, get_coverage
from .history import History, Operation
from .order_checks import Results, count_records

CLAIM_KINDS = (*QUERY_KINDS, "unpruned_top", "report", "routers")


def has_claim(answer: Operation) -> bool:
    if answer.status == 404:
        return False
    if answer.kind == "routers":
        return any(row["has_manifest"] for row in answer.body["routers"])
    coverage = answer.body if answer.kind == "report" else get_coverage(answer)
    return any(coverage[name] for name in ("record_count", "min_coverage", "expected_coverage"))


def is_expired(history: History, answer: Operation) -> bool:
    statuses = (200, 404) if answer.kind in ("report", "routers") else (200,)
    return (
        answer.kind in CLAIM_KINDS
        and answer.status in statuses
        and history.setup.may_be_expired(answer)
        and not has_claim(answer)
    )


def remove_expired_answers(history: History) -> History:
    max_counts: Counter[int] = Counter()
    for listing in history.list_answers("epochs"):
        max_counts |= Counter({listing.epoch: count_records(listing)["record_count"]})

    def is_partial_listing(answer: Operation) -> bool:
        """`/v1/epochs` states no coverage, and counts the shards that still hold the epoch."""
        return (
            (answer.kind, answer.status) == ("epochs", 200)
            and history.setup.may_be_expired(answer)
            and count_records(answer)["record_count"] < max_counts[answer.epoch]
        )

    operations = [
        item
        for item in history.operations
        if not is_expired(history, item) and not is_partial_listing(item)
    ]
    return replace(history, operations=operations)


def check_deletion_order(history: History) -> Results:
    """A collector that has expired a once served epoch serves no earlier epoch afterwards."""
    queries = history.list_answers(*QUERY_KINDS)
    claims = [answer for answer in queries if has_claim(answer)]
    for answer in queries:
        if is_expired(history, answer) and any(
            claim.epoch == answer.epoch and claim.end_us < answer.start_us for claim in claims
        ):
            violations = (
                f"{claim} serves an earlier epoch than the expired {answer}"
                for claim in claims
                if claim.collector == answer.collector
                and claim.epoch < answer.epoch
                and claim.start_us > answer.end_us
            )
            yield next(violations, None)


def list_final_answers(history: History) -> list[Operation]:
    """Returns the final answers that follow every batch of their epoch and of its predecessor."""
    last_batch_times_us: Counter[int] = Counter()
    for saved in history.list_answers("saved"):
        for epoch in (saved.epoch, saved.epoch + 1):
            last_batch_times_us[epoch] = max(last_batch_times_us[epoch], saved.end_us)
    return [
        answer
        for answer in history.list_answers(*QUERY_KINDS)
        if get_coverage(answer)["is_final"] and answer.start_us > last_batch_times_us[answer.epoch]
    ]


def check_final_rows(history: History) -> Results:
    """Without new inputs an epoch's rows stay equal, whatever its revision.

    Only `ingress_routers` may still change, because the routing history can follow the records.
    """
    first_answers: dict[tuple[Any, ...], tuple[list[str], Operation]] = {}
    for answer in list_final_answers(history):
        rows = format_rows(answer, ingress_routers=None)
        key = (answer.kind, answer.epoch, answer.argument)
        expected, first = first_answers.setdefault(key, (rows, answer))
        yield None if rows == expected else f"{answer} and {first} differ without a new batch"


def check_final_bills(history: History) -> Results:
    """A complete bill of final rows stays equal, also after the deletion of its epoch."""
    final_times_us: dict[int, int] = {}
    for answer in sorted(list_final_answers(history), key=lambda answer: answer.end_us):
        final_times_us.setdefault(answer.epoch, answer.end_us)
    first_bills: dict[tuple[int, str], tuple[list[int], Operation]] = {}
    for bill in sorted(history.list_answers("billing"), key=lambda bill: bill.end_us):
        if bill.start_us <= final_times_us.get(bill.epoch, bill.start_us):
            continue
        for row in bill.body:
            key = (bill.epoch, row["customer"])
            totals = [row["inbound_bytes"], row["outbound_bytes"], row["missing_epoch_count"]]
            expected, first = first_bills.get(key, (totals, bill))
            if first.end_us < bill.start_us:
                yield None if totals == expected else f"{bill} has {row}, but {first} {expected}"
            elif not row["missing_epoch_count"]:
                first_bills.setdefault(key, (totals, bill))
