"""Checks of answers against each other, the record budget and the true flows."""

import json
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import replace
from typing import Any

from .history import SAMPLE_CUSTOMER, SERVER_CUSTOMER, FlowKey, History, Operation, Row
from .history import TOP_GROUP_COUNT, get_flow_key
from .order_checks import Results
from .prefixes import is_in_prefix

COUNTER_FIELDS = ("packets", "bytes")
QUERY_KINDS = {
    "flows",
    "records",
    "search",
    "router_totals",
    "total",
    "sample_top",
    "top",
    "epoch_total",
}
MAX_STANDARD_DEVIATIONS = 6


def get_coverage(answer: Operation) -> Row:
    coverage: Row = answer.body["summary"]["coverage"]
    return coverage


def format_rows(answer: Operation, **replacements: Any) -> list[str]:
    return sorted(json.dumps(row | replacements) for row in answer.body["rows"])


def check_equal_revisions(history: History) -> Results:
    first_answers: dict[tuple[Any, ...], tuple[Any, Operation]] = {}

    def compare_content(answer: Operation, revision: str, name: str, content: Any) -> str | None:
        key = (answer.kind, answer.epoch, answer.argument, revision, name)
        expected, first = first_answers.setdefault(key, (content, answer))
        if content == expected:
            return None
        return f"{answer} and {first} differ in `{name}` at revision {revision}"

    for report in history.list_answers("report"):
        for name, content in report.body.items():
            yield compare_content(report, report.body["revision"], name, content)
    for revision, answers in history.list_stable_rounds():
        for kind in answers.keys() & QUERY_KINDS:
            answer = answers[kind]
            yield compare_content(
                answer, revision, "rows", format_rows(answer, ingress_routers=None)
            )
            # Without the epoch's own routing history, an earlier epoch's determines this field.
            if "report" in answers and answers["report"].body["is_history_complete"]:
                yield compare_content(answer, revision, "ingress_routers", format_rows(answer))


def check_merged_rows(history: History) -> Results:
    """A recorded flow has one row, which is the sum of its records' flagged contributions."""
    for answer in history.list_answers("flows", "search"):
        rows = answer.body["rows"]
        is_unique = len(set(map(get_flow_key, rows))) == len(rows)
        yield None if is_unique else f"{answer} has two rows for one flow"
    for _, answers in history.list_stable_rounds():
        if not answers.keys() >= {"flows", "records"}:
            continue
        sums: dict[FlowKey, list[int]] = defaultdict(lambda: [0] * len(COUNTER_FIELDS))
        for record in answers["records"].body["rows"]:
            for index, name in enumerate(COUNTER_FIELDS):
                contribution = record[f"merged_{name}"]
                sums[get_flow_key(record)][index] += contribution
                if contribution > (0 if record["status"] == "duplicate" else record[name]):
                    yield f"{answers['records']} has an excessive merged_{name} in {record}"
        merged = {
            get_flow_key(row): [row[name] for name in COUNTER_FIELDS]
            for row in answers["flows"].body["rows"]
        }
        yield None if merged == sums else f"{answers['flows']} is not the sum of its records"


def check_period_searches(history: History) -> Results:
    """A long period has the rows of its last epoch, and no bound for the time before the run."""
    for _, answers in history.list_stable_rounds():
        if not answers.keys() >= {"search", "period_search"}:
            continue
        period = answers["period_search"]
        rows = [row for row in period.body["rows"] if row["epoch"] == period.epoch]
        actual = format_rows(replace(period, body={"rows": rows}), ingress_routers=None)
        expected = format_rows(answers["search"], ingress_routers=None)
        yield None if actual == expected else f"{period} differs from {answers['search']}"
        coverage = get_coverage(period)
        first_deployed = coverage["first_epoch"] + coverage.get("pre_deployment_epoch_count", 0)
        is_valid = coverage["min_coverage"] == 0 and first_deployed <= history.setup.first_epoch
        yield None if is_valid else f"{period} overstates its coverage: {coverage}"


def compare_top_groups(answer: Operation, groups: list[Row]) -> str | None:
    """`answer` must list the largest of `groups` in descending order, with ties in any order."""
    field, counter = answer.argument.split(",")
    rows = answer.body["rows"]
    values = [row[counter] for row in rows]
    expected = sorted((group[counter] for group in groups), reverse=True)[:TOP_GROUP_COUNT]
    if values != expected:
        return f"{answer} has {counter} = {values}, expected {expected}"
    unlisted = {group[field]: group for group in groups}
    for row in rows:
        if row != (group := unlisted.pop(row[field], None)):
            return f"{answer} has the group {row}, expected {group}"
    return None


