"""The testbed itself: its input checks, its cleanup and its workers."""

import json
import signal
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

import pytest
from cluster_support import (
    Cluster,
    append_table,
    generate_scenario,
    run_flowstitch,
    start_cluster,
    start_testbed,
    wait_until,
)


def is_process_alive(process_id):
    try:
        return "zombie" not in Path(f"/proc/{process_id}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False


def get_rejection(scenario_path, output_directory):
    arguments = ["testbed", scenario_path, "--output", output_directory]
    return run_flowstitch(*arguments, expected_status=2).stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_testbed(signal_number, tmp_path):
    scenario_path = generate_scenario(tmp_path, "--epoch-seconds=2", routers=4)
    append_table(scenario_path, "event", at=0, kind="pause", node="collector:0", duration=5)
    with start_cluster(scenario_path, tmp_path / "run") as cluster:
        nodes = cluster.description["nodes"]
        process_ids = [node["process_id"] for node in nodes.values()]
        assert sum(map(is_process_alive, process_ids)) == 4 + 3 * 3 + 1
        status_path = Path(f"/proc/{nodes['collector:0']['process_id']}/status")
        wait_until(lambda: "stopped" in status_path.read_text())
        cluster.process.send_signal(signal_number)
        assert cluster.process.wait(timeout=30) != 0
        wait_until(lambda: not any(map(is_process_alive, process_ids)), timeout_seconds=10)


def test_workers_share_one_deployment(tmp_path):
    scenario_path = generate_scenario(tmp_path, "--epochs=1")
    scenario = tomllib.loads(scenario_path.read_text())
    # No other test uses this address, and the kernel assigns none of init's ports to a client.
    server_host = "127.0.3.1"
    hosts = ",".join([server_host] * 3)
    run_flowstitch(
        "init",
        f"--topology={tmp_path / 'links.csv'}",
        f"--output={tmp_path / 'deployment'}",
        f"--budget={scenario['record_budget']}",
        f"--epoch-seconds={scenario['epoch_seconds']}",
        f"--collectors={hosts}",
        f"--controllers={hosts}",
    )
    config_path = tmp_path / "deployment/deployment.toml"
    options = ["--config", config_path, "--worker-count=2", "--start-time", time.time() + 15]
    with ExitStack() as stack:
        processes = {}
        for index, host in enumerate([server_host, "none"]):
            directory = tmp_path / f"worker{index}"
            arguments = [*options, "--worker-index", index, "--host", host]
            arguments += ["--check-sample", 1 + 3 * index]
            processes[directory] = stack.enter_context(
                start_testbed(scenario_path, directory, *arguments)
            )
        workers = [Cluster(process, directory) for directory, process in processes.items()]
        assert [len(worker.description["nodes"]) for worker in workers] == [14, 4]
        for worker in workers:
            summary = worker.wait_for_summary()
            assert (summary["violations"], summary["worst_missing_flow_share"]) == ([], 0)
            flow_count = summary["epochs"][0]["true_flow_count"] * summary["sample_divisor"]
            assert flow_count == pytest.approx(4000, rel=0.15)


@pytest.mark.parametrize("family", ["hierarchy", "mesh", "rings", "dense"])
@pytest.mark.parametrize("router_count", [2, 5, 60])
def test_generated_network_is_connected_and_reproducible(family, router_count, tmp_path):
    for name in ("first", "second"):
        generate_scenario(tmp_path / name, "--family", family, "--faults=3", routers=router_count)
    for path in (tmp_path / "first").iterdir():
        assert path.read_text() == (tmp_path / "second" / path.name).read_text()
    output = run_flowstitch("topology", tmp_path / "first/links.csv", "--format", "json").stdout
    assert json.loads(output)["router_count"] == router_count
    assert json.loads(output)["component_count"] == 1
    demands = (tmp_path / "first/demands.csv").read_text().split()[1:]
    assert sum(int(line.split(",")[2]) for line in demands) == 4000


@pytest.mark.parametrize(
    "event, expected_text",
    [
        ({"kind": "reboot"}, "`kind` must be link_down"),
        ({"kind": "kill", "node": "collector:0"}, "`duration` is required"),
        ({"kind": "kill", "node": "collector:3", "duration": 1}, "that role has 3 nodes"),
        ({"kind": "kill", "node": "switch:1", "duration": 1}, "`node` must be router:NAME"),
        ({"kind": "pause", "node": "router:x", "duration": 1}, 'names router "x"'),
        ({"kind": "pause", "node": "feed", "duration": -1}, "`duration` must be a number from 0"),
        ({"kind": "pause", "node": "feed", "length": 1}, "`length` is not a known key"),
        ({"kind": "link_up", "source": "site0-edge0", "target": "site1-edge0"}, "has no link"),
    ],
)
def test_invalid_event_is_rejected(event, expected_text, tmp_path):
    scenario_path = generate_scenario(tmp_path)
    append_table(scenario_path, "event", at=1, **event)
    assert expected_text in get_rejection(scenario_path, tmp_path / "run")


@pytest.mark.parametrize(
    "table_name, setting, expected_text",
    [
        ("traffic", "detour_share = 1.5", "`detour_share` must be a number from 0 to 1"),
        ("network", "path_delay_ms = 4000", "`path_delay_ms` must be a number from 0 to 800"),
        ("network", "convergence_seconds = [2, 1]", "`convergence_seconds` must be [min, max]"),
        ("network", 'feed_time_error_seconds = "1"', "`feed_time_error_seconds` must be a number"),
    ],
)
def test_invalid_setting_is_rejected(table_name, setting, expected_text, tmp_path):
    scenario_path = generate_scenario(tmp_path)
    header = f"[{table_name}]\n"
    scenario_path.write_text(scenario_path.read_text().replace(header, f"{header}{setting}\n"))
    assert expected_text in get_rejection(scenario_path, tmp_path / "run")


def test_local_share_confines_flows_to_their_site(tmp_path):
    generate_scenario(tmp_path, "--local-share=1", routers=30)
    demands = [line.split(",") for line in (tmp_path / "demands.csv").read_text().split()[1:]]
    assert sum(int(flow_count) for _, _, flow_count in demands) == 4000
    assert all(source.split("-")[0] == target.split("-")[0] for source, target, _ in demands)


def test_scenario_for_a_topology_file_keeps_its_router_names(tmp_path):
    topology_path = tmp_path / "input.csv"
    topology_path.write_text('source,target,weight\n"a ""1""",b\\2,1\n')
    options = ["--topology", topology_path, "--flows=10", "--link-changes=1", "--output", tmp_path]
    run_flowstitch("generate", *options)
    event = tomllib.loads((tmp_path / "scenario.toml").read_text())["event"][0]
    assert {event["source"], event["target"]} == {'a "1"', "b\\2"}
    topology_path.write_text("source,target,weight\na,b,1\nc,d,1\n")
    assert "has 2 components" in run_flowstitch("generate", *options, expected_status=2).stderr


def test_foreign_files_in_the_output_directory_are_kept(tmp_path):
    (tmp_path / "logs").mkdir()
    assert "not from a testbed run" in get_rejection(generate_scenario(tmp_path), tmp_path)
    assert (tmp_path / "logs").is_dir()


def test_output_directory_of_a_running_testbed_is_refused(cluster, tmp_path):
    message = get_rejection(generate_scenario(tmp_path), cluster.output_directory)
    assert "another testbed is running" in message
