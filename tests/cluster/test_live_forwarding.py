"""Sends flows over unusual routes, and checks their counters and the coverage claims.

    client -- a -- b -- c -- server        b also has a scrubber.
              |         |                  a has VXLAN tunnels to c, through b, and to d, through e.
              e ------- d                  The client has one to c.

Programs handle two more tunnels: from the client to a, which is the TCP client, and from a to the
server, which sends nothing back.

Each case has its own destination, which stands for a customer, and its own epochs.
"""

import json
import signal
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass

import pytest
from live_cluster import TRAFFIC_COMMAND, LiveCluster, requires_namespaces
from live_network import CLIENT_ADDRESS, SERVER_ADDRESS, LiveNetwork, poll_until

pytestmark = requires_namespaces

ROUTERS = ["a", "b", "c", "d", "e"]
LINKS = list(zip(ROUTERS, ROUTERS[1:] + ROUTERS[:1]))
EPOCH_SECONDS = 2
FLOW_COUNT = 60
PACKETS_PER_FLOW = 3
VXLAN_PORT = 4789
CUSTOMER_VXLAN_PORT = 4790
PROGRAM_TUNNEL_PORT = 1194
# Merge cannot tell whether two parts this close in time share a packet.
GUARD_SECONDS = 0.3


@dataclass
class Case:
    # Lines of "ROUTER COMMAND", in which DST is the destination. Other packets take a-b-c.
    commands: str = ""
    packet_bytes: int = 100
    ttl: int = 64
    ttl_step: int = 0
    discarding_router: str | None = None
    is_exact: bool = True
    uses_known_links: bool = True


