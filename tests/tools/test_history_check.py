"""Each history check passes on a consistent history and fails on a corrupted one."""

from copy import deepcopy
from dataclasses import replace
from pathlib import Path

import pytest
from history_check import checker, history as model
from history_check.scenario import read_scenario
from history_check.truth import Routes

EPOCH = 10
SECOND_US = 1_000_000
FLOW = dict(src_addr="64.0.0.1", dst_addr="128.0.0.1", src_port=1, dst_port=2, protocol=6)
FLOW.update(epoch=EPOCH, packets=2, bytes=100, first_us=10_400_000, last_us=10_500_000)
ROW = dict(FLOW, router="a", version=1, status="unique", merged_packets=2, merged_bytes=100)
ROW.update(unproven_bytes=0)
COVERAGE = dict(record_count=1, is_final=True, min_coverage=0, expected_coverage=0.5)
COVERAGE.update(first_epoch=0, pre_deployment_epoch_count=EPOCH)
NO_COVERAGE = dict(record_count=0, is_final=False, min_coverage=0, expected_coverage=0)
REPORT = dict(COVERAGE, revision="1", manifest_count=2, unlisted_path_coverage=0)
REPORT.update(measured_flow_coverage_interval=[0.85, 0.95], byte_coverage=0.5)
REPORT.update(is_history_complete=True, paths=[dict(routers=["a"], coverage=1)])
REPORT.update(gaps=[dict(router="b", reason="overflow", refused_flow_count=5)])
ROUTERS = [
    dict(router="a", has_manifest=True, record_count=1, retained_share=1),
    dict(router="b", has_manifest=True, record_count=0, retained_share=0.5),
]
EPOCHS = dict(epochs=[dict(revision="2", record_count=1)])
BILL = dict(customer="sample", inbound_bytes=0, outbound_bytes=100, missing_epoch_count=0)
GROUP = dict(src_addr=FLOW["src_addr"], flows=1, packets=2, bytes=100)
ESTIMATE = dict(ingress_router="b", bytes=200, bytes_low=190, bytes_high=210, samples=3)
TOP_KINDS = ("sample_top", "top", "unpruned_top")
ARGUMENTS = dict(dict.fromkeys(TOP_KINDS, "src_addr,bytes"), search=FLOW["src_addr"])
ROUND = [
    ("report", REPORT),
    ("routers", dict(routers=ROUTERS)),
    ("epochs", EPOCHS),
    ("flows", dict(rows=[ROW])),
    ("records", dict(rows=[ROW])),
    ("search", dict(rows=[ROW])),
    ("period_search", dict(rows=[dict(ROW, epoch=EPOCH - 1), ROW])),
    ("ports", [dict(router="b", direction="ingress", bytes=100)]),
    ("router_totals", dict(rows=[dict(router="a", flows=1)])),
    ("total", dict(rows=[dict(bytes=100)])),
    ("epoch_total", dict(rows=[GROUP])),
    ("period_totals", dict(rows=[dict(GROUP, epoch=EPOCH - 1), dict(GROUP, epoch=EPOCH)])),
    ("run_flows", dict(rows=[ROW])),
    ("run_scan", dict(rows=[GROUP])),
    ("run_rollup", dict(rows=[GROUP])),
    *((kind, dict(rows=[GROUP])) for kind in TOP_KINDS),
    ("billing", [BILL]),
    ("epochs", EPOCHS),
    ("customers", [dict(customer="sample")]),
    ("versions", dict(versions=[dict(version=1, link_event_count=0)])),
    ("token_read", []),
    ("route_groups", dict(rows=[dict(GROUP, src_as=2)])),
    ("sampled", dict(rows=[ESTIMATE], summary=dict(sample=dict(gaps=[])))),
    ("run_totals", [dict(bytes=100)]),
    ("revision", dict(revision=2, nodes_behind=[])),
]
HIT = dict(kind="hit", match=FLOW)
TRUE_FLOW = dict(FLOW, paths=[["a"]], shortest_paths=[["a"]], is_planned=True)
TRUE_ARRIVAL = dict(FLOW, ingress="b", reentries=[])
TRUE_EPOCH = dict(epoch=EPOCH, true_byte_count=200, true_flow_count=10, missing_flow_count=1)


