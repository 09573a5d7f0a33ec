#!/usr/bin/python3
"""G1, M1: a prefix bill is too high if a stateful firewall reassembles unequal fragments.

Each UDP datagram arrives as a first fragment of 100 bytes and a second one of 1,420. Connection
tracking at router a reassembles it, and fragments it again for a link with the MTU
1,400, with a first fragment of 1,396 bytes. The control has no connection tracking.
"""

import signal
import sys
import time

from live_harness import SHARED_DEMAND_FLOWS, list_gaps, run_scenario, select_fields

SEND_FRAGMENTS_SOURCE = """
import socket, struct, time
raw_socket = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
addresses = socket.inet_aton("10.1.0.2") + socket.inet_aton("10.9.0.1")
for identification in range(1, 301):
    datagram = struct.pack("!4H", 5000, 1 + identification % 60, 1480, 0) + bytes(1472)
    for flags_and_offset, payload in [(0x2000, datagram[:80]), (80 // 8, datagram[80:])]:
        fields = (0x45, 0, 20 + len(payload), identification, flags_and_offset, 64, 17, 0)
        raw_socket.sendto(struct.pack("!BBHHHBBH", *fields) + addresses + payload, ("10.9.0.1", 0))
    time.sleep(0.001)
"""
SENT_BYTES = 300 * (100 + 1420)


def check_prefix_bill(harness, arguments):
    harness.create_line_network()
    harness.run_commands("a ip link set to-b mtu 1400\nb ip link set to-a mtu 1400")
    if not arguments.control:
        harness.run_commands(
            """
            a nft add table ip t
            a nft add chain ip t forward { type filter hook forward priority 0 ; }
            a nft add rule ip t forward ct state invalid drop"""
        )
    harness.start_cluster(demand_flows=SHARED_DEMAND_FLOWS)
    # Keeps the first plan, as a load of SHARED_DEMAND_FLOWS would.
    harness.processes["controller-0"].send_signal(signal.SIGSTOP)
    harness.register_ports()
    harness.register_prefixes()
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    first_epoch = harness.sleep_until_next_epoch()
    harness.network.run_command("client", sys.executable, "-S", "-c", SEND_FRAGMENTS_SOURCE)
    time.sleep(0.3)
    last_epoch = harness.get_current_epoch()
    assert harness.take_delivered_counts()[1] >= SENT_BYTES
    report = harness.wait_for_merged_report(last_epoch)
    bills = harness.fetch_bills(first_epoch, last_epoch)
    print("owners:", sorted({row["router"] for row in harness.fetch_rows(first_epoch, last_epoch)}))
    print("report:", select_fields(report, "min_coverage", "byte_coverage"), list_gaps(report))
    print(
        "ports:", bills["client"]["outbound_bytes"], "in,", bills["server"]["inbound_bytes"], "out"
    )
    print("expected inbound_bytes of the prefix:", SENT_BYTES)
    print("actual:", select_fields(bills["prefix"], "inbound_bytes", "unproven_bytes"))
    return bills["prefix"]["inbound_bytes"] > SENT_BYTES


run_scenario(check_prefix_bill, epoch_seconds=3)
