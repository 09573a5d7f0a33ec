"""The metrics of summary LSAs decide which border router an area uses."""

from cluster_support import wait_until
from igp_network import Segment, get_loopback, start_igp_network
from live_cluster import requires_namespaces
from test_igp_feeds import TIMEOUT_SECONDS, get_current_epoch, wait_for_equal_paths

pytestmark = requires_namespaces

SEGMENTS = [
    Segment("ab", 10, "0"),
    Segment("ac", 10, "0"),
    Segment("bd", 10, "1"),
    Segment("cd", 20, "1"),
]


def list_ospf_lines(router):
    lines = ["interface lo", f" ip ospf area {int(router == 'd')}", "router ospf"]
    lines += [f" ospf router-id {get_loopback(router)}"]
    lines += [" timers throttle lsa all 1100", " timers throttle spf 0 50 500"]
    return lines + [" area 1 stub no-summary"] * (router != "a")


def test_no_complete_report_omits_the_exit_that_a_default_cost_selects(tmp_path):
    with start_igp_network(tmp_path, "ospf", SEGMENTS, list_ospf_lines) as network:
        network.start_feed("b")
        wait_for_equal_paths(network, ["dba"])

        network.run_vtysh("b", "configure terminal", "router ospf", "area 1 default-cost 100")
        wait_until(lambda: "dca" in network.list_kernel_paths(), TIMEOUT_SECONDS)
        epoch = get_current_epoch() + 1
        wait_until(lambda: get_current_epoch() > epoch, TIMEOUT_SECONDS)

        network.run_vtysh("c", "configure terminal", "router ospf", "area 1 default-cost 100")
        wait_until(lambda: "dba" in network.list_kernel_paths(), TIMEOUT_SECONDS)
        later_option = f"--epoch={get_current_epoch() + 4}"
        wait_until(lambda: network.read_json("coverage", later_option), TIMEOUT_SECONDS, 0.5)
        wait_for_equal_paths(network, ["dba"])
        report = network.read_json("coverage", f"--epoch={epoch}")
        paths = {"".join(path["routers"]) for path in report["paths"]}
        assert "dca" in paths or not report["is_history_complete"]
