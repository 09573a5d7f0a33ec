"""Upgrades a running cluster node by node. FLOWSTITCH_OLD is the program of release 0.6.0."""

import os
import shutil
import subprocess
from contextlib import ExitStack

import live_cluster
import pytest
import test_restores
from cluster_support import PROGRAM
from live_network import LiveNetwork, poll_until
from test_restores import COLLECTORS, RestoredCluster

OLD_PROGRAM = os.environ.get("FLOWSTITCH_OLD")
pytestmark = [
    live_cluster.requires_namespaces,
    pytest.mark.skipif(not OLD_PROGRAM, reason="needs FLOWSTITCH_OLD"),
]


class UpgradedCluster(RestoredCluster):
    def write_input(self, option, lines):
        """Release 0.6.0 knows no scrubber."""
        return super().write_input(option, [line for line in lines if "scrubber" not in line])


def change_budget(cluster, former_budget, budget):
    path = cluster.directory / "deployment/deployment.toml"
    path.write_text(path.read_text().replace(f"= {former_budget}\n", f"= {budget}\n"))


def wait_for_budget(cluster, budget):
    def has_budget():
        try:
            status = cluster.read_status()
        except subprocess.CalledProcessError:
            return False
        routers = (status["controller"] or {}).get("routers", [])
        return (
            {router["record_budget"] for router in routers} == {budget}
            and status["deployment"]["reporting_node_count"] == test_restores.NODE_COUNT
            and all(replica["state"] == "healthy" for replica in status["replicas"])
        )

    poll_until(has_budget)


def restart_node(cluster, name, program):
    cluster.commands[name] = [
        program if part == OLD_PROGRAM else part for part in cluster.commands[name]
    ]
    with cluster.stop_node(name):
        pass


@pytest.mark.parametrize("steps", [[], ["publish"], ["copy"], ["publish", "copy"]], ids=str)
def test_cluster_keeps_its_files_and_publishes_during_the_upgrade(tmp_path, monkeypatch, steps):
    for module in (live_cluster, test_restores):
        monkeypatch.setattr(module, "PROGRAM", OLD_PROGRAM)
    with ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, tmp_path / "etcd/data", ignore_errors=True)
        network = LiveNetwork(cleanup, tmp_path)
        network.create_hosts(["a", "c"], [("a", "c")])
        cluster = UpgradedCluster(network, tmp_path, epoch_seconds=1)
        cluster.start_all_nodes()
        token_path = tmp_path / "analyst.token"
        token_path.write_text(cluster.run_client("token", "create", "analyst"))
        names = [*COLLECTORS, "controller-0", "router-a", "router-c"]
        budget = 150_000
        for step in steps:
            change_budget(cluster, budget, budget := budget + 1)
            if step == "publish":
                cluster.run_client("publish")
            else:
                for name in names:
                    for file_name in ("deployment.toml", "access.toml"):
                        path = tmp_path / "deployment" / file_name
                        shutil.copy(path, cluster.get_host_directory(name))
                    restart_node(cluster, name, OLD_PROGRAM)
            wait_for_budget(cluster, budget)

        monkeypatch.setattr(live_cluster, "PROGRAM", PROGRAM)
        for name in names:
            restart_node(cluster, name, PROGRAM)
            wait_for_budget(cluster, budget)
            if name in ("collector-0", "router-a"):  # The remaining nodes run release 0.6.0.
                change_budget(cluster, budget, budget := budget + 1)
                cluster.run_client("rotate-key")
                cluster.run_client("publish")
                wait_for_budget(cluster, budget)
        poll_until(lambda: cluster.list_nodes_behind() == ["feed-0"])  # No feed runs.
        assert all(cluster.is_token_accepted(token_path, index) for index in range(3))
        paths = [cluster.get_host_directory(name) / "revision" for name in names]
        poll_until(lambda: all(path.exists() for path in paths))
        poll_until(lambda: cluster.read_status()["controller"]["requested_hash_key_id"] == 0)
        cluster.wait_for_recording("ac")
