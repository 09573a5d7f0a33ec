"""Whole scenarios on real processes, checked by the oracle and by the independent checker."""

import csv
import json
import subprocess
import sys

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

MAX_UNDERSTATEMENT = 0.01


def assert_reports_are_tight(summary):
    """A report may give up what a router recorded before and after its outage, and little else."""
    for epoch in summary["epochs"]:
        assert epoch["understatement"] <= MAX_UNDERSTATEMENT + epoch["down_router_flow_share"]


def list_gap_reasons(output_directory, epoch):
    reports = parse_json_lines((output_directory / "reports.jsonl").read_text())
    last_report = [report for report in reports if report["epoch"] == epoch["epoch"]][-1]
    return {gap["reason"] for gap in last_report["gaps"]}


@requires_shared
@pytest.mark.parametrize("name", ["small-steady", "small-churn", "small-faults"])
def test_shared_scenario_passes_the_independent_checker(name, tmp_path):
    scenario_path = SHARED / f"data/scenarios/{name}.toml"
    summary = run_testbed(scenario_path, tmp_path, "--dump")
    command = [sys.executable, "-B", SHARED / "tools/check_run.py", scenario_path, tmp_path]
    verdict = json.loads(subprocess.check_output(command))
    assert verdict["violation_count"] == 0
    assert_reports_are_tight(summary)
    if name == "small-steady":
        assert verdict["worst_missing_flow_share"] == 0


def test_default_generated_scenario_misses_no_flow(cluster):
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


@requires_shared
@pytest.mark.parametrize("file_name", ["test.pcap", "dns_fragmented.pcap"])
def test_replayed_capture_comes_back_from_query(file_name, tmp_path):
    captures = SHARED / "data/captures"
    scenario_path = generate_scenario(tmp_path, "--epochs=1")
    setting = f"[traffic]\ncapture = {json.dumps(str(captures / file_name))}"
    scenario_path.write_text(scenario_path.read_text().replace("[traffic]", setting))
    with start_cluster(scenario_path, tmp_path / "run") as cluster:
        assert cluster.wait_for_summary()["violations"] == []
        output = cluster.run_client("query", "--epoch", cluster.first_epoch, "--format", "jsonl")
    rows = parse_json_lines(output)
    with (captures / "expected.csv").open() as stream:
        expected = next(row for row in csv.DictReader(stream) if row["file"] == file_name)
    assert sum(row["packets"] for row in rows) == int(expected["ip_packets"])
    assert sum(row["bytes"] for row in rows) == int(expected["ip_bytes"])
    assert len({row["router"] for row in rows}) > 2