SCRUBBER_ROUTE = "b ip rule add to DST iif to-a table 7\nb ip route add DST via 10.3.0.2 table 7"
SOURCE_REWRITE = "b nft add rule ip t rewrite ip daddr DST oifname {} ip saddr set 10.8.0.2"
CASES = {
    "shortest_path": Case(),
    "policy_route": Case("a ip rule add to DST table 7\na ip route add DST via 10.0.4.1 table 7"),
    "scrubber": Case(SCRUBBER_ROUTE),
    "scrubber_after_nat": Case(f"{SCRUBBER_ROUTE}\n{SOURCE_REWRITE.format('to-scrubber')}"),
    "scrubber_before_nat": Case(f"{SCRUBBER_ROUTE}\n{SOURCE_REWRITE.format('to-c')}"),
    "scrubber_with_fragments": Case(
        f"{SCRUBBER_ROUTE}\nscrubber ip route add DST via 10.3.0.1 mtu 1280", packet_bytes=1500
    ),
    "blackhole": Case("c ip route add blackhole DST", discarding_router="c"),
    "firewall": Case("c nft add rule ip t forward ip daddr DST drop", discarding_router="c"),
    "unanswered_arp": Case("c ip route add DST via 10.2.0.9", discarding_router="c"),
    "consumed": Case("b ip address add DST dev lo", discarding_router="b"),
    "ttl_expiry": Case(ttl=2, discarding_router="b"),
    "fragmented_inside": Case(
        "b ip route add DST via 10.0.1.2 mtu 1280", packet_bytes=1500, is_exact=False
    ),
    "fragmented_outside": Case(packet_bytes=2000),
    "vxlan_link": Case("a ip route add DST via 10.4.1.2"),
    "vxlan_external": Case("a ip route add DST via 10.4.2.2"),
    "vxlan_external_with_nat": Case(
        "a ip route add DST via 10.4.2.2\nc nft add rule ip t nat ip daddr DST snat to 10.8.0.1"
    ),
    "vxlan_external_with_fragments": Case(
        "a ip route add DST via 10.4.2.2 mtu 1400", packet_bytes=1500
    ),
    "vxlan_customer": Case(f"client ip route add DST via 10.5.0.1 src {CLIENT_ADDRESS}"),
    "program_tcp_client": Case(f"client ip route add DST dev to-tcp src {CLIENT_ADDRESS}"),
    "program_udp_sender": Case("a ip route add DST dev to-udp"),
    "vxlan_unknown_link": Case("a ip route add DST via 10.4.3.2", uses_known_links=False),
    "alternating_ttl": Case(ttl_step=30),
    # The identifications of any case may pass 0, which identifies no packet.
    "alternating_ttl_with_identification_0": Case(
        "client nft add rule ip t rewrite ip daddr DST ip ttl 34 ip id set 0", ttl_step=30
    ),
    "transit_nat": Case("b nft add rule ip t nat ip daddr DST snat to 10.0.1.1"),
    "alternating_ttl_in_loop": Case(
        "c ip route add DST via 10.0.1.1", ttl=16, ttl_step=2, is_exact=False
    ),
    "two_router_loop": Case("c ip route add DST via 10.0.1.1", ttl=16),
    "three_router_loop": Case("c ip route add DST via 10.4.1.1", ttl=16),
    "five_router_loop": Case(
        "c ip route add DST via 10.0.2.2\nd ip route add DST via 10.0.3.2\n"
        "e ip route add DST via 10.0.4.2",
        ttl=16,
    ),
}
DESTINATIONS = {name: f"10.9.0.{number}" for number, name in enumerate(CASES, 1)}
# The router, interface and remote address of both ends. The last tunnel is not in the topology.
TUNNELS = {
    1: [("a", "to-c", "10.0.1.2"), ("c", "to-a", "10.0.0.1")],
    2: [("a", "to-external", "10.0.1.2"), ("c", "to-external", "10.0.0.1")],
    3: [("a", "to-d", "10.0.3.1"), ("d", "to-a", "10.0.4.2")],
}
COMMON_COMMANDS = f"""a ip route add 10.9.0.0/24 via 10.0.0.2
b ip route add 10.9.0.0/24 via 10.0.1.2
c ip route add 10.9.0.0/24 via 10.2.0.2
d ip route add 10.9.0.0/24 via 10.0.2.1
e ip route add 10.9.0.0/24 via 10.0.3.1
a ip route add 10.0.1.0/24 via 10.0.0.2
c ip route add 10.0.0.0/24 via 10.0.1.1
a ip route add 10.0.3.0/24 via 10.0.4.1
d ip route add 10.0.4.0/24 via 10.0.3.2
c nft add table ip t
c nft add chain ip t forward {{ type filter hook forward priority 0 ; }}
c nft add chain ip t nat {{ type nat hook postrouting priority 100 ; }}
b nft add table ip t
b nft add chain ip t nat {{ type nat hook postrouting priority 100 ; }}
b nft add chain ip t rewrite {{ type filter hook postrouting priority 0 ; }}
client nft add table ip t
client nft add chain ip t rewrite {{ type filter hook postrouting priority 0 ; }}
a ip route add {SERVER_ADDRESS} via 10.0.0.2
b ip route add {SERVER_ADDRESS} via 10.0.1.2
b ip route add 10.1.0.0/24 via 10.0.0.1
c ip route add 10.1.0.0/24 via 10.0.1.1
c ip link add to-customer up type vxlan id 4 remote {CLIENT_ADDRESS} dstport {CUSTOMER_VXLAN_PORT}
c ip address add 10.5.0.1/24 dev to-customer
client ip link add tunnel up type vxlan id 4 remote 10.0.1.2 dstport {CUSTOMER_VXLAN_PORT}
client ip address add 10.5.0.2/24 dev tunnel
scrubber ip route add default via 10.3.0.1"""


