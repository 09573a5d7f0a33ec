"""Checks of publication times, refusals and gaps against the injected faults."""

from collections import Counter

from .history import History, Operation, get_shard
from .order_checks import Results

REPORT_DEADLINE_US = 30_000_000
REGISTRY_SHARD = 0


def check_report_times(history: History) -> Results:
    reports = history.list_answers("report")
    for epoch in history.setup.list_epochs():
        end_us = history.setup.get_end_us(epoch)
        delays_us = [report.end_us - end_us for report in reports if report.epoch == epoch]
        delay_us = min(delays_us, default=None)
        is_valid = delay_us is not None and 0 <= delay_us <= REPORT_DEADLINE_US
        yield None if is_valid else f"the first report of epoch {epoch} has delay_us = {delay_us}"


def is_shard_required(operation: Operation, shard: int) -> bool:
    if operation.kind in ("register", "customers"):
        return shard == REGISTRY_SHARD
    if operation.kind in ("report", "routers", "versions"):
        return shard == get_shard(operation.collector)
    return True


def check_refusals(history: History) -> Results:
    """No request succeeds on a partitioned replica, or while a required shard has no quorum."""
    faults = [fault for fault in history.faults if fault.node.startswith("collector:")]
    for operation in history.operations:
        if operation.kind == "saved":
            continue
        faulty_collectors = {
            int(fault.node.removeprefix("collector:"))
            for fault in faults
            if fault.start_us < operation.start_us and operation.end_us < fault.end_us
        }
        if operation.collector in faulty_collectors or any(
            count > 1 and is_shard_required(operation, shard)
            for shard, count in Counter(map(get_shard, faulty_collectors)).items()
        ):
            yield f"{operation} succeeded without a quorum" if operation.status == 200 else None


def check_gaps(history: History) -> Results:
    """Every report lists the routers that were down in its epoch or could not have uploaded."""
    setup = history.setup
    faults = [fault for fault in history.faults if fault.node.startswith("router:")]
    for report in history.list_answers("report"):
        start_us = setup.get_start_us(report.epoch) + setup.clock_skew_us
        end_us = setup.get_end_us(report.epoch) - setup.clock_skew_us
        listed = {f"router:{gap['router']}" for gap in report.body["gaps"]}
        for fault in faults:
            if fault.kind == "partition":
                is_gap = fault.start_us < end_us and report.end_us < fault.end_us
            else:
                is_gap = max(fault.start_us, start_us) < min(fault.end_us, end_us)
            if is_gap:
                yield None if fault.node in listed else f"{report} lists no gap for {fault}"


def check_overflow_gaps(history: History) -> Results:
    """A router that shed flows has a gap in every later report of the same shard."""
    shedding_times_us: dict[tuple[int, int, str], int] = {}
    for answer in sorted(history.list_answers("routers"), key=lambda answer: answer.end_us):
        for row in answer.body["routers"]:
            if row["has_manifest"] and row["retained_share"] < 1:
                key = (get_shard(answer.collector), answer.epoch, row["router"])
                shedding_times_us.setdefault(key, answer.end_us)
    for report in history.list_answers("report"):
        listed = {gap["router"] for gap in report.body["gaps"] if gap["refused_flow_count"]}
        for (shard, epoch, router), time_us in shedding_times_us.items():
            is_same_report = (shard, epoch) == (get_shard(report.collector), report.epoch)
            if is_same_report and time_us < report.start_us:
                yield None if router in listed else f"{report} counts no refused flows of {router}"


def check_statuses(history: History) -> Results:
    """Requests fail only in the documented ways, and none fails after recovery."""
    for operation in history.operations:
        allowed = {200}
        if operation.start_us < history.recovery_us:
            allowed |= {0, 503, 404} if operation.kind in ("report", "routers") else {0, 503}
        yield None if operation.status in allowed else f"{operation} failed: {operation.body}"
