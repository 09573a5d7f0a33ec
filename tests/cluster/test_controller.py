"""Draining, key rotation, failover and fencing on real processes, with etcd."""

import collections
import os
import signal
import time

from cluster_support import append_table, generate_scenario, start_cluster, wait_until


def get_controller_status(cluster):
    return cluster.get_json("/v1/status")["controller"]


def list_versions(cluster):
    return cluster.get_json("/v1/versions", **{"from": "1h"})["versions"]


def find_sent_timeline(cluster, cause):
    """The timeline of the first version with `cause`, once it is both committed and sent."""
    timeline = next(row for row in list_versions(cluster) if row["cause"] == cause)["timeline"]
    return timeline["committed_seconds"] and timeline["sent_seconds"] and timeline


def wait_for_traffic(cluster):
    wait_until(lambda: time.time() * 1e6 > cluster.description["start_us"])


def test_drain_key_rotation_and_failover_miss_no_flow(tmp_path):
    options = ["--epochs", 8, "--epoch-seconds", 3, "--budget", 4000]
    with start_cluster(generate_scenario(tmp_path, *options), tmp_path / "run") as cluster:
        wait_for_traffic(cluster)
        first_status = get_controller_status(cluster)
        router = first_status["routers"][0]["router"]
        assert cluster.run_client("drain", router) == f"{router} is drained\n"
        timeline = wait_until(lambda: find_sent_timeline(cluster, "drain"))
        # A version may be sent during its commit.
        later_seconds = min(timeline["committed_seconds"], timeline["sent_seconds"])
        assert 0 < timeline["solved_seconds"] <= later_seconds
        delivered = wait_until(lambda: get_controller_status(cluster)["last_timeline"])["delivered"]
        assert 0 < delivered["p50_seconds"] <= delivered["p90_seconds"] <= delivered["max_seconds"]
        assert delivered["slowest_router"] in [row["router"] for row in first_status["routers"]]
        cluster.run_client("drain", "no-such-router", expected_status=2)

        leader = cluster.description["nodes"][f"controller:{first_status['leader_index']}"]
        os.kill(leader["process_id"], signal.SIGSTOP)
        try:
            wait_until(
                lambda: get_controller_status(cluster)["leader_term"] > first_status["leader_term"]
            )
        finally:
            os.kill(leader["process_id"], signal.SIGCONT)
        assert "hash key 2" in cluster.run_client("rotate-key")

        summary = cluster.wait_for_summary()
        assert summary["violations"] == []
        assert summary["worst_missing_flow_share"] == 0
        last_epoch = summary["epochs"][-1]["epoch"]
        rotation = next(filter(None, (row["next_hash_key"] for row in list_versions(cluster))))
        assert rotation["id"] == 2 and rotation["first_epoch"] <= last_epoch
        epochs = {row["epoch"] for row in cluster.read_dump("records") if row["router"] == router}
        assert cluster.first_epoch in epochs and last_epoch not in epochs
        assert cluster.run_client("drain", router, "--return") == f"{router} is active\n"


def test_fence_restores_coverage_while_router_is_down(tmp_path):
    options = ["--epochs", 10, "--epoch-seconds", 2, "--budget", 4000]
    scenario_path = generate_scenario(tmp_path, *options)
    router = (tmp_path / "links.csv").read_text().splitlines()[1].split(",")[0]
    append_table(
        scenario_path, "event", at=1.0, kind="kill", node=f"router:{router}", duration=18.0
    )
    with start_cluster(scenario_path, tmp_path / "run") as cluster:
        summary = cluster.wait_for_summary()
        assert summary["violations"] == []
        missing_counts = [epoch["missing_flow_count"] for epoch in summary["epochs"]]
        assert min(missing_counts[:4]) > 0
        assert missing_counts[-2] == 0
        wait_until(lambda: get_controller_status(cluster)["versions"][-1]["cause"] == "return")