def start_program_tunnels(network):
    def start_end(host, interface, mode, address):
        network.run_ip(host, f"tuntap add {interface} mode tun")
        network.run_ip(host, f"link set {interface} up")
        arguments = ["tunnel", interface, mode, address, PROGRAM_TUNNEL_PORT]
        network.start_process(host, mode, *TRAFFIC_COMMAND, *arguments)

    def wait_for_tcp_socket(host, state):
        poll_until(lambda: network.run_command(host, "ss", "-Ht", "state", state))

    start_end("a", "to-udp", "udp-sender", SERVER_ADDRESS)
    start_end("client", "to-tcp", "tcp-server", CLIENT_ADDRESS)
    wait_for_tcp_socket("client", "listening")
    start_end("a", "to-tcp", "tcp-client", CLIENT_ADDRESS)
    wait_for_tcp_socket("a", "established")
    poll_until(lambda: "LOWER_UP" in network.run_ip("a", "link show to-udp"))


def create_network(network):
    network.create_hosts(ROUTERS, LINKS)
    network.add_host("scrubber")
    network.enable_forwarding("scrubber")
    network.connect_hosts("b", "scrubber", "10.3.0")
    # A packet with the identification 0 is identified by its checksum, which offload leaves out.
    network.run_command("client", "ethtool", "-K", "to-a", "tx", "off")
    start_program_tunnels(network)
    lines = COMMON_COMMANDS.splitlines()
    for tunnel_id, ends in TUNNELS.items():
        for number, (router, name, remote) in enumerate(ends, 1):
            options = f"id {tunnel_id} remote {remote} dstport {VXLAN_PORT}"
            lines += [
                f"{router} ip link add {name} up type vxlan {options}",
                f"{router} ip address add 10.4.{tunnel_id}.{number}/24 dev {name}",
            ]
    for name, case in CASES.items():
        lines += case.commands.replace("DST", DESTINATIONS[name]).splitlines()
    for line in lines:
        network.run_command(*line.split())


def send_case(cluster, name):
    """Returns the epochs that may hold the packets."""
    time.sleep(-time.time() % EPOCH_SECONDS + GUARD_SECONDS)
    first_epoch = cluster.get_current_epoch()
    arguments = [FLOW_COUNT, PACKETS_PER_FLOW, CASES[name].packet_bytes, CASES[name].ttl]
    arguments += [0, CASES[name].ttl_step]
    cluster.network.run_command("client", *TRAFFIC_COMMAND, "burst", DESTINATIONS[name], *arguments)
    return range(first_epoch, cluster.get_current_epoch() + 1)


@pytest.fixture(scope="module")
def results(tmp_path_factory):
    """The reports, flows and records of each case's epochs."""
    directory = tmp_path_factory.mktemp("live-forwarding")
    with ExitStack() as cleanup:
        cluster = LiveCluster(LiveNetwork(cleanup, directory), directory, EPOCH_SECONDS)
        create_network(cluster.network)
        cluster.write_inputs(ROUTERS, LINKS, backup_links=[("a", "c")])
        cluster.start_servers(cluster.write_input("demands", ["source,target,flows", "a,c,350000"]))
        cluster.wait_for_first_version()  # Reports of idle routers would override the demands.
        for router in ROUTERS:
            cluster.start_router(router)
        cluster.wait_for_recording(ROUTERS)
        endpoints = [remote for ends in TUNNELS.values() for _, _, remote in ends]
        cluster.wait_for_tunnel_endpoints(len(ROUTERS), endpoints)
        # The first plan divides the flows among a, b and c. Measured loads would not require that.
        cluster.processes["controller-0"].send_signal(signal.SIGSTOP)
        time.sleep(GUARD_SECONDS)
        case_epochs = {name: send_case(cluster, name) for name in CASES}
        results = {}
        for name, epochs in case_epochs.items():
            reports = [cluster.wait_for_merged_report(epoch) for epoch in epochs]
            results[name] = (
                reports,
                cluster.query_rows(reports),
                cluster.query_rows(reports, "--records"),
            )
        (directory / "results.json").write_text(json.dumps(results))
        return results


def sum_counters(rows):
    counters = Counter()
    for row in rows:
        counters[row["dst_port"], "packets"] += row["packets"]
        counters[row["dst_port"], "bytes"] += row["bytes"]
    return counters


