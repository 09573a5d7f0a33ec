"""Checks of real-time order: an answer reflects every operation that ended before it started.

Every check yields one item per comparison: None if it passed, else a description of the violation.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from typing import Any

from .history import History, Operation, get_flow_key, get_shard

Results = Iterator[str | None]
Counts = Mapping[Any, int]


def compare_with_predecessors(
    sources: list[Operation],
    reads: list[Operation],
    get_counts: Callable[[Operation], Counts],
    is_selected: Callable[[Operation, Any], bool] = lambda read, key: True,
) -> Results:
    """Each count of a read must reach that of every source of its epoch that ended before it."""
    pending = sorted(sources, key=lambda source: source.end_us, reverse=True)
    bounds: dict[int, dict[Any, tuple[int, Operation]]] = defaultdict(dict)
    for read in sorted(reads, key=lambda read: read.start_us):
        while pending and pending[-1].end_us < read.start_us:
            source = pending.pop()
            for key, count in get_counts(source).items():
                if count > bounds[source.epoch].get(key, (0, source))[0]:
                    bounds[source.epoch][key] = (count, source)
        # Sources without an epoch apply to every read.
        if applicable_bounds := bounds[0] | bounds[read.epoch]:
            counts = get_counts(read)
            violations = (
                f"{read} has {key} = {counts.get(key, 0)}, but the earlier {source} had {count}"
                for key, (count, source) in applicable_bounds.items()
                if counts.get(key, 0) < count and is_selected(read, key)
            )
            yield next(violations, None)


def count_rows(answer: Operation) -> Counts:
    if answer.kind != "records":
        return Counter(map(get_flow_key, answer.body["rows"]))
    fields = ("router", "version", "packets", "bytes", "first_us", "last_us")
    return Counter(
        (*get_flow_key(row), *(row[name] for name in fields)) for row in answer.body["rows"]
    )


def count_records(answer: Operation) -> Counts:
    """Returns the total record count, and each router's if the answer has it."""
    if answer.kind == "report":
        return {"record_count": answer.body["record_count"]}
    if answer.kind == "epochs":
        return {"record_count": sum(row["record_count"] for row in answer.body["epochs"])}
    if answer.kind == "routers":
        counts = {row["router"]: row["record_count"] or 0 for row in answer.body["routers"]}
    else:
        counts = {row["router"]: row["flows"] for row in answer.body["rows"]}
    router_counts = {f"records of {router}": count for router, count in counts.items()}
    return {"record_count": sum(counts.values()), **router_counts}


def has_record_count(read: Operation, key: Any) -> bool:
    return bool(read.kind != "epochs" or key == "record_count")


def check_monotonic_rows(history: History) -> Results:
    records = history.list_answers("records")
    yield from compare_with_predecessors(records, records, count_rows)
    flows = history.list_answers("flows", "search")
    yield from compare_with_predecessors(
        flows,
        flows,
        count_rows,
        lambda read, key: read.kind == "flows" or bool({*key[:2]} & {*read.argument.split(",")}),
    )
    totals = history.list_answers("epochs", "router_totals")
    yield from compare_with_predecessors(totals, totals, count_records, has_record_count)


def check_monotonic_reports(history: History) -> Results:
    """Each shard receives manifests separately, so one may understate more than another."""

    def get_progress(report: Operation) -> Counts:
        if report.status == 404:
            return {}
        fields = ("manifest_count", "record_count", "is_final")
        return {"is_published": 1, **{name: int(report.body[name]) for name in fields}}

    reports = [
        item for item in history.operations if item.kind == "report" and item.status in (200, 404)
    ]
    for shard in {get_shard(report.collector) for report in reports}:
        selected = [report for report in reports if get_shard(report.collector) == shard]
        yield from compare_with_predecessors(selected, selected, get_progress)


def check_versions(history: History) -> Results:
    """A listed version stays listed and unchanged, and every record's version is listed."""

    def count_versions(answer: Operation) -> Counts:
        rows = answer.body["versions" if answer.kind == "versions" else "rows"]
        return {("version", row["version"]): 1 for row in rows}

    def is_retained(listing: Operation, key: Any) -> bool:
        """Retention removes the oldest versions, but never all."""
        return history.setup.retention_us is None or key >= min(
            count_versions(listing), default=key
        )

    listings = history.list_answers("versions")
    records = [replace(item, epoch=0) for item in history.list_answers("records")]
    yield from compare_with_predecessors(listings + records, listings, count_versions, is_retained)
    first_rows: dict[int, Any] = {}
    for listing in listings:
        for row in listing.body["versions"]:
            # A version is saved before it is sent, so its later times are not part of it.
            content = {**row, "send_us": None, "timeline": None}
            expected = first_rows.setdefault(row["version"], content)
            yield None if content == expected else f"{listing} has {content}, expected {expected}"


def compare_with_batches(batches: list[Operation], reads: list[Operation]) -> Results:
    batch_ids = set()
    totals: dict[int, Counter[str]] = defaultdict(Counter)
    sources = []
    for saved in sorted(batches, key=lambda saved: saved.end_us):
        batch_id = (saved.epoch, saved.body["router"], saved.body["batch"])
        if batch_id not in batch_ids:
            batch_ids.add(batch_id)
            keys = ("record_count", f"records of {saved.body['router']}")
            totals[saved.epoch].update(dict.fromkeys(keys, saved.body["record_count"]))
            counts = {key: totals[saved.epoch][key] for key in keys}
            sources.append(replace(saved, body=counts))
    return compare_with_predecessors(
        sources,
        reads,
        lambda item: dict(item.body) if item.kind == "saved" else count_records(item),
        has_record_count,
    )


def check_saved_batches(history: History) -> Results:
    reads = history.list_answers("epochs", "router_totals")
    return compare_with_batches(history.list_answers("saved"), reads)


def check_claimed_records(history: History) -> Results:
    return compare_with_predecessors(
        history.list_answers("report", "routers"),
        history.list_answers("epochs", "router_totals"),
        count_records,
        has_record_count,
    )


def check_registrations(history: History) -> Results:
    """An acknowledged or once listed customer is in every later answer, and no other appears."""

    def count_customers(answer: Operation) -> Counts:
        if answer.kind == "register":
            return {answer.argument: 1}
        return {row["customer"]: 1 for row in answer.body}

    reads = history.list_answers("customers", "billing")
    sources = reads + history.list_answers("register")
    yield from compare_with_predecessors(sources, reads, count_customers)
    attempts = [item for item in history.operations if item.kind == "register"]
    for read in reads:
        requested = {item.argument for item in attempts if item.start_us < read.end_us}
        unknown = set(count_customers(read)) - requested
        yield f"{read} lists the unregistered customers {unknown}" if unknown else None
