#!/usr/bin/python3
"""G8, R9, M1: with the offload rx-gro-list, TCP through a transit NAT counts under both keys.

All routers have GRO and rx-gro-list on, and b rewrites the source. The control has plain
GRO. It needs
Linux 6.10 or later, which applies rx-gro-list to TCP.
"""

import json
import signal
import sys
import time
from collections import Counter

from live_harness import SHARED_DEMAND_FLOWS, list_gaps, run_scenario, select_fields
from live_cluster import TRAFFIC_COMMAND

SEND_TCP_SOURCE = """
import socket
for _ in range(24):
    with socket.create_connection(("10.9.0.1", 5001), 20) as connection:
        connection.sendall(bytes(300000))
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
"""


def check_prefix_bill(harness, arguments):
    network = harness.network
    harness.create_line_network()
    harness.run_commands(
        """
        client ethtool -K to-a tso off
        server ip address add 10.9.0.1/32 dev lo
        server nft add counter ip t high_ttl
        server nft add rule ip t input ip daddr 10.9.0.1 ip ttl gt 61 counter name high_ttl
        c ip route add 10.8.0.1 via 10.0.1.1
        b nft add table ip t
        b nft add chain ip t nat { type nat hook postrouting priority 100 ; }
        b nft add rule ip t nat ip daddr 10.9.0.0/16 snat to 10.8.0.1"""
    )
    for router, neighbors in [("a", ["client", "b"]), ("b", ["a", "c"]), ("c", ["b", "server"])]:
        for neighbor in neighbors:
            features = f"tso off gro on rx-gro-list {'off' if arguments.control else 'on'}"
            harness.run_commands(f"{router} ethtool -K to-{neighbor} {features}")
    network.start_process("server", "server", *TRAFFIC_COMMAND, "serve", "10.9.0.1")
    harness.start_cluster(demand_flows=SHARED_DEMAND_FLOWS)
    harness.resolve_neighbors()
    harness.wait_for_tunnel_endpoints(3, ["10.8.0.1"])  # All routers know that b translates.
    # Keeps the first plan, as a load of SHARED_DEMAND_FLOWS would.
    harness.processes["controller-0"].send_signal(signal.SIGSTOP)
    harness.register_ports()
    harness.register_prefixes()
    harness.sleep_until_next_epoch()
    first_epoch = harness.sleep_until_next_epoch()
    network.run_command("client", sys.executable, "-S", "-c", SEND_TCP_SOURCE)
    time.sleep(0.3)
    last_epoch = harness.get_current_epoch()
    report = harness.wait_for_merged_report(last_epoch)
    output = network.run_command("server", "nft", "-j", "list counter ip t high_ttl")
    print(
        "delivered bytes whose TTL fell by less than 3:",
        json.loads(output)["nftables"][-1]["counter"]["bytes"],
    )
    byte_counts = Counter()
    for row in harness.fetch_rows(first_epoch, last_epoch):
        if row["dst_addr"] == "10.9.0.1":
            byte_counts[row["src_addr"]] += row["bytes"]
    print("bytes by source:", dict(byte_counts))
    print("report:", select_fields(report, "min_coverage", "byte_coverage"), list_gaps(report))
    bills = harness.fetch_bills(first_epoch, last_epoch)
    print(
        "expected inbound_bytes, as the client's port counted:", bills["client"]["outbound_bytes"]
    )
    print("actual:", select_fields(bills["prefix"], "inbound_bytes", "unproven_bytes"))
    return bills["prefix"]["inbound_bytes"] > bills["client"]["outbound_bytes"]


run_scenario(check_prefix_bill, epoch_seconds=3)
