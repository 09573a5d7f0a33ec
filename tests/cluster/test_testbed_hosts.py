"""A prepared run on several hosts, which are loopback addresses here."""

import json
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace

import pytest
from cluster_support import (
    PROGRAM,
    REPOSITORY,
    append_table,
    generate_scenario,
    remove_etcd_data,
    run_flowstitch,
    wait_until,
)

RESULT_FILE_NAME = "host-result.cbor.zst"
SITES = ["east", "west", "north"]
SERVER_HOSTS = [f"127.0.1.{number}" for number in range(1, 7)]
ROUTER_HOSTS = [f"127.0.2.{number}" for number in range(1, 4)]
OBSERVER_HOST = ROUTER_HOSTS[-1]
STARTUP_SECONDS = 25
FLOW_COUNT = 12_000


def write_hosts(directory, rows=None):
    """Two shards. Each site has two server hosts, of which the first also runs a controller."""
    rows = rows or [
        *(
            (host, SITES[index // 2], "collector" if index % 2 else "collector controller")
            for index, host in enumerate(SERVER_HOSTS)
        ),
        *((host, site, "routers") for host, site in zip(ROUTER_HOSTS, SITES)),
    ]
    path = directory / "hosts.csv"
    path.write_text("host,site,roles\n" + "".join(",".join(row) + "\n" for row in rows))
    return path


@contextmanager
def start_worker(scenario_path, directory, host, start_time):
    paths = ["--output", directory / "results" / host, "--data-directory", directory / host]
    arguments = ["testbed-worker", scenario_path, "--host", host, "--start-time", start_time]
    with (
        (directory / f"{host}.log").open("w") as log,
        subprocess.Popen([PROGRAM, *map(str, arguments + paths)], stderr=log) as process,
    ):
        try:
            yield process
        finally:
            process.send_signal(signal.SIGTERM)
    remove_etcd_data(directory / host)


def signal_nodes(directory, hosts, signal_number):
    for host in hosts:
        description = json.loads((directory / "results" / host / "cluster.json").read_text())
        process_ids = [node["process_id"] for node in description["nodes"].values()]
        subprocess.run(["kill", f"-{signal_number}", *map(str, process_ids)], check=True)


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """The site east is killed, and later the test itself stops the servers of the site west."""
    directory = tmp_path_factory.mktemp("hosts")
    options = ["--epochs=4", "--epoch-seconds=4", "--skew=1"]
    scenario_path = generate_scenario(directory / "run", *options, routers=12, flows=FLOW_COUNT)
    append_table(scenario_path, "event", at=1, kind="kill", node="site:0", duration=1)
    append_table(scenario_path, "event", at=11, kind="partition", node="site:1", duration=3)
    options = ["--hosts", write_hosts(directory), "--first-port", 14_400]
    options += ["--check-sample=2", "--check-egresses=2", "--external-partitions"]
    run_flowstitch("testbed-prepare", scenario_path, *options, "--clock-error-ms=0")
    start_time = (int(time.time()) + STARTUP_SECONDS) // 4 * 4
    with ExitStack() as stack:
        workers = {
            host: stack.enter_context(start_worker(scenario_path, directory, host, start_time))
            for host in SERVER_HOSTS + ROUTER_HOSTS
        }

        def have_all_finished():
            for host, worker in workers.items():
                assert worker.poll() is None, (directory / f"{host}.log").read_text()
            return len(list(directory.glob(f"results/*/{RESULT_FILE_NAME}"))) == len(workers)

        for offset_seconds, signal_number in [(11, "STOP"), (14, "CONT")]:
            wait_until(lambda: have_all_finished() or time.time() > start_time + offset_seconds)
            signal_nodes(directory, SERVER_HOSTS[2:4], signal_number)

        wait_until(have_all_finished)
    assert [worker.returncode for worker in workers.values()] == [0] * len(workers)
    return SimpleNamespace(directory=directory, scenario_path=scenario_path)


def collect_results(scenario_path, results_directory, output_directory, expected_status=0):
    arguments = ["testbed-collect", scenario_path, results_directory, "--output", output_directory]
    run_flowstitch(*arguments, expected_status=expected_status)
    return json.loads((output_directory / "summary.json").read_text())


def test_results_of_all_hosts_give_one_verdict(run, tmp_path):
    summary = collect_results(run.scenario_path, run.directory / "results", tmp_path)
    assert summary["violations"] == []
    assert {host["host"] for host in summary["hosts"]} == {*SERVER_HOSTS, *ROUTER_HOSTS}
    assert len(summary["epochs"]) == 4
    for epoch in summary["epochs"]:
        assert 2 * epoch["true_flow_count"] == pytest.approx(FLOW_COUNT, rel=0.1)
        assert 0 < epoch["path_checked_flow_count"] < epoch["true_flow_count"]
        assert epoch["missing_flow_count"] < 0.1 * epoch["true_flow_count"]
        assert epoch["flood_flow_count"] == 0
    assert not list(run.directory.glob("results/*/nodes"))


def test_timeline_shows_the_hosts_of_each_role(run, tmp_path):
    summary = collect_results(run.scenario_path, run.directory / "results", tmp_path)
    timeline = summary["epochs"][1]["timeline"]
    saved, merged = timeline["saved"], timeline["merged"]
    assert (saved["node_count"], merged["node_count"]) == (12, 6)
    assert saved["slowest_host"] in ROUTER_HOSTS
    assert 0 < merged["p50_seconds"] <= merged["p90_seconds"] <= merged["max_seconds"]
    usage = timeline["encoded"]["usage"]
    assert [usage[role]["host_count"] for role in ("router", "collector")] == [3, 6]
    assert usage["router"]["cpu_seconds"] > 0
    names = ["computing", "other_roles", "sending", "disk_wait", "steal", "waiting"]
    assert sum(usage["collector"][f"{name}_share"] for name in names) == pytest.approx(1, abs=0.01)
    command = [REPOSITORY / "tools/show_timeline.py", tmp_path / "summary.json", "--epoch=2"]
    table = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    assert f"{saved['slowest_node']} on {saved['slowest_host']}" in table


def test_workers_kill_the_servers_of_the_site_and_make_no_external_partition(run):
    for index, host in enumerate(SERVER_HOSTS):
        (log_path,) = (run.directory / host / "logs").glob("collector-*.log")
        collector_index = int(log_path.stem.split("-")[1])
        assert collector_index % 3 == index // 2
        log = (run.directory / f"{host}.log").read_text()
        assert (f"kill of collector:{collector_index} begins" in log) == (index < 2)
        assert "partition" not in log


def test_routers_are_divided_by_load(run):
    hosts = json.loads((run.scenario_path.parent / "run.json").read_text())["hosts"]
    router_lists = [host["assignment"]["routers"] for host in hosts]
    assert sorted(sum(router_lists, [])) == list(range(12))
    assert [bool(routers) for routers in router_lists] == [False] * 6 + [True] * 3


@pytest.mark.parametrize("host", [SERVER_HOSTS[0], ROUTER_HOSTS[0], OBSERVER_HOST])
def test_missing_result_fails_the_run_and_keeps_the_other_results(run, host, tmp_path):
    shutil.copytree(run.directory / "results", tmp_path / "results")
    (tmp_path / "results" / host / RESULT_FILE_NAME).unlink()
    summary = collect_results(run.scenario_path, tmp_path / "results", tmp_path, expected_status=1)
    expected_violations = [f"host {host} has no result"]
    if host in ROUTER_HOSTS:
        expected_violations.append("the reports and record counts were not checked")
    assert summary["violations"] == expected_violations
    epoch = summary["epochs"][1]
    assert epoch["true_flow_count"] > FLOW_COUNT / 4
    assert epoch["timeline"]["saved"]["node_count"] == 12
    assert (epoch["report_delay_seconds"] is None) == (host == OBSERVER_HOST)
    assert summary["versions"]


def test_truncated_result_is_rejected(run, tmp_path):
    content = (run.directory / "results" / ROUTER_HOSTS[0] / RESULT_FILE_NAME).read_bytes()
    (tmp_path / RESULT_FILE_NAME).write_bytes(content[:-10])
    arguments = ["testbed-collect", run.scenario_path, tmp_path, "--output", tmp_path]
    assert "damaged" in run_flowstitch(*arguments, expected_status=2).stderr


def test_collected_results_are_checked_against_the_scenario(run, tmp_path):
    """The scenario of the verdict has a fault and a budget that the run did not have."""
    directory = shutil.copytree(run.scenario_path.parent, tmp_path / "run")
    router = (directory / "demands.csv").read_text().split()[1].split(",")[0]
    scenario_path = directory / "scenario.toml"
    append_table(scenario_path, "event", at=5, kind="pause", node=f"router:{router}", duration=2)
    (directory / "limits.csv").write_text(f"router,budget\n{router},1\n")
    scenario_path.write_text('budgets = "limits.csv"\n' + scenario_path.read_text())
    summary = collect_results(scenario_path, run.directory / "results", tmp_path, expected_status=1)
    text = "\n".join(summary["violations"])
    assert f"no gap for the pause of router:{router}" in text
    assert "exceed its budget of 1" in text


@pytest.mark.parametrize(
    "rows, expected_text",
    [
        ([("a", "x", "routers"), ("a", "x", "collector")], "host a is listed twice"),
        ([("a", "x", "switch")], "role switch is not"),
        ([("a", "x", "collector controller routers")], "three collectors per shard"),
        ([(host, host, "collector controller") for host in "abc"], "the role routers"),
        ([(host, "x", "Collector controller routers") for host in "abc"], "over three sites"),
    ],
)
def test_invalid_hosts_table_is_rejected(rows, expected_text, tmp_path):
    scenario_path = generate_scenario(tmp_path)
    append_table(scenario_path, "event", at=1, kind="pause", node="site:2", duration=1)
    arguments = ["testbed-prepare", scenario_path, "--hosts", write_hosts(tmp_path, rows)]
    assert expected_text in run_flowstitch(*arguments, expected_status=2).stderr
    assert not (tmp_path / "deployment").exists()


def test_site_faults_on_one_host_concern_one_replica_of_each_shard(tmp_path):
    scenario_path = generate_scenario(tmp_path, "--epochs=3", "--epoch-seconds=4")
    for site_index, kind in enumerate(["kill", "pause", "partition"]):
        node = f"site:{site_index}"
        append_table(
            scenario_path, "event", at=1 + 4 * site_index, kind=kind, node=node, duration=1
        )
    log = run_flowstitch(
        "testbed", scenario_path, "--output", tmp_path / "run", "--shards=2"
    ).stderr
    remove_etcd_data(tmp_path / "run")
    assert log.count(" begins\n") == 3 * 4
    for node in ["collector:1", "collector:4", "controller:1", "etcd:1"]:
        assert f"pause of {node} begins" in log
