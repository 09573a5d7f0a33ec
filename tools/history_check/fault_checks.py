"""Checks of publication times, refusals and gaps against the injected faults."""

from .history import History
from .order_checks import Results

REPORT_DEADLINE_US = 30_000_000
REPLICAS_PER_SHARD = 3


def check_report_times(history: History) -> Results:
    reports = history.list_answers("report")
    for epoch in history.setup.list_epochs():
        end_us = history.setup.get_end_us(epoch)
        delays_us = [report.end_us - end_us for report in reports if report.epoch == epoch]
        delay_us = min(delays_us, default=None)
        is_valid = delay_us is not None and 0 <= delay_us <= REPORT_DEADLINE_US
        yield None if is_valid else f"the first report of epoch {epoch} has delay_us = {delay_us}"


def check_refusals(history: History) -> Results:
    """A replica gives no answer while it is partitioned or both of its peers are faulty."""
    for operation in history.operations:
        if operation.kind == "saved":
            continue
        faulty_nodes = {
            fault.node
            for fault in history.faults
            if fault.start_us < operation.start_us and operation.end_us < fault.end_us
        }
        node = f"collector:{operation.collector}"
        first_index = operation.collector - operation.collector % REPLICAS_PER_SHARD
        replicas = {f"collector:{first_index + offset}" for offset in range(REPLICAS_PER_SHARD)}
        if node in faulty_nodes or replicas - {node} <= faulty_nodes:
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
    """A router that shed flows has a gap in every later report."""
    shedding_times_us: dict[tuple[int, str], int] = {}
    for answer in sorted(history.list_answers("routers"), key=lambda answer: answer.end_us):
        for row in answer.body["routers"]:
            if row["has_manifest"] and row["retained_share"] < 1:
                shedding_times_us.setdefault((answer.epoch, row["router"]), answer.end_us)
    for report in history.list_answers("report"):
        listed = {gap["router"] for gap in report.body["gaps"] if gap["refused_flow_count"]}
        for (epoch, router), time_us in shedding_times_us.items():
            if epoch == report.epoch and time_us < report.start_us:
                yield None if router in listed else f"{report} counts no refused flows of {router}"


def check_statuses(history: History) -> Results:
    """Requests fail only in the documented ways, and none fails after recovery."""
    for operation in history.operations:
        allowed = {200}
        if operation.start_us < history.recovery_us:
            allowed |= {0, 503, 404} if operation.kind in ("report", "routers") else {0, 503}
        yield None if operation.status in allowed else f"{operation} failed: {operation.body}"
