"""Whole scenarios on real processes, checked by the oracle and by the independent checker."""

import json
import subprocess
import sys
import tomllib

import pytest
from cluster_support import (
    SHARED,
    append_table,
    generate_scenario,
    parse_json_lines,
    requires_shared,
    run_testbed,
    start_cluster,
)
from generated_captures import generate_capture

MAX_UNDERSTATEMENT = 0.01
# Of the worst epoch, under link events and surges for which the tables have room.
MAX_MISSING_SHARE_UNDER_CHURN = 0.01
# That limit is for traffic without these keys; see journal/realistic-traffic.md.
UNEVEN_KEYS = (
    "burstiness",
    "drift_per_epoch",
    "bidirectional_share",
    "busy_address_share",
    "edge_port_count",
)


def assert_reports_are_tight(summary):
    """A report may give up what a router recorded before and after its outage, and little else."""
    for epoch in summary["epochs"]:
        assert epoch["understatement"] <= MAX_UNDERSTATEMENT + epoch["down_router_flow_share"]


def list_gap_reasons(output_directory, epoch):
    reports = parse_json_lines((output_directory / "reports.jsonl").read_text())
    last_report = [report for report in reports if report["epoch"] == epoch["epoch"]][-1]
    return {gap["reason"] for gap in last_report["gaps"]}


@requires_shared
@pytest.mark.parametrize("name", ["small-churn", "small-faults", "small-realistic"])
def test_shared_scenario_passes_the_independent_checker(name, tmp_path):
    scenario_path = SHARED / f"data/scenarios/{name}.toml"
    summary = run_testbed(scenario_path, tmp_path, "--dump")
    command = [sys.executable, "-B", SHARED / "tools/check_run.py", scenario_path, tmp_path]
    verdict = json.loads(subprocess.check_output(command))
    assert verdict["violation_count"] == 0
    if name != "small-realistic":
        assert_reports_are_tight(summary)
    if name != "small-faults":
        assert verdict["worst_missing_flow_share"] <= MAX_MISSING_SHARE_UNDER_CHURN


@requires_shared
def test_shared_steady_scenario_misses_no_flow_with_default_options(tmp_path):
    epochs = run_testbed(SHARED / "data/scenarios/small-steady.toml", tmp_path)["epochs"]
    assert all(epoch["true_flow_count"] > 0 for epoch in epochs)
    assert [epoch["missing_flow_count"] for epoch in epochs] == [0, 0, 0]


def test_realistic_churn_and_surges_miss_few_flows(tmp_path):
    events = ["--realistic", "--link-changes=8", "--surges=2"]
    scenario_path = generate_scenario(tmp_path, *events, "--budget=3000", routers=16, flows=16000)
    lines = scenario_path.read_text().splitlines(keepends=True)
    scenario_path.write_text("".join(line for line in lines if not line.startswith(UNEVEN_KEYS)))
    summary = run_testbed(scenario_path, tmp_path / "run", "--offline-coverage")
    assert summary["worst_missing_flow_share"] <= MAX_MISSING_SHARE_UNDER_CHURN
    for epoch in summary["epochs"]:
        assert epoch["table_space_coverage"] == 1
        assert epoch["ingress_only_flow_count"] < 0.95 * epoch["true_flow_count"]


def test_floods_in_realistic_traffic_with_mixed_budgets_break_no_promise(tmp_path):
    options = ["--realistic", "--floods=4", "--link-changes=2", "--budget=800", "--max-budget=4000"]
    scenario_path = generate_scenario(tmp_path, *options, routers=12, flows=12000)
    summary = run_testbed(scenario_path, tmp_path / "run")
    assert summary["violations"] == []
    events = tomllib.loads(scenario_path.read_text())["event"]
    expected_count = sum(
        event["flows_per_second"] * event["duration"]
        for event in events
        if event["kind"] == "flood"
    )
    flood_flow_count = sum(epoch["flood_flow_count"] for epoch in summary["epochs"])
    assert flood_flow_count == pytest.approx(expected_count, rel=0.03)


def test_steady_scenario_misses_no_flow(cluster):
    summary = cluster.wait_for_summary()
    assert len(summary["epochs"]) == 3
    for epoch in summary["epochs"]:
        assert epoch["true_flow_count"] > 3900
        assert epoch["missing_flow_count"] == 0


def test_rings_with_churn_surges_faults_and_two_shards(tmp_path):
    events = ["--link-changes=4", "--surges=2", "--surge-factor=20", "--faults=6"]
    scenario_path = generate_scenario(tmp_path, "--family=rings", "--epochs=5", *events, routers=16)
    summary = run_testbed(scenario_path, tmp_path / "run", "--shards=2", "--replay-threads=2")
    assert summary["worst_missing_flow_share"] > 0


def test_late_and_stopped_feed(tmp_path):
    scenario_path = generate_scenario(tmp_path, "--epochs=4")
    link = {"source": "site0-core0", "target": "site1-core0"}
    append_table(scenario_path, "event", at=2, kind="pause", node="feed", duration=4)
    append_table(scenario_path, "event", at=3, kind="link_down", **link)
    append_table(scenario_path, "event", at=9, kind="kill", node="feed", duration=2)
    append_table(scenario_path, "event", at=10, kind="link_up", **link)
    epochs = run_testbed(scenario_path, tmp_path / "run", "--dump")["epochs"]
    reasons = [list_gap_reasons(tmp_path / "run", epoch) for epoch in epochs]
    assert ["incomplete_history" in entry for entry in reasons] == [False, False, True, False]


def test_clock_outside_its_bound_lowers_the_claim(tmp_path):
    scenario_path = generate_scenario(tmp_path, "--link-changes=3", "--surges=2")
    append_table(scenario_path, "clock", node="router:site0-core0", offset_ms=400)
    for epoch in run_testbed(scenario_path, tmp_path / "run", "--dump")["epochs"]:
        assert "clock_error" in list_gap_reasons(tmp_path / "run", epoch)


def test_replayed_capture_comes_back_from_query(tmp_path):
    capture = generate_capture()
    (tmp_path / "traffic.pcap").write_bytes(capture.data)
    scenario_path = generate_scenario(tmp_path, "--epochs=1")
    setting = '[traffic]\ncapture = "traffic.pcap"'
    scenario_path.write_text(scenario_path.read_text().replace("[traffic]", setting))
    with start_cluster(scenario_path, tmp_path / "run") as cluster:
        assert cluster.wait_for_summary()["violations"] == []
        output = cluster.run_client("query", "--epoch", cluster.first_epoch, "--format", "jsonl")
    rows = parse_json_lines(output)
    assert sum(row["packets"] for row in rows) == capture.packet_count
    assert sum(row["bytes"] for row in rows) == capture.byte_count
    assert len({row["router"] for row in rows}) > 2
