"""Follows the procedures of docs/deployment.md on a live cluster."""

import json
import shutil

from cluster_support import wait_until
from live_cluster import requires_namespaces, start_live_cluster


def has_no_router_gap(report):
    return all(gap["router"] is None for gap in report["gaps"])


def wait_for_replicas(cluster):
    def read_statuses():
        return json.loads(cluster.run_client("status", "--format=json"))["replicas"]

    wait_until(lambda: all(status["state"] == "healthy" for status in read_statuses()), 60)


@requires_namespaces
def test_adding_a_router_renewing_certificates_and_replacing_a_collector_lose_nothing(tmp_path):
    with start_live_cluster(tmp_path, ["a", "b"]) as cluster:
        cluster.network.wait_for_route(["a", "c"])
        cluster.wait_for_report(has_no_router_gap)
        first_epoch = cluster.get_current_epoch()
        flows = cluster.send_flows(10_000)
        reports = cluster.wait_for_epochs(first_epoch, has_no_router_gap)
        assert cluster.query_flows(reports) == flows  # Router c is not deployed, so it is external.

        cluster.write_inputs(["a", "b", "c"], [("a", "b"), ("b", "c")])
        cluster.run_init("--update", cluster.topology_option)
        cluster.run_init("--renew-certificates")
        for name in sorted(cluster.processes):  # The order of a rolling upgrade.
            with cluster.stop_node(name):
                if name == "collector-0":
                    shutil.rmtree(tmp_path / name / "data")
            wait_for_replicas(cluster)
        cluster.start_router("c")

        cluster.wait_for_full_coverage(["a", "c"])
        first_epoch = cluster.get_current_epoch()
        flows |= cluster.send_flows(11_000)
        reports += cluster.wait_for_epochs(first_epoch)
        with cluster.stop_node("collector-1"):
            assert cluster.query_flows(reports) == flows
