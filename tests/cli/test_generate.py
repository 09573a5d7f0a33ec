"""The options of `flowstitch generate`, and the scenario keys for floods and sites."""

import csv
import statistics
import tomllib
from collections import Counter

import pytest
from cluster_support import append_table, generate_scenario, run_flowstitch

FLOOD = {
    "kind": "flood",
    "source": "*",
    "target": "site0-edge0",
    "flows_per_second": 10,
    "duration": 1,
}


def read_rows(path):
    return list(csv.DictReader(path.read_text().splitlines()))


def generate_events(directory, *options):
    return tomllib.loads(generate_scenario(directory, *options).read_text())["event"]


def test_mixed_budgets_span_their_range_and_favor_core_routers(tmp_path):
    options = ["--budget=64000", "--max-budget=4000000"]
    scenario = tomllib.loads(generate_scenario(tmp_path, *options, routers=400).read_text())
    budgets = {
        row["router"]: int(row["budget"]) for row in read_rows(tmp_path / scenario["budgets"])
    }
    assert len(budgets) == 400
    assert (min(budgets.values()), max(budgets.values())) == (64_000, 4_000_000)
    assert scenario["record_budget"] == 4_000_000
    assert statistics.median(budgets.values()) == pytest.approx(126_000, rel=0.01)
    core_budgets = [budget for name, budget in budgets.items() if "core" in name]
    assert statistics.median(core_budgets) > 500_000


def test_floods_have_both_patterns_from_one_and_from_all_ingresses(tmp_path):
    events = generate_events(tmp_path, "--floods=4", "--flood-rate=1e6")
    assert len({(event["pattern"], event["source"] == "*") for event in events}) == 4
    assert {event["flows_per_second"] for event in events} == {1_000_000}
    assert all(0 < event["at"] < event["at"] + event["duration"] < 12 for event in events)
    assert generate_events(tmp_path, "--floods=1")[0]["flows_per_second"] == 4000 / 4 / 2


def test_site_faults_precede_an_epoch_end_and_overlap_no_other_server_fault(tmp_path):
    options = ["--epochs=7", "--epoch-seconds=60", "--site-faults=3", "--faults=40"]
    events = generate_events(tmp_path, *options)
    site_events = [event for event in events if event["node"].startswith("site:")]
    assert Counter(event["kind"] for event in site_events) == {
        "partition": 1,
        "kill": 1,
        "pause": 1,
    }
    server_events = [event for event in events if not event["node"].startswith("router:")]
    assert len(server_events) > len(site_events)
    for event in site_events:
        assert event["at"] % 60 == pytest.approx(56, abs=0.01)
        overlapping_events = [
            other
            for other in server_events
            if -other["duration"] < other["at"] - event["at"] < event["duration"]
        ]
        assert overlapping_events == [event]


@pytest.mark.parametrize(
    "options, expected_text",
    [
        (["--budget=10", "--max-budget=9"], "--max-budget 9 is below --budget 10"),
        (["--max-budget=9"], "--max-budget requires --budget"),
        (["--site-faults=2"], "--site-faults 2 requires --epochs of at least 4"),
    ],
)
def test_contradictory_options_are_rejected(options, expected_text, tmp_path):
    arguments = ["generate", "--routers=8", "--flows=10", "--output", tmp_path, *options]
    assert expected_text in run_flowstitch(*arguments, expected_status=2).stderr


@pytest.mark.parametrize(
    "event, expected_text",
    [
        (FLOOD | {"pattern": "syn"}, "`pattern` must be spoofed or scan"),
        (FLOOD | {"pattern": "scan", "prefix_length": 24}, "must be an integer from 2 to 22"),
        (FLOOD | {"target": "*"}, '`target` names router "*"'),
        (FLOOD | {"flows_per_second": -1}, "`flows_per_second` must be a number from 0"),
        ({"kind": "kill", "node": "site:3", "duration": 1}, "must have a site index below 3"),
        ({"kind": "wipe", "node": "site:0", "duration": 1}, "kill, pause or partition for a site"),
    ],
)
def test_invalid_flood_or_site_fault_is_rejected(event, expected_text, tmp_path):
    scenario_path = generate_scenario(tmp_path)
    append_table(scenario_path, "event", at=1, **event)
    arguments = ["testbed", scenario_path, "--output", tmp_path / "run"]
    assert expected_text in run_flowstitch(*arguments, expected_status=2).stderr
