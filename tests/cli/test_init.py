import re
import time
import tomllib

import pytest
from cluster_support import run_flowstitch


def run_init(directory, links, *options, expected_status=0):
    """`links` are the rows of the topology, separated by spaces, or None for no topology."""
    if links:
        (directory / "links.csv").write_text("\n".join(["source,target,weight", *links.split()]))
        options += ("--topology", directory / "links.csv")
    options += ("--output", directory / "output")
    return run_flowstitch("init", *options, expected_status=expected_status)


def read_routers(directory):
    config = tomllib.loads((directory / "output/deployment.toml").read_text())
    return {router["name"]: router for router in config["router"]}


def test_budget_of_zero_is_refused(tmp_path):
    (tmp_path / "links.csv").write_text("source,target,weight\na,b,1\n")
    (tmp_path / "budgets.csv").write_text("router,budget\nb,0\n")
    options = ["--topology", tmp_path / "links.csv", "--budgets", tmp_path / "budgets.csv"]
    result = run_flowstitch("init", *options, "--output", tmp_path / "output", expected_status=2)
    assert "record_budget of b must be a number from 1" in result.stderr
    assert not (tmp_path / "output").exists()


def test_network_beyond_the_planners_limit_is_refused(tmp_path):
    links = " ".join(f"r{index},r{index + 1},1" for index in range(4000))
    result = run_init(tmp_path, links, expected_status=2)
    assert "4001 routers; the planner's limit is 4000" in result.stderr
    assert not (tmp_path / "output").exists()

    run_init(tmp_path, "r0,r1,1")
    assert "the planner's limit" in run_init(tmp_path, links, "--update", expected_status=2).stderr
    assert list(read_routers(tmp_path)) == ["r0", "r1"]


@pytest.mark.parametrize("has_stored_default", [True, False])
def test_new_router_gets_the_budget_of_the_deployment(tmp_path, has_stored_default):
    (tmp_path / "budgets.csv").write_text("router,budget\na,9000\n")
    run_init(tmp_path, "a,b,1 b,c,1", "--budget=5000", "--budgets", tmp_path / "budgets.csv")
    if not has_stored_default:
        path = tmp_path / "output/deployment.toml"
        path.write_text(re.sub("default_record_budget.*", "", path.read_text()))
    run_init(tmp_path, "a,b,1 b,c,1 c,d,1", "--update", "--budget=700")
    run_init(tmp_path, "a,b,1 b,c,1 c,d,1 d,e,1", "--update")
    budgets = [router["record_budget"] for router in read_routers(tmp_path).values()]
    assert budgets == [9000, 5000, 5000, 700, 5000]


def test_update_renames_and_retires_routers_and_prints_each_change(tmp_path):
    (tmp_path / "demands.csv").write_text("source,target,flows\na,b,5\na,c,7\n")
    run_init(tmp_path, "a,b,1 b,c,1", "--demands", tmp_path / "demands.csv")
    certificate = (tmp_path / "output/nodes/router-a/node.crt").read_text()
    earliest_epoch = time.time() // 60
    output = run_init(tmp_path, "z,b,4 b,d,2", "--update", "--rename", "a", "z").stdout
    routers = read_routers(tmp_path)
    epoch = routers["d"]["first_epoch"]
    assert earliest_epoch <= epoch <= time.time() // 60
    assert output.splitlines()[:-1] == [
        "Renamed router a to z",
        f"Retired router c from epoch {epoch + 1}, because the topology lacks it",
        "Added edge router d with budget 150000",
        "Changed the weight of link z - b from 1 to 4",
        "Removed link b - c",
        "Added link b - d with weight 2",
        "Replaced demands.csv",
    ]
    assert list(routers) == ["z", "b", "c", "d"] and routers["c"]["retired_epoch"] == epoch + 1
    assert (tmp_path / "output/nodes/router-z/node.crt").read_text() == certificate
    assert (tmp_path / "output/demands.csv").read_text() == "source,target,flows\nz,b,5\n"

    assert "unchanged" in run_init(tmp_path, None, "--update").stdout
    result = run_init(tmp_path, None, "--update", "--rename", "z", "c", expected_status=2)
    assert "already has a router named 'c'" in result.stderr
    assert read_routers(tmp_path) == routers
    run_init(tmp_path, "z,b,4 b,c,1 b,d,2", "--update")
    assert "retired_epoch" not in read_routers(tmp_path)["c"]


def test_added_shard_needs_three_hosts(tmp_path):
    run_init(tmp_path, "a,b,1")
    result = run_init(tmp_path, None, "--update", "--add-shard=c3,c4", expected_status=2)
    assert "each shard needs exactly 3" in result.stderr
    result = run_init(tmp_path, None, "--update", "--add-shard=c3,c4,c5")
    assert "Added collector 3 at c3:7415" in result.stdout


@pytest.mark.parametrize(("delay_ms", "timeout_ms"), [(10, 1000), (400, 8000)])
def test_election_timeout_of_etcd_follows_the_path_delay(tmp_path, delay_ms, timeout_ms):
    run_init(tmp_path, "a,b,1", "--path-delay-ms", delay_ms)
    configs = [path.read_text() for path in (tmp_path / "output").rglob("etcd*.y*ml")]
    assert configs and all(f"election-timeout: {timeout_ms}\n" in text for text in configs)