def test_routers_that_were_cut_off_save_exactly_the_ranges_that_did_not_move(tmp_path):
    options = ["--epochs", 12, "--epoch-seconds", 2, "--budget", 4000]
    scenario_path = generate_scenario(tmp_path, *options)
    edges = [f"edge{index}" for index in range(6)]
    links = [f"core{core},{edge},1" for core in range(3) for edge in edges]
    demands = [f"{source},{target},200" for source in edges for target in edges if source != target]
    (tmp_path / "links.csv").write_text("\n".join(["source,target,weight", *links]))
    (tmp_path / "demands.csv").write_text("\n".join(["source,target,flows", *demands]))
    # The path from edge0 through core0 to edge1 can gain no other owner.
    for router in ["core0", "edge0", "edge1"]:
        append_table(
            scenario_path, "event", at=1.0, kind="partition", node=f"router:{router}", duration=19.0
        )
    with start_cluster(scenario_path, tmp_path / "run") as cluster:
        summary = cluster.wait_for_summary()
        assert summary["violations"] == []
        assert summary["worst_missing_flow_share"] == 0
        fence = next(row for row in list_versions(cluster) if row["cause"] == "fence")
        assert "core0" in fence["fenced_routers"]
        records = [row for row in cluster.read_dump("records") if row["router"] == "core0"]
        counts = collections.Counter(row["epoch"] - cluster.first_epoch for row in records)
        assert 0 < counts[8] < 0.8 * counts[1]


def test_shard_without_a_quorum_delays_no_version_and_later_lists_each(tmp_path):
    scenario_path = generate_scenario(tmp_path, "--epochs", 10, "--epoch-seconds", 2)
    for index in range(3, 6):
        append_table(
            scenario_path, "event", at=1.0, kind="kill", node=f"collector:{index}", duration=14.0
        )
    # The next leader does not know of the versions that the first one could not save.
    append_table(
        scenario_path, "event", at=13.0, kind="kill", node="controller:leader", duration=1.0
    )
    source, target = (tmp_path / "links.csv").read_text().splitlines()[1].split(",")[:2]
    for at, kind in [(2.0, "link_down"), (4.0, "link_up"), (6.0, "link_down")]:
        append_table(scenario_path, "event", at=at, kind=kind, source=source, target=target)
    with start_cluster(scenario_path, tmp_path / "run", "--shards", 2) as cluster:
        assert cluster.wait_for_summary()["violations"] == []
        versions = list_versions(cluster)
        answer = next(row for row in versions if row["link_event_count"] > 0)
        assert answer["send_us"] < cluster.description["start_us"] + 15e6
        listed = cluster.get_json("/v1/versions", collector_index=3, **{"from": "1h"})["versions"]
        assert {row["version"] for row in listed} >= {row["version"] for row in versions}


def test_status_states_what_the_objective_costs_on_a_tight_network(tmp_path):
    options = ["--family=rings", "--budget=600", "--epochs=4"]
    scenario_path = generate_scenario(tmp_path, *options, routers=16, flows=8000)
    with start_cluster(scenario_path, tmp_path / "run") as cluster:
        wait_until(lambda: (get_controller_status(cluster) or {}).get("alternatives"))
        alternatives = get_controller_status(cluster)["alternatives"]
        text = cluster.run_client("status")
    assert 0.5 < alternatives["total_coverage"] <= alternatives["total_coverage_with_cap_0"] < 1
    assert "the worst path costs" in text
    assert "--allow-overlap reaches" in text


def test_lease_that_etcd_has_lengthened_is_revoked(tmp_path):
    scenario_path = generate_scenario(tmp_path, "--epochs", 2, "--epoch-seconds", 4, flows=100)
    # etcd then has an election timeout of 8 s, and grants no lease below 12 s.
    text = scenario_path.read_text().replace("[network]\n", "[network]\npath_delay_ms = 400\n")
    scenario_path.write_text(text)
    with start_cluster(scenario_path, tmp_path / "run") as cluster:
        status = wait_until(lambda: get_controller_status(cluster))
        leader = cluster.description["nodes"][f"controller:{status['leader_index']}"]
        os.kill(leader["process_id"], signal.SIGSTOP)
        try:
            wait_until(
                lambda: get_controller_status(cluster)["leader_term"] > status["leader_term"]
            )
        finally:
            os.kill(leader["process_id"], signal.SIGCONT)
        logs = [path.read_text() for path in tmp_path.glob("run/logs/controller-*.log")]
        assert any("revoking a lease of 12 s" in log for log in logs)
