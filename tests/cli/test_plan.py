"""Tests of `flowstitch plan`."""

import json
import subprocess
import sys

import pytest
from cluster_support import PROGRAM, SHARED, generate_scenario, requires_shared
from graph_files import GRAPH_FORMATTERS, write_graph
from plan_checker import assert_plan_is_valid

FULL_COVERAGE_INSTANCES = ["small", "four-plane", "three-tier"]
LIMITED_INSTANCES = ["dual-core", "rocketfuel-1239", "flat-mesh", "cogent-rings"]


def run_plan(directory, topology, *options):
    command = [PROGRAM, "plan", "--topology", topology, *options]
    return subprocess.run(
        [*command, "--output", directory / "plan.json"], capture_output=True, text=True, timeout=120
    )


def compute_plan(directory, topology, *options):
    result = run_plan(directory, topology, *options)
    assert result.returncode == 0, result.stderr
    return json.loads((directory / "plan.json").read_text()), result.stdout


@pytest.fixture
def line_network(tmp_path):
    (tmp_path / "links.csv").write_text('source,target,weight\na,"b ""1""",1\n"b ""1""",c,1\n')
    (tmp_path / "demands.csv").write_text("source,target,flows\na,c,600\n")
    return tmp_path / "links.csv", "--demands", tmp_path / "demands.csv"


def test_names_the_limiting_routers_and_sufficient_budgets(tmp_path, line_network):
    plan, summary = compute_plan(tmp_path, *line_network, "--budget", "100")
    assert plan["min_coverage"] == pytest.approx(0.5, abs=1e-5)
    assert {row["router"] for row in plan["limiting_routers"]} == {"a", 'b "1"', "c"}
    assert "Budgets that would give full coverage" in summary

    budget = max(row["full_coverage_budget"] for row in plan["routers"])
    assert 200 <= budget <= 210
    plan, _ = compute_plan(tmp_path, *line_network, "--budget", str(budget))
    assert (plan["min_coverage"], plan["limiting_routers"]) == (1, [])


def test_states_sufficient_budgets_if_only_a_budget_of_0_limits_coverage(tmp_path):
    tables = {
        "links": "source,target,weight r1,r2,1 r1,r6,1 r0,r1,2 r2,r3,1 r3,r4,2 r4,r5,1 r4,r7,1 "
        "r5,r6,1 r6,r7,1 r7,r8,2",
        "demands": "source,target,flows r6,r7,2619 r3,r7,1336 r6,r6,6785 r7,r2,14457 r2,r3,6790 "
        "r0,r5,14957 r3,r4,670 r0,r3,1053 r1,r3,3365 r8,r5,26691 r4,r6,5836 r7,r8,28043 "
        "r3,r5,12062",
        "budgets": "router,budget r2,0",
    }
    for name, rows in tables.items():
        (tmp_path / name).write_text(rows.replace(" ", "\n"))
    inputs = ["--demands", tmp_path / "demands", "--budgets", tmp_path / "budgets"]
    plan, _ = compute_plan(tmp_path, tmp_path / "links", *inputs)
    assert plan["min_coverage"] < 0.9
    assert [row["router"] for row in plan["limiting_routers"]] == ["r2"]

    rows = [f"{row['router']},{row['full_coverage_budget']}" for row in plan["routers"]]
    (tmp_path / "budgets").write_text("\n".join(["router,budget", *rows]))
    assert compute_plan(tmp_path, tmp_path / "links", *inputs)[0]["min_coverage"] == 1


def test_reads_budgets_per_router(tmp_path, line_network):
    budgets = tmp_path / "budgets.csv"
    budgets.write_text("router,budget\nc,500\n")
    plan, _ = compute_plan(tmp_path, *line_network, "--budget", "100", "--budgets", budgets)
    assert plan["min_coverage"] == 1
    assert [row["budget"] for row in plan["routers"]] == [100, 100, 500]
    assert all(row["expected_record_count"] <= row["budget"] for row in plan["routers"])


def test_growth_factor_multiplies_the_demands(tmp_path, line_network):
    plan, _ = compute_plan(tmp_path, *line_network, "--budget", "300", "--growth-factor", "2")
    assert plan["total_coverage"] == pytest.approx(0.75, abs=1e-5)
    for value in ("0", "nan", "two"):
        result = run_plan(tmp_path, *line_network, "--growth-factor", value)
        assert result.returncode == 2
        assert "--growth-factor" in result.stderr


def test_names_the_worst_single_link_failure(tmp_path):
    links, demands = tmp_path / "links.csv", tmp_path / "demands.csv"
    links.write_text("source,target,weight\na,b,1\nb,c,1\na,c,5\nb,d,1\nd,c,1\n")
    demands.write_text("source,target,flows\na,c,400000\n")
    plan, summary = compute_plan(tmp_path, links, "--demands", demands, "--link-failures")
    assert plan["total_coverage"] == 1
    assert "Worst of 5 single link failures: a - b" in summary
    coverages = [failure["total_coverage"] for failure in plan["link_failures"]]
    assert coverages == pytest.approx([0.75, 1, 1, 1, 1], abs=1e-4)