def check_top_groups(history: History) -> Results:
    """The top groups of an address field equal those computed from the rows of the same filter."""
    for _, answers in history.list_stable_rounds():
        if not answers.keys() >= {"flows", "sample_top"}:
            continue
        field, _ = answers["sample_top"].argument.split(",")
        totals: dict[str, Counter[str]] = defaultdict(Counter)
        for row in answers["flows"].body["rows"]:
            totals[row[field]].update(flows=1, packets=row["packets"], bytes=row["bytes"])
        groups: list[Row] = [{field: address, **counters} for address, counters in totals.items()]
        yield compare_top_groups(answers["sample_top"], groups)


def check_pruned_groups(history: History) -> Results:
    """The top groups of a whole epoch equal those of a query that aggregates every group."""
    for _, answers in history.list_stable_rounds():
        if answers.keys() >= {"top", "unpruned_top"}:
            yield compare_top_groups(answers["top"], answers["unpruned_top"].body["rows"])


def check_single_owner(history: History) -> Results:
    """No two routers record a flow under one version that was planned for the epoch's routes."""
    setup = history.setup
    if setup.has_unplanned_paths and not history.true_flows:
        return
    # Skew and delay may put a packet into an adjacent epoch.
    unplanned_flows = {
        (flow["epoch"] + offset, get_flow_key(flow))
        for flow in history.true_flows
        if not flow["is_planned"]
        for offset in (-1, 0, 1)
    }
    versions = {
        row["version"]: row
        for listing in history.list_answers("versions")
        for row in listing.body["versions"]
    }
    for answer in history.list_answers("records"):
        start_us = setup.get_start_us(answer.epoch) - setup.clock_skew_us
        start_us -= setup.get_max_transit_us()
        end_us = setup.get_end_us(answer.epoch) + setup.clock_skew_us
        event_count = bisect_left(setup.link_event_times_us, start_us)
        if event_count != bisect_left(setup.link_event_times_us, end_us):
            continue
        owners: dict[tuple[FlowKey, int], str] = {}
        for row in answer.body["rows"]:
            is_planned = (answer.epoch, get_flow_key(row)) not in unplanned_flows
            version = versions.get(row["version"], {})
            if is_planned and version.get("link_event_count") == event_count:
                owner = owners.setdefault((get_flow_key(row), row["version"]), row["router"])
                yield None if owner == row["router"] else f"{answer}: {owner} also recorded {row}"


def check_budgets(history: History) -> Results:
    budget = history.setup.record_budget
    for answer in history.list_answers("router_totals"):
        excess = [row for row in answer.body["rows"] if row["flows"] > budget]
        yield f"{answer} exceeds record_budget {budget}: {excess}" if excess else None


def check_billing(history: History) -> Results:
    """Billed bytes equal queried bytes. Only a row that declares a missing epoch may be lower."""
    for _, answers in history.list_stable_rounds():
        if not answers.keys() >= {"flows", "total", "billing"}:
            continue
        server_bytes = sum(row["bytes"] for row in answers["total"].body["rows"])
        expectations = [(SERVER_CUSTOMER, "inbound_bytes", server_bytes)]
        for column, endpoint in (("inbound_bytes", "dst_addr"), ("outbound_bytes", "src_addr")):
            byte_count = sum(
                row["bytes"]
                for row in answers["flows"].body["rows"]
                if is_in_prefix(row[endpoint], history.setup.sample_prefix)
            )
            expectations.append((SAMPLE_CUSTOMER, column, byte_count))
        billing = answers["billing"]
        rows = {row["customer"]: row for row in billing.body}
        for customer, column, expected in expectations:
            if row := rows.get(customer):
                is_pending = row["missing_epoch_count"] and billing.start_us < history.recovery_us
                is_valid = row[column] <= expected if is_pending else row[column] == expected
                yield None if is_valid else f"{billing} has {row}, expected {column} = {expected}"


