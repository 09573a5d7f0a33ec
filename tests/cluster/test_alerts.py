"""Evaluates the Prometheus alerts with promtool, on the metrics of a running cluster.

Each case repeats one scrape of all nodes for 65 minutes. Its faults replace the values of exported
series, so an alert whose metric or label no node exports cannot fire.
"""

import json
import re
import subprocess
import urllib.request

import pytest
from cluster_support import REPOSITORY, generate_scenario, start_cluster, wait_until

RULES_PATH = REPOSITORY / "packaging/prometheus/alerts.yml"
END_MINUTE = 65
EPOCH_END = "coverage_epoch_end_seconds"
# A change is (pattern of the series, values). promtool reads "a+bxN" as a and N further steps of b,
# one per minute from time 0. These values depend on the clock, or on the end of the replay.
HEALTHY_CHANGES = [
    (EPOCH_END, "-60+60x65"),
    ("certificate_expiry_timestamp_seconds", f"{31 * 86400}x65"),
    ("coverage_(flows|bytes)_ratio", "0.9995x65"),
    ("coverage_expected_ratio", "0.9x65"),
    ("routing_history_incomplete", "0x65"),
    ("collector_has_leader", "1x65"),
    ("pending_uploads", "0x65"),
    ("coverage_gaps", "0x65"),
]
STALE_COLLECTOR = (f"{EPOCH_END}.*collector:0", "0x65")
# The changes of each case, and the alerts that must fire at END_MINUTE.
CASES = {
    "healthy": ([], []),
    "node_down": ([("^up.*controller:1", "1x60 0x4")], ["NodeDown"]),
    "node_restart": ([("^up.*controller:1", "1x63 0x1")], []),
    "certificate": ([("certificate_expiry.*feed", f"{29 * 86400}x65")], ["CertificateExpiring"]),
    "reports_stop": ([(EPOCH_END, "0+60x55 3300x9")], ["ReportsLate"]),
    "reports_absent": ([(EPOCH_END, "_")], ["ReportsLate"]),
    "low_coverage": ([("coverage_flows_ratio", "0.99x65")], ["CoverageLow"]),
    "no_sampled_flow": ([("coverage_flows_ratio", "_")], ["CoverageLow"]),
    "low_byte_coverage": ([("coverage_bytes_ratio", "0.97x65")], ["ByteCoverageLow"]),
    "no_byte_coverage": ([("coverage_bytes_ratio", "1x50 stale")], ["ByteCoverageUnknown"]),
    "briefly_no_byte_coverage": ([("coverage_bytes_ratio", "1x60 stale")], []),
    "clock_step": ([('coverage_gaps.*"clock_error"', "0x62 1 0 0")], ["ClockError"]),
    "holdover": ([("system_clock_offset.*feed", "0x55 -7200x9")], ["SystemClockIgnored"]),
    "no_admission": ([("clock_admitted.*feed", "1x55 0x9")], ["SystemClockIgnored"]),
    "other_gap": ([('coverage_gaps.*"overflow"', "1x65")], []),
    "stale_collector_hides_nothing": (
        [
            STALE_COLLECTOR,
            ("coverage_flows_ratio.*collector:[12]", "0.99x65"),
            ("routing_history_incomplete.*collector:[12]", "1x65"),
        ],
        ["CoverageLow", "RoutingHistoryIncomplete"],
    ),
    "stale_collector_raises_nothing": (
        [
            STALE_COLLECTOR,
            ("coverage_flows_ratio.*collector:0", "0x65"),
            ("routing_history_incomplete.*collector:0", "1x65"),
            ("collector_has_leader.*collector:0", "0x65"),
        ],
        [],
    ),
    "no_leader": ([("collector_has_leader", "0x65")], ["NoLeader"]),
    "overflow": ([("router_refused_packets_total", "0+9x65")], ["RouterOverflow"]),
    "short_overflow": ([("router_refused_packets_total", "0x63 9 18")], []),
    "capture_drop": ([('discarded_packets_total.*"capture_drop"', "0x63 1x1")], ["CaptureDrops"]),
    "late_packets": ([('discarded_packets_total.*"late"', "0+1x65")], []),
    "uploads_pending": ([("pending_uploads", "0x55 1+1x9")], ["UploadsFailing"]),
    "uploads_in_transit": ([("pending_uploads", "0x60 1 0 1 1 1")], []),
    "upload_failed": ([("failed_uploads_total", "0x60 1x4")], ["UploadsFailing"]),
    "write_failed": ([("replica_write_failed", "0x64 1")], ["ReplicaCannotWrite"]),
    "size_limit": (
        [("replica_used_bytes", "91x65"), ("replica_limit_bytes", "100x65")],
        ["ReplicaNearSizeLimit"],
    ),
    "early_deletion": ([("replica_early_deletions_total", "0x30 1x34")], ["RetentionShortened"]),
    "long_catch_up": ([("replica_caught_up", "1x30 0x34")], ["ReplicaCatchingUp"]),
    "short_catch_up": ([("replica_caught_up", "1x45 0x19")], []),
    "corruption": ([("replica_corruptions_total", "0x30 1x34")], ["ReplicaCorruption"]),
    "run_damage": ([("replica_run_damages_total", "0x30 1x34")], ["ReplicaCorruption"]),
    "long_backlog": ([("compaction_backlog_seconds", "0x30 14400x34")], ["CompactionBacklog"]),
    "short_backlog": ([("compaction_backlog_seconds", "3600x65")], []),
    "totals_backlog": ([("totals_unsaved_epochs", "400+1x65")], ["TotalsBacklog"]),
    "totals_catching_up": ([("totals_unsaved_epochs", "9000-50x65")], []),
    "corruption_at_start": ([("replica_corruptions_total", "_x60 1x5")], ["ReplicaCorruption"]),
}