def test_states_its_assumption_without_demands(tmp_path, line_network):
    plan, summary = compute_plan(tmp_path, line_network[0])
    assert plan["min_coverage"] == 1
    assert "Assumed equal demands" in summary


def test_reports_demands_between_disconnected_routers(tmp_path, line_network):
    line_network[0].write_text("source,target,weight\na,b,1\nc,d,1\n")
    _, summary = compute_plan(tmp_path, *line_network)
    assert "600 flows have no route" in summary


@pytest.mark.parametrize(
    "option",
    [
        ("--budget", "0"),
        ("--time-limit", "-1"),
        ("--time-limit", "nan"),
        ("--min-coverage-cap", "2"),
    ],
)
def test_rejects_an_invalid_option(tmp_path, line_network, option):
    result = run_plan(tmp_path, *line_network, *option)
    assert result.returncode == 2
    assert option[0] in result.stderr
    assert not (tmp_path / "plan.json").exists()


@pytest.mark.parametrize("family", ["hierarchy", "mesh", "rings", "dense"])
@pytest.mark.parametrize("budget, has_full_coverage", [(800, False), (6000, True)])
def test_plan_for_a_generated_network_is_valid(tmp_path, family, budget, has_full_coverage):
    generate_scenario(tmp_path, f"--family={family}", f"--budget={budget}", routers=40, flows=36000)
    options = ["--demands", tmp_path / "demands.csv", f"--budget={budget}", "--time-limit=1"]
    plan, summary = compute_plan(tmp_path, tmp_path / "links.csv", *options)
    assert_plan_is_valid(plan, tmp_path, budget)
    assert (plan["min_coverage"] == 1) == has_full_coverage
    assert plan["min_coverage"] >= 0.1
    assert plan["min_coverage"] <= plan["min_coverage_bound"] + 1e-6
    assert plan["total_coverage"] <= plan["total_coverage_bound"] + 1e-6
    assert (plan["total_coverage_bound"] == 1) == has_full_coverage
    assert ("No plan exceeds" in summary) != has_full_coverage


def test_states_what_the_worst_path_costs_and_what_overlap_recovers(tmp_path):
    generate_scenario(tmp_path, "--family=rings", "--budget=1200", routers=40, flows=36000)
    # The solves converge in seconds. A limit that ended them would make the result depend on load.
    inputs = [tmp_path / "links.csv", "--demands", tmp_path / "demands.csv", "--time-limit=60"]
    plan, summary = compute_plan(tmp_path, *inputs, "--budget=1200")
    alternatives = plan["alternatives"]
    assert alternatives["total_coverage_with_cap_0"] > plan["total_coverage"]
    assert alternatives["total_coverage_with_overlap"] > plan["total_coverage"]
    assert "The worst path costs" in summary
    assert "--allow-overlap reaches" in summary

    plan, _ = compute_plan(tmp_path, *inputs, "--budget=1200", "--allow-overlap")
    expected_coverage = alternatives["min_coverage_with_overlap"]
    assert plan["min_coverage"] == pytest.approx(expected_coverage, abs=0.05)
    assert "alternatives" not in compute_plan(tmp_path, *inputs, "--budget=6000")[0]


def assert_full_coverage_without_demands(directory, topology_path):
    plan, _ = compute_plan(directory, topology_path)
    assert (plan["min_coverage"], plan["has_overlap"]) == (1, False), topology_path
    assert plan["peak_utilization"] <= 1


@pytest.mark.parametrize("format_graph", GRAPH_FORMATTERS)
def test_covers_a_generated_graph_without_demands(tmp_path, format_graph):
    generate_scenario(tmp_path, "--family=rings", "--budget=1", routers=100)
    assert_full_coverage_without_demands(
        tmp_path, write_graph(tmp_path / "links.csv", format_graph)
    )


def check_shared_instance(tmp_path, name):
    links, demands = (SHARED / f"data/instances/{name}/{stem}.csv" for stem in ("links", "demands"))
    budget = ["--budget", "3500" if name == "small" else "150000"]
    time_limit = "10" if name in FULL_COVERAGE_INSTANCES else "3"
    plan, _ = compute_plan(
        tmp_path, links, "--demands", demands, "--time-limit", time_limit, *budget
    )
    checker = [sys.executable, SHARED / "tools/check_plan.py"]
    subprocess.run([*checker, links, demands, tmp_path / "plan.json", *budget], check=True)
    assert plan["min_coverage"] >= (1 if name in FULL_COVERAGE_INSTANCES else 0.2), name


@requires_shared
def test_independent_checker_accepts_the_plans(tmp_path):
    for name in FULL_COVERAGE_INSTANCES + LIMITED_INSTANCES:
        check_shared_instance(tmp_path, name)


@requires_shared
def test_covers_public_topologies_without_demands(tmp_path):
    for name in ["3356.json", "DeutscheTelekom.gml", "Kdl.graphml", "rf3257_real_hard.graph"]:
        assert_full_coverage_without_demands(tmp_path, SHARED / "data/topologies" / name)
