"""Compares the paths of reports with the kernels' routes, on FRR routers with several feeds."""

import time

from cluster_support import wait_until
from igp_network import EPOCH_SECONDS, Segment, get_loopback, get_system_id, start_igp_network
from live_cluster import requires_namespaces

pytestmark = requires_namespaces

TIMEOUT_SECONDS = 120
# The feed saves a history 3 s after its epoch.
REPORT_DELAY_EPOCHS = 4


def get_current_epoch():
    return int(time.time()) // EPOCH_SECONDS


def read_recent_report(network):
    return network.read_json("coverage", f"--epoch={get_current_epoch() - REPORT_DELAY_EPOCHS}")


def wait_for_equal_paths(network, required_paths, is_compared=lambda path: True):
    """Waits until a complete report lists the kernels' paths, which include `required_paths`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        report = read_recent_report(network)
        listed = {"".join(path["routers"]) for path in report.get("paths", [])}
        listed = {path for path in listed if len(path) > 1 and is_compared(path)}
        expected = set(filter(is_compared, network.list_kernel_paths()))
        if report.get("is_history_complete") and listed == expected >= set(required_paths):
            return expected
        assert time.monotonic() < deadline, (
            f"{report.get('incomplete_history_reason')}; only listed: {listed - expected}; "
            f"only routed: {expected - listed}; not routed: {set(required_paths) - expected}"
        )
        time.sleep(0.5)


def assert_no_gap_after_kill(network, feed):
    first_epoch = get_current_epoch() - REPORT_DELAY_EPOCHS
    feed.kill()
    for epoch in range(first_epoch, get_current_epoch() + 3):
        wait_until(
            lambda: network.read_json("coverage", f"--epoch={epoch}").get("is_history_complete"),
            TIMEOUT_SECONDS,
            poll_seconds=0.5,
        )


def read_planned_event_count(network):
    versions = (network.read_json("status").get("controller") or {}).get("versions")
    return versions[-1]["link_event_count"] if versions else None


# a and b join area 1 to the backbone, and c and d the totally stubby area 2.
OSPF_SEGMENTS = [
    Segment("abc", 10, "0"),
    Segment("ad", 30, "0"),
    Segment("bd", 20, "0"),
    Segment("cd", 10, "0"),
    Segment("ae", 50, "1"),
    Segment("ef", 50, "1"),
    Segment("bf", 5, "1"),
    Segment("af", 200, "1"),
    Segment("cg", 10, "2"),
    Segment("gh", 10, "2"),
    Segment("dh", 25, "2"),
]
OSPF_LOOPBACK_AREAS = {"a": 0, "b": 1, "c": 0, "d": 0, "e": 1, "f": 1, "g": 2, "h": 2}


def list_ospf_lines(router):
    lines = ["interface lo", f" ip ospf area {OSPF_LOOPBACK_AREAS[router]}", "router ospf"]
    lines += [f" ospf router-id {get_loopback(router)}"]
    lines += [" timers throttle lsa all 1100", " timers throttle spf 0 50 500"]
    return lines + [" area 2 stub no-summary"] * (router in "cdgh")


def test_ospf_areas(tmp_path):
    with start_igp_network(tmp_path, "ospf", OSPF_SEGMENTS, list_ospf_lines) as network:
        feeds = {router: network.start_feed(router) for router in "ab"}

        def get_reason():
            return read_recent_report(network).get("incomplete_history_reason") or ""

        wait_until(lambda: "no topology feed observes" in get_reason(), TIMEOUT_SECONDS, 0.5)
        network.start_feed("g")
        # Routes within an area win although they are longer, and area 2 takes its nearest exit.
        wait_for_equal_paths(network, ["aefb", "hgcd", "eacgh"])
        assert_no_gap_after_kill(network, feeds["b"])

        network.run_ip("e", "link set to-ef down")
        wait_for_equal_paths(network, ["afb", "eaf"])
        network.fail_router("c")
        paths = wait_for_equal_paths(network, ["ghdbf", "eadhg"])
        assert not any("c" in path for path in paths)


# a and b are in both levels, e and f only in level 1, and the others only in level 2.
ISIS_SEGMENTS = [
    Segment("acd", 100_000, "level-2-only"),
    Segment("bc", 100_000, "level-2-only"),
    Segment("bd", 100_000, "level-2-only"),
    Segment("cg", 70_000, "level-2-only"),
    Segment("dg", 90_000, "level-2-only"),
    Segment("ae", 10, "level-1"),
    Segment("ef", 300_000, "level-1"),
    Segment("bf", 10, "level-1"),
]


def list_isis_lines(router):
    is_type = "level-1-2" if router in "ab" else "level-1" if router in "ef" else "level-2-only"
    area = "49.0001" if router in "abef" else "49.0002"
    # The database shows 14 characters of a hostname.
    lines = [f"hostname backbone-router-{router}", "interface lo", " ip router isis core"]
    lines += [" isis passive", "router isis core", f" is-type {is_type}"]
    lines += [" lsp-gen-interval 1", " lsp-mtu 256", f" net {area}.{get_system_id(router)}.00"]
    return lines


def is_routed_by_frr(path):
    """FRR 8.4 does not advertise the prefixes of level 1 in level 2."""
    return path[0] in "abef" or path[-1] not in "ef"


def test_isis_levels(tmp_path):
    with start_igp_network(tmp_path, "isis", ISIS_SEGMENTS, list_isis_lines) as network:
        for number in range(40):
            network.run_ip("c", f"address add 10.254.0.{number}/32 dev lo")
        feeds = {router: network.start_feed(router) for router in "ab"}
        wait_for_equal_paths(network, ["aefb", "eacg", "gcb", "cd"], is_routed_by_frr)
        database = network.run_vtysh("a", "show isis database detail")
        assert ".00-01 " in database and "(Metric: 300000)" in database
        assert_no_gap_after_kill(network, feeds["b"])

        event_count = wait_until(lambda: read_planned_event_count(network), TIMEOUT_SECONDS, 0.5)
        network.run_vtysh("c", "configure terminal", "router isis core", "set-overload-bit")
        paths = wait_for_equal_paths(network, ["eadg", "gc", "cb"], is_routed_by_frr)
        assert not any("c" in path[1:-1] for path in paths)
        wait_until(lambda: read_planned_event_count(network) != event_count, TIMEOUT_SECONDS, 0.5)

        network.run_vtysh("c", "configure terminal", "router isis core", "no set-overload-bit")
        network.run_ip("b", "link set to-bc down")
        wait_for_equal_paths(network, ["bdc", "eacg"], is_routed_by_frr)
        network.fail_router("c")
        paths = wait_for_equal_paths(network, ["eadg"], is_routed_by_frr)
        assert not any("c" in path for path in paths)