def check_true_counters(history: History) -> Results:
    """No row exceeds the truth, in any single answer or summed over the epochs after recovery."""
    if not history.true_flows:
        return
    setup = history.setup
    epoch_limits: Counter[tuple[int, FlowKey, str]] = Counter()
    run_limits: Counter[tuple[FlowKey, str]] = Counter()
    for flow in history.true_flows:
        first_epoch = (flow["first_us"] - setup.clock_skew_us) // setup.epoch_us
        last_us = flow["last_us"] + setup.clock_skew_us + setup.get_max_transit_us()
        last_epoch = last_us // setup.epoch_us
        for name in COUNTER_FIELDS:
            run_limits[get_flow_key(flow), name] += flow[name]
            for epoch in range(first_epoch, last_epoch + 1):
                epoch_limits[epoch, get_flow_key(flow), name] += flow[name]
    run_totals: dict[int, Counter[tuple[FlowKey, str]]] = defaultdict(Counter)
    for answer in history.list_answers("flows", "search"):
        for row in answer.body["rows"]:
            key = get_flow_key(row)
            for name in COUNTER_FIELDS:
                limit = epoch_limits[answer.epoch, key, name]
                yield None if row[name] <= limit else f"{answer}: {row} exceeds {limit} {name}"
                if answer.kind == "flows" and answer.start_us >= history.recovery_us:
                    run_totals[answer.collector][key, name] += row[name]
    for collector, totals in run_totals.items():
        excess = totals - run_limits
        yield f"collector {collector} overcounts over the run by {excess}" if excess else None


def list_counted_flows(history: History) -> dict[int, list[Row]]:
    """Returns by epoch the true flows with a packet that no clock offset moves out of it."""
    setup = history.setup
    flows = defaultdict(list)
    for flow in history.true_flows:
        start_us = setup.get_start_us(flow["epoch"]) + setup.clock_skew_us
        end_us = setup.get_end_us(flow["epoch"]) - setup.clock_skew_us - setup.path_delay_us
        if start_us < flow["first_us"] < end_us or start_us < flow["last_us"] < end_us:
            flows[flow["epoch"]].append(flow)
    return flows


def compare_coverage(answer: Operation, claim: Operation, shares: dict[FlowKey, float]) -> Results:
    """`shares` has each true flow's probability of being recorded, according to `claim`."""
    missing = shares.keys() - map(get_flow_key, answer.body["rows"])
    covered = [key for key in missing if shares[key] == 1]
    yield f"{answer} lacks {covered[:3]}, for which {claim} has coverage 1" if covered else None
    mean = sum(1 - share for share in shares.values())
    # The added 1 keeps the bound valid for a small mean, where the count is Poisson distributed.
    limit = mean + MAX_STANDARD_DEVIATIONS * math.sqrt(mean + 1)
    if len(missing) > limit:
        yield f"{answer} lacks {len(missing)} flows, but {claim} allows {limit:.0f}"


def compute_claimed_shares(report: Row, flows: list[Row]) -> dict[FlowKey, float]:
    """A flow is held to the least claim for its paths, or to `min_coverage` if they are unknown."""
    listed_paths = {tuple(path["routers"]): path for path in report["paths"]}

    def get_claim(flow: Row, routers: list[str]) -> float:
        if (path := listed_paths.get(tuple(routers))) and any(
            begin_us <= flow["last_us"] and flow["first_us"] < end_us
            for begin_us, end_us in path.get("routed_intervals_us", [(0, math.inf)])
        ):
            return float(path["coverage"])
        return float(report["unlisted_path_coverage"])

    return {
        get_flow_key(flow): min(
            (get_claim(flow, path) for path in flow["paths"]), default=report["min_coverage"]
        )
        for flow in flows
    }


def check_claimed_coverage(history: History) -> Results:
    """An answer holds what its own summary and every earlier report claim."""
    counted_flows = list_counted_flows(history)
    reports = [item for item in history.list_answers("report") if "paths" in item.body]
    for answer in history.list_answers("flows"):
        if not (flows := counted_flows[answer.epoch]):
            continue
        minimum = get_coverage(answer)["min_coverage"]
        yield from compare_coverage(answer, answer, {get_flow_key(flow): minimum for flow in flows})
        earlier_reports = {
            report.body["revision"]: report
            for report in reports
            if report.epoch == answer.epoch and report.end_us < answer.start_us
        }
        for report in earlier_reports.values():
            yield from compare_coverage(answer, report, compute_claimed_shares(report.body, flows))


def check_listed_paths(history: History) -> Results:
    """A report with a complete routing history lists every shortest path that traffic took."""
    true_paths: dict[int, set[tuple[str, ...]]] = defaultdict(set)
    for flow in history.true_flows:
        true_paths[flow["epoch"]].update(map(tuple, flow["shortest_paths"]))
    for report in history.list_answers("report"):
        if "paths" in report.body and report.body["is_history_complete"]:
            listed = {tuple(path["routers"]) for path in report.body["paths"]}
            omitted = true_paths[report.epoch] - listed
            yield f"{report} omits the paths {omitted}" if omitted else None
