"""Bounds and measured figures on two shards, with realistic forwarding and a feed that stops."""

import json

import pytest
from cluster_support import (
    append_table,
    generate_scenario,
    run_flowstitch,
    start_cluster,
    wait_until,
)

EPOCH_SECONDS = 3
EPOCH_COUNT = 4


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """The feed is down from the second epoch on, and an edge router pauses in the last one."""
    directory = tmp_path_factory.mktemp("coverage")
    timing = [f"--epochs={EPOCH_COUNT}", f"--epoch-seconds={EPOCH_SECONDS}"]
    options = ["--realistic", "--budget=20000", f"--link-changes={5 * EPOCH_COUNT}"]
    scenario_path = generate_scenario(directory, *timing, *options)
    append_table(scenario_path, "event", at=4.5, kind="kill", node="feed", duration=7)
    append_table(scenario_path, "event", at=10, kind="pause", node="router:site0-edge0", duration=1)
    with start_cluster(scenario_path, directory / "run", "--shards=2") as cluster:
        assert cluster.wait_for_summary()["violations"] == []
        yield cluster


def read_merged_report(run, epoch_index, collector_index=0):
    def find_report():
        report = run.get_json("/v1/report", collector_index, epoch=run.first_epoch + epoch_index)
        return report["byte_coverage"] is not None and report

    return wait_until(find_report, 60)


def test_reports_are_final_and_claim_every_path_with_and_without_the_feed(run):
    reports = [read_merged_report(run, index) for index in range(EPOCH_COUNT - 1)]
    assert not reports[-1]["is_history_complete"]
    for report in reports:
        assert report["is_final"]
        assert (report["min_coverage"], report["measured_flow_coverage"]) == (1, 1)


def test_both_shards_state_a_tight_bound_on_the_bytes_of_all_shards(run):
    for index, epoch in enumerate(run.wait_for_summary()["epochs"][:-1]):
        true_coverage = epoch["merged_byte_count"] / epoch["true_byte_count"]
        reports = [read_merged_report(run, index, collector_index) for collector_index in (0, 3)]
        [coverage] = {report["byte_coverage"] for report in reports}
        assert true_coverage - 0.05 < coverage <= true_coverage


def test_a_paused_edge_router_leaves_an_estimate_but_no_bounds(run):
    epoch = run.wait_for_summary()["epochs"][-1]
    report = json.loads(run.run_client("coverage", "--format=json", "--epoch", epoch["epoch"]))
    assert (report["min_coverage"], report["byte_coverage"]) == (0, None)
    true_coverage = 1 - epoch["missing_flow_count"] / epoch["true_flow_count"]
    assert report["measured_flow_coverage"] == pytest.approx(true_coverage, abs=0.06)


def test_epochs_before_the_deployment_lower_the_bounds_but_not_the_estimate(run):
    end_seconds = (run.first_epoch + 2) * EPOCH_SECONDS
    period = run.get_json("/v1/coverage", to=end_seconds, **{"from": "1d"})
    assert period["pre_deployment_epoch_count"] > 0.99 * period["epoch_count"]
    assert period["min_coverage"] == 0
    start_seconds = (period["first_epoch"] + period["pre_deployment_epoch_count"]) * EPOCH_SECONDS
    deployed = run.get_json("/v1/coverage", to=end_seconds, **{"from": start_seconds})
    assert deployed["series"][0]["reported_epoch_count"] == 1
    assert period["measured_flow_coverage"] == deployed["measured_flow_coverage"] > 0
    query = run_flowstitch("query", "--from=1d", "--limit=1", "--config", run.config_path)
    assert "precede the deployment" in query.stderr


def test_commands_lead_with_the_measured_figures(run):
    read_merged_report(run, 2)
    options = ["--epoch", run.first_epoch + 2, "--config", run.config_path]
    query_summary = run_flowstitch("query", "--limit=1", *options).stderr
    assert "may still arrive" not in query_summary
    tables = [run_flowstitch(command, *options).stdout for command in ("coverage", "status")]
    for text in (query_summary, *tables):
        assert "100% of flows (99% interval 9" in text and "% of bytes" in text
