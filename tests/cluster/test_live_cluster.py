import signal
from threading import Timer

import pytest
from live_cluster import get_current_epoch, requires_namespaces, start_live_cluster

pytestmark = requires_namespaces


@pytest.fixture
def live_cluster(tmp_path):
    with start_live_cluster(tmp_path, ["a", "b", "c"]) as cluster:
        yield cluster


def test_totals_are_exact_around_a_link_failure_and_lost_capture_is_reported(live_cluster):
    network = live_cluster.network
    live_cluster.wait_for_full_coverage(["a", "c"])
    first_epoch = get_current_epoch()
    steady_flows = live_cluster.send_flows(10_000)

    Timer(1, network.run_ip, ["a", "link set to-c down"]).start()
    rerouted_flows = live_cluster.send_flows(11_000, seconds=3)
    live_cluster.wait_for_full_coverage(["a", "b", "c"])
    steady_flows |= live_cluster.send_flows(12_000)

    recorded_flows = live_cluster.query_flows(live_cluster.wait_for_epochs(first_epoch))
    assert recorded_flows.keys() == steady_flows.keys() | rerouted_flows.keys()
    assert {port: recorded_flows[port] for port in steady_flows} == steady_flows
    for port, (packet_count, byte_count) in rerouted_flows.items():
        assert recorded_flows[port][0] <= packet_count and recorded_flows[port][1] <= byte_count

    live_cluster.processes["router-b"].send_signal(signal.SIGSTOP)
    first_epoch = get_current_epoch()
    network.run_command("b", "tc", "qdisc", "del", "dev", "to-c", "clsact")
    live_cluster.processes["router-b"].send_signal(signal.SIGCONT)
    gaps = live_cluster.wait_for_epochs(first_epoch)[0]["gaps"]
    assert ("b", "capture_drop") in [(gap["router"], gap["reason"]) for gap in gaps]
