"""The edge sample during an upgrade. FLOWSTITCH_OLD is the program of release 0.6.0."""

import json
import shutil
import subprocess
import tomllib
from contextlib import ExitStack

import live_cluster
import test_restores
from cluster_support import PROGRAM
from live_network import LiveNetwork, poll_until
from test_revision_upgrade import OLD_PROGRAM, UpgradedCluster, pytestmark, restart_node

__all__ = ["pytestmark"]


def test_former_replicas_copy_samples_and_former_routers_are_gaps(tmp_path, monkeypatch):
    for module in (live_cluster, test_restores):
        monkeypatch.setattr(module, "PROGRAM", OLD_PROGRAM)
    with ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, tmp_path / "etcd/data", ignore_errors=True)
        network = LiveNetwork(cleanup, tmp_path)
        network.create_hosts(["a", "c"], [("a", "c")])
        cluster = UpgradedCluster(network, tmp_path, epoch_seconds=1)
        cluster.start_all_nodes()
        monkeypatch.setattr(live_cluster, "PROGRAM", PROGRAM)
        for name in ("collector-0", "controller-0", "router-a"):
            restart_node(cluster, name, PROGRAM)
        cluster.wait_for_recording("ac")
        epoch = cluster.get_current_epoch() + 2
        poll_until(lambda: cluster.get_current_epoch() > epoch + 1)
        cluster.wait_for_report(lambda report: report["is_final"], f"--epoch={epoch}")
        config = tomllib.loads((tmp_path / "deployment/deployment.toml").read_text())

        def list_gap_routers(collector_index):
            period = [f"--from={epoch}", f"--to={epoch + 1}"]
            url = "--url=https://" + config["collector"][collector_index]["api_address"]
            try:
                answer = cluster.run_client("query", "--sampled", "--format=json", url, *period)
            except subprocess.CalledProcessError:
                return None
            return [gap["router"] for gap in json.loads(answer)["summary"]["sample"]["gaps"]]

        for index in range(3):
            if index > 0:
                restart_node(cluster, f"collector-{index}", PROGRAM)
            poll_until(lambda: list_gap_routers(index) == ["c"])