def run_promtool(*arguments, input_text=None):
    command = ["promtool", *arguments]
    result = subprocess.run(command, input=input_text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.fixture(scope="module")
def scrapes(tmp_path_factory):
    """The text of /metrics by instance name. Flow coverage is exported only during traffic."""
    directory = tmp_path_factory.mktemp("metrics")
    scenario_path = generate_scenario(directory, "--epochs=30", routers=4)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with start_cluster(scenario_path, directory / "run") as cluster:

        def scrape_nodes():
            texts = {
                name: opener.open(node["metrics_url"] + "/metrics", timeout=60).read().decode()
                for name, node in cluster.description["nodes"].items()
                if "metrics_url" in node
            }
            is_measured = all(
                f"coverage_{unit}_ratio" in texts[f"collector:{index}"]
                for unit in ("flows", "bytes")
                for index in range(3)
            )
            return is_measured and texts

        return wait_until(scrape_nodes, poll_seconds=0.5)


@pytest.fixture(scope="module")
def exported_series(scrapes):
    """Constant values for each exported series of the metrics that the rules name."""
    names = "|".join(["up", *re.findall(r"flowstitch_\w+", RULES_PATH.read_text())])
    sample_pattern = re.compile(rf"^({names})(?:{{(.*)}})? (\S+)$", re.MULTILINE)
    return {
        f'{name}{{job="flowstitch",instance="{instance}",{labels}}}': f"{value}x{END_MINUTE}"
        for instance, text in scrapes.items()
        for name, labels, value in sample_pattern.findall("up 1\n" + text)
    }


def test_every_node_exports_valid_metrics(scrapes):
    for text in scrapes.values():
        # promtool reserves the suffix _count for histograms, but this name has been released.
        run_promtool("check", "metrics", input_text=text.replace("feed_event_count", "feed_events"))


def test_every_metric_in_the_rules_is_exported(exported_series):
    names = set(re.findall(r"flowstitch_\w+", RULES_PATH.read_text()))
    assert {series.split("{")[0] for series in exported_series} == names | {"up"}


def test_every_alert_has_a_case_and_a_runbook():
    run_promtool("check", "rules", "--lint-fatal", RULES_PATH)
    rules = RULES_PATH.read_text()
    alerts = re.findall(r"alert: Flowstitch(\w+)", rules)
    assert {alert for _, expected in CASES.values() for alert in expected} == set(alerts)
    assert re.findall(r"monitoring.md#(\w+)", rules) == [alert.lower() for alert in alerts]
    assert re.findall(r"### (\w+)", (REPOSITORY / "docs/monitoring.md").read_text()) == alerts


@pytest.mark.parametrize(("changes", "expected_alerts"), CASES.values(), ids=CASES)
def test_exactly_the_expected_alerts_fire(exported_series, tmp_path, changes, expected_alerts):
    inputs = dict(exported_series)
    for pattern, values in HEALTHY_CHANGES + changes:
        matches = [series for series in inputs if re.search(pattern, series)]
        assert matches, f"no node exports a series that matches {pattern}"
        inputs.update(dict.fromkeys(matches, values))
    expectation = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": f"{END_MINUTE}m",
        "exp_samples": [
            {"labels": f'{{alertname="Flowstitch{alert}"}}', "value": 1}
            for alert in expected_alerts
        ],
    }
    case = {
        "interval": "1m",
        "input_series": [{"series": series, "values": values} for series, values in inputs.items()],
        "promql_expr_test": [expectation],
    }
    path = tmp_path / "case.yml"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [case]}))
    run_promtool("test", "rules", path)