def build_history():
    """Two writes, a refusal by a partitioned replica, and one round on each other replica."""
    operations = []

    def add_operation(kind, body, status=200, **fields):
        start_us = 11 * SECOND_US + 10 * len(operations)
        epoch = 0 if kind in ("register", "customers", "versions") else EPOCH
        operations.append(
            model.Operation(kind, start_us, start_us + 5, status, deepcopy(body), epoch, **fields)
        )

    add_operation("register", {}, collector=0, argument="sample")
    add_operation("saved", dict(router="a", batch="1-0", record_count=1))
    add_operation("report", {}, status=503, collector=2)
    for number in ("1", "2"):
        add_operation("route_import", "", argument=number)
        add_operation("publish", f"Published revision {number}; waiting")
    for collector in (0, 1):
        for kind, body in ROUND:
            if "rows" in body:
                body = {"summary": dict(coverage=COVERAGE), **body}
            argument = ARGUMENTS.get(kind, "")
            add_operation(
                kind, body, collector=collector, round_id=collector + 1, argument=argument
            )
    add_operation("followed", [dict(FLOW, change="new")])
    add_operation("exported", [FLOW])
    add_operation("hunted", [HIT])
    faults = [
        model.Fault("partition", "collector:2", 0, 12 * SECOND_US),
        model.Fault("kill", "router:b", 10_800_000, 10_900_000),
    ]
    setup = model.Setup(EPOCH, 1, SECOND_US, 1000, 1, 3, "64.0.0.0/3", [])
    return model.History(
        setup,
        operations,
        faults,
        99 * SECOND_US,
        [dict(TRUE_FLOW)],
        [dict(TRUE_EPOCH)],
        true_arrivals=[TRUE_ARRIVAL, dict(TRUE_ARRIVAL, last_us=10_850_000)],
    )


def set_field(kind, *path, value):
    """Returns a corruption of the last answer of `kind`."""

    def corrupt_history(history):
        parent = vars(history.list_answers(kind)[-1])
        for key in path[:-1]:
            parent = parent[key]
        parent[path[-1]] = value

    return corrupt_history


def shift_reports(offset_us):
    def corrupt_history(history):
        for report in history.list_answers("report"):
            report.end_us += offset_us

    return corrupt_history


def add_fault(kind, node):
    return lambda history: history.faults.append(model.Fault(kind, node, 0, 12 * SECOND_US))


def revoke_token(history):
    history.operations.append(model.Operation("revoke_token", 0, SECOND_US, 200, None))


def add_missing_flow(path, **report_fields):
    """The flow precedes the outage of router b."""

    def corrupt_history(history):
        history.true_flows.append(dict(TRUE_FLOW, src_port=9, paths=[path], shortest_paths=[]))
        start_recovery(history)
        for report in history.list_answers("report"):
            report.body.update(report_fields)

    return corrupt_history


def start_recovery(history):
    history.recovery_us = history.list_answers("report")[-1].start_us


def add_live_view(missing_routers):
    """Router b is cut off after the epoch and its reports."""

    def corrupt_history(history):
        history.faults.append(model.Fault("partition", "router:b", 20 * SECOND_US, 30 * SECOND_US))
        body = dict(missing_routers=missing_routers)
        times_us = 25 * SECOND_US, 26 * SECOND_US
        history.operations.append(model.Operation("live_top", *times_us, 200, body, collector=0))

    return corrupt_history


def combine_corruptions(*corruptions):
    return lambda history: [corrupt_history(history) for corrupt_history in corruptions]


def list_gaps(reason):
    return [dict(router="b", reason=reason, refused_flow_count=5)]


