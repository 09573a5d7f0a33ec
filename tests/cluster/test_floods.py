"""A flood toward a busy server, on real processes, as each client shows it."""

import ipaddress
import json

import pytest
from browser import start_browser
from cluster_support import (
    append_table,
    generate_scenario,
    run_flowstitch,
    run_testbed,
    start_cluster,
)

FLOODED_EPOCH_INDEXES = (2, 3)


@pytest.fixture(scope="module")
def flooded(tmp_path_factory):
    """Four epochs with ample tables, the last one and a half with 60 budgets of flood flows."""
    directory = tmp_path_factory.mktemp("floods")
    scenario_path = generate_scenario(directory, "--epochs=4", "--budget=6000", routers=10)
    target = (directory / "demands.csv").read_text().splitlines()[1].split(",")[1]
    settings = dict(source="*", target=target, flows_per_second=90_000, prefix_length=24)
    append_table(scenario_path, "event", kind="flood", at=10, duration=6, **settings)
    with start_cluster(scenario_path, directory / "run") as cluster:
        cluster.summary = cluster.wait_for_summary()
        cluster.report = cluster.get_json("/v1/report", epoch=cluster.first_epoch + 3)
        yield cluster


def get_flood_network(cluster):
    [flood] = cluster.report["flood_prefixes"]
    assert flood["side"] == "dst"
    return ipaddress.ip_network(flood["prefix"])


def test_no_other_flow_is_missing(flooded):
    assert flooded.summary["violations"] == []
    for index in FLOODED_EPOCH_INDEXES:
        epoch = flooded.summary["epochs"][index]
        assert epoch["missing_flood_flow_count"] > 0.5 * epoch["flood_flow_count"]
        bystanders = epoch["bystander_flows_by_ingress"].values()
        assert sum(loss["flow_count"] for loss in bystanders) > 3500
        assert sum(loss["missing_flow_count"] for loss in bystanders) == 0


def test_report_names_the_prefix_and_gives_both_bounds(flooded):
    report = flooded.report
    [flood] = report["flood_prefixes"]
    assert get_flood_network(flooded).prefixlen == 24
    missing_count = flooded.summary["epochs"][3]["missing_flood_flow_count"]
    assert flood["refused_flow_count"] >= 0.95 * missing_count
    assert 0.999 * flood["retained_share"] <= report["min_listed_coverage"] < 0.5
    assert report["without_floods"]["min_listed_coverage"] == 1
    arguments = ["coverage", "--epoch", report["epoch"]]
    text = flooded.run_client(*arguments)
    assert f"Flood         dst net {flood['prefix']}: at least" in text
    assert "overflow at" in text
    assert "overflow at" not in flooded.run_client(*arguments, "--without-floods")

    period = flooded.get_json("/v1/coverage", epoch=flooded.first_epoch, epoch_count=4)
    assert [entry["epoch_count"] for entry in period["flood_prefixes"]] == [2]
    assert [point["flood_prefix_count"] for point in period["series"]] == [0, 0, 1, 1]


def test_query_states_the_share_only_if_it_can_match_the_flood(flooded):
    network = get_flood_network(flooded)

    def read_notes(expression):
        options = ["--epoch", flooded.report["epoch"], "--limit=1", "--config", flooded.config_path]
        return run_flowstitch("query", "--filter", expression, *options).stderr

    assert f"Flood: dst net {network}: at least" in read_notes(f"dst host {network[7]}")
    assert "Flood:" not in read_notes(f"not dst net {network}")


@pytest.fixture(scope="module")
def billing_period(flooded, tmp_path_factory):
    """Registers three customers, and returns the period of the four epochs."""
    network = get_flood_network(flooded)
    prefixes = {"victim": network[9], "upstream": network.supernet(8), "bystander": "10.0.0.0/8"}
    rows = [f"{name},{prefix},1 Jan 2020\n" for name, prefix in prefixes.items()]
    table_path = tmp_path_factory.mktemp("billing") / "customers.csv"
    table_path.write_text("customer,prefix,from\n" + "".join(rows))
    flooded.run_client("billing", "register", table_path)
    start_seconds = flooded.description["start_us"] // 10**6
    return {"from": start_seconds, "to": start_seconds + 16}


def test_only_the_bill_of_the_flooded_customer_states_the_share(flooded, billing_period):
    arguments = ["billing", "--from", billing_period["from"], "--to", billing_period["to"]]
    bills = json.loads(flooded.run_client(*arguments, "--format=json"))
    counts = {bill["customer"]: bill["flood_epoch_count"] for bill in bills}
    assert counts == {"victim": 2, "upstream": 2, "bystander": 0}
    for bill in bills:
        if bill["customer"] == "bystander":
            assert bill["flood_retained_share"] is None
        else:
            assert 0 < bill["flood_retained_share"] < 0.5 and bill["flood_refused_bytes"] > 0
    note = flooded.run_client(*arguments).partition("These bills may be too low")[2]
    assert "victim" in note and "bystander" not in note


def test_web_page_states_the_flood_in_each_view(flooded, billing_period, tmp_path):
    [flood] = flooded.report["flood_prefixes"]
    expression = f"dst net {flood['prefix']}"
    with start_browser(tmp_path, flooded.description["authority_path"]) as page:
        page.open_url(flooded.api_urls[0])
        page.sign_in(flooded.token)

        def open_view(**state):
            page.open_url(flooded.api_urls[0], **billing_period, **state)
            page.wait_until_loaded()

        open_view()
        assert expression in page.get_text("#period-gaps")
        open_view(epoch=flooded.report["epoch"], scope="epoch")
        row = page.read_table("#epoch-gaps > :first-child")[0]
        assert row["Flood prefix"] == expression
        share = float(row["Retained"].removesuffix("%")) / 100
        assert flood["retained_share"] - 1e-4 < share <= flood["retained_share"]
        assert row["Refused flows"] == f"{flood['refused_flow_count']:,}"
        assert "100% on every listed path" in page.get_text("#epoch-gaps")
        assert "without floods" in page.get_text("#tiles")

        open_view(view="search", filter=expression)
        assert f"Floods: {expression} (at least" in page.get_text("#search-results")
        open_view(view="search", filter=f"not {expression}")
        assert "Rows 1 to" in page.get_text("#search-results")
        assert "Floods:" not in page.get_text("#search-results")

        open_view(view="billing")
        is_stated = {row["Customer"]: "flooded" in str(row) for row in page.read_table("#bills")}
        assert is_stated == {"victim": True, "upstream": True, "bystander": False}


def test_reroutes_threefold_surges_and_restarts_are_not_floods(tmp_path):
    """The tables are full, so a report would name any prefix that a router took for a flood."""
    options = ["--realistic", "--family=rings", "--link-changes=10", "--surges=6", "--budget=2000"]
    scenario_path = generate_scenario(tmp_path, *options, "--epochs=4", routers=12, flows=40_000)
    router = (tmp_path / "demands.csv").read_text().splitlines()[1].split(",")[0]
    append_table(scenario_path, "event", kind="kill", node=f"router:{router}", at=6, duration=1)
    summary = run_testbed(scenario_path, tmp_path / "run")
    assert summary["worst_missing_flow_share"] > 0.2
    assert [epoch["flood_filters"] for epoch in summary["epochs"]] == [[]] * 4
