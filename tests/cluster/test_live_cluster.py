import signal
from threading import Timer

import pytest
from live_cluster import requires_namespaces, start_live_cluster

pytestmark = requires_namespaces


@pytest.fixture
def live_cluster(tmp_path):
    with start_live_cluster(tmp_path, ["a", "b", "c"]) as cluster:
        yield cluster


def check_link_event(cluster, link_state, path, first_port):
    """Sends flows before, while and after the link from a to c changes its state."""
    first_epoch = cluster.get_current_epoch()
    steady_flows = cluster.send_flows(first_port)
    Timer(1, cluster.network.run_ip, ["a", f"link set to-c {link_state}"]).start()
    rerouted_flows = cluster.send_flows(first_port + 1000, seconds=3)
    cluster.network.wait_for_route(path)
    steady_flows |= cluster.send_flows(first_port + 2000)

    epochs = range(first_epoch, cluster.get_current_epoch() + 1)
    reports = [cluster.wait_for_merged_report(epoch) for epoch in epochs]
    recorded_flows = cluster.query_flows(reports)
    assert recorded_flows.keys() == steady_flows.keys() | rerouted_flows.keys()
    assert {port: recorded_flows[port] for port in steady_flows} == steady_flows
    for port, (packet_count, byte_count) in rerouted_flows.items():
        assert recorded_flows[port][0] <= packet_count and recorded_flows[port][1] <= byte_count
    for report in reports:
        assert report["min_coverage"] == 1, report["gaps"]
    return first_epoch


def test_link_events_with_and_without_the_feed_and_lost_capture(live_cluster):
    network = live_cluster.network
    live_cluster.wait_for_full_coverage(["a", "c"])
    first_epoch = check_link_event(live_cluster, "down", ["a", "b", "c"], 10_000)
    live_cluster.wait_for_full_coverage(["a", "b", "c"])
    live_cluster.wait_for_epochs(first_epoch)

    live_cluster.processes["router-b"].send_signal(signal.SIGSTOP)
    first_epoch = live_cluster.get_current_epoch()
    network.run_command("b", "tc", "qdisc", "del", "dev", "to-c", "clsact")
    live_cluster.processes["router-b"].send_signal(signal.SIGCONT)
    gaps = live_cluster.wait_for_epochs(first_epoch)[0]["gaps"]
    assert ("b", "capture_drop") in [(gap["router"], gap["reason"]) for gap in gaps]

    live_cluster.wait_for_full_coverage(["a", "b", "c"])
    with live_cluster.stop_node("feed"):
        check_link_event(live_cluster, "up", ["a", "c"], 20_000)