INTERVAL = ("report", "body", "measured_flow_coverage_interval")
PERIOD_COVERAGE = ("period_search", "body", "summary", "coverage")
ROUTE_GROUP = ("route_groups", "body", "rows", 0)
SAMPLED_ROW = ("sampled", "body", "rows", 0)
use_first_table = set_field(*ROUTE_GROUP, "src_as", value=1)
CORRUPTIONS = [
    ("hunted_rows", set_field("hunted", "body", value=[])),
    ("hunted_rows", set_field("hunted", "body", value=[HIT, HIT])),
    ("hunted_rows", set_field("hunted", "body", value=[HIT, dict(kind="error")])),
    ("hunted_rows", set_field("hunted", "body", value=[HIT, dict(HIT, match=dict(FLOW, epoch=1))])),
    ("route_tables", use_first_table),
    # The second import has failed, but an earlier answer has used its table.
    (
        "route_tables",
        combine_corruptions(use_first_table, set_field("route_import", "status", value=503)),
    ),
    ("route_tables", set_field("route_import", "epoch", value=EPOCH + 1)),
    ("route_tables", set_field("route_import", "epoch", value=EPOCH - 1)),
    ("route_tables", set_field(*ROUTE_GROUP, "src_as", value=None)),
    ("route_tables", set_field(*ROUTE_GROUP[:-1], value=[dict(src_as=2), dict(src_as=1)])),
    (
        "route_totals",
        combine_corruptions(start_recovery, set_field(*ROUTE_GROUP, "bytes", value=99)),
    ),
    ("publications", set_field("publish", "body", value="Published revision 1")),
    ("publications", set_field("publish", "body", value="Published revision 0")),
    ("publications", set_field("revision", "body", "revision", value=1)),
    ("publications", set_field("revision", "body", "nodes_behind", value=["feed-0"])),
    ("saved_samples", set_field(*SAMPLED_ROW, "samples", value=2)),
    ("saved_samples", set_field(*SAMPLED_ROW, "bytes", value=201)),
    ("sampled_bytes", set_field(*SAMPLED_ROW, value=dict(ESTIMATE, bytes=250, bytes_low=240))),
    ("sampled_bytes", set_field(*SAMPLED_ROW, value=dict(ESTIMATE, bytes=150, bytes_high=160))),
    ("sampled_bytes", set_field(*SAMPLED_ROW[:-1], value=[])),
    ("long_term_totals", set_field("run_totals", "body", 0, "bytes", value=99)),
    ("long_term_totals", set_field("run_totals", "body", 0, "bytes", value=201)),
    (
        "long_term_totals",
        combine_corruptions(start_recovery, set_field("run_totals", "body", 0, "bytes", value=101)),
    ),
    ("live_gaps", add_live_view([])),
    ("followed_rows", set_field("followed", "body", value=[])),
    ("followed_rows", set_field("followed", "body", value=[dict(FLOW, change="new")] * 2)),
    ("exported_rows", set_field("exported", "body", value=[])),
    ("exported_rows", set_field("exported", "body", value=[FLOW] * 2)),
    ("monotonic_rows", set_field("flows", "body", "rows", value=[])),
    ("monotonic_rows", set_field("search", "body", "rows", value=[])),
    ("monotonic_rows", set_field("records", "body", "rows", 0, "bytes", value=101)),
    ("monotonic_rows", set_field("epochs", "body", "epochs", value=[])),
    ("monotonic_reports", set_field("report", "status", value=404)),
    ("monotonic_reports", set_field("report", "body", "manifest_count", value=1)),
    ("versions", set_field("versions", "body", "versions", value=[])),
    ("versions", set_field("versions", "body", "versions", 0, "link_event_count", value=1)),
    ("versions", set_field("records", "body", "rows", 0, "version", value=2)),
    ("saved_batches", set_field("saved", "body", "record_count", value=2)),
    ("saved_batches", set_field("saved", "body", "router", value="b")),
    ("claimed_records", set_field("report", "body", "record_count", value=2)),
    ("registrations", set_field("customers", "body", value=[])),
    ("registrations", set_field("billing", "body", value=[])),
    ("registrations", set_field("customers", "body", value=[BILL, dict(customer="unknown")])),
    ("equal_revisions", set_field("report", "body", "paths", 0, "coverage", value=0.5)),
    ("equal_revisions", set_field("total", "body", "rows", 0, "bytes", value=99)),
    ("merged_rows", set_field("flows", "body", "rows", value=[ROW, ROW])),
    ("merged_rows", set_field("flows", "body", "rows", 0, "bytes", value=99)),
    ("merged_rows", set_field("records", "body", "rows", 0, "status", value="duplicate")),
    ("period_searches", set_field("period_search", "body", "rows", value=[])),
    ("period_searches", set_field(*PERIOD_COVERAGE, "min_coverage", value=1)),
    ("period_searches", set_field(*PERIOD_COVERAGE, "first_epoch", value=1)),
    ("period_totals", set_field("period_totals", "body", "rows", 1, "packets", value=1)),
    ("run_queries", set_field("run_flows", "body", "rows", value=[])),
    ("run_queries", set_field("run_flows", "body", "rows", value=[ROW, ROW])),
    ("run_queries", set_field("run_rollup", "body", "rows", 0, "bytes", value=99)),
    ("port_counters", set_field("ports", "body", 0, "bytes", value=99)),
    ("port_counters", set_field("ports", "body", 0, "bytes", value=201)),
    ("measured_bytes", set_field("billing", "body", 0, "partial_byte_coverage", value=0.51)),
    ("top_groups", set_field("sample_top", "body", "rows", value=[])),
    ("top_groups", set_field("sample_top", "body", "rows", 0, "packets", value=1)),
    ("top_groups", set_field("sample_top", "body", "rows", 0, "src_addr", value="64.0.0.2")),
    ("pruned_groups", set_field("top", "body", "rows", 0, "bytes", value=99)),
    ("pruned_groups", set_field("top", "body", "rows", value=[GROUP, GROUP])),
    ("single_owner", set_field("records", "body", "rows", value=[ROW, dict(ROW, router="b")])),
    ("budgets", set_field("router_totals", "body", "rows", 0, "flows", value=2)),
    ("billing", set_field("billing", "body", 0, "outbound_bytes", value=99)),
    ("billing", set_field("billing", "body", 0, "inbound_bytes", value=1)),
    ("true_counters", set_field("flows", "body", "rows", 0, "packets", value=3)),
    ("true_counters", set_field("flows", "body", "rows", 0, "src_port", value=9)),
    ("claimed_coverage", set_field("flows", "body", "rows", value=[])),
    ("claimed_coverage", add_missing_flow(["a", None], unlisted_path_coverage=1)),
    ("measured_flows", set_field(*INTERVAL, value=[0.99, 1])),
    ("measured_bytes", set_field("report", "body", "byte_coverage", value=0.51)),
    ("measured_bytes", set_field("billing", "body", 0, "byte_coverage", value=0.51)),
    ("measured_bytes", set_field("top", "body", "summary", "coverage", "byte_coverage", value=1)),
    ("resumed_epochs", add_missing_flow(["b"], gaps=list_gaps("not_recording"))),
    ("resumed_epochs", add_missing_flow(["b"], gaps=list_gaps("no_manifest"))),
    ("tokens", revoke_token),
    ("tokens", set_field("token_read", "kind", value="token_write")),
    ("tokens", set_field("token_read", "status", value=401)),
    ("listed_paths", set_field("report", "body", "paths", value=[])),
    ("report_times", shift_reports(-SECOND_US)),
    ("report_times", shift_reports(30 * SECOND_US)),
    ("refusals", add_fault("partition", "collector:1")),
    ("gaps", set_field("report", "body", "gaps", value=[])),
    ("gaps", add_fault("partition", "router:a")),
    ("overflow_gaps", set_field("report", "body", "gaps", 0, "refused_flow_count", value=0)),
    ("statuses", set_field("flows", "status", value=500)),
    ("final_rows", set_field("total", "body", "rows", 0, "bytes", value=101)),
    ("final_bills", set_field("billing", "body", 0, "missing_epoch_count", value=1)),
]


