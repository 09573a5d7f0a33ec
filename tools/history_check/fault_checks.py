"""Checks of publication times, refusals and gaps against the injected faults."""

from collections import Counter, defaultdict
from dataclasses import replace

from .content_checks import list_counted_flows
from .history import REVOCATION_DELAY_US, Fault, History, Operation, Row, Setup
from .history import get_flow_key, get_shard
from .order_checks import Results

REPORT_DEADLINE_US = 30_000_000
REGISTRY_SHARD = 0
KINDS_WITHOUT_QUORUM = ("live_top", "revision")
TOKEN_STATUSES = {"token_read": 200, "token_write": 403}  # While the read-only token is valid.
MAX_UNREAD_US = 250_000  # A killed router loses the packets in its capture queue.
MAX_STARTUP_US = 1_000_000


def check_report_times(history: History) -> Results:
    reports = history.list_answers("report")
    for epoch in history.setup.list_epochs():
        end_us = history.setup.get_end_us(epoch)
        delays_us = [report.end_us - end_us for report in reports if report.epoch == epoch]
        delay_us = min(delays_us, default=None)
        is_valid = delay_us is not None and 0 <= delay_us <= REPORT_DEADLINE_US
        yield None if is_valid else f"the first report of epoch {epoch} has delay_us = {delay_us}"


def is_shard_required(operation: Operation, shard: int) -> bool:
    if operation.kind in ("register", "customers", *TOKEN_STATUSES):
        return shard == REGISTRY_SHARD
    if operation.kind in ("report", "routers", "versions", "ports"):
        return shard == get_shard(operation.collector)
    return True


def check_refusals(history: History) -> Results:
    """No request succeeds on a partitioned replica, or while a required shard has no quorum."""
    faults = [fault for fault in history.faults if fault.node.startswith("collector:")]
    for operation in history.operations:
        if operation.collector < 0 or operation.kind in KINDS_WITHOUT_QUORUM:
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


def is_in_outage(flow: Row, faults: list[Fault], setup: Setup) -> bool:
    lead_us = MAX_UNREAD_US + setup.epoch_us // 100 + setup.get_max_transit_us()
    return any(
        fault.start_us - lead_us < flow["last_us"]
        and flow["first_us"] < fault.end_us + MAX_STARTUP_US
        for fault in faults
    )


def check_resumed_epochs(history: History) -> Results:
    """A killed router uploads its open epoch, and loses only the flows of its outage."""
    setup = history.setup
    faults = [item for item in history.faults if item.node.startswith("router:")]
    counted_flows = list_counted_flows(history)
    for _, answers in history.list_stable_rounds():
        report = answers.get("report")
        if not report or report.start_us < history.recovery_us or "flows" not in answers:
            continue
        start_us, end_us = setup.get_start_us(report.epoch), setup.get_end_us(report.epoch)
        gaps = {(f"router:{gap['router']}", gap["reason"]) for gap in report.body["gaps"]}
        overlapping = [
            fault
            for fault in faults
            if fault.start_us < end_us and start_us < fault.end_us + setup.epoch_us
        ]
        # After a longer outage or another fault, a router waits for a confirmed version.
        if not overlapping or any(
            fault.kind != "kill" or fault.end_us - fault.start_us > setup.epoch_us
            for fault in overlapping
        ):
            continue
        for fault in overlapping:
            has_manifest = (fault.node, "no_manifest") not in gaps
            yield None if has_manifest else f"{report} lacks the manifest after {fault}"
        if {reason for _, reason in gaps} != {"not_recording"}:
            continue
        held = set(map(get_flow_key, answers["flows"].body["rows"]))
        for flow in counted_flows[report.epoch]:
            if get_flow_key(flow) not in held:
                is_valid = is_in_outage(flow, faults, setup)
                yield None if is_valid else f"{answers['flows']} lacks {flow} outside an outage"


def check_port_counters(history: History) -> Results:
    """A port counts every byte that enters outside its router's outages, and none twice."""
    if not history.true_arrivals:
        return
    setup = history.setup
    faults = defaultdict(list)
    for fault in history.faults:
        if fault.kind not in ("kill", "pause") or fault.end_us - fault.start_us > setup.epoch_us:
            # A wipe or a fence can lose whole epochs.
            fault = replace(fault, start_us=0, end_us=history.recovery_us)
        faults[fault.node.removeprefix("router:")].append(fault)
    min_bytes: Counter[tuple[int, str]] = Counter()
    max_run_bytes: Counter[str] = Counter()
    for flow in history.true_arrivals:
        for router in (flow["ingress"], *flow["reentries"]):
            max_run_bytes[router] += flow["bytes"]
        start_us = setup.get_start_us(flow["epoch"]) + setup.clock_skew_us
        end_us = setup.get_end_us(flow["epoch"]) - setup.clock_skew_us
        is_interior = start_us < flow["first_us"] and flow["last_us"] < end_us
        if is_interior and not is_in_outage(flow, faults[flow["ingress"]], setup):
            min_bytes[flow["epoch"], flow["ingress"]] += flow["bytes"]
    run_bytes: dict[int, Counter[str]] = defaultdict(Counter)
    for answer in history.list_answers("ports"):
        counts = {
            row["router"]: row["bytes"] for row in answer.body if row["direction"] == "ingress"
        }
        run_bytes[answer.collector].update(counts)
        for router in max_run_bytes:
            count, minimum = counts.get(router, 0), min_bytes[answer.epoch, router]
            yield None if count >= minimum else f"{answer}: {router} has {count} < {minimum} bytes"
    for collector, totals in run_bytes.items():
        excess = totals - max_run_bytes
        yield f"collector {collector} overcounts ports by {excess}" if excess else None


def check_tokens(history: History) -> Results:
    """A read-only token reads and never writes until its revocation, and is refused afterwards."""
    revocations = history.list_answers("revoke_token")
    for operation in history.operations:
        if operation.kind in TOKEN_STATUSES and operation.status not in (0, 503):
            allowed = {TOKEN_STATUSES[operation.kind]}
            if any(item.end_us + REVOCATION_DELAY_US < operation.start_us for item in revocations):
                allowed = {401}
            elif any(item.start_us < operation.end_us for item in revocations):
                allowed.add(401)
            yield None if operation.status in allowed else f"{operation}: expected {allowed}"


def check_statuses(history: History) -> Results:
    """Requests fail only in the documented ways, and none fails after recovery."""
    for operation in history.operations:
        if operation.kind in TOKEN_STATUSES:
            continue
        allowed = {200}
        if operation.start_us < history.recovery_us:
            allowed |= {0, 503, 404} if operation.kind in ("report", "routers") else {0, 503}
        yield None if operation.status in allowed else f"{operation} failed: {operation.body}"