def compute_sent_counters(case):
    first_bytes = min(case.packet_bytes, 1500)
    rows = [
        {"dst_port": 1 + index, "packets": 1, "bytes": first_bytes} for index in range(FLOW_COUNT)
    ]
    if case.packet_bytes > first_bytes:
        rows += FLOW_COUNT * [
            {"dst_port": 0, "packets": 1, "bytes": 20 + case.packet_bytes - first_bytes}
        ]
    return sum_counters(PACKETS_PER_FLOW * rows)


def select_case_rows(rows, name):
    return [
        row
        for row in rows
        if (row["src_addr"], row["dst_addr"]) == (CLIENT_ADDRESS, DESTINATIONS[name])
    ]


@pytest.mark.parametrize("name", CASES)
def test_no_counter_is_too_high_and_no_flow_is_missing_at_full_coverage(results, name):
    reports, flows, _ = results[name]
    counters = sum_counters(select_case_rows(flows, name))
    sent_counters = compute_sent_counters(CASES[name])
    assert not counters - sent_counters
    assert not [flow for flow in flows if flow["dst_port"] == VXLAN_PORT]
    if all(report["min_coverage"] == 1 for report in reports):
        assert counters.keys() == sent_counters.keys()
    if CASES[name].is_exact and len(reports) == 1:
        assert counters == {key: sent_counters[key] for key in counters}


@pytest.mark.parametrize(
    "name", [name for name in CASES if name.startswith(("vxlan_external", "scrubber"))]
)
def test_packets_that_enter_again_count_once_under_all_keys(results, name):
    reports, flows, _ = results[name]
    byte_count = sum(row["bytes"] for row in flows if row["dst_addr"] == DESTINATIONS[name])
    sent_bytes = FLOW_COUNT * PACKETS_PER_FLOW * CASES[name].packet_bytes
    assert byte_count == sent_bytes if len(reports) == 1 else 0 < byte_count <= sent_bytes


def test_the_outer_packets_of_a_customer_are_searchable_but_unproven(results):
    rows = [row for row in results["vxlan_customer"][1] if row["dst_port"] == CUSTOMER_VXLAN_PORT]
    assert sum(row["bytes"] for row in rows) == 0
    assert sum(row["unproven_bytes"] for row in rows) >= FLOW_COUNT * PACKETS_PER_FLOW * 150


@pytest.mark.parametrize("name", [name for name in CASES if name.startswith("program")])
def test_the_outer_packets_of_a_program_are_unproven(results, name):
    flows = results[name][1]
    rows = [row for row in flows if PROGRAM_TUNNEL_PORT in (row["src_port"], row["dst_port"])]
    assert sum(row["bytes"] for row in rows) == 0
    assert sum(row["unproven_bytes"] for row in rows) > 0


@pytest.mark.parametrize("name", [name for name in CASES if CASES[name].uses_known_links])
def test_coverage_is_full(results, name):
    for report in results[name][0]:
        assert report["min_coverage"] == 1, report["gaps"]


def test_translated_packets_have_records_but_no_rows(results):
    reports, flows, records = results["transit_nat"]
    translated = [row for row in records if row["src_addr"] == "10.0.1.1" and row["protocol"] == 17]
    assert {row["previous"] for row in translated} == {"(translated)", "b"}
    assert len(reports) > 1 or not [
        row for row in flows if row["src_addr"] == "10.0.1.1" and row["protocol"] == 17
    ]


def test_three_routers_share_the_shortest_path(results):
    records = select_case_rows(results["shortest_path"][2], "shortest_path")
    assert {record["router"] for record in records} == {"a", "b", "c"}


@pytest.mark.parametrize("name", [name for name in CASES if CASES[name].discarding_router])
def test_records_name_the_discarding_router(results, name):
    records = select_case_rows(results[name][2], name)
    routers = {record["router"] for record in records if record["next"] == "(discarded)"}
    assert routers == {CASES[name].discarding_router}