def test_consistent_history_exercises_and_passes_every_check():
    history = build_history()
    add_missing_flow(["a", None])(history)  # No report claims this path.
    add_live_view(["b"])(history)
    verdicts = checker.check_history(history)
    assert verdicts.pop("deletion_order").comparison_count == 0
    assert verdicts.keys() == {name for name, _ in CORRUPTIONS}
    for name, verdict in verdicts.items():
        assert verdict.comparison_count > 0 and verdict.violations == [], name


@pytest.mark.parametrize("check_name, corrupt_history", CORRUPTIONS)
def test_check_fails_on_corrupted_history(check_name, corrupt_history):
    history = build_history()
    corrupt_history(history)
    assert checker.check_history(history)[check_name].violations


def test_only_queries_require_the_quorum_of_another_shard():
    history = build_history()
    add_fault("kill", "collector:3")(history)
    add_fault("pause", "collector:5")(history)
    violations = checker.check_history(history)["refusals"].violations
    kinds = {violation.partition("(")[0] for violation in violations}
    expected = {"epochs", "flows", "records", "search", "router_totals", "total", "billing"}
    expected |= {"period_totals", "run_flows", "run_scan", "run_rollup"}
    expected |= {"route_groups", "sampled", "run_totals"}
    assert kinds == expected.union(TOP_KINDS, ["epoch_total", "period_search"])


@pytest.mark.parametrize("miss_count, is_plausible", [(2, True), (3, False)])
def test_intervals_may_miss_the_truth_only_as_often_as_chance_explains(miss_count, is_plausible):
    history = build_history()
    report = history.list_answers("report")[0]
    history.operations = [replace(report, epoch=epoch) for epoch in range(10)]
    history.true_epochs = [
        dict(TRUE_EPOCH, epoch=epoch, missing_flow_count=2 if epoch < miss_count else 1)
        for epoch in range(10)
    ]
    assert ("measured_flows" not in list_failed_checks(history)) == is_plausible


