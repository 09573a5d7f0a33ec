"""isisd routes over a link that only one end advertises, and may delay the other end for 30 s."""

from cluster_support import wait_until
from igp_network import Segment, get_system_id, start_igp_network
from live_cluster import requires_namespaces
from test_igp_feeds import TIMEOUT_SECONDS, get_current_epoch, wait_for_equal_paths

pytestmark = requires_namespaces

SEGMENTS = [Segment(routers, 10, "level-2-only") for routers in ["ab", "ac", "bc"]]


def list_isis_lines(router):
    lines = ["interface lo", " ip router isis core", " isis passive", "router isis core"]
    lines += [" is-type level-2-only", " lsp-gen-interval 1"]
    return [*lines, f" net 49.0001.{get_system_id(router)}.00"]


def test_no_complete_report_omits_a_link_that_one_end_advertises(tmp_path):
    with start_igp_network(tmp_path, "isis", SEGMENTS, list_isis_lines) as network:
        network.run_ip("a", "link set to-ab down")
        network.start_feed("c")
        wait_for_equal_paths(network, ["acb", "bca"])

        # b originates an LSP for this change, and its next one after the default interval.
        network.run_vtysh("b", "configure terminal", "interface to-bc", "isis metric 11")
        wait_until(
            lambda: "(Metric: 11)" in network.run_vtysh("c", "show isis database detail"),
            TIMEOUT_SECONDS,
        )
        network.run_vtysh("b", "configure terminal", "router isis core", "no lsp-gen-interval")
        network.run_ip("a", "link set to-ab up")
        wait_until(lambda: "ab" in network.list_kernel_paths(), TIMEOUT_SECONDS)
        epoch = get_current_epoch() + 1

        wait_for_equal_paths(network, ["ab", "ba"])
        report = network.read_json("coverage", f"--epoch={epoch}")
        paths = {"".join(path["routers"]) for path in report["paths"]}
        assert "ab" in paths or not report["is_history_complete"]