def test_a_batch_that_was_saved_before_its_epoch_must_be_served():
    history = build_history()
    body = dict(router="a", batch="2-0", record_count=1)
    history.operations.append(model.Operation("saved", SECOND_US, SECOND_US, 200, body, EPOCH))
    assert list_failed_checks(history) == ["saved_batches"]


@pytest.mark.parametrize("reason", ["fenced", "overflow"])
def test_no_router_adds_unlogged_records_to_a_final_answer(reason):
    history = build_history()
    set_field("report", "body", "gaps", value=list_gaps(reason))(history)
    set_field("total", "body", "rows", 0, "bytes", value=101)(history)
    assert "final_rows" in list_failed_checks(history)
    set_field("epochs", "body", "epochs", 0, "record_count", value=2)(history)
    assert "final_rows" in list_failed_checks(history)


def test_routes_tell_planned_paths_from_detours_and_reentries():
    scenario = read_scenario(Path(checker.__file__).with_name("scenarios") / "crashes.toml")
    before, after = Routes(scenario, 0), Routes(scenario, 1)
    path = ("site0-edge3", "site0-core0", "site1-core0", "site1-edge1")
    assert before.is_shortest(path) and not after.is_planned(path)
    assert before.is_planned((*path[:3], None)) and not before.is_shortest((*path[:3], None))
    assert not before.is_planned((*path[:2], None, *path[1:]))
    assert not before.is_planned((*path[:2], "site0-core1", None))


def build_retention_history():
    """Collector 1 expires the epoch 2 s after its end, and keeps its bill."""
    history = build_history()
    history.setup.retention_us = 2 * SECOND_US
    for kind, status, body in [
        ("report", 404, {}),
        ("epochs", 200, dict(epochs=[])),
        ("flows", 200, dict(rows=[], summary=dict(coverage=NO_COVERAGE))),
        ("billing", 200, [BILL]),
        ("versions", 200, dict(versions=[dict(version=2, link_event_count=0)])),
    ]:
        start_us = 13 * SECOND_US + 10 * len(history.operations)
        epoch = 0 if kind == "versions" else EPOCH
        history.operations.append(
            model.Operation(kind, start_us, start_us + 5, status, deepcopy(body), epoch, 1)
        )
    return history


def list_failed_checks(history):
    return [name for name, verdict in checker.check_history(history).items() if verdict.violations]


def extend_retention(history):
    history.setup.retention_us += SECOND_US


def serve_earlier_epoch(history):
    times = dict(start_us=14 * SECOND_US, end_us=15 * SECOND_US)
    total = history.list_answers("total")[-1]
    history.operations.append(replace(total, epoch=EPOCH - 1, round_id=0, **times))


def merge_without_predecessor(history):
    """The counters rise under a new revision, which `equal_revisions` accepts."""
    for listing in history.list_answers("epochs"):
        if listing.round_id == 2:
            listing.body["epochs"][0]["revision"] = "3"
    set_field("total", "body", "rows", 0, "bytes", value=101)(history)


RETENTION_CORRUPTIONS = [
    ("monotonic_rows", set_field("flows", "body", "summary", "coverage", value=COVERAGE)),
    ("monotonic_rows", extend_retention),
    ("monotonic_reports", extend_retention),
    ("saved_batches", extend_retention),
    ("versions", set_field("versions", "body", "versions", value=[])),
    ("deletion_order", serve_earlier_epoch),
    ("final_rows", merge_without_predecessor),
    ("final_bills", set_field("billing", "body", 0, "outbound_bytes", value=0)),
]


def test_omission_of_an_expired_epoch_passes():
    assert list_failed_checks(build_retention_history()) == []
    assert checker.check_history(build_retention_history())["deletion_order"].comparison_count == 1


@pytest.mark.parametrize("check_name, corrupt_history", RETENTION_CORRUPTIONS)
def test_check_fails_on_faulty_retention(check_name, corrupt_history):
    history = build_retention_history()
    corrupt_history(history)
    assert check_name in list_failed_checks(history)


def test_workers_give_the_same_verdicts():
    history = build_history()
    revoke_token(history)
    assert checker.check_history(history, worker_count=2) == checker.check_history(history)


def test_history_file_round_trip(tmp_path):
    model.write_history(tmp_path / "history.jsonl.gz", build_history())
    assert model.read_history(tmp_path / "history.jsonl.gz") == build_history()
